package dev.hawser.engine.flow;

import dev.hawser.api.Limits;
import dev.hawser.engine.loop.Settings;

/**
 * Sets how many bytes of appends a node takes on at once, from how long they take. A burst, a pause or a failover
 * makes some appends slow for a moment, and they should wait. Only overload makes even the quickest one slow for
 * many periods running; a longer queue would then serve no more, and only make every tenant wait. A slow disk
 * delays every append too, but builds no queue, and a limit that was cut for it would refuse the next failover's retries.
 */
public final class ConcurrencyLimit {
    private static final long PERIOD_NANOS = 100_000_000;
    /** Longer than a failover and the burst of retries that follows it. */
    private static final int SLOW_PERIODS = 15;
    /** How long the quickest append is remembered, so that a disk or network that stays slower becomes the norm. */
    private static final int PERIODS_PER_AGE = 50;
    private static final long LEAST_BYTES = 1 << 20;
    /** What light tenants may always have in flight together: room for the largest append beside another. */
    public static final long ASSURED_BYTES = 2L * Limits.APPEND_BYTES;

    private final long mostBytes;
    private final long toleranceNanos;
    private long limit;
    private long periodEnd;
    private long periods;
    private int slowPeriods;
    private int appends;
    private int lateAppends;
    private boolean appendsAreLate;
    private long quickest = Long.MAX_VALUE;
    private long quickestOfAge = Long.MAX_VALUE;
    private long quickestOfLastAge = Long.MAX_VALUE;

    public ConcurrencyLimit(Settings settings, long now) {
        mostBytes = Math.max(settings.queueBytes() / 3, ASSURED_BYTES);
        // An append waits for up to six pauses between flushes, which is not queueing.
        toleranceNanos = 6_000_000 + 6_000 * settings.maxLingerMicros();
        limit = mostBytes;
        periodEnd = now;
    }

    public void served(long tookNanos) {
        quickest = Math.min(quickest, tookNanos);
        appends++;
        lateAppends += tookNanos > norm() + toleranceNanos ? 1 : 0;
    }

    /** Whether more than one append in twenty was late in the last period, so that work which can wait should. */
    public boolean appendsAreLate() {
        return appendsAreLate;
    }

    /** How long an append may take before it shows a queue that a heavy tenant should not add to. */
    public long targetNanos() {
        return norm() + toleranceNanos / 2;
    }

    private long norm() {
        long norm = Math.min(quickest, Math.min(quickestOfAge, quickestOfLastAge));
        return norm == Long.MAX_VALUE ? 0 : norm;
    }

    /** Call it several times a period. */
    public long limit(long now, long bytesInFlight) {
        if (now - periodEnd >= 0) {
            periodEnd = now + PERIOD_NANOS;
            review(bytesInFlight);
        }
        return limit;
    }

    /** One tenant alone fills only a quarter of the limit. */
    private boolean isNearlyFull(long bytesInFlight) {
        return bytesInFlight > limit / 5;
    }

    private void review(long bytesInFlight) {
        quickestOfAge = Math.min(quickestOfAge, quickest);
        long queued = quickest == Long.MAX_VALUE ? 0 : quickest - Math.min(quickestOfAge, quickestOfLastAge);
        if (queued <= toleranceNanos) {
            slowPeriods = 0;
            limit = Math.min(mostBytes, limit + limit / 16);
        } else if (isNearlyFull(bytesInFlight) && ++slowPeriods >= SLOW_PERIODS) {
            limit = Math.max(LEAST_BYTES, Math.min(limit, 4 * bytesInFlight) * 2 / 3);
        }
        quickest = Long.MAX_VALUE;
        appendsAreLate = lateAppends > Math.max(1, appends / 20);
        appends = 0;
        lateAppends = 0;
        if (++periods % PERIODS_PER_AGE == 0) {
            quickestOfLastAge = quickestOfAge;
            quickestOfAge = Long.MAX_VALUE;
        }
    }
}
