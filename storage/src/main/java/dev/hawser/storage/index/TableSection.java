package dev.hawser.storage.index;

import dev.hawser.storage.disk.Checksums;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** One section of a mapped index file. No answer rests on a word that has not passed its check. */
final class TableSection {
    static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final String file;
    private final MemorySegment bytes;
    private final Parity parity;
    private final long seed;
    private final int rowWords;
    private final boolean hasVersion;
    private final int groupBytes;
    private final long buckets;
    private final long bucketsAt;
    private final long rowsAt;
    private final long rows;

    TableSection(TableLayout layout, Section section, MemorySegment bytes, Parity parity, long secret) {
        this.parity = parity;
        this.bytes = bytes;
        file = layout.name();
        seed = layout.seed(secret);
        rowWords = section.words;
        hasVersion = section.keyWords == 3;
        groupBytes = TableLayout.groupBytes(section);
        buckets = layout.buckets(section);
        bucketsAt = layout.bucketsAt(section);
        rowsAt = layout.rowsAt(section);
        rows = layout.rows()[section.ordinal()];
    }

    long rows() {
        return rows;
    }

    /** Copies out the last row with these two words whose version, if rows have one, is at most {@code version}. */
    boolean find(long first, long second, long version, long[] row) {
        long bucket = checkedBucket(TableLayout.bucketOf(first, buckets));
        long missing = 0;
        for (int word = 0; word < TableLayout.FILTER_WORDS; word++) {
            missing |= TableLayout.filterBit(first, word) & ~word(bucket, word);
        }
        return missing == 0 && search(bucket, first, second, version, row);
    }

    private boolean search(long bucket, long first, long second, long version, long[] row) {
        check(bucket + TableLayout.BUCKET_BYTES, TableLayout.FILTER_WORDS + 1);
        long start = word(bucket, TableLayout.FILTER_WORDS);
        long end = word(bucket + TableLayout.BUCKET_BYTES, TableLayout.FILTER_WORDS);
        long low = start;
        for (long high = end; low < high;) {
            long middle = (low + high) >>> 1;
            if (isAfter(rowAt(middle), first, second, version)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        // The search read unchecked rows, but the two on either side of where it stopped prove the result.
        if ((low < end && !isAfter(checkedRow(low), first, second, version))
                || (low > start && isAfter(checkedRow(low - 1), first, second, version))) {
            return search(bucket, first, second, version, row); // One has been mended since it misled the search.
        }
        if (low == start) {
            return false;
        }
        copy(low - 1, row);
        return row[0] == first && row[1] == second;
    }

    private long checkedRow(long row) {
        checkGroupOf(row);
        return rowAt(row);
    }

    private boolean isAfter(long at, long first, long second, long version) {
        if (word(at, 0) != first) {
            return word(at, 0) > first;
        }
        return word(at, 1) != second ? word(at, 1) > second : hasVersion && word(at, 2) > version;
    }

    /** For reading all rows in order, from row 0. */
    void readInOrder(long number, long[] row) {
        if (number % TableLayout.GROUP_ROWS == 0) {
            checkGroupOf(number);
        }
        copy(number, row);
    }

    void checkAll() {
        for (long bucket = 0; bucket <= buckets; bucket++) {
            checkedBucket(bucket);
        }
        for (long row = 0; row < rows; row += TableLayout.GROUP_ROWS) {
            checkGroupOf(row);
        }
    }

    private void copy(long number, long[] row) {
        long at = rowAt(number);
        for (int word = 0; word < rowWords; word++) {
            row[word] = word(at, word);
        }
    }

    private long rowAt(long number) {
        return groupAt(number) + number % TableLayout.GROUP_ROWS * rowWords * Long.BYTES;
    }

    private long groupAt(long row) {
        return rowsAt + row / TableLayout.GROUP_ROWS * groupBytes;
    }

    private void checkGroupOf(long row) {
        check(groupAt(row), TableLayout.GROUP_ROWS * rowWords);
    }

    private long checkedBucket(long bucket) {
        long at = bucketsAt + bucket * TableLayout.BUCKET_BYTES;
        check(at, TableLayout.FILTER_WORDS + 1);
        return at;
    }

    private void check(long at, int words) {
        if (!isSound(at, words) && !parity.mend(at, words + 1, () -> isSound(at, words))) {
            throw new IndexDamagedException(file);
        }
    }

    private boolean isSound(long at, int words) {
        long check = seed + at;
        for (int word = 0; word < words; word++) {
            check = Checksums.fold(check, word(at, word));
        }
        return check == word(at, words);
    }

    private long word(long at, int word) {
        return bytes.get(WORD, at + (long) word * Long.BYTES);
    }
}
