package dev.hawser.engine.flow;

import dev.hawser.pools.Payer;
import dev.hawser.pools.TokenBucket;
import java.util.HashMap;
import java.util.Map;

/** The quotas of one shard's tenants. A tenant may run one second ahead of its rate, and then by one append more. */
public final class Quotas {
    private static final long BURST_NANOS = 1_000_000_000;

    private final Map<Payer, TokenBucket> buckets = new HashMap<>();

    public boolean spend(Payer tenant, long bytesPerSecond, int bytes, long now) {
        if (bytesPerSecond == 0) {
            return true;
        }
        TokenBucket bucket = buckets.computeIfAbsent(tenant, _ -> new TokenBucket());
        if (bucket.debtNanos(now) > BURST_NANOS) {
            return false;
        }
        bucket.take(bytes * 1_000_000_000L / bytesPerSecond, now);
        return true;
    }
}
