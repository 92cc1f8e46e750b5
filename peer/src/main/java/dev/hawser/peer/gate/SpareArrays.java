package dev.hawser.peer.gate;

import java.util.ArrayList;
import java.util.List;

/**
 * Arrays that held blocks which have since been stored. Using one again spares the collector most of what a follower would
 * allocate, and the newest is likely to be in the processor's cache. Thread-safe.
 */
final class SpareArrays {
    private static final int MOST_ARRAYS = 16;
    private static final int LONGEST_BYTES = 256 << 10;
    /** An array is less than this many times as long as its block. */
    private static final int SLACK = 2;

    /** Oldest first. */
    private final List<byte[]> spare = new ArrayList<>();

    /** An array of at least this length, with anything in it. It need not be given back. */
    synchronized byte[] take(int length) {
        for (int at = spare.size() - 1; at >= 0; at--) {
            if (spare.get(at).length >= length && spare.get(at).length / SLACK < length) {
                return spare.remove(at);
            }
        }
        return new byte[Math.max(length, Math.min(length + length / 4, LONGEST_BYTES))];
    }

    synchronized void give(byte[] array) {
        if (array.length <= LONGEST_BYTES) {
            spare.add(array);
        }
        if (spare.size() > MOST_ARRAYS) {
            spare.removeFirst();
        }
    }
}
