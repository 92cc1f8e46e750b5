package dev.hawser.storage;

import dev.hawser.protocol.log.Run;

/**
 * A store's sizes. They may change between starts.
 *
 * @param cacheBytes the newest part of the log, kept in memory outside the heap
 * @param chunkBytes the unit in which that memory is taken; a power of two, and whole blocks
 * @param groupBytes about the most that one write and sync carry
 * @param segmentBytes the size of a log file; whole blocks
 * @param memtableEvents how many events are indexed in memory before they go to a file
 * @param mergeWidth how many index files of one size are merged into one
 * @param replayBytes the most log between two snapshots, which bounds the time of a restart
 * @param reserveBytes the free space below which the store is {@link Store.Health#FULL}
 * @param scrubBytes how much of the log each {@link Store#tick()} has checked
 * @param scrubRestTicks the pause between two passes over the log
 * @param runEntries copied runs end at multiples of this. Repair needs it to be the same on every node, for ever.
 * @param keyBits of the index's short keys: 64, but in tests of collisions. It must not change for a folder.
 */
public record StoreSettings(long cacheBytes, int chunkBytes, int groupBytes, int segmentBytes, int memtableEvents,
        int mergeWidth, long replayBytes, long reserveBytes, int scrubBytes, int scrubRestTicks, int runEntries,
        int keyBits) {
    private static final int KIB = 1 << 10;
    private static final int MIB = 1 << 20;
    private static final long SMALL_DISK_BYTES = 256 * MIB;

    /** For a simulated disk: so small that a few dozen entries reach every path. */
    public static final StoreSettings TINY = new StoreSettings(4 * KIB, KIB, 4 * KIB, 16 * KIB, 16, 3, 32 * KIB,
            16 * KIB, 16 * KIB, 2, 4, 10);

    /** Sizes that keep a busy store near {@code bytes} of memory: half on the heap and half outside it. */
    public static StoreSettings forMemory(long bytes) {
        long budget = Math.max(bytes, MIB);
        // An event takes about 260 bytes of a memtable, and there are three: filling, being written, and spare.
        int memtableEvents = share(budget, 1024, KIB, 128 * KIB);
        return new StoreSettings(budget / 2, share(budget, 128, 32 * KIB, 2 * MIB),
                share(budget, 32, 128 * KIB, 4 * MIB),
                share(budget, 1, 16 * MIB, 128 * MIB), memtableEvents, 8, Math.max(3072L * memtableEvents, 16 * MIB),
                share(budget, 4, 4 * MIB, 32 * MIB), share(budget, 64, 64 * KIB, 8 * MIB), 600, Run.MAX_ENTRIES,
                Long.SIZE);
    }

    /** A disk that has filled must find room for three reserves, so a small one gets the sizes of less memory. */
    public static StoreSettings forMemoryAndDisk(long memoryBytes, long diskBytes) {
        return forMemory(diskBytes < SMALL_DISK_BYTES ? Math.min(memoryBytes, diskBytes / 2) : memoryBytes);
    }

    /** How many words of an index file are written and synced at a time. */
    public int indexStepWords() {
        return Math.min(32 * memtableEvents, 64 * KIB);
    }

    /** The most memory, outside the heap and taken as needed, for copies of the index's filters and heads. */
    public long residentIndexBytes() {
        return 4 * cacheBytes;
    }

    /** Beyond so many files of positions, the smallest are joined. Each takes a mapping, and a line in the manifest. */
    public int positionFiles() {
        return Math.max(memtableEvents / 32, 2 * mergeWidth);
    }

    /** The most disk for a cache of the archive's filters. */
    public long filterFileBytes() {
        return 1024 * cacheBytes;
    }

    /** The most disk for archived volumes that are being read. The heap lists what lies there, in about a thousandth of that. */
    public long spoolBytes() {
        return 128 * cacheBytes;
    }

    /** The heap for what the index will need of uncommitted runs. Beyond it they are spilled. */
    public long runSummaryBytes() {
        return 352L * memtableEvents;
    }

    /** The heap for the Merkle trees of blocks whose entries are being sent one by one. */
    public long treeBytes() {
        return 128L * memtableEvents;
    }

    private static int share(long budget, int divisor, int least, int most) {
        return Integer.highestOneBit(Math.clamp(budget / divisor, least, most));
    }
}
