package dev.hawser.storage;

/** Counts the bytes of the entries that each thread reads and hashes, so that a caller's work is judged by that, and not by its reply. */
public final class EntryMeter {
    /** What one task may read in its payer's turn. A full page of a batch's small events reads 10 MiB. */
    public static final long TURN_BYTES = 16 << 20;
    private static final ThreadLocal<long[]> BYTES = ThreadLocal.withInitial(() -> new long[1]);

    private EntryMeter() {}

    public static void count(int bytes) {
        BYTES.get()[0] += bytes;
    }

    /** All that the calling thread has read so far. */
    public static long bytes() {
        return BYTES.get()[0];
    }
}
