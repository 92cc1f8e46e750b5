package dev.hawser.directory;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.placement.RosterEntries;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.NodeOrders;
import dev.hawser.directory.topology.Roster;
import dev.hawser.protocol.ids.Id128;
import java.util.List;
import org.junit.jupiter.api.Test;

class RosterEntriesTest {
    private Roster roster = Roster.EMPTY;

    /** Both histories have nodes 1 to 6, so the first one's node 6 would answer in the place of the one that may be serving. */
    @Test
    void aCopyWhoseNodesNumberHasGoneToAnotherMachineIsNotRecoveredFrom() {
        NodeOrders first = addNodeSix(1);
        assertFalse(roster.hasGivenUp(first));
        roster = roster.recoveringFrom(NodeOrders.NONE);
        NodeOrders second = addNodeSix(2);
        assertTrue(roster.hasGivenUp(first));
        assertFalse(roster.hasGivenUp(second));
    }

    /** In a history of its own. Returns what that has applied. */
    private NodeOrders addNodeSix(int machine) {
        TestCluster cluster = new TestCluster(5, 5, 1);
        SignedCommand order = new SignedCommand(new Id128(0, machine), "operator", 0,
                List.of(new Change.AddNode(TestCluster.spec(6, "zone-" + machine))));
        roster = roster.plus(RosterEntries.of(order));
        assertNull(cluster.deliver(order));
        return RosterEntries.appliedIn(cluster.directory.audit());
    }
}
