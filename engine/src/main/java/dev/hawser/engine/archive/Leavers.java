package dev.hawser.engine.archive;

import dev.hawser.directory.topology.NodeState;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Configuration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * New members of a trimmed shard start from a base, and so lack the archived entries that the old ones keep. A move ends once
 * the {@link Keepers} allow, and each member that leaves has itself read back those that most of the next members lack. Only it knows
 * how far back it keeps them, so one that is away may have to be waited for. On the loop.
 */
final class Leavers {
    private final ShardSet set;
    private final Loop loop;
    private final Keepers keepers;
    private final Map<Integer, Long> awaySince = new HashMap<>();

    Leavers(ShardSet set, Keepers keepers) {
        this.set = set;
        loop = set.loop;
        this.keepers = keepers;
    }

    /** As leader: whether the voters that a move leaves out may go. It asks if not, so ask again. */
    boolean mayGo(int id) {
        HostedShard shard = Objects.requireNonNull(set.get(id));
        Configuration members = shard.replica.log().configuration();
        if (shard.replica.log().archived() == null
                || Set.copyOf(members.voters()).equals(Set.copyOf(members.incoming()))) {
            return true;
        } else if (members.target() > loop.directory.orderedGeneration(id)) {
            return false;
        }
        List<Integer> leavers = members.voters().stream().filter(node -> !members.incoming().contains(node)
                && !isGivenUp(node) && !mostStay(id, firstOrderedAt(id, node), members.target()))
                .toList();
        Keepers.Census census = keepers.census(shard);
        if (census == null) {
            return false;
        }
        long lacked = census.lackedByMost(members.incoming(), _ -> true);
        if (lacked == 0) {
            return true;
        }
        // One that is away keeps nothing that a member of as long standing has not answered for.
        List<Integer> agreed = leavers.stream().filter(node -> census.hasRead(node, lacked)).toList();
        List<Integer> awaited = leavers.stream()
                .filter(node -> !agreed.contains(node) && (census.hasAnswered(node) || agreed.stream().allMatch(
                        other -> joinedAt(id, other, members.generation()) > firstOrderedAt(id, node))))
                .toList();
        awaited.forEach(node -> census.await(node, lacked));
        return census.isSafeToLack(lacked) && awaited.isEmpty();
    }

    /** Its copies are taken for lost, and its shards must be made whole. The directory calls no draining node absent. */
    private boolean isGivenUp(int node) {
        NodeState state = loop.directory.topology().node(node).state();
        long grace = state == NodeState.ABSENT ? 0 : TimeUnit.MILLISECONDS.toNanos(loop.settings.repairGraceMillis());
        return state == NodeState.REMOVED || (!set.failureDetector.healthy(node)
                && loop.now() - awaySince.computeIfAbsent(node, _ -> loop.now()) >= grace);
    }

    /** Those who have been members as long have the same entries, unless they were emptied, which only they know. */
    private boolean mostStay(int shard, int since, int generation) {
        List<Integer> next = Objects.requireNonNull(loop.directory.voters(shard, generation));
        return next.stream().filter(node -> joinedAt(shard, node, generation) <= since).count() >= Shards
                .majority(next.size());
    }

    /** A generation that left it out since may never have taken over. */
    private int firstOrderedAt(int shard, int node) {
        return IntStream.rangeClosed(0, loop.directory.orderedGeneration(shard))
                .filter(generation -> Objects.requireNonNull(loop.directory.voters(shard, generation)).contains(node))
                .findFirst().orElse(0);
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
        awaySince.keySet().removeIf(set.failureDetector::healthy);
    }
}
