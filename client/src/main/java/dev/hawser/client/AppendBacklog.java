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
    /** While shedding, as many may wait as the node acknowledges in this time, or in two trips if those are longer. */
    private static final long SHORT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    /** A trip may grow by so little in a period that the start of an overload does not pass for a longer way. */
    private static final long TRIP_GROWTH_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long LONGEST_TRIP_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** So few are no load on any node, however long they take. */
    private static final int HARMLESS_BACKLOG = 64;
    private static final int LEAST_LIMIT = 8;
    /** A tenant with more than one such part of the limit is heavy. */
    private static final int PARTS = 8;
    private static final int FEW_SLOW = 8;
    /** A light tenant has none waiting, and has had no more than this acknowledged in the last period and this one. */
    private static final int LIGHT_APPENDS = 2;

    /** A tenant's appends that were acknowledged in one period, while there was a backlog. */
    private static final class Served {
        int count;
        boolean anyQuick;
    }

    private static final Served NONE = new Served();

    private final Overload<String> overload = new Overload<>();
    private final Map<String, Integer> waitingByTenant = new HashMap<>();
    private Map<String, Served> served = new HashMap<>();
    private Map<String, Served> servedBefore = Map.of();
    private int waiting;
    private long limit;
    private long part;
    /**
     * What heavy tenants that are not being served have beyond their parts, which keeps no other out. Those that are
     * served count in full: tenants take turns at the node, so letting others in would starve them.
     */
    private long excess;
    /**
     * Whether a light tenant may join a line that is half as long again. If nearly all appends are theirs, they
     * would only keep it that long, and shut the rest out until after the overload.
     */
    private boolean prefersLight;
    /** How long an append takes that meets no queue: the way there and back, and the commit. */
    private long tripNanos = LONGEST_TRIP_NANOS;
    private boolean everAcknowledged;
    private long acknowledgedAt;
    /** The last refusal, or the last review that could begin the shedding. */
    private long calmSince;
    private long periodStart;
    private int acknowledged;
    private int acknowledgedSlowly;
    private int offered;
    private int offeredByOthers;
    private int refused;
    private boolean overflowed;

    AppendBacklog(long now) {
        periodStart = now;
    }

    /** Whether a new append may join. */
    boolean admits(String tenant, long now) {
        if (overload.shedsAny() && isCalm(now)) {
            overload.stopShedding();
        }
        if (now - periodStart >= Overload.PERIOD_NANOS) {
            review(now);
        }
        int own = waitingByTenant.getOrDefault(tenant, 0);
        boolean light = own == 0 && served.getOrDefault(tenant, NONE).count
                + servedBefore.getOrDefault(tenant, NONE).count <= LIGHT_APPENDS;
        offered++;
        offeredByOthers += light ? 0 : 1;
        boolean admits = !overload.sheds(tenant) || hasRoomFor(own, light);
        if (!admits) {
            refused++;
            calmSince = now;
        }
        return admits;
    }

    /** A review cannot tell: it comes only with an append, and takes a node that had little to do for a slow one. */
    private boolean isCalm(long now) {
        return now - calmSince >= Overload.PERIOD_NANOS
                || (waiting == 0 && now - acknowledgedAt >= SHORT_WAIT_NANOS / 2);
    }

    private boolean hasRoomFor(int own, boolean light) {
        return (own < part ? waiting - excess : waiting) < (light && prefersLight ? limit * 3 / 2 : limit);
    }

    boolean isShedding() {
        return overload.shedsAny();
    }

    private void review(long now) {
        long shortLine = acknowledged * Math.max(SHORT_WAIT_NANOS, 2 * tripNanos) / (now - periodStart);
        // If even a few are slow, the cause is the way there, and refusing more would never end.
        if (shortLine < LEAST_LIMIT && waiting <= limit * 3 / 2 && limit == LEAST_LIMIT) {
            overload.stopShedding();
        }
        if (!overload.shedsAny()) {
            calmSince = now;
            tripNanos = Math.min(LONGEST_TRIP_NANOS, tripNanos + TRIP_GROWTH_NANOS);
        }
        overload.review(acknowledged, refused, waiting > HARMLESS_BACKLOG ? waiting : 0, overflowed,
                () -> waitingByTenant);
        limit = Math.max(LEAST_LIMIT, shortLine);
        // A long line that nearly all walk past waits for something else, such as the archive. The node has room.
        if (waiting > 2 * limit && acknowledgedSlowly * FEW_SLOW < acknowledged) {
            overload.narrowTo(flooder -> !served.getOrDefault(flooder, NONE).anyQuick);
        }
        part = limit / PARTS;
        servedBefore = served;
        served = new HashMap<>();
        excess = 0;
        waitingByTenant.forEach((tenant, own) -> excess += excessOf(tenant, own));
        prefersLight = offeredByOthers >= offered / 3;
        periodStart = now;
        acknowledged = 0;
        acknowledgedSlowly = 0;
        offered = 0;
        offeredByOthers = 0;
        refused = 0;
        overflowed = false;
    }

    private long excessOf(String tenant, int own) {
        return own <= part || served.containsKey(tenant) || servedBefore.containsKey(tenant) ? 0 : own - part;
    }

    void add(String tenant) {
        waiting++;
        excess += Math.min(1, excessOf(tenant, waitingByTenant.merge(tenant, 1, Integer::sum)));
    }

    void remove(String tenant) {
        waiting--;
        Integer left = waitingByTenant.computeIfPresent(tenant, (same, count) -> count == 1 ? null : count - 1);
        excess -= Math.min(1, excessOf(tenant, left == null ? 1 : left + 1));
    }

    /** An append had to be kept back, because the connection takes no more. */
    void overflowed() {
        overflowed = true;
    }

    void acknowledged(String tenant, long startedAt, long now) {
        acknowledged++;
        tripNanos = Math.min(tripNanos, now - startedAt);
        boolean quick = now - startedAt <= tripNanos + SHORT_WAIT_NANOS / 2;
        acknowledgedSlowly += quick ? 0 : 1;
        if (waiting > HARMLESS_BACKLOG) {
            excess -= excessOf(tenant, waitingByTenant.getOrDefault(tenant, 0));
            Served own = served.computeIfAbsent(tenant, same -> new Served());
            own.count++;
            own.anyQuick |= quick;
        }
        everAcknowledged = true;
        acknowledgedAt = now;
    }

    boolean hasAcknowledgedSince(long time) {
        return everAcknowledged && acknowledgedAt - time >= 0;
    }
}
