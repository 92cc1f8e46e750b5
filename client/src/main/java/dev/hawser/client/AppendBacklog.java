package dev.hawser.client;

import dev.hawser.api.Overload;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The appends that wait for one node. Only the client sees them all, since a node that is short of time leaves some in
 * its sockets. So the client is the first to find overload, and its refusals are immediate and cost the node nothing. It
 * refuses until the backlog has been served, so that no append which was let in has to be refused late.
 */
final class AppendBacklog {
    /** While shedding, as many may wait as the node acknowledges in this time. */
    private static final long SHORT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    /** So few are no load on any node, however long they take. */
    private static final int HARMLESS_BACKLOG = 64;
    private static final int LEAST_LIMIT = 8;

    private final Overload<String> overload = new Overload<>();
    private final Map<String, Integer> waitingByTenant = new HashMap<>();
    private int waiting;
    private long limit;
    private boolean everAcknowledged;
    private long acknowledgedAt;
    private long periodStart;
    private int acknowledged;
    private int refused;
    private boolean overflowed;

    AppendBacklog(long now) {
        periodStart = now;
    }

    /** Whether a new append may join. A tenant that has none waiting may join a line that is half as long again. */
    boolean admits(String tenant, long now) {
        if (now - periodStart >= Overload.PERIOD_NANOS) {
            review(now);
        }
        boolean admits = !overload.sheds(tenant)
                || waiting < (waitingByTenant.containsKey(tenant) ? limit : limit * 3 / 2);
        refused += admits ? 0 : 1;
        return admits;
    }

    boolean isShedding() {
        return overload.shedsAny();
    }

    private void review(long now) {
        long shortLine = acknowledged * SHORT_WAIT_NANOS / (now - periodStart);
        // If even a few are slow, the cause is the way there, and refusing more would never end.
        if (shortLine < LEAST_LIMIT && waiting <= limit * 3 / 2 && limit == LEAST_LIMIT) {
            overload.stopShedding();
        }
        overload.review(acknowledged, refused, waiting > HARMLESS_BACKLOG ? waiting : 0, overflowed,
                () -> waitingByTenant);
        limit = Math.max(LEAST_LIMIT, shortLine);
        periodStart = now;
        acknowledged = 0;
        refused = 0;
        overflowed = false;
    }

    void add(String tenant) {
        waiting++;
        waitingByTenant.merge(tenant, 1, Integer::sum);
    }

    void remove(String tenant) {
        waiting--;
        waitingByTenant.computeIfPresent(tenant, (same, count) -> count == 1 ? null : count - 1);
    }

    /** An append had to be kept back, because the connection takes no more. */
    void overflowed() {
        overflowed = true;
    }

    void acknowledged(long now) {
        acknowledged++;
        everAcknowledged = true;
        acknowledgedAt = now;
    }

    boolean hasAcknowledgedSince(long time) {
        return everAcknowledged && acknowledgedAt - time >= 0;
    }
}
