package dev.hawser.peer.gate;

import dev.hawser.pools.TokenBucket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Bounds the signature checks that one key can waste on messages that are then refused. Honest nodes are refused too,
 * in bursts of any size, but all the messages of a flush share one signature, so they waste at most one a flush.
 * Thread-safe.
 */
public final class BadSignatureLimiter {
    public static final int PER_SECOND = 2000;
    /** Room for two messages of old entries, each under a seal of its own, for each of 4,096 shards. */
    public static final int BURST = 8192;
    private static final long NANOS_EACH = 1_000_000_000 / PER_SECOND;

    /** Only for keys that have wasted anything. Each bucket is its own lock. */
    private final Map<Peer, TokenBucket> buckets = new ConcurrentHashMap<>();
    private final LongSupplier clock;

    public BadSignatureLimiter(LongSupplier nanos) {
        clock = nanos;
    }

    public void refused(Peer from, Rejection reason, boolean costSignature) {
        // Vouches and directory deltas have their signatures checked elsewhere.
        if (costSignature || reason == Rejection.BAD_SIGNATURE) {
            TokenBucket bucket = buckets.computeIfAbsent(from, _ -> new TokenBucket());
            synchronized (bucket) {
                bucket.take(NANOS_EACH, clock.getAsLong());
            }
        }
    }

    public boolean isSpent(Peer peer) {
        TokenBucket bucket = buckets.get(peer);
        if (bucket == null) {
            return false;
        }
        synchronized (bucket) {
            return bucket.debtNanos(clock.getAsLong()) > BURST * NANOS_EACH;
        }
    }
}
