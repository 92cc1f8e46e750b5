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
    /** A tenant with more than one such part of the limit is heavy. */
    private static final int PARTS = 8;

    private final Overload<String> overload = new Overload<>();
    private final Map<String, Integer> waitingByTenant = new HashMap<>();
    private int waiting;
    private long limit;
    private long part;
    /** What heavy tenants have beyond their parts. The node may be holding it back, while it has room for others. */
    private long excess;
    /**
     * Whether a tenant that has none waiting may join a line that is half as long again. If nearly all are such, they
     * would only keep it that long, and shut the rest out until after the overload.
     */
    private boolean prefersNewcomers;
    private boolean everAcknowledged;
    private long acknowledgedAt;
    private long periodStart;
    private int acknowledged;
    private int offered;
    private int offeredByWaiting;
    private int refused;
    private boolean overflowed;

    AppendBacklog(long now) {
        periodStart = now;
    }

    /** Whether a new append may join. */
    boolean admits(String tenant, long now) {
        if (now - periodStart >= Overload.PERIOD_NANOS) {
            review(now);
        }
        int own = waitingByTenant.getOrDefault(tenant, 0);
        offered++;
        offeredByWaiting += own > 0 ? 1 : 0;
        boolean admits = !overload.sheds(tenant) || hasRoomFor(own);
        refused += admits ? 0 : 1;
        return admits;
    }

    private boolean hasRoomFor(int own) {
        return (own < part ? waiting - excess : waiting) < (own == 0 && prefersNewcomers ? limit * 3 / 2 : limit);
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
        part = limit / PARTS;
        excess = 0;
        for (int own : waitingByTenant.values()) {
            excess += Math.max(0, own - part);
        }
        prefersNewcomers = offeredByWaiting >= offered / 3;
        periodStart = now;
        acknowledged = 0;
        offered = 0;
        offeredByWaiting = 0;
        refused = 0;
        overflowed = false;
    }

    void add(String tenant) {
        waiting++;
        excess += waitingByTenant.merge(tenant, 1, Integer::sum) > part ? 1 : 0;
    }

    void remove(String tenant) {
        waiting--;
        Integer left = waitingByTenant.computeIfPresent(tenant, (same, count) -> count == 1 ? null : count - 1);
        excess -= (left == null ? 0 : left) >= part ? 1 : 0;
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
