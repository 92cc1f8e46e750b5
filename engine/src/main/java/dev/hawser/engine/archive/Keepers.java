package dev.hawser.engine.archive;

import dev.hawser.consensus.Timing;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import dev.hawser.peer.message.Message.Kept;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A member that starts from a base lacks archived entries that the others keep, and that nobody has read back. So before a shard
 * counts on such a member, its leader asks what each keeps. An entry that a majority does not answer for must first be read back by
 * one that has it. On the loop.
 */
final class Keepers {
    /** Answers hold until one of these changes. */
    private record Setting(long term, Configuration members, List<Long> boots) {}

    private final ShardSet set;
    private final Loop loop;
    private final Trimmer trimmer;
    private final WholeLooks looks;
    private final long patienceNanos;
    private final Map<Integer, Census> byShard = new HashMap<>();
    private Set<Integer> alarmedOf = Set.of();

    Keepers(ShardSet set, Trimmer trimmer, WholeLooks looks) {
        this.set = set;
        loop = set.loop;
        this.trimmer = trimmer;
        this.looks = looks;
        patienceNanos = new Timing(loop.timeouts.failure()).patience();
    }

    /** As leader: whether a voter may start from the newest base. It asks the members if not, so ask again. */
    boolean mayDoWithout(HostedShard shard, int node) {
        Census census = census(shard);
        Configuration members = shard.replica.log().configuration();
        List<Integer> next = members.joint() ? members.incoming() : members.voters();
        if (census == null || !census.hasAnswered(node)) {
            return false;
        }
        // Full members are all offered bases at once, so none can count on another.
        long lacked = census.lackedByMost(next, other -> other != node && !set.host.diskFull(other));
        boolean ownIsRead = census.isReadFor(List.of(node), lacked);
        return census.isSafeToLack(lacked) && ownIsRead;
    }

    /** As leader: whether all that a member keeps from before this node's trim has been read back. Ask again if not. */
    boolean keepsNothingUnread(HostedShard shard, int node) {
        long unknown = trimmer.passedOver(shard.id);
        if (unknown == 0) {
            return true;
        }
        Census census = census(shard);
        return census != null && census.hasAnswered(node) && census.isReadFor(List.of(node), unknown);
    }

    /** As leader: null until the members have answered, so ask again. */
    @Nullable
    Census census(HostedShard shard) {
        Census census = byShard.get(shard.id);
        if (census == null || !census.isCurrent()) {
            census = new Census(shard);
            byShard.put(shard.id, census);
        }
        return census.take() ? census : null;
    }

    final class Census {
        private final HostedShard shard;
        private final Setting setting;
        private final long beganAt = loop.now();
        private final Map<Integer, Kept> answers = new TreeMap<>();
        /** By member, how far it is next asked to read back. */
        private final Map<Integer, Long> toRead = new HashMap<>();
        private final Map<Integer, Long> awaitedAt = new HashMap<>();
        /** The shard's certified index when the members were last asked, and when they were before that. */
        private long certified;
        private long certifiedBefore;
        private long usedAt = beganAt;
        private boolean askedThisSecond;

        private Census(HostedShard shard) {
            this.shard = shard;
            setting = setting();
            certified = Trimming.certified(shard);
        }

        private Setting setting() {
            Configuration members = shard.replica.log().configuration();
            return new Setting(shard.replica.term(), members,
                    members.members().stream().map(member -> set.host.boot(member.node())).toList());
        }

        private boolean isCurrent() {
            return !shard.isDropped() && isRecent(usedAt) && setting.equals(setting());
        }

        private boolean take() {
            usedAt = loop.now();
            List<Integer> present = setting.members.members().stream().map(Configuration.Member::node)
                    .filter(Keepers.this::canAnswer).toList();
            if (!askedThisSecond) {
                askedThisSecond = true;
                certifiedBefore = certified;
                certified = Trimming.certified(shard);
                present.forEach(node -> ask(node, toRead.getOrDefault(node, 0L)));
                toRead.clear();
            }
            answers.keySet().retainAll(present);
            return answers.size() == present.size() || loop.now() - beganAt > patienceNanos;
        }

        private void ask(int node, long readThrough) {
            if (node == loop.self()) {
                answers.put(node, kept(shard, readThrough));
            } else {
                set.host.send(node, new Message.KeptRequest(shard.id, readThrough));
            }
        }

        boolean hasAnswered(int node) {
            return answers.containsKey(node);
        }

