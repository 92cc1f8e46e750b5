package dev.hawser.client;

import java.util.concurrent.TimeUnit;

/** How far away a node is: the quickest of its recent answers, which leaves out what only its load adds. */
final class Distance {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** A node that has been asked nothing for this long is tried again, in case it was only slow. */
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(60);

    private long quickest;
    private long quickestBefore;
    private long periodAt;

    Distance(long now) {
        periodAt = now - MEMORY_NANOS;
    }

    void answered(long nanos, long now) {
        if (now - periodAt >= PERIOD_NANOS) {
            quickestBefore = now - periodAt < MEMORY_NANOS ? quickest : nanos;
            quickest = nanos;
            periodAt = now;
        }
        quickest = Math.min(quickest, nanos);
    }

    /** The round trip, or 0 if it is not known. */
    long nanos(long now) {
        return now - periodAt < MEMORY_NANOS ? Math.min(quickest, quickestBefore) : 0;
    }
}
