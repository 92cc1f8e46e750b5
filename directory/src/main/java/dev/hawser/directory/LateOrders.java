package dev.hawser.directory;

import dev.hawser.directory.accounts.Outcomes;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.protocol.ids.LogPosition;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides whether an order's time has come, or has passed. For the applying thread. */
final class LateOrders {
    final LatestOrders latest = new LatestOrders();

    private final Outcomes outcomes;
    private final Predicate<LogPosition> isApplied;

    /** {@code isApplied} tells whether an entry is of this history. */
    LateOrders(Outcomes outcomes, Predicate<LogPosition> isApplied) {
        this.outcomes = outcomes;
        this.isApplied = isApplied;
    }

    /**
     * Why the order is not carried out in this entry, or null. {@link Notices#PENDING} leaves it to a later one.
     *
     * @param level the one before the entry. A cluster may first start long after its founding, whose orders share an entry with
     *     the rise in level.
     */
    @Nullable
    String objection(OpenedOrder order, int level, long entryMillis) {
        SignedCommand command = order.command();
        if (level >= Build.THIRD_LEVEL && command.hasExpired(entryMillis)) {
            return Outcome.EXPIRED;
        } else if (level < Build.FIFTH_LEVEL) {
            return null;
        } else if (command.isPostdated(entryMillis) || (order.byProvisioner() && command.timeMillis() == 0)) {
            return Outcome.EXPIRED;
        }
        String overtaken = overtaken(command);
        return overtaken == null && Notices.isNeededFor(command) && outcomes.get(Notices.idOf(command.id())) == null
                ? Notices.PENDING
                : overtaken;
    }

    /**
     * An earlier release names no entry, but renews an order that has expired while it still waits. So its first is always
     * refused, and the renewal shows that it has seen that refusal.
     */
    private @Nullable String overtaken(SignedCommand command) {
        if (!command.changes().isEmpty() && command.changes().getFirst() instanceof Change.AsOf(LogPosition seen)) {
            return latest.objection(command, seen.index(), isApplied.test(seen));
        } else if (!Notices.isNeededFor(command)) {
            return null;
        }
        Outcome first = outcomes.get(command.idBeforeRenewal());
        return first != null && Outcome.EXPIRED.equals(first.refusal()) && first.timeMillis() == command.timeMillis()
                ? latest.objection(command, first.index() - 1, true)
                : Outcome.EXPIRED;
    }
}
