package dev.hawser.directory.topology;

import dev.hawser.protocol.Shards;
import java.util.Collection;
import java.util.List;

/**
 * The nodes out of a recovery's reach. A copy of the directory that may lack orders cannot say which shards have moved to them, so
 * they must be too few to serve any. Their zones do not matter, since the repair of absent nodes can put a majority in one. See
 * {@code journal/bugs/lost-move-is-served-twice.md}.
 *
 * @param excess how many of them must answer before the rest are too few, or 0
 */
public record SilentNodes(List<Integer> nodes, int excess) {
    public static final SilentNodes NONE = new SilentNodes(List.of(), 0);

    public static SilentNodes of(Topology topology, Collection<Integer> answering) {
        List<Integer> silent = topology.members().stream().map(NodeEntry::id).filter(node -> !answering.contains(node))
                .toList();
        int smallest = topology.shards().map(shard -> fewestMembers(topology, shard)).min().orElseThrow();
        return new SilentNodes(silent, Math.max(0, silent.size() - Shards.majority(smallest) + 1));
    }

    /** A shard gives up the seat of an absent newcomer that holds up a drain. */
    private static int fewestMembers(Topology topology, int shard) {
        Placement placement = topology.placement(shard);
        return placement.generations().stream().skip(placement.settled())
                .mapToInt(open -> (int) open.voters().stream().filter(node -> !topology.departureAwaits(shard, node))
                        .count())
                .min().orElseThrow();
    }

    public boolean couldServeAShard() {
        return excess > 0;
    }
}
