package dev.hawser.pools;

/**
 * A token bucket kept as a debt in nanoseconds, which time pays off. The caller prices its work in time, and decides
 * how much debt is the burst. Not thread-safe.
 */
public final class TokenBucket {
    private boolean used;
    private long paidAt;

    /** How long until the bucket is full again; 0 if it is full. */
    public long debtNanos(long now) {
        return used ? Math.max(0, paidAt - now) : 0;
    }

    public void take(long costNanos, long now) {
        paidAt = now + debtNanos(now) + costNanos;
        used = true;
    }

    /** Gives back what was taken. A full bucket gains nothing. */
    public void refund(long costNanos) {
        paidAt -= costNanos;
    }
}
