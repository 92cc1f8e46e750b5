package dev.hawser.directory.topology;

import dev.hawser.protocol.Shards;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The nodes out of a recovery's reach. A copy of the directory that may lack orders cannot say which shards have moved to them, so
 * they must be too few to serve any. Their zones do not matter, since the repair of absent nodes can put a majority in one. See
 * {@code journal/bugs/lost-move-is-served-twice.md}.
 *
 * @param excess how many of them must answer before the rest are too few, or 0
 */
public record SilentNodes(List<Integer> nodes, int excess) {
    public static final SilentNodes NONE = new SilentNodes(List.of(), 0);

    /** By the directory alone, which is all that {@code status} has. */
    public static SilentNodes of(Topology topology, Collection<Integer> answering) {
        return of(topology, NodeOrders.NONE,
                Roster.ofNodes(topology.members().stream().map(NodeEntry::id).collect(Collectors.toSet())),
                answering, List.of());
    }

    /** Also allows for the orders that only the roster has. The operator has declared the {@code gone} nodes destroyed. */
    public static SilentNodes of(Topology topology, NodeOrders applied, Roster roster, Collection<Integer> answering,
            Collection<Integer> gone) {
        List<Integer> silent = Stream.concat(topology.members().stream().map(NodeEntry::id),
                roster.nodes().stream().filter(node -> !topology.hasNode(node)))
                .filter(node -> !answering.contains(node) && !gone.contains(node)).sorted().toList();
        return new SilentNodes(silent,
                Math.max(0, silent.size() - Shards.majority(fewestMembers(topology, applied, roster)) + 1));
    }

    /** While a node leaves, a shard gives up the seat of each absent newcomer with no further order, down to its last member. */
    private static int fewestMembers(Topology topology, NodeOrders applied, Roster roster) {
        boolean leaving = topology.placements().stream().flatMap(placement -> placement.hosts().stream())
                .map(topology::node)
                .anyMatch(node -> node.removed() || node.state() == NodeState.DRAINING);
        if (leaving || roster.hasDepartureBeyond(applied) || roster.hasGivenUp(applied)
                || !roster.lacks(topology).isEmpty()) {
            return 1;
        }
        return topology.placements().stream()
                .flatMap(placement -> placement.generations().stream().skip(placement.settled()))
                .mapToInt(open -> open.voters().size()).reduce(roster.fewestMembers(), Math::min);
    }

    public boolean couldServeAShard() {
        return excess > 0;
    }
}