        private Kept answerOf(int node) {
            return Objects.requireNonNull(answers.get(node));
        }

        /** One that is behind may yet have to start from a base. Its answer may be to the question before the last. */
        private boolean keepsUp(int node) {
            return hasAnswered(node) && answerOf(node).certified() >= certifiedBefore;
        }

        /** The last entry that no majority of these members answers for, or 0. Only those that pass the test are counted. */
        long lackedByMost(List<Integer> members, Predicate<Integer> test) {
            return members.stream().filter(test.and(this::keepsUp)).mapToLong(node -> answerOf(node).passedOver())
                    .sorted()
                    .skip(Shards.majority(members.size()) - 1).findFirst().orElse(certified);
        }

        /**
         * Whether all that is still kept of the entries through this one has been read back. Any majority has one who keeps what
         * has not been, since this was asked each time that a copy was given up.
         */
        boolean isSafeToLack(long through) {
            List<Integer> voters = setting.members.voters();
            int majority = Shards.majority(voters.size());
            boolean mostKeepUp = voters.stream().filter(this::keepsUp).count() >= majority;
            if (!mostKeepUp && !answers.keySet().containsAll(voters)
                    && voters.stream().filter(node -> hasAnswered(node) && answerOf(node).counts())
                            .count() < majority) {
                return false;
            }
            return isReadFor(answers.keySet().stream().filter(node -> !mostKeepUp || keepsUp(node)).toList(), through);
        }

        /** Whether anyone has read back what these members keep of the entries through this one. They are asked to if not. */
        private boolean isReadFor(List<Integer> members, long through) {
            List<Integer> unread = members.stream()
                    .filter(node -> readByAnyFrom(answerOf(node).readThrough()) < dueOf(node, through)).toList();
            unread.forEach(node -> await(node, through));
            return unread.isEmpty();
        }

        private long readByAnyFrom(long after) {
            long read = after;
            for (Kept each : answers.values().stream().sorted(Comparator.comparingLong(Kept::passedOver)).toList()) {
                read = each.passedOver() <= read ? Math.max(read, each.readThrough()) : read;
            }
            return read;
        }

        /** Whether a member has itself read back what it keeps of the entries through this one. */
        boolean hasRead(int node, long through) {
            return hasAnswered(node) && answerOf(node).readThrough() >= dueOf(node, through);
        }

        private long dueOf(int node, long through) {
            return Math.min(through, answerOf(node).certified());
        }

        /** Has a member read back that far. */
        void await(int node, long through) {
            toRead.merge(node, through, Math::max);
            awaitedAt.put(node, loop.now());
        }
    }

    /** One that can write nothing counts as down, and still needs its offers. */
    private boolean canAnswer(int node) {
        return node == loop.self() || set.failureDetector.healthy(node)
                || (set.failureDetector.reachable(node) && set.failureDetector.diskFull(node));
    }

    private boolean isRecent(long time) {
        return loop.now() - time < 2 * patienceNanos;
    }

    private Kept kept(HostedShard shard, long toRead) {
        return new Kept(shard.id, trimmer.passedOver(shard.id), looks.readThrough(shard, toRead),
                Trimming.certified(shard),
                shard.replica.incarnation().recoveryStatus().compareTo(RecoveryStatus.VOUCHED) >= 0);
    }

    void onRequest(HostedShard shard, int from, long toRead) {
        if (from == shard.replica.leader()) {
            set.host.send(from, kept(shard, toRead));
        }
    }

    void onAnswer(int from, Kept answer) {
        Census census = byShard.get(answer.shard());
        if (census != null && census.setting.members.member(from) != null) {
            census.answers.put(from, answer);
        }
    }

    void eachSecond() {
        byShard.values().removeIf(census -> !census.isCurrent());
        Set<Integer> awaited = new TreeSet<>();
        for (Census census : byShard.values()) {
            census.askedThisSecond = false;
            census.awaitedAt.forEach((node, at) -> {
                if (isRecent(at) && at - census.beganAt > 2 * patienceNanos) {
                    awaited.add(node);
                }
            });
        }
        alarmedOf.stream().filter(node -> !awaited.contains(node)).forEach(node -> loop.mended(alarm(node)));
        awaited.stream().filter(node -> !alarmedOf.contains(node)).forEach(node -> loop.alarm(alarm(node)));
        alarmedOf = awaited;
    }

    private static String alarm(int node) {
        return "a move, or a member that must catch up, waits for node " + node
                + " to read back from the archive the entries that most members lack";
    }
}
