package dev.hawser.cli.admin;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Provisioning;
import dev.hawser.admin.pki.Authority;
import dev.hawser.archive.catalog.LaterOrders;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.Protections;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.protocol.Shards;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Carries the archive's {@link Protections} through a put-back. The nodes store the orders before the directory is recovered,
 * and serve nobody until it has them. So no revoked key works in between, even if the command is interrupted.
 */
record KeptProtections(List<SignedCommand> orders) {
    static final KeptProtections NONE = new KeptProtections(List.of());

    static KeptProtections handOver(Admin admin, ClusterStatus status, List<Change> lacking, Terminal terminal) {
        List<Change> changes = new ArrayList<>(lacking);
        changes.removeAll(unconfirmedDeletions(admin, status, lacking, terminal));
        if (changes.remove(new Change.RevokeCredential(Provisioning.credentialId(admin.profile().key())))) {
            terminal.note("hawser: this profile's key was revoked after the copies, and works again. Replace it first,"
                    + " with `hawser keys recover`.");
        }
        // Undated, since the nodes may be down for longer than an order lasts.
        List<SignedCommand> orders = Protections.inOrders(changes, status.directory().version(), Admin::newOrderId)
                .entrySet().stream().map(order -> Admin.draft(order.getKey(), order.getValue()).datedAt(0)).toList();
        if (!orders.isEmpty()) {
            Authority authority = admin.authority();
            new RecoveryCalls(admin).requireOrders(status.reports().keySet(), orders.stream()
                    .map(order -> order.sign(admin.cluster(), authority.epoch(), authority.signingKey())).toList());
        }
        return new KeptProtections(orders);
    }

    /** The other orders can be undone, so one node's word will do for them. */
    private static List<Change> unconfirmedDeletions(Admin admin, ClusterStatus status, List<Change> lacking,
            Terminal terminal) {
        List<Change> deletions = lacking.stream().filter(Change.DeleteTenant.class::isInstance).toList();
        List<Integer> members = status.topology().placement(Shards.DIRECTORY).current();
        Collection<LaterOrders> readings = new RecoveryArchive(admin, status).laterOrders(
                deletions.isEmpty() ? List.of() : members.stream().filter(status.reports()::containsKey).toList());
        List<Change> unconfirmed = deletions.stream()
                .filter(deletion -> readings.stream().filter(each -> each.protections().contains(deletion))
                        .count() < Shards.majority(members.size()))
                .toList();
        unconfirmed.forEach(deletion -> terminal.note("hawser: too few nodes find the order to " + deletion.summary()
                + " in the archive, so that tenant is only frozen. Delete it again, if you had."));
        return unconfirmed;
    }

    /** Once the directory serves. An order is applied once, whether a node or this submits it. */
    void confirm(Admin admin, Terminal terminal) throws InterruptedException {
        for (SignedCommand order : orders) {
            admin.awaitSpread(admin.carryOut(order).index());
            terminal.note("Kept from the archive: " + order.summary() + ".");
        }
    }
}
