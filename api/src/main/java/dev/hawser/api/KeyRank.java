package dev.hawser.api;

import dev.hawser.wire.WireReader;

/**
 * Orders a node's keys: first by the authority that enrolled them, then by the node's own epoch. One floor therefore
 * retires both a node's old keys and anything that an old authority could still enrol.
 */
public final class KeyRank {
    /** The floor of a removed node: above every key. */
    public static final long NONE_VALID = WireReader.MAX_NUMBER;
    public static final int MAX_EPOCH = (1 << 24) - 1;

    private KeyRank() {}

    public static long of(int authority, int epoch) {
        return (long) authority << 24 | epoch;
    }

    public static int authority(long rank) {
        return (int) (rank >>> 24);
    }

    public static int epoch(long rank) {
        return (int) (rank & MAX_EPOCH);
    }
}
