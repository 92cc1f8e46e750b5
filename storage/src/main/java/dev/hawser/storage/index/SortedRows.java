package dev.hawser.storage.index;

import java.io.IOException;

/** One section of a frozen memtable, in order of key. */
final class SortedRows implements TableBuilder.Rows {
    private static final int DIGIT_BITS = 11;
    /** Two digits leave few rows tied by chance. */
    private static final int FIRST_SHIFT = Long.SIZE - 2 * DIGIT_BITS;
    private static final long ROW_MASK = (1L << NewRows.ROW_BITS) - 1;
    /** The rows lie all over the memtable. Fetched together, their cache misses overlap. */
    private static final int FETCHED_ROWS = 64;

    private final Section section;
    private final long[] words;
    /** The top of each row's first word, and the row's number. */
    private final long[] order;
    private final long[] fetched;
    private int next;

    SortedRows(Section section, long[] words, int count) {
        this.section = section;
        this.words = words;
        fetched = new long[FETCHED_ROWS * section.words];
        long[] keys = new long[count];
        for (int row = 0; row < count; row++) {
            keys[row] = ((words[row * section.words] ^ Long.MIN_VALUE) & ~ROW_MASK) | row;
        }
        long[] spare = new long[count];
        order = radixSorted(keys, spare);
        for (int from = 0, to = 1; from < count; from = to++) {
            while (to < count && (order[to] ^ order[from]) >>> FIRST_SHIFT == 0) {
                to++;
            }
            mergeSort(from, to, spare);
        }
    }

    private static long[] radixSorted(long[] keys, long[] spare) {
        long[] from = keys;
        long[] to = spare;
        for (int shift = FIRST_SHIFT; shift < Long.SIZE; shift += DIGIT_BITS) {
            int[] starts = new int[(1 << DIGIT_BITS) + 1];
            for (long key : from) {
                starts[digit(key, shift) + 1]++;
            }
            for (int digit = 1; digit < starts.length; digit++) {
                starts[digit] += starts[digit - 1];
            }
            for (long key : from) {
                to[starts[digit(key, shift)]++] = key;
            }
            long[] emptied = from;
            from = to;
            to = emptied;
        }
        return from;
    }

    private static int digit(long key, int shift) {
        return (int) (key >>> shift) & ((1 << DIGIT_BITS) - 1);
    }

    private void mergeSort(int from, int to, long[] spare) {
        if (to - from < 2) {
            return;
        }
        int middle = (from + to) >>> 1;
        mergeSort(from, middle, spare);
        mergeSort(middle, to, spare);
        // Positions and versions arrive in order.
        if (compare(order[middle - 1], order[middle]) > 0) {
            System.arraycopy(order, from, spare, from, middle - from);
            for (int left = from, right = middle, at = from; left < middle; at++) {
                order[at] = right == to || compare(spare[left], order[right]) <= 0 ? spare[left++] : order[right++];
            }
        }
    }

    private int compare(long key, long other) {
        return ((key ^ other) & ~ROW_MASK) != 0
                ? Long.compareUnsigned(key, other)
                : section.compare(words, offset(key), words, offset(other));
    }

    private int offset(long key) {
        return (int) (key & ROW_MASK) * section.words;
    }

    @Override
    public boolean copyNext(TableBuilder.Sink sink) throws IOException {
        if (next == order.length) {
            return false;
        }
        if (next % FETCHED_ROWS == 0) {
            fetch(Math.min(FETCHED_ROWS, order.length - next));
        }
        sink.add(fetched, next++ % FETCHED_ROWS * section.words);
        return true;
    }

    private void fetch(int count) {
        int rowWords = section.words;
        for (int word = 0; word < rowWords; word++) {
            for (int row = 0; row < count; row++) {
                fetched[row * rowWords + word] = words[offset(order[next + row]) + word];
            }
        }
    }
}
