package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.LossConsent;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.RecoveryAdvice;
import dev.hawser.admin.pki.RosterFile;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.Build;
import dev.hawser.directory.topology.NodeOrders;
import dev.hawser.directory.topology.Roster;
import dev.hawser.directory.topology.SilentNodes;
import dev.hawser.protocol.Shards;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Stops a recovery while the directory may lack orders, unless every node that could serve a shard answers or is gone. */
record RosterCheck(Admin admin, ClusterStatus status, LossConsent loss, boolean withoutRoster) {
    /**
     * The archive cannot show that no order was lost, since a move can finish before its order is there. Returns what a recovery of the
     * directory would add to the roster.
     *
     * @param archived nodes that only the archive's directory has, which an older copy of the roster lacks too
     */
    Roster require(List<Integer> archived) throws IOException {
        if (!loss.putBack() && status.shard(Shards.DIRECTORY).serving()) {
            return Roster.EMPTY;
        }
        RosterFile file = admin.secrets().roster(admin.cluster());
        Roster roster = file.load();
        List<Integer> unlisted = roster.lacks(status.topology());
        if (!unlisted.isEmpty() && !withoutRoster) {
            throw CliException.failed("nothing was recovered, since " + file.path()
                    + (roster.equals(Roster.EMPTY) ? " is missing" : " lacks " + Names.nodes(unlisted))
                    + ", so lost orders may have added nodes that still serve shards. Use the roster of the authority file"
                    + " that last changed the nodes. Failing that, stop every node that `hawser status` does not list, and"
                    + " add --without-roster to `hawser node vouch --accept-loss`");
        }
        NodeOrders applied = roster.orders().equals(NodeOrders.NONE) ? NodeOrders.NONE : appliedOrders();
        if (roster.hasGivenUp(applied) && !withoutRoster) {
            throw CliException.failed("nothing was recovered, since the directory has changes of nodes that an earlier"
                    + " recovery gave up, so nodes that it does not list may still serve shards. Stop every node that"
                    + " `hawser status` does not list at its address, and add --without-roster to"
                    + " `hawser node vouch --accept-loss`");
        }
        List<Integer> silent = SilentNodes.of(status.topology(), roster.plus(Roster.ofNodes(Set.copyOf(archived))),
                status.reports().keySet(), loss.gone());
        if (!silent.isEmpty()) {
            int last = silent.getLast();
            throw CliException.failed("nothing was recovered, since " + RecoveryAdvice.of(silent)
                    + ". Then see `hawser status`. Node "
                    + last + ": " + status.silent().getOrDefault(last,
                            "only the " + (roster.nodes().contains(last) ? "roster" : "archive")
                                    + " lists it, so reconnect it to the others, or stop it and name it with --gone"));
        }
        Roster afterwards = roster.recoveringFrom(applied);
        return afterwards.equals(roster) ? Roster.EMPTY : afterwards;
    }

    /** A cluster that has lost a node or its directory cannot raise its level, so a recovery does not ask for that. */
    static void requireThisRelease(ClusterStatus status, List<Integer> nodes) {
        List<Integer> older = status.reports().values().stream()
                .filter(report -> nodes.contains(report.node()) && report.version().newestLevel() < Build.FOURTH_LEVEL)
                .map(NodeStatus::node).toList();
        if (!older.isEmpty()) {
            throw CliException.failed("an earlier release runs on " + Names.nodes(older) + ", and cannot take part in a"
                    + " recovery; start this release there, and run this again. The level need not be raised");
        }
    }

    private NodeOrders appliedOrders() {
        List<Integer> holders = admin.evidence().holdersOfLastSeen();
        if (holders.isEmpty()) {
            throw CliException.failed("no node gives the directory, or it is changing; run this again");
        }
        requireThisRelease(status, holders);
        return new RecoveryCalls(admin).nodeOrders(holders.getFirst());
    }
}
