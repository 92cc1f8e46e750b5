package dev.hawser.storage.index;

import java.io.IOException;

/** One section of a frozen memtable, in order of key. */
final class SortedRows implements TableBuilder.Rows {
    private static final int DIGIT_BITS = 10;
    private static final long ROW_MASK = (1L << RowHash.ROW_BITS) - 1;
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
        order = radixSorted(keys);
        settleTies();
    }

    private static long[] radixSorted(long[] keys) {
        long[] from = keys;
        long[] to = new long[keys.length];
        for (int shift = RowHash.ROW_BITS; shift < Long.SIZE; shift += DIGIT_BITS) {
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

    /** Rows with one first word arrived in order, so only chance ties in the top 40 bits are left to insert. */
    private void settleTies() {
        for (int i = 1; i < order.length; i++) {
            long key = order[i];
            int place = i;
            for (; place > 0 && ((key ^ order[place - 1]) & ~ROW_MASK) == 0
                    && section.compare(words, offset(order[place - 1]), words, offset(key)) > 0; place--) {
                order[place] = order[place - 1];
            }
            order[place] = key;
        }
    }

    private int offset(long key) {
        return (int) (key & ROW_MASK) * section.words;
    }

    @Override
    public boolean copyNext(SectionWriter writer) throws IOException {
        if (next == order.length) {
            return false;
        }
        if (next % FETCHED_ROWS == 0) {
            fetch(Math.min(FETCHED_ROWS, order.length - next));
        }
        writer.add(fetched, next++ % FETCHED_ROWS * section.words);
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
