package dev.hawser.directory;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.protocol.ids.Id128;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An entry can commit any time after it was appended. So an order that destroys events is in the log twice: first as a
 * notice, which the audit list shows, and again once that has committed. Its date is judged both times.
 */
public final class Notices {
    /** In place of a notice's refusal. */
    public static final String PENDING = "announced, and not carried out so far";

    private Notices() {}

    /** Only a signer that knows the fifth level names an entry, and waits for both steps. */
    public static boolean isNeededFor(SignedCommand order) {
        return !order.changes().isEmpty() && order.changes().getFirst() instanceof Change.AsOf
                && order.changes().stream().anyMatch(change -> change instanceof Change.DeleteTenant
                        || change instanceof Change.SetRetention || change instanceof Change.ReleaseHold);
    }

    /** The id under which an order's notice is listed, and the other way round. */
    public static Id128 idOf(Id128 order) {
        return new Id128(order.high(), order.low() ^ Long.MIN_VALUE);
    }

    /** Leaves out the notices of orders that have an outcome. */
    public static List<Outcome> withoutSettled(List<Outcome> audit) {
        Set<Id128> listed = audit.stream().map(Outcome::order).collect(Collectors.toSet());
        return audit.stream().filter(line -> !PENDING.equals(line.refusal()) || !listed.contains(idOf(line.order())))
                .toList();
    }
}
