package dev.hawser.directory.placement;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.NodeOrders;
import dev.hawser.directory.topology.Roster;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What an order adds to the {@link Roster}. Most add nothing. */
public final class RosterEntries {
    private RosterEntries() {}

    public static Roster of(SignedCommand order) {
        return new Roster(order.changes().stream()
                .flatMap(change -> change instanceof Change.AddNode add ? Stream.of(add.node().id()) : Stream.empty())
                .collect(Collectors.toSet()), NodeOrders.of(order.id(), order.summary()));
    }

    /** An order that this history refused may have been applied in another, so it does not count. */
    public static NodeOrders appliedIn(List<Outcome> audit) {
        return audit.stream().filter(each -> each.refusal() == null)
                .map(each -> NodeOrders.of(each.order(), each.summary()))
                .filter(each -> !each.equals(NodeOrders.NONE)).reduce(NodeOrders.NONE, NodeOrders::plus);
    }
}
