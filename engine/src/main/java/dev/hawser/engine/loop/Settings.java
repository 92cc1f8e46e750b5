package dev.hawser.engine.loop;

import dev.hawser.directory.topology.StaleMajorities;
import dev.hawser.protocol.crypto.SealChecker;
import java.util.concurrent.TimeUnit;

/**
 * One node's tuning. No setting weakens a promise.
 *
 * @param failureMillis how long a stuck loop or disk is waited for, and the unit of every other timer
 * @param repairGraceMillis how long a peer may stay away before it is reported for replacement
 * @param queueBytes the bound on each of: appends in flight, frames waiting for the loop, and writes not yet synced
 * @param tailBytes the heap that one peer's uncommitted entries may take
 * @param maxLingerMicros the pause between flushes of a busy node that has time to spare
 * @param busyRate the entries a second at which that pause is reached
 * @param small whether it has less than two cores, and so pays more for its flushes than for its entries
 * @param leaderRate the 2 KB entries a second that this node can lead with time to spare; 0 asks that all members lead
 * @param cores this node's share of the machine
 * @param localRetentionBytes about the most archived log to keep; 0 leaves it to the log's age and the disk's room
 */
public record Settings(int node, long failureMillis, long repairGraceMillis, long queueBytes,
        long tailBytes, long maxLingerMicros, long busyRate, boolean small, long leaderRate, double cores,
        long localRetentionBytes) {
    public static final long DEFAULT_FAILURE_MILLIS = 600;
    public static final long DEFAULT_REPAIR_GRACE_MILLIS = 600_000;
    /** By the operator's clock, how long a node that is cut off or paused may go on honouring keys. */
    public static final long CUT_OFF_MILLIS = StaleMajorities.CUT_OFF_MILLIS;
    /** A heartbeat that is a failure timeout old still counts, so a longer one would outlast the cut-off. */
    public static final long MOST_FAILURE_MILLIS = CUT_OFF_MILLIS / 2;
    /** About a second of one core's work. A longer queue only delays refusals, and loads the collector. */
    private static final long SMALL_QUEUE_BYTES = 4 << 20;

    /** Sizes the queues and the flush pacing for a node's share of the machine. */
    public static Settings of(int node, long failureMillis, long repairGraceMillis, long memoryBytes, double cores) {
        long queueBytes = Math.clamp(memoryBytes / 16, 3L << 20, 32L << 20);
        long tailBytes = Math.max(memoryBytes / 4, 2 * queueBytes);
        if (cores >= 2) {
            // A flush costs about the same anywhere, so a node with fewer cores starts to gather sooner.
            long busyRate = Math.min(40_000, (long) (3000 * cores) + 1);
            return new Settings(node, failureMillis, repairGraceMillis, queueBytes, tailBytes,
                    2400, busyRate, false, 0, cores, 0);
        }
        // One core can afford about 200 flushes a second, however light the load, and part of a core that many fewer.
        long lingerMicros = Math.min((long) (5000 / Math.min(1, cores)), Math.min(30_000, failureMillis * 1000 / 24));
        return new Settings(node, failureMillis, repairGraceMillis,
                Math.min(queueBytes, SMALL_QUEUE_BYTES), tailBytes, lingerMicros, (long) (500 * cores) + 1, true, 0,
                cores, 0);
    }

    /**
     * Lets the node's replica sets have few leaders. On one core, at up to 1,000 appends a second, a lone leader cuts
     * the p99 by a fifth or more and saves CPU. It is off by default because at twice that load a slower machine
     * cannot lead alone, and a leader takes seconds to add. Turn it on for a steady load: journal/few-leaders.md.
     */
    public Settings withLeaderRate(long rate) {
        return new Settings(node, failureMillis, repairGraceMillis, queueBytes, tailBytes,
                maxLingerMicros, busyRate, small, rate, cores, localRetentionBytes);
    }

    public Settings withLocalRetention(long bytes) {
        return new Settings(node, failureMillis, repairGraceMillis, queueBytes, tailBytes,
                maxLingerMicros, busyRate, small, leaderRate, cores, bytes);
    }

    /** How long an entry waits for a busy node's flush: half of its pause, which on a small node is often twice the least. */
    public long flushWaitMicros() {
        return small ? maxLingerMicros : maxLingerMicros / 2;
    }

    public long heartbeatMillis() {
        return failureMillis / 6;
    }

    /** At 32 bytes each. For a large node, about as many as its peers make in 40 s at full load. */
    public int rememberedSignatures() {
        return Math.clamp(queueBytes / 256, SealChecker.FEW_SIGNATURES, 1 << 17);
    }

    public long failureNanos() {
        return TimeUnit.MILLISECONDS.toNanos(failureMillis);
    }
}
