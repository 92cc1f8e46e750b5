package dev.hawser.archive.table;

import dev.hawser.wire.WireWriter;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;

/** Gathers and sorts rows in a few arrays that are used again. As objects, every young collection would copy them. */
public final class RowBuffer {
    /** A sort key has a few bytes of a row's key, then how many those are, and then the row's number. */
    private static final int DIGIT_BYTES = 4;
    private static final int LENGTH_BITS = 3;
    private static final int NUMBER_BITS = 28;

    private final WireWriter bytes = new WireWriter();
    /** Where each row's key begins, and its value. The last is the end of all. */
    private int[] starts = new int[65];
    private long[] order = {};
    private int size;

    public void clear() {
        bytes.reset();
        size = 0;
    }

    public void add(Row row) {
        if (2 * size + 1 == starts.length) {
            starts = Arrays.copyOf(starts, 4 * size + 1);
        }
        starts[2 * size + 1] = bytes.raw(row.key()).size();
        starts[2 * size + 2] = bytes.raw(row.value()).size();
        size++;
    }

    /** Rows with the same key stay in the order in which they came. The list is valid until the next change. */
    public List<Row> sorted() {
        order = order.length < size ? new long[starts.length / 2] : order;
        for (int row = 0; row < size; row++) {
            order[row] = row;
        }
        sort(0, size, 0);
        return new AbstractList<>() {
            @Override
            public Row get(int place) {
                int at = 2 * rowAt(place);
                return new Row(Arrays.copyOfRange(bytes.array(), starts[at], starts[at + 1]),
                        Arrays.copyOfRange(bytes.array(), starts[at + 1], starts[at + 2]));
            }

            @Override
            public int size() {
                return size;
            }
        };
    }

    private int rowAt(int place) {
        return (int) (order[place] & ((1 << NUMBER_BITS) - 1));
    }

    /** Of rows whose keys begin with so many equal bytes. */
    private void sort(int from, int to, int equalBytes) {
        for (int place = from; place < to; place++) {
            order[place] = digit(rowAt(place), equalBytes) << NUMBER_BITS | rowAt(place);
        }
        Arrays.sort(order, from, to);
        for (int first = from, end = from; first < to; first = end) {
            long digit = order[first] >>> NUMBER_BITS;
            while (end < to && order[end] >>> NUMBER_BITS == digit) {
                end++;
            }
            if (end - first > 1 && digit % (1 << LENGTH_BITS) == DIGIT_BYTES) {
                sort(first, end, equalBytes + DIGIT_BYTES);
            }
        }
    }

    private long digit(int row, int skipped) {
        int from = starts[2 * row] + skipped;
        int length = Math.min(DIGIT_BYTES, starts[2 * row + 1] - from);
        long digit = 0;
        for (int at = 0; at < DIGIT_BYTES; at++) {
            digit = digit << Byte.SIZE | (at < length ? bytes.array()[from + at] & 0xff : 0);
        }
        return digit << LENGTH_BITS | length;
    }
}
