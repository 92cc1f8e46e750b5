package dev.hawser.consensus;

import org.jspecify.annotations.Nullable;

/**
 * Brings replicas' working sets into the processor's cache. Payloads push them out between any two turns of the loop, and
 * found by following pointers, each of some twenty objects would be a cache miss that waits for the one before. Read
 * from a flat list, the misses overlap. It changes nothing, so a list that is out of date costs only time.
 */
final class ReadAhead {
    private static final int LINE_WORDS = 8;
    /** Of an array, which a burst may have made long. */
    private static final int MOST_WORDS = 4 * LINE_WORDS;
    /** More replicas than this might push the first ones out again. */
    static final int REPLICAS = 32;

    /** Stored, so that the compiler keeps the reads. */
    @SuppressWarnings("UnusedVariable")
    private long seen;

    /** Up to {@link #REPLICAS} of them. Each pass needs only what the pass before has read. */
    void fetch(@Nullable Replica[] replicas, int from) {
        int to = Math.min(replicas.length, from + REPLICAS);
        long sum = 0;
        for (int at = from; at < to; at++) {
            sum += partsOf(replicas[at]).length;
        }
        for (int at = from; at < to; at++) {
            sum += readHeaders(partsOf(replicas[at]));
        }
        for (int at = from; at < to; at++) {
            sum += readArrays(partsOf(replicas[at]));
        }
        seen = sum;
    }

    void fetch(Replica replica) {
        seen = readHeaders(replica.workingSet()) + readArrays(replica.workingSet());
    }

    private static Object[] partsOf(@Nullable Replica replica) {
        return replica == null ? Replica.UNLISTED : replica.workingSet();
    }

    private static long readHeaders(Object[] parts) {
        long sum = 0;
        for (Object part : parts) {
            sum += part instanceof long[] ? 1 : 0;
        }
        return sum;
    }

    private static long readArrays(Object[] parts) {
        long sum = 0;
        for (int at = 0; at < parts.length && parts[at] instanceof long[] words; at++) {
            int end = Math.min(words.length, MOST_WORDS);
            for (int word = end - 1; word >= 0; word -= LINE_WORDS) {
                sum += words[word];
            }
        }
        return sum;
    }
}
