package dev.hawser.storage.index;

import dev.hawser.storage.disk.Checksums;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** Finds rows of a memtable by key. One thread adds; a reader that finds a row sees all that was written before it. */
final class RowHash {
    private static final VarHandle CELLS = MethodHandles.arrayElementVarHandle(int[].class);
    static final int ROW_BITS = 24;
    private static final int ROW_MASK = (1 << ROW_BITS) - 1;

    private final long[] rows;
    private final int rowWords;
    private final boolean hasThirdWord;
    /** 0, or 8 bits of the hash, which spare most looks at other rows, and the row's number plus one. */
    private final int[] cells;

    RowHash(long[] rows, int rowWords, int keyWords) {
        this.rows = rows;
        this.rowWords = rowWords;
        this.hasThirdWord = keyWords == 3;
        cells = new int[Integer.highestOneBit(4 * (rows.length / rowWords) - 1)];
    }

    RowHash clear() {
        Arrays.fill(cells, 0);
        return this;
    }

    /** Reads the cell at which {@link #put} will start, and returns what it holds. */
    int peek(int row) {
        int at = row * rowWords;
        return (int) peek(rows[at], rows[at + 1], rows[at + 2]);
    }

    long peek(long first, long second, long third) {
        return cells[(int) hash(first, second, third) & (cells.length - 1)];
    }

    /** Replaces any row with the same key. */
    void put(int row) {
        int at = row * rowWords;
        long hash = hash(rows[at], rows[at + 1], rows[at + 2]);
        for (int cell = (int) hash & (cells.length - 1);; cell = (cell + 1) & (cells.length - 1)) {
            if (cells[cell] == 0 || matches(cells[cell], hash, rows[at], rows[at + 1], rows[at + 2])) {
                CELLS.setRelease(cells, cell, tag(hash) | (row + 1));
                return;
            }
        }
    }

    /** The offset of the row's first word, or -1. */
    int find(long first, long second, long third) {
        long hash = hash(first, second, third);
        for (int cell = (int) hash & (cells.length - 1);; cell = (cell + 1) & (cells.length - 1)) {
            int value = (int) CELLS.getAcquire(cells, cell);
            if (value == 0 || matches(value, hash, first, second, third)) {
                return value == 0 ? -1 : offset(value);
            }
        }
    }

    private boolean matches(int value, long hash, long first, long second, long third) {
        int at = offset(value);
        return (value & ~ROW_MASK) == tag(hash) && rows[at] == first && rows[at + 1] == second
                && (!hasThirdWord || rows[at + 2] == third);
    }

    private int offset(int value) {
        return ((value & ROW_MASK) - 1) * rowWords;
    }

    private long hash(long first, long second, long third) {
        return Checksums.mix(first + second + (hasThirdWord ? third : 0));
    }

    private static int tag(long hash) {
        return (int) (hash >>> 32) & ~ROW_MASK;
    }
}
