package dev.hawser.engine.flow;

import dev.hawser.protocol.ids.Id128;
import java.util.HashMap;
import java.util.Map;

/** The quotas of one shard's tenants. A tenant may run one second ahead of its rate, and then by one append more. */
public final class Quotas {
    private static final long BURST_NANOS = 1_000_000_000;

    /** When each tenant will have paid for what it has sent. */
    private final Map<Id128, Long> paidAt = new HashMap<>();

    public boolean spend(Id128 tenant, long bytesPerSecond, int bytes, long now) {
        if (bytesPerSecond == 0) {
            return true;
        }
        long owed = Math.max(0, paidAt.getOrDefault(tenant, now) - now);
        if (owed > BURST_NANOS) {
            return false;
        }
        paidAt.put(tenant, now + owed + bytes * 1_000_000_000L / bytesPerSecond);
        return true;
    }
}
