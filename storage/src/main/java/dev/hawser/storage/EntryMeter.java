package dev.hawser.storage;

/** Counts the bytes of the entries that each thread reads and hashes, so that a caller's work is judged by that, and not by its reply. */
public final class EntryMeter {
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
