package dev.hawser.api;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * A clock that never goes back, and counts the time for which the machine was suspended. The monotonic clock stops then,
 * and the wall clock is all that Java has that does not, so whatever the wall clock gains is added. To its users a
 * suspension looks like a pause of the process, and so does setting the wall clock forward. Thread-safe.
 */
public final class LeaseClock {
    /** More than any wall clock's granularity. Smaller gains add up until they count. */
    private static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** How far the wall clock was last ahead of the monotonic one, and all that it has ever gained. */
    private record Offsets(long lead, long gained) {}

    private final LongSupplier monotonicNanos;
    private final LongSupplier wallMillis;
    private volatile Offsets offsets;

    public LeaseClock(LongSupplier monotonicNanos, LongSupplier wallMillis) {
        this.monotonicNanos = monotonicNanos;
        this.wallMillis = wallMillis;
        offsets = new Offsets(lead(), 0);
    }

    public long nanos() {
        Offsets known = offsets;
        long now = monotonicNanos.getAsLong();
        return Math.abs(wallNanos() - now - known.lead) < TOLERANCE_NANOS ? now + known.gained : adjust();
    }

    private synchronized long adjust() {
        long lead = lead();
        long change = lead - offsets.lead;
        if (Math.abs(change) >= TOLERANCE_NANOS / 2) {
            offsets = new Offsets(lead, offsets.gained + Math.max(0, change));
        }
        return monotonicNanos.getAsLong() + offsets.gained;
    }

    /** A thread that is descheduled between reading the two clocks would see a change where there is none. */
    private long lead() {
        while (true) {
            long before = monotonicNanos.getAsLong();
            long wall = wallNanos();
            if (monotonicNanos.getAsLong() - before < TOLERANCE_NANOS / 10) {
                return wall - before;
            }
        }
    }

    private long wallNanos() {
        return TimeUnit.MILLISECONDS.toNanos(wallMillis.getAsLong());
    }
}
