package dev.hawser.cli.admin;

import dev.hawser.admin.Provisioning;
import dev.hawser.admin.pki.Authority;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.SignedCommand;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Carries the archive's holds and revocations through a put-back. The nodes get the orders before the directory is recovered,
 * and serve nobody until it has them. So no revoked key works in between, even if the command is interrupted.
 */
record KeptProtections(List<SignedCommand> orders) {
    static final KeptProtections NONE = new KeptProtections(List.of());

    static KeptProtections handOver(Admin admin, Collection<Integer> nodes, List<Change> lacking, Terminal terminal) {
        List<Change> changes = new ArrayList<>(lacking);
        if (changes.remove(new Change.RevokeCredential(Provisioning.credentialId(admin.profile().key())))) {
            terminal.note("hawser: this profile's key was revoked after the copies, and works again. Replace it first,"
                    + " with `hawser keys recover`.");
        }
        // Apart, since an order is refused as a whole.
        List<SignedCommand> orders = changes.stream().collect(Collectors.groupingBy(Change::getClass)).values().stream()
                .map(Admin::draft).toList();
        if (!orders.isEmpty()) {
            Authority authority = admin.authority();
            new RecoveryCalls(admin).requireOrders(nodes, orders.stream()
                    .map(order -> order.sign(admin.cluster(), authority.epoch(), authority.signingKey())).toList());
        }
        return new KeptProtections(orders);
    }

    /** Once the directory serves. An order is applied once, whether a node or this submits it. */
    void confirm(Admin admin, Terminal terminal) throws InterruptedException {
        for (SignedCommand order : orders) {
            admin.awaitSpread(admin.carryOut(order).index());
            terminal.note("Kept from the archive: " + order.summary() + ".");
        }
    }
}
