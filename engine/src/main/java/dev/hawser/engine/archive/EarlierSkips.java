package dev.hawser.engine.archive;

import dev.hawser.directory.Build;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.storage.StoredBase;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Releases before level 4 let a member skip entries that nobody had read back, as long as a majority kept them. So while a shard may
 * still have such a member, its leader gives up no further copy until a majority has read back all that any member has skipped. This
 * also answers the leaders of those releases. On the loop.
 */
final class EarlierSkips {
    private static final long ASK_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final class Poll {
        final Map<Integer, Message.Kept> answers = new HashMap<>();
        long nextAt;

        Poll(long now) {
            nextAt = now;
        }
    }

    private final ShardSet set;
    private final Loop loop;
    private final ReadBackIndex readBack;
    private final Map<HostedShard, Poll> polls = new HashMap<>();

    EarlierSkips(ShardSet set, ReadBackIndex readBack) {
        this.set = set;
        loop = set.loop;
        this.readBack = readBack;
    }

    /** As leader: whether a move may end. It asks the members if not, so ask again. */
    boolean allowMove(int id) {
        HostedShard shard = Objects.requireNonNull(set.get(id));
        Configuration members = shard.replica.log().configuration();
        return shard.replica.log().archived() == null || members.incoming().containsAll(members.voters())
                || areReadBack(shard, members.incoming().stream().filter(set.failureDetector::healthy).toList());
    }

    /** The same for whether a voter may start from a base. */
    boolean allowOffer(HostedShard shard, int node) {
        return areReadBack(shard, List.of(node));
    }

    private boolean areReadBack(HostedShard shard, List<Integer> mustAnswer) {
        StoredBase stored = loop.store.trims().base(shard.id);
        if (stored == null ? loop.directory.level() >= Build.FOURTH_LEVEL : ReadBackIndex.isReadBack(stored.base())) {
            return true;
        }
        Configuration members = shard.replica.log().configuration();
        Poll poll = polls.computeIfAbsent(shard, _ -> new Poll(loop.now()));
        Map<Integer, Message.Kept> answers = poll.answers;
        long skipped = answers.values().stream().mapToLong(Message.Kept::passedOver)
                .reduce(readBack.unknownThrough(shard), Math::max);
        answers.keySet().removeIf(node -> members.member(node) == null || !set.failureDetector.reachable(node));
        Message.Kept own = answer(shard, skipped);
        answers.put(loop.self(), own);
        Predicate<Message.Kept> isRead = kept -> kept.readThrough() >= Math.min(skipped, kept.certified())
                || (kept.readThrough() >= own.passedOver() && own.readThrough() >= skipped);
        if (loop.now() - poll.nextAt >= 0) {
            poll.nextAt = loop.now() + ASK_NANOS;
            members.members().stream().map(Configuration.Member::node).filter(node -> node != loop.self())
                    .forEach(node -> set.host.send(node, new Message.KeptRequest(shard.id, skipped)));
        }
        List<Message.Kept> ofVoters = members.voters().stream().map(answers::get).filter(Objects::nonNull).toList();
        boolean enough = ofVoters.size() == members.voters().size()
                || ofVoters.stream().filter(Message.Kept::counts).count() >= Shards.majority(members.voters().size());
        return answers.keySet().containsAll(mustAnswer) && (skipped == 0 || enough)
                && answers.values().stream().allMatch(isRead);
    }

    private Message.Kept answer(HostedShard shard, long toRead) {
        long certified = TrimSchedule.certified(shard);
        readBack.want(shard, Math.min(toRead, certified));
        return new Message.Kept(shard.id, readBack.unknownThrough(shard), readBack.through(shard), certified,
                shard.replica.incarnation().recoveryStatus().compareTo(RecoveryStatus.VOUCHED) >= 0);
    }

    void onRequest(HostedShard shard, int from, long toRead) {
        if (from == shard.replica.leader()) {
            set.host.send(from, answer(shard, toRead));
        }
    }

    void onAnswer(HostedShard shard, int from, Message.Kept answer) {
        Poll poll = polls.get(shard);
        if (poll != null && shard.replica.log().configuration().member(from) != null) {
            poll.answers.put(from, answer);
        }
    }

    void eachSecond() {
        polls.values().removeIf(poll -> loop.now() - poll.nextAt > FORGET_NANOS);
    }
}
