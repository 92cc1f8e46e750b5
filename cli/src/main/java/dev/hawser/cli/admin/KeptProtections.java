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
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Carries the archive's {@link Protections} through a put-back. The nodes store the orders before the directory is recovered,
 * and serve nobody until it has them. So no revoked key works in between, even if the command is interrupted.
 */
record KeptProtections(List<SignedCommand> orders) {
    static final KeptProtections NONE = new KeptProtections(List.of());
    /** In the order in which they are applied. */
    private static final List<Class<? extends Change>> KINDS = List.of(Change.IssueCredential.class,
            Change.RevokeCredential.class, Change.CreateTenant.class, Change.PlaceHold.class, Change.SetFrozen.class,
            Change.DeleteTenant.class);

    static KeptProtections handOver(Admin admin, ClusterStatus status, List<Change> lacking, Terminal terminal) {
        List<Change> changes = new ArrayList<>(lacking);
        changes.removeAll(unconfirmedDeletions(admin, status, lacking, terminal));
        changes.replaceAll(change -> switch (change) {
            case Change.CreateTenant lost -> new Change.CreateTenant(lost.name(), Admin.newOrderId(), lost.width(),
                    lost.bytesPerSecond(), lost.keyDelimiter());
            case Change.IssueCredential _ -> Protections.standIn(Admin.newOrderId());
            default -> change;
        });
        if (changes.remove(new Change.RevokeCredential(Provisioning.credentialId(admin.profile().key())))) {
            terminal.note("hawser: this profile's key was revoked after the copies, and works again. Replace it first,"
                    + " with `hawser keys recover`.");
        }
        // Apart, since an order is refused as a whole. Undated, since the nodes may be down for longer than an order lasts.
        List<SignedCommand> orders = KINDS.stream()
                .map(kind -> Admin.draft(idOf(kind, status), changes.stream().filter(kind::isInstance).toList()))
                .filter(order -> !order.changes().isEmpty()).map(order -> order.datedAt(0)).toList();
        if (!orders.isEmpty()) {
            Authority authority = admin.authority();
            new RecoveryCalls(admin).requireOrders(status.reports().keySet(), orders.stream()
                    .map(order -> order.sign(admin.cluster(), authority.epoch(), authority.signingKey())).toList());
        }
        return new KeptProtections(orders);
    }

    /** The same in each run from the same copies, so that a node which has kept an interrupted run's orders cannot give them again. */
    private static Id128 idOf(Class<? extends Change> kind, ClusterStatus status) {
        return Id128.of(Sha256.of(new WireWriter().string("kept by a put-back").number(KINDS.indexOf(kind))
                .number(status.directory().version())));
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
