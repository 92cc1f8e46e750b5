package dev.hawser.engine.archive;

import dev.hawser.directory.Build;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.storage.DamagedException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * New members of a trimmed shard start from a base, and so lack the archived entries that the old ones keep. Before a move gives
 * up a member, that one sees to it that a majority of the next members have its entries, or else reads them back from the archive.
 * Only it knows how far back it keeps them. On the loop.
 */
final class Leavers {
    /** A member's word is good for this long. */
    private static final long GOOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Leaver(int shard, int generation, int node) {}

    private final ShardSet set;
    private final Loop loop;
    private final WholeLooks looks;
    private final Map<Leaver, Long> agreedAt = new HashMap<>();
    private final Set<Leaver> askedThisSecond = new HashSet<>();
    private final Set<Integer> searching = new HashSet<>();

    Leavers(ShardSet set, WholeLooks looks) {
        this.set = set;
        loop = set.loop;
        this.looks = looks;
    }

    /** As leader: whether the voters that a move leaves out may go. It asks them if not, so ask again. */
    boolean mayGo(int id) {
        HostedShard shard = Objects.requireNonNull(set.get(id));
        if (loop.store.trims().base(id) == null) {
            return true;
        } else if (loop.directory.level() < Build.THIRD_LEVEL) {
            return looks.hasPassed(shard);
        }
        Configuration members = shard.replica.log().configuration();
        List<Leaver> silent = members.voters().stream().filter(node -> !members.incoming().contains(node))
                .map(node -> new Leaver(id, members.target(), node)).filter(each -> !agreedAt.containsKey(each))
                .toList();
        for (Leaver leaver : silent) {
            if (askedThisSecond.add(leaver)) {
                ask(shard, leaver);
            }
        }
        return silent.isEmpty();
    }

    private void ask(HostedShard shard, Leaver leaver) {
        if (leaver.node == loop.self()) {
            consider(shard, leaver.generation, () -> agreedAt.put(leaver, loop.now()));
        } else {
            set.host.send(leaver.node, new Message.LeaveRequest(shard.id, leaver.generation));
        }
    }

    void onRequest(HostedShard shard, int from, int generation) {
        if (from == shard.replica.leader() && loop.directory.level() >= Build.THIRD_LEVEL) {
            consider(shard, generation, () -> set.host.send(from, new Message.MayLeave(shard.id, generation)));
        }
    }

    void onAnswer(HostedShard shard, int from, int generation) {
        Configuration members = shard.replica.log().configuration();
        if (generation == members.target() && members.isVoter(from)) {
            agreedAt.put(new Leaver(shard.id, generation, from), loop.now());
        }
    }

    private void consider(HostedShard shard, int generation, Runnable agree) {
        ArchiveCertificate newest = shard.replica.log().archived();
        if (newest == null) {
            agree.run();
        } else if (searching.add(shard.id)) {
            Certified certified = new Certified(newest, shard.committed());
            loop.<@Nullable Certified>offload(() -> oldestKept(certified), oldest -> {
                searching.remove(shard.id);
                if (!shard.isDropped() && ((oldest != null && mostStay(oldest.certificate().statement(), generation))
                        || looks.hasPassed(shard))) {
                    agree.run();
                }
            });
        }
    }

    private @Nullable Certified oldestKept(Certified newest) {
        try {
            return newest.ofVolumeWith(loop.store,
                    loop.store.trims().trimmed(newest.certificate().statement().shard()) + 1);
        } catch (DamagedException damage) {
            set.repairs.found(damage);
            return null;
        }
    }

    /** Those who have been members since a volume was certified have it and all that follows, or have read it back to trim it. */
    private boolean mostStay(ArchiveStatement since, int generation) {
        List<Integer> next = loop.directory.voters(since.shard(), generation);
        return next != null && next.stream()
                .filter(node -> IntStream.range(since.generation(), generation).allMatch(
                        each -> Objects.requireNonNull(loop.directory.voters(since.shard(), each)).contains(node)))
                .count() >= Shards.majority(next.size());
    }

    void eachSecond() {
        askedThisSecond.clear();
        agreedAt.values().removeIf(at -> loop.now() - at >= GOOD_NANOS);
    }
}
