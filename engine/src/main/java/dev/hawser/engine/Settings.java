package dev.hawser.engine;

import java.util.concurrent.TimeUnit;

/**
 * One node's tuning. No setting weakens a promise.
 *
 * @param failureMillis how long a silent node or a stuck disk is waited for
 * @param repairGraceMillis how long a peer may stay away before it is reported for replacement
 * @param queueBytes the bound on each of: appends in flight, frames waiting for the loop, and writes not yet synced
 * @param maxGatherMicros the longest pause between flushes
 * @param busyRate the entries a second at which that pause is reached
 */
public record Settings(int node, long failureMillis, long repairGraceMillis, long queueBytes, long maxGatherMicros,
        long busyRate) {
    public static final long DEFAULT_FAILURE_MILLIS = 600;
    public static final long DEFAULT_REPAIR_GRACE_MILLIS = 600_000;

    /** Sizes the queues and the flush pacing for a node's share of the machine. */
    public static Settings of(int node, long failureMillis, long repairGraceMillis, long memoryBytes, double cores) {
        long queueBytes = Math.clamp(memoryBytes / 16, 3L << 20, 32L << 20);
        return cores >= 2
                ? new Settings(node, failureMillis, repairGraceMillis, queueBytes, Long.getLong("g", 1200), 20_000)
                : new Settings(node, failureMillis, repairGraceMillis, queueBytes, 2500, (long) (1500 * cores) + 1);
    }

    public long pulseMillis() {
        return failureMillis / 6;
    }

    long failureNanos() {
        return TimeUnit.MILLISECONDS.toNanos(failureMillis);
    }
}
