package dev.hawser.engine.flow;

/** How long a proposal takes to commit when nothing queues: the quickest of the last 5 to 10 s. */
final class CommitTime {
    /** So long is the quickest remembered, so that a disk or network that stays slower becomes the norm. */
    private static final long AGE_NANOS = 5_000_000_000L;

    private final long toleranceNanos;
    private long quickest = Long.MAX_VALUE;
    private long quickestOfLastAge = Long.MAX_VALUE;
    private long ageEnd;

    CommitTime(long flushWaitMicros, long now) {
        // A proposal waits for about three pauses between flushes, which is not queueing.
        toleranceNanos = 3_000_000 + 3_000 * flushWaitMicros;
        ageEnd = now;
    }

    boolean beginsAge(long now) {
        boolean begins = now - ageEnd >= 0;
        if (begins) {
            quickestOfLastAge = quickest;
            quickest = Long.MAX_VALUE;
            ageEnd = now + AGE_NANOS;
        }
        return begins;
    }

    /** Notes a proposal's time, and returns how long it could have taken without showing a queue. */
    long target(long tookNanos) {
        quickest = Math.min(quickest, tookNanos);
        return Math.min(quickest, quickestOfLastAge) + toleranceNanos;
    }
}
