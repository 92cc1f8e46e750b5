package dev.hawser.storage.index;

import dev.hawser.storage.NotInMemoryException;
import dev.hawser.storage.disk.Checksums;
import dev.hawser.storage.disk.Disk;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One section of a mapped index file. No answer rests on a word that has not passed its check. The file can change
 * under the mapping, so a word is used as it was read for the check, and never read again.
 *
 * <p>Unless a lookup {@code mayWait}, it throws {@link NotInMemoryException} instead of reading the disk.
 */
final class TableSection {
    static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int BUCKET_WORDS = TableLayout.FILTER_WORDS + 1;
    /** The last steps of a search take one read of at most so much. */
    private static final int SEARCH_BYTES = 8 << 10;
    /** A reader that goes in order fetches so much at a time. */
    private static final int WINDOW_BYTES = 128 << 10;

    /** A checked copy of the buckets, while {@link Filters} has room for one. */
    volatile Disk.@Nullable Mapping resident;
    private final Section section;
    private final String file;
    private final Disk.Mapping mapping;
    private final MemorySegment bytes;
    private final Parity parity;
    private final long seed;
    private final int rowWords;
    private final int groupBytes;
    private final long buckets;
    private final long bucketsAt;
    private final long rowsAt;
    private final long rows;

    TableSection(TableLayout layout, Section section, Disk.Mapping mapping, Parity parity, long secret) {
        this.section = section;
        this.parity = parity;
        this.mapping = mapping;
        bytes = mapping.bytes();
        file = layout.name();
        seed = layout.seed(secret);
        rowWords = section.words;
        groupBytes = TableLayout.groupBytes(section);
        buckets = layout.buckets(section);
        bucketsAt = layout.bucketsAt(section);
        rowsAt = layout.rowsAt(section);
        rows = layout.rows(section);
    }

    long rows() {
        return rows;
    }

    long filterBytes() {
        return rowsAt - bucketsAt;
    }

    /** False only if no row has this first word. */
    boolean mayHold(long first, boolean mayWait) {
        Disk.Mapping copy = resident;
        long bucket = bucketOf(first);
        long bits = section.filterHash(first);
        long missing = 0;
        if (copy != null) {
            MemorySegment filter = copy.bytes();
            for (int word = 0; word < TableLayout.FILTER_WORDS; word++) {
                missing |= TableLayout.filterBit(bits, word) & ~filter.get(WORD, bucket + (long) word * Long.BYTES);
            }
        } else if (rows > 0) {
            need(bucketsAt + bucket, 2L * TableLayout.BUCKET_BYTES, mayWait);
            long[] filter = checkedBucket(bucket);
            for (int word = 0; word < TableLayout.FILTER_WORDS; word++) {
                missing |= TableLayout.filterBit(bits, word) & ~filter[word];
            }
        }
        return missing == 0 && rows > 0;
    }

