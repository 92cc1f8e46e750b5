package dev.hawser.directory;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.protocol.ids.Id128;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An entry can commit any time after it was appended. So an order that another could undo is in the log twice: first as a
 * notice, which the audit list shows, and again once that has committed. Its date is judged both times.
 */
public final class Notices {
    /** In place of a notice's refusal. */
    public static final String PENDING = "announced, and not carried out so far";

    private Notices() {}

    /** Not for what a recovery or a restore orders, which has no signer to wait for it. The first has no date. */
    public static boolean isNeededFor(SignedCommand order) {
        return order.timeMillis() != 0 && LatestOrders.canBeOvertaken(order)
                && order.changes().stream().noneMatch(Change.BeginEra.class::isInstance);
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
