package dev.hawser.engine;

import dev.hawser.protocol.log.Id128;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Bounds the work that clients have in flight, and refuses overload before it costs anything. Past a quarter of the
 * bound, a tenant gets no more than a share of what is still free, so one that floods is refused first.
 * Thread-safe.
 */
final class Admission {
    /** Tenants share slots by their secret ids, so memory is fixed and nobody can choose a neighbour. */
    private static final int SLOTS = 1024;

    private final long least;
    private volatile long limit;
    private final AtomicLong total = new AtomicLong();
    private final AtomicLongArray bySlot = new AtomicLongArray(SLOTS);

    /** However low the limit is set, tenants with little in flight are let in up to {@code least} in all. */
    Admission(long limit, long least) {
        this.least = least;
        this.limit = limit;
    }

    boolean enter(Id128 tenant, long cost) {
        long used = total.get();
        long own = bySlot.get(slot(tenant));
        if (used >= Math.max(limit, least) || (used > limit / 4 && own > Math.max(limit - used, limit / 4) / 4)) {
            return false;
        }
        total.addAndGet(cost);
        bySlot.addAndGet(slot(tenant), cost);
        return true;
    }

    void limitTo(long newLimit) {
        limit = newLimit;
    }

    long used() {
        return total.get();
    }

    void leave(Id128 tenant, long cost) {
        total.addAndGet(-cost);
        bySlot.addAndGet(slot(tenant), -cost);
    }

    private static int slot(Id128 tenant) {
        return (int) tenant.low() & (SLOTS - 1);
    }
}
