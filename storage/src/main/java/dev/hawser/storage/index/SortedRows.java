package dev.hawser.storage.index;

import java.io.IOException;
import java.util.Arrays;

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
        order = settleTies(radixSorted(keys));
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

    /** Orders the rows whose first words have one top, and drops repeats, which names with a long beginning have. */
    private long[] settleTies(long[] keys) {
        int kept = 0;
        for (int from = 0, to = 1; from < keys.length; from = to++) {
            boolean ascending = true;
            for (; to < keys.length && ((keys[to] ^ keys[from]) & ~ROW_MASK) == 0; to++) {
                ascending = ascending && compare(keys[to - 1], keys[to]) < 0;
            }
            if (ascending) {
                // As a stream's versions are, which arrive in order.
                System.arraycopy(keys, from, keys, kept, to - from);
                kept += to - from;
                continue;
            }
            Long[] tied = Arrays.stream(keys, from, to).boxed().toArray(Long[]::new);
            Arrays.sort(tied, this::compare);
            for (int i = 0; i < tied.length; i++) {
                if (i == 0 || section != Section.NAMES || compare(tied[i - 1], tied[i]) != 0) {
                    keys[kept++] = tied[i];
                }
            }
        }
        return kept == keys.length ? keys : Arrays.copyOf(keys, kept);
    }

    private int compare(long key, long other) {
        return section.compare(words, offset(key), words, offset(other));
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
