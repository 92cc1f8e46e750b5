package dev.hawser.directory.placement;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Roster;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What an order adds to the {@link Roster}. Most add nothing. */
public final class RosterEntries {
    private RosterEntries() {}

    /** {@code before} is the topology that the order was planned from. */
    public static Roster of(List<? extends Change> order, Topology before) {
        return order.stream().map(change -> switch (change) {
            case Change.AddNode add -> Roster.ofNodes(Set.of(add.node().id()));
            case Change.DrainNode drain -> departure(drain.node(), before);
            case Change.RemoveNode remove -> departure(remove.node(), before);
            case Change.Place place -> seating(place.shard(), place.voters().size(), before);
            case Change.Recall recall -> seating(recall.shard(), recall.holders().size(), before);
            default -> Roster.EMPTY;
        }).reduce(Roster.EMPTY, Roster::plus);
    }

    private static Roster departure(int node, Topology before) {
        return before.hasNode(node) && before.node(node).state() != NodeState.REMOVED
                ? new Roster(Set.of(), Map.of(node, before.node(node).since()), Shards.MAX_MEMBERS)
                : Roster.EMPTY;
    }

    private static Roster seating(int shard, int members, Topology before) {
        return members > 0 && before.hasShard(shard) && members < before.placement(shard).target().size()
                ? new Roster(Set.of(), Map.of(), members)
                : Roster.EMPTY;
    }
}