    /** The number of the first row that begins with the key's words or greater ones. It and its neighbours are then in memory. */
    long seek(long[] key, boolean mayWait) {
        long start = firstRow(bucketOf(key[0]));
        long end = firstRow(bucketOf(key[0]) + TableLayout.BUCKET_BYTES);
        long low = start;
        long high = end;
        for (boolean fetched = false; low < high || !fetched;) {
            long middle = (low + high) >>> 1;
            if (!fetched) {
                fetched = groupAt(high) - groupAt(low) <= SEARCH_BYTES;
                needRows(fetched ? low - 1 : middle, fetched ? high + 1 : middle, mayWait);
            }
            if (low < high && isBelow(rowAt(middle), key)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        // The search read unchecked rows, but the two on either side of where it stopped prove the result.
        if ((low < end && isBelow(checkedRow(low), key)) || (low > start && !isBelow(checkedRow(low - 1), key))) {
            return seek(key, mayWait); // One has been mended since it misled the search.
        }
        return low;
    }

    private boolean isBelow(long rowAt, long[] key) {
        for (int word = 0; word < key.length; word++) {
            long value = word(rowAt, word);
            if (value != key[word]) {
                return value < key[word];
            }
        }
        return false;
    }

    private static boolean isBelow(long[] row, long[] key) {
        return Arrays.compare(row, 0, key.length, key, 0, key.length) < 0;
    }

    /** The row with this number, if there is one and it begins with so many of the key's words. */
    long @Nullable [] row(long number, long[] key, int words) {
        long[] row = number < 0 || number >= rows ? null : checkedRow(number);
        return row != null && Arrays.equals(row, 0, words, key, 0, words) ? row : null;
    }

    /** The first row that begins with the key, or null. */
    long @Nullable [] find(long[] key, boolean mayWait) {
        return row(seek(key, mayWait), key, key.length);
    }

    /** In order, the rows at or above a key that have its first two words. */
    Stream<long[]> from(long[] key) {
        return mayHold(key[0], true)
                ? LongStream.range(seek(key, true), rows).mapToObj(this::checkedRow)
                        .takeWhile(row -> row[0] == key[0] && row[1] == key[1])
                : Stream.empty();
    }

    /** For one thread's scan of names. A seek just past the last row that it gave reads only the next. */
    final class Cursor implements NameScan.Source {
        private long number;
        private long @Nullable [] last;

        @Override
        public long @Nullable [] ceiling(long[] key) {
            boolean isNext = last != null && isBelow(last, key) && number + 1 < rows
                    && !isBelow(checkedRow(number + 1), key);
            number = isNext ? number + 1 : seek(key, true);
            last = row(number, key, 2);
            return last == null ? null : Arrays.copyOf(last, NameRows.WORDS);
        }
    }

    void needRows(long first, long last, boolean mayWait) {
        long from = groupAt(Math.max(first, 0));
        need(from, groupAt(last) + groupBytes - from, mayWait);
    }

    /** One page needs no fetching: touching it reads just that. */
    private void need(long at, long length, boolean mayWait) {
        boolean inOnePage = at / Disk.Mapping.PAGE_BYTES == (at + length - 1) / Disk.Mapping.PAGE_BYTES;
        if (!(mayWait && inOnePage) && !mapping.isCached(at, length)) {
            if (!mayWait) {
                throw new NotInMemoryException();
            }
            mapping.fetch(at, length);
        }
    }

    private long firstRow(long bucket) {
        Disk.Mapping copy = resident;
        return copy == null
                ? checkedBucket(bucket)[TableLayout.FILTER_WORDS]
                : copy.bytes().get(WORD, bucket + TableLayout.FILTER_WORDS * Long.BYTES);
    }

    private long[] checkedBucket(long bucket) {
        long[] words = new long[BUCKET_WORDS];
        copyChecked(bucketsAt + bucket, BUCKET_WORDS, words, 0);
        return words;
    }

    private long[] checkedRow(long number) {
        long[] group = new long[groupWords()];
        copyChecked(groupAt(number), group.length, group, 0);
        int at = (int) (number % TableLayout.GROUP_ROWS) * rowWords;
        return Arrays.copyOfRange(group, at, at + rowWords);
    }

    /** Fills {@code into} with whole groups from row {@code from} on, and returns how many rows that gave. */
    int readInOrder(long from, long[] into) {
        int count = (int) Math.min(into.length / rowWords, rows - from);
        long window = groupAt(from + count) / WINDOW_BYTES;
        if (count > 0 && (from == 0 || groupAt(from) / WINDOW_BYTES != window)) {
            mapping.fetch(groupAt(from), (window + 1) * WINDOW_BYTES - groupAt(from));
        }
        for (int row = 0; row < count; row += TableLayout.GROUP_ROWS) {
            copyChecked(groupAt(from + row), groupWords(), into, row * rowWords);
        }
        return count;
    }

    /** The checked buckets from this many bytes into the filter on, as far as one window goes. */
    long[] readBuckets(long from) {
        long[] words = new long[(int) Math.min(WINDOW_BYTES, filterBytes() - from) / Long.BYTES];
        mapping.fetch(bucketsAt + from, (long) words.length * Long.BYTES);
        for (int word = 0; word < words.length; word += BUCKET_WORDS + 1) {
            copyChecked(bucketsAt + from + (long) word * Long.BYTES, BUCKET_WORDS, words, word);
        }
        return words;
    }

    void checkAll() {
        for (long done = 0; done < filterBytes();) {
            done += (long) readBuckets(done).length * Long.BYTES;
        }
        long[] groups = new long[8 * groupWords()];
        for (long row = 0; row < rows;) {
            row += readInOrder(row, groups);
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

    /** How far into the filter the key's bucket is. */
    private long bucketOf(long first) {
        return TableLayout.bucketOf(first, buckets) * TableLayout.BUCKET_BYTES;
    }

    /** Copies the words that one check covers. */
    private void copyChecked(long at, int words, long[] into, int offset) {
        if (!copyIfSound(at, words, into, offset)
                && !parity.mend(at, words + 1, () -> copyIfSound(at, words, into, offset))) {
            throw new IndexDamagedException(file);
        }
    }

    private boolean copyIfSound(long at, int words, long[] into, int offset) {
        MemorySegment.copy(bytes, WORD, at, into, offset, words);
        long check = seed + at;
        for (int word = offset; word < offset + words; word++) {
            check = Checksums.fold(check, into[word]);
        }
        return check == word(at, words);
    }

    private long word(long at, int word) {
        return bytes.get(WORD, at + (long) word * Long.BYTES);
    }
}
