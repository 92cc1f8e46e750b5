package dev.hawser.engine.flow;

import dev.hawser.protocol.ids.Id128;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the work that clients have in flight, and refuses overload before it costs anything. Past a quarter of the
 * bound, a tenant gets no more than a share of what is still free, so one that floods is refused first.
 * Thread-safe.
 */
public final class Admission {
    private final long least;
    private volatile long limit;
    private final AtomicLong total = new AtomicLong();
    /** Only tenants with work in flight, so the bound on that bounds this. */
    private final Map<Id128, Long> byTenant = new ConcurrentHashMap<>();

    /** However low the limit is set, tenants with little in flight are let in up to {@code least} in all. */
    public Admission(long limit, long least) {
        this.least = least;
        this.limit = limit;
    }

    public boolean enter(Id128 tenant, long cost) {
        long used = total.get();
        if (used >= Math.max(limit, least)
                || (used > limit / 4 && byTenant.getOrDefault(tenant, 0L) > Math.max(limit - used, limit / 4) / 4)) {
            return false;
        }
        add(tenant, cost);
        return true;
    }

    public void limitTo(long newLimit) {
        limit = newLimit;
    }

    public long used() {
        return total.get();
    }

    public void leave(Id128 tenant, long cost) {
        add(tenant, -cost);
    }

    private void add(Id128 tenant, long cost) {
        total.addAndGet(cost);
        byTenant.merge(tenant, cost, (held, more) -> held + more == 0 ? null : held + more);
    }
}
