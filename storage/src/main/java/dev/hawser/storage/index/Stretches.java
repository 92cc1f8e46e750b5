package dev.hawser.storage.index;

import java.io.IOException;

/**
 * The rows that say where positions are, so that files of positions need no merging. There is one for each file's part of 64
 * consecutive entries of a replica: their key without its low bits, the file's id, and in one word their first row and the
 * low bits of their first and last key. It makes them from the keys of a file as that is written.
 */
final class Stretches implements TableBuilder.Rows {
    private static final int MASK = Keys.STRETCH_MASK;
    private static final int BITS = Integer.bitCount(MASK);

    private final long file;
    private final long[] keys;
    private int added;
    private int copied;
    private int count;

    Stretches(long file, int positions) {
        this.file = file;
        keys = new long[positions];
    }

    static long key(long position) {
        return position & ~MASK;
    }

    /** The number of the position's row in the file that the stretch names, or -1 if it is not in the stretch. */
    static long rowOf(long[] stretch, long position) {
        long first = (stretch[2] >>> BITS) & MASK;
        return stretch[0] != key(position) || (position & MASK) < first || (position & MASK) > (stretch[2] & MASK)
                ? -1
                : (stretch[2] >>> (2 * BITS)) + (position & MASK) - first;
    }

    void add(long position) {
        keys[added] = position;
        count += continues(added++) ? 0 : 1;
    }

    /** A replica that goes on from a base leaves a gap. */
    private boolean continues(int row) {
        return row > 0 && keys[row] == keys[row - 1] + 1 && (keys[row] & MASK) != 0;
    }

    int count() {
        return count;
    }

    @Override
    public boolean copyNext(TableBuilder.Sink sink) throws IOException {
        int first = copied;
        while (copied < added && (copied == first || continues(copied))) {
            copied++;
        }
        if (copied > first) {
            sink.add(new long[]{key(keys[first]), file,
                    ((long) first << BITS | (keys[first] & MASK)) << BITS | (keys[copied - 1] & MASK)}, 0);
        }
        return copied > first;
    }
}
