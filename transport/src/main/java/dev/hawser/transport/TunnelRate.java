package dev.hawser.transport;

import dev.hawser.pools.Payer;
import dev.hawser.pools.TokenBucket;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Shares out the tunnels that a node may open. Each is a handshake that the far node charges to this host, whose own
 * connections must still get in. The payers that have just opened one split the rate, and leave a share for a newcomer.
 */
final class TunnelRate {
    private static final int BURST = 32;
    private static final long NANOS_EACH = TimeUnit.SECONDS.toNanos(1) / 20;

    private final TokenBucket all = new TokenBucket();
    private final Map<Payer, TokenBucket> recent = new HashMap<>();

    synchronized boolean take(Payer payer, long now) {
        recent.values().removeIf(bucket -> bucket.debtNanos(now) == 0);
        TokenBucket own = recent.computeIfAbsent(payer, newcomer -> new TokenBucket());
        // The second half of the burst is kept for those who have opened none.
        long limit = (own.debtNanos(now) == 0 ? BURST : BURST / 2) * NANOS_EACH;
        boolean allowed = all.debtNanos(now) < limit && own.debtNanos(now) < limit;
        if (allowed) {
            all.take(NANOS_EACH, now);
            own.take(NANOS_EACH * (recent.size() + 1), now);
        }
        return allowed;
    }
}
