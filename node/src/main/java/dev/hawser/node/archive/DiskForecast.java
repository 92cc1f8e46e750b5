package dev.hawser.node.archive;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** How fast a node's log grows: over the last day, or since the node started. Thread-safe. */
final class DiskForecast {
    private static final long DAY_NANOS = TimeUnit.DAYS.toNanos(1);
    private static final long SAMPLE_NANOS = TimeUnit.MINUTES.toNanos(10);

    private record Sample(long nanos, long bytes) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    /** Takes all that the log has gained so far. */
    synchronized long bytesPerDay(long nanos, long bytes) {
        if (samples.isEmpty() || nanos - samples.getLast().nanos >= SAMPLE_NANOS) {
            samples.add(new Sample(nanos, bytes));
        }
        while (nanos - samples.getFirst().nanos > DAY_NANOS) {
            samples.removeFirst();
        }
        Sample first = samples.getFirst();
        return nanos == first.nanos
                ? 0
                : (long) ((double) Math.max(0, bytes - first.bytes) / (nanos - first.nanos) * DAY_NANOS);
    }
}
