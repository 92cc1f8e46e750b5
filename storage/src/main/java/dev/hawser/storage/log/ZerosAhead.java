package dev.hawser.storage.log;

import dev.hawser.storage.StoreSettings;

/**
 * Decides how many zeros a write takes along. A sync of new blocks also syncs the file system's journal, which doubles
 * its cost; after the zeros, the next writes land on blocks that exist. That writes every byte twice, so it stops while the
 * log takes more than a modest disk could write twice. journal/small-nodes.md has the measurements.
 */
final class ZerosAhead {
    /** So many groups of the usual size share one sync of the journal. */
    private static final int GROUPS = 32;
    private static final int LEAST_BLOCKS = 64;
    /** More would hold up its group for too long. */
    private static final int MOST_BLOCKS = 256;
    /** 24 MiB a second, for a store with 128 MiB of memory or more. */
    private static final int FULL_GROUPS_PER_TICK = 6;

    private final int blockBytes;
    private final int leastBytes;
    private final int mostBytes;
    private final long busyBytes;
    /** A moving average of the groups' sizes. */
    private long usualBytes;
    private long bytesThisTick;
    private long bytesLastTick;

    ZerosAhead(StoreSettings settings, int blockBytes) {
        this.blockBytes = blockBytes;
        leastBytes = Math.min(settings.groupBytes(), LEAST_BLOCKS * blockBytes);
        mostBytes = Math.min(settings.groupBytes(), MOST_BLOCKS * blockBytes);
        busyBytes = (long) FULL_GROUPS_PER_TICK * settings.groupBytes();
    }

    /** Counts a group, and returns the bytes of zeros to put after it if it needs new blocks. They are whole blocks. */
    long after(long groupBytes) {
        usualBytes += (groupBytes - usualBytes) / 16;
        bytesThisTick += groupBytes;
        if (Math.max(bytesThisTick, bytesLastTick) > busyBytes || Math.max(groupBytes, usualBytes) > mostBytes / 4) {
            return 0;
        }
        return Math.clamp(Group.roundUp(GROUPS * usualBytes, blockBytes), leastBytes, mostBytes);
    }

    void tick() {
        bytesLastTick = bytesThisTick;
        bytesThisTick = 0;
    }
}
