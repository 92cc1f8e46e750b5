package dev.hawser.storage.index;

import dev.hawser.storage.disk.Checksums;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One section of a mapped index file. No answer rests on a word that has not passed its check. The file can change
 * under the mapping, so a word is used as it was read for the check, and never read again.
 */
final class TableSection {
    static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int BUCKET_WORDS = TableLayout.FILTER_WORDS + 1;
    private static final long[] NO_WORDS = {};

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
        rows = layout.rows(section);
    }

    long rows() {
        return rows;
    }

    /** The unchecked last word of the bucket that {@link #find} will read. */
    long peek(long first) {
        return word(bucketAt(TableLayout.bucketOf(first, buckets)), BUCKET_WORDS);
    }

    /** Copies out the last row with these two words whose version, if rows have one, is at most {@code version}. */
    boolean find(long first, long second, long version, long[] row) {
        long bucket = bucketAt(TableLayout.bucketOf(first, buckets));
        while (true) {
            long check = seed + bucket;
            long missing = 0;
            for (int word = 0; word < TableLayout.FILTER_WORDS; word++) {
                long bits = word(bucket, word);
                check = Checksums.fold(check, bits);
                missing |= TableLayout.filterBit(first, word) & ~bits;
            }
            long start = word(bucket, TableLayout.FILTER_WORDS);
            if (Checksums.fold(check, start) == word(bucket, BUCKET_WORDS)) {
                return missing == 0 && search(bucket, start, first, second, version, row);
            }
            mend(bucket, BUCKET_WORDS);
        }
    }

    private boolean search(long bucket, long start, long first, long second, long version, long[] row) {
        copyChecked(bucket + TableLayout.BUCKET_BYTES, BUCKET_WORDS, TableLayout.FILTER_WORDS, 1, row);
        long end = row[0];
        long low = start;
        for (long high = end; low < high;) {
            long middle = (low + high) >>> 1;
            long at = rowAt(middle);
            if (isAfter(word(at, 0), word(at, 1), word(at, 2), first, second, version)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        // The search read unchecked rows, but the two on either side of where it stopped prove the result.
        if ((low < end && !copyAndCompare(low, first, second, version, row))
                || (low > start && copyAndCompare(low - 1, first, second, version, row))) {
            return search(bucket, start, first, second, version, row); // One has been mended since it misled the search.
        }
        return low > start && row[0] == first && row[1] == second;
    }

    /** Copies out a row, and returns whether it comes after the key. */
    private boolean copyAndCompare(long number, long first, long second, long version, long[] row) {
        copyRow(number, row);
        return isAfter(row[0], row[1], row[2], first, second, version);
    }

    private boolean isAfter(long rowFirst, long rowSecond, long rowVersion, long first, long second, long version) {
        if (rowFirst != first) {
            return rowFirst > first;
        }
        return rowSecond != second ? rowSecond > second : hasVersion && rowVersion > version;
    }

    /** For one thread's scan of whole rows. A seek just past the last row that it gave reads only the next. */
    final class Cursor implements NameScan.Source {
        private long number;
        private long @Nullable [] last;

        @Override
        public long @Nullable [] ceiling(long[] key) {
            long[] row = last != null && Arrays.compare(last, key) < 0 && number + 1 < rows ? row(++number) : null;
            last = row != null && Arrays.compare(row, key) >= 0 ? row : seek(key);
            return last != null && last[0] == key[0] && last[1] == key[1] ? last : null;
        }

        /** The least row at or above a key, whatever its first words, or null. */
        long @Nullable [] atLeast(long[] key) {
            long[] row = seek(key);
            if (row != null) {
                return row;
            }
            long next = firstRow(bucketAt(TableLayout.bucketOf(key[0], buckets) + 1));
            return next < rows ? row(next) : null;
        }

        /** Looks only in the key's bucket. */
        private long @Nullable [] seek(long[] key) {
            long bucket = bucketAt(TableLayout.bucketOf(key[0], buckets));
            long[] least = null;
            for (long low = firstRow(bucket), high = firstRow(bucket + TableLayout.BUCKET_BYTES); low < high;) {
                long middle = (low + high) >>> 1;
                long[] row = row(middle);
                if (Arrays.compare(row, key) < 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                    number = middle;
                    least = row;
                }
            }
            return least;
        }

        private long firstRow(long bucket) {
            long[] word = new long[1];
            copyChecked(bucket, BUCKET_WORDS, TableLayout.FILTER_WORDS, 1, word);
            return word[0];
        }

        private long[] row(long at) {
            long[] row = new long[rowWords];
            copyRow(at, row);
            return row;
        }
    }

    private void copyRow(long number, long[] row) {
        copyChecked(groupAt(number), groupWords(), (int) (number % TableLayout.GROUP_ROWS) * rowWords, rowWords, row);
    }

    /** Fills {@code into} with whole groups from row {@code from} on, and returns how many rows that gave. */
    int readInOrder(long from, long[] into) {
        int count = (int) Math.min(into.length / rowWords, rows - from);
        for (int row = 0; row < count; row += TableLayout.GROUP_ROWS) {
            long at = groupAt(from + row);
            while (!copyGroupIfSound(at, into, row * rowWords)) {
                mend(at, groupWords());
            }
        }
        return count;
    }

    private boolean copyGroupIfSound(long at, long[] into, int offset) {
        MemorySegment.copy(bytes, WORD, at, into, offset, groupWords());
        long check = seed + at;
        for (int word = offset; word < offset + groupWords(); word++) {
            check = Checksums.fold(check, into[word]);
        }
        return check == word(at, groupWords());
    }

    void checkAll() {
        for (long bucket = 0; bucket <= buckets; bucket++) {
            copyChecked(bucketAt(bucket), BUCKET_WORDS, 0, 0, NO_WORDS);
        }
        for (long row = 0; row < rows; row += TableLayout.GROUP_ROWS) {
            copyChecked(groupAt(row), groupWords(), 0, 0, NO_WORDS);
        }
    }

    private long rowAt(long number) {
        return groupAt(number) + number % TableLayout.GROUP_ROWS * rowWords * Long.BYTES;
    }

    private long groupAt(long row) {
        return rowsAt + row / TableLayout.GROUP_ROWS * groupBytes;
    }

    private int groupWords() {
        return TableLayout.GROUP_ROWS * rowWords;
    }

    private long bucketAt(long bucket) {
        return bucketsAt + bucket * TableLayout.BUCKET_BYTES;
    }

    /** Copies {@code count} of the words that one check covers, after the first {@code skip}. */
    private void copyChecked(long at, int words, int skip, int count, long[] into) {
        while (!copyIfSound(at, words, skip, count, into)) {
            mend(at, words);
        }
    }

    private boolean copyIfSound(long at, int words, int skip, int count, long[] into) {
        long check = seed + at;
        for (int word = 0; word < words; word++) {
            long value = word(at, word);
            check = Checksums.fold(check, value);
            if (word >= skip && word < skip + count) {
                into[word - skip] = value;
            }
        }
        return check == word(at, words);
    }

    private void mend(long at, int words) {
        if (!parity.mend(at, words + 1, () -> copyIfSound(at, words, 0, 0, NO_WORDS))) {
            throw new IndexDamagedException(file);
        }
    }

    private long word(long at, int word) {
        return bytes.get(WORD, at + (long) word * Long.BYTES);
    }
}
