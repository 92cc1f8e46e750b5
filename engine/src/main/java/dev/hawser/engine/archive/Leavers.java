package dev.hawser.engine.archive;

import dev.hawser.directory.Build;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.storage.DamagedException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * New members of a trimmed shard start from a base, and so lack the archived entries that the old ones keep. Before a move gives
 * up a member, that one sees to it that a majority of the next members have its entries, or else reads them back from the archive.
 * Only it knows how far back it keeps them, so one that is away may have to be waited for. On the loop.
 */
final class Leavers {
    /** A member's word is good for this long. */
    private static final long GOOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Asked(int shard, int generation, int node) {}

    private final ShardSet set;
    private final Loop loop;
    private final WholeLooks looks;
    private final Map<Asked, Long> agreedAt = new HashMap<>();
    private final Set<Asked> askedThisSecond = new HashSet<>();
    private final Map<Integer, Long> awaySince = new HashMap<>();
    private final Set<Integer> searching = new HashSet<>();

    Leavers(ShardSet set, WholeLooks looks) {
        this.set = set;
        loop = set.loop;
        this.looks = looks;
    }

    /** As leader: whether the voters that a move leaves out may go. It asks if not, so ask again. */
    boolean mayGo(int id) {
        HostedShard shard = Objects.requireNonNull(set.get(id));
        Configuration members = shard.replica.log().configuration();
        if (shard.replica.log().archived() == null) {
            return true;
        } else if (members.target() > loop.directory.orderedGeneration(id)) {
            return false;
        }
        List<Integer> leavers = members.voters().stream().filter(node -> !members.incoming().contains(node)
                && !isGivenUp(node) && !mostStay(id, joinedAt(id, node, members.generation()), members.target()))
                .toList();
        if (leavers.isEmpty()) {
            return true;
        } else if (loop.directory.level() < Build.THIRD_LEVEL) {
            return loop.store.trims().base(id) == null || looks.hasPassed(shard);
        }
        // This node may have trimmed nothing, and an earlier leader have given out its base.
        if (loop.store.trims().base(id) == null
                && agreed(shard, members.incoming()).size() == members.incoming().size()) {
            return true;
        }
        // One that is away keeps nothing that a member of as long standing has not answered for.
        List<Integer> agreed = agreed(shard, leavers);
        return leavers.stream()
                .allMatch(node -> agreed.contains(node)
                        || (!set.failureDetector.healthy(node) && agreed.stream().anyMatch(
                                other -> joinedAt(id, other, members.generation()) <= joinedAt(id, node,
                                        members.generation()))));
    }

    /** Its copies are taken for lost, and its shards must be made whole. The directory calls no draining node absent. */
    private boolean isGivenUp(int node) {
        NodeState state = loop.directory.topology().node(node).state();
        long grace = state == NodeState.ABSENT ? 0 : TimeUnit.MILLISECONDS.toNanos(loop.settings.repairGraceMillis());
        return state == NodeState.REMOVED || (!set.failureDetector.healthy(node)
                && loop.now() - awaySince.computeIfAbsent(node, _ -> loop.now()) >= grace);
    }

    /** Those of the nodes that have given their word. It asks the others. */
    private List<Integer> agreed(HostedShard shard, List<Integer> nodes) {
        int generation = shard.replica.log().configuration().target();
        List<Asked> all = nodes.stream().map(node -> new Asked(shard.id, generation, node)).toList();
        all.stream().filter(each -> !agreedAt.containsKey(each) && askedThisSecond.add(each))
                .forEach(each -> ask(shard, each));
        return all.stream().filter(agreedAt::containsKey).map(Asked::node).toList();
    }

    private void ask(HostedShard shard, Asked asked) {
        if (asked.node == loop.self()) {
            consider(shard, asked.generation, () -> agreedAt.put(asked, loop.now()));
        } else {
            set.host.send(asked.node, new Message.LeaveRequest(shard.id, asked.generation));
        }
    }

    void onRequest(HostedShard shard, int from, int generation) {
        if (from == shard.replica.leader() && loop.directory.level() >= Build.THIRD_LEVEL) {
            consider(shard, generation, () -> set.host.send(from, new Message.MayLeave(shard.id, generation)));
        }
    }

    void onAnswer(HostedShard shard, int from, int generation) {
        Configuration members = shard.replica.log().configuration();
        if (generation == members.target() && members.member(from) != null) {
            agreedAt.put(new Asked(shard.id, generation, from), loop.now());
        }
    }

    /** One of the next members agrees if it has the whole log. */
    private void consider(HostedShard shard, int generation, Runnable agree) {
        ArchiveCertificate newest = shard.replica.log().archived();
        List<Integer> next = loop.directory.voters(shard.id, generation);
        if (next == null) {
            return;
        } else if (next.contains(loop.self())) {
            if (newest != null && loop.store.trims().base(shard.id) == null) {
                agree.run();
            }
        } else if (newest == null) {
            agree.run();
        } else if (searching.add(shard.id)) {
            Certified certified = new Certified(newest, shard.committed());
            loop.<@Nullable Certified>offload(() -> oldestKept(certified), oldest -> {
                searching.remove(shard.id);
                if (!shard.isDropped() && ((oldest != null
                        && mostStay(shard.id, oldest.certificate().statement().generation(), generation))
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
    private boolean mostStay(int shard, int since, int generation) {
        List<Integer> next = Objects.requireNonNull(loop.directory.voters(shard, generation));
        return next.stream().filter(node -> joinedAt(shard, node, generation) <= since).count() >= Shards
                .majority(next.size());
    }

    /** The first generation from which a voter of this one has been in each. */
    private int joinedAt(int shard, int node, int generation) {
        int first = generation;
        while (first > 0 && Objects.requireNonNull(loop.directory.voters(shard, first - 1)).contains(node)) {
            first--;
        }
        return first;
    }

    void eachSecond() {
        askedThisSecond.clear();
        awaySince.keySet().removeIf(set.failureDetector::healthy);
        agreedAt.values().removeIf(at -> loop.now() - at >= GOOD_NANOS);
    }
}
