package dev.hawser.peer.gate;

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

    /** When each key that has wasted anything will have its whole burst again. */
    private final Map<Peer, Long> restoredAt = new ConcurrentHashMap<>();
    private final LongSupplier clock;

    public BadSignatureLimiter(LongSupplier nanos) {
        clock = nanos;
    }

    public void refused(Peer from, Rejection reason, boolean costSignature) {
        // Vouches and directory deltas have their signatures checked elsewhere.
        if (costSignature || reason == Rejection.BAD_SIGNATURE) {
            long now = clock.getAsLong();
            restoredAt.compute(from, (_, at) -> (at == null || at - now < 0 ? now : at) + NANOS_EACH);
        }
    }

    public boolean isSpent(Peer peer) {
        Long at = restoredAt.get(peer);
        return at != null && at - clock.getAsLong() > BURST * NANOS_EACH;
    }
}
