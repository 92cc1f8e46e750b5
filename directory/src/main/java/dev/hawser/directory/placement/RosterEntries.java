package dev.hawser.directory.placement;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.NodeOrders;
import dev.hawser.directory.topology.Roster;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.Shards;
import java.util.List;
import java.util.Set;

/** What an order adds to the {@link Roster}. Most add nothing. */
public final class RosterEntries {
    private RosterEntries() {}

    /** {@code before} is the topology that the order was planned from. */
    public static Roster of(SignedCommand order, Topology before) {
        Roster named = new Roster(Set.of(), NodeOrders.of(order.id(), order.summary()), Shards.MAX_MEMBERS);
        return order.changes().stream().map(change -> switch (change) {
            case Change.AddNode add -> Roster.ofNodes(Set.of(add.node().id()));
            case Change.Place place -> seating(place.shard(), place.voters().size(), before);
            case Change.Recall recall -> seating(recall.shard(), recall.holders().size(), before);
            default -> Roster.EMPTY;
        }).reduce(named, Roster::plus);
    }

    /** An order that this history refused may have been applied in another, so it does not count. */
    public static NodeOrders appliedIn(List<Outcome> audit) {
        return audit.stream().filter(each -> each.refusal() == null)
                .map(each -> NodeOrders.of(each.order(), each.summary()))
                .filter(each -> !each.equals(NodeOrders.NONE)).reduce(NodeOrders.NONE, NodeOrders::plus);
    }

    private static Roster seating(int shard, int members, Topology before) {
        return members > 0 && before.hasShard(shard) && members < before.placement(shard).target().size()
                ? new Roster(Set.of(), NodeOrders.NONE, members)
                : Roster.EMPTY;
    }
}
