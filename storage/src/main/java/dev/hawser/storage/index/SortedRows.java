package dev.hawser.storage.index;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * One section of a frozen memtable, in order of key. Fetching rows from all over the memtable would cost a cache miss for each.
 * So they are first dealt into parts that fit the processor's cache, and each part is sorted when its turn comes.
 */
final class SortedRows implements TableBuilder.Rows {
    private static final int PART_BITS = 5;
    /** Two digits more leave few rows tied by chance. */
    private static final int DIGIT_BITS = 8;
    private static final int FIRST_SHIFT = Long.SIZE - PART_BITS - 2 * DIGIT_BITS;
    private static final long ROW_MASK = (1L << NewRows.ROW_BITS) - 1;

    /** The first rows of an array. */
    record Input(long[] words, int count) {}

    /** Where the parts lie, for one section after another. New arrays of that size would soon have the collector mark the heap. */
    static final class Room {
        private long[] words = {};

        private long[] forWords(int count) {
            words = words.length < count ? new long[count] : words;
            return words;
        }
    }

    private final Section section;
    private final int rowWords;
    private final long[] words;
    /** By part, the number after that of its last row. */
    private final int[] ends = new int[(1 << PART_BITS) + 1];
    /** Of the open part: the top of each row's first word, and the row's number. */
    private final long[] order;
    private final long[] spare;
    private int part;
    private int partRows;
    private int next;

    SortedRows(Section section, List<Input> inputs, Room room) {
        this.section = section;
        rowWords = section.words;
        words = room.forWords(inputs.stream().mapToInt(input -> input.words.length).sum());
        for (Input input : inputs) {
            for (int row = 0; row < input.count; row++) {
                ends[partOf(input.words[row * rowWords]) + 1]++;
            }
        }
        order = new long[Arrays.stream(ends).max().orElseThrow()];
        spare = new long[order.length];
        accumulate(ends);
        inputs.forEach(input -> deal(input.words, input.count));
    }

    private void deal(long[] rows, int count) {
        for (int at = 0; at < count * rowWords; at += rowWords) {
            section.copy(rows, at, words, ends[partOf(rows[at])]++ * rowWords);
        }
    }

    private static int partOf(long first) {
        return (int) ((first ^ Long.MIN_VALUE) >>> (Long.SIZE - PART_BITS));
    }

    private static void accumulate(int[] counts) {
        for (int i = 1; i < counts.length; i++) {
            counts[i] += counts[i - 1];
        }
    }

    @Override
    public boolean copyNext(TableBuilder.Sink sink) throws IOException {
        while (next == partRows) {
            if (part == 1 << PART_BITS) {
                return false;
            }
            sortNextPart();
        }
        sink.add(words, offset(order[next++]));
        return true;
    }

    /** Of the row that was copied last. */
    long lastFirstWord() {
        return words[offset(order[next - 1])];
    }

    private void sortNextPart() {
        int first = part == 0 ? 0 : ends[part - 1];
        partRows = ends[part++] - first;
        next = 0;
        for (int row = 0; row < partRows; row++) {
            order[row] = ((words[(first + row) * rowWords] ^ Long.MIN_VALUE) & ~ROW_MASK) | (first + row);
        }
        sortByDigit(order, spare, FIRST_SHIFT);
        sortByDigit(spare, order, FIRST_SHIFT + DIGIT_BITS);
        for (int from = 0, to = 1; from < partRows; from = to++) {
            while (to < partRows && (order[to] ^ order[from]) >>> FIRST_SHIFT == 0) {
                to++;
            }
            if (to - from > 1) {
                mergeSort(from, to);
            }
        }
    }

    private void sortByDigit(long[] from, long[] to, int shift) {
        int[] starts = new int[(1 << DIGIT_BITS) + 1];
        for (int row = 0; row < partRows; row++) {
            starts[digit(from[row], shift) + 1]++;
        }
        accumulate(starts);
        for (int row = 0; row < partRows; row++) {
            to[starts[digit(from[row], shift)]++] = from[row];
        }
    }

    private static int digit(long key, int shift) {
        return (int) (key >>> shift) & ((1 << DIGIT_BITS) - 1);
    }

    private void mergeSort(int from, int to) {
        // Positions, versions and a stream's heads arrive in order.
        int sorted = from + 1;
        while (sorted < to && compare(order[sorted - 1], order[sorted]) <= 0) {
            sorted++;
        }
        if (sorted < to) {
            int middle = (from + to) >>> 1;
            mergeSort(from, middle);
            mergeSort(middle, to);
            System.arraycopy(order, from, spare, from, middle - from);
            for (int left = from, right = middle, at = from; left < middle; at++) {
                order[at] = right == to || compare(spare[left], order[right]) <= 0 ? spare[left++] : order[right++];
            }
        }
    }

    private int compare(long key, long other) {
        return section.compare(words, offset(key), words, offset(other));
    }

    private int offset(long key) {
        return (int) (key & ROW_MASK) * rowWords;
    }
}
