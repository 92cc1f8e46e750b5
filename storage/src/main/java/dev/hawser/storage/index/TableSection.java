package dev.hawser.storage.index;

import dev.hawser.storage.NotInMemoryException;
import dev.hawser.storage.disk.Checksums;
import dev.hawser.storage.disk.Disk;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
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

    final long buckets;
    private final Section section;
    private final String file;
    private final Disk.Mapping mapping;
    private final MemorySegment bytes;
    private final Parity parity;
    private final long seed;
    private final int rowWords;
    private final int groupBytes;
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

    /** Of its rows, or of its filter. */
    long bytes(boolean ofRows) {
        return ofRows ? Math.ceilDiv(rows, TableLayout.GROUP_ROWS) * groupBytes : rowsAt - bucketsAt;
    }

    /** False only if no row has this first word. */
    boolean mayHold(long first, boolean mayWait) {
        long[] filter = checkedBucket(TableLayout.bucketOf(first, buckets), mayWait);
        long missing = 0;
        for (int word = 0; word < TableLayout.FILTER_WORDS; word++) {
            missing |= TableLayout.filterBit(section.filterHash(first), word) & ~filter[word];
        }
        return missing == 0;
    }

    /** The number of the first row that begins with the key's words or greater ones. It and its neighbours are then in memory. */
    long seek(long[] key, boolean mayWait) {
        long bucket = TableLayout.bucketOf(key[0], buckets);
        return seek(key, checkedBucket(bucket, mayWait)[TableLayout.FILTER_WORDS],
                checkedBucket(bucket + 1, mayWait)[TableLayout.FILTER_WORDS], mayWait);
    }

    /** The same, given the rows of the key's bucket. */
    long seek(long[] key, long start, long end, boolean mayWait) {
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
            return seek(key, start, end, mayWait); // One has been mended since it misled the search.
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
        return LongStream.range(seek(key, true), rows).mapToObj(this::checkedRow)
                .takeWhile(row -> row[0] == key[0] && row[1] == key[1]);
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
                throw NotInMemoryException.create();
            }
            mapping.fetch(at, length);
        }
    }

    private long[] checkedBucket(long bucket, boolean mayWait) {
        long at = bucketsAt + bucket * TableLayout.BUCKET_BYTES;
        need(at, TableLayout.BUCKET_BYTES, mayWait);
        return checkedWords(at, BUCKET_WORDS, 0, BUCKET_WORDS);
    }

    private long[] checkedRow(long number) {
        return checkedWords(groupAt(number), groupWords(), (int) (number % TableLayout.GROUP_ROWS) * rowWords,
                rowWords);
    }

    /** For {@link #readInOrder}. */
    long[] roomForGroups(int groups) {
        return new long[(int) Math.min(groups, rows / TableLayout.GROUP_ROWS + 1) * (groupWords() + 1)];
    }

    /** Fills {@code into} with whole groups from row {@code from} on, as they lie in the file, and returns how many rows that gave. */
    int readInOrder(long from, long[] into) {
        int count = (int) Math.min((long) (into.length / (groupWords() + 1)) * TableLayout.GROUP_ROWS, rows - from);
        if (count > 0) {
            readGroups(groupAt(from), groupWords(), into,
                    Math.ceilDiv(count, TableLayout.GROUP_ROWS) * (groupWords() + 1), from == 0);
        }
        return count;
    }

    /** Checks some of the rows or the filter from an offset on, copies them to any memory that is given, and returns their bytes. */
    long copy(boolean ofRows, long from, @Nullable MemorySegment into) {
        int words = ofRows ? groupWords() : BUCKET_WORDS;
        long[] groups = new long[(int) Math.min((bytes(ofRows) - from) / Long.BYTES, 256L * (words + 1))];
        readGroups((ofRows ? rowsAt : bucketsAt) + from, words, groups, groups.length, from == 0);
        if (into != null) {
            MemorySegment.copy(groups, 0, into, WORD, 0, groups.length);
        }
        return (long) groups.length * Long.BYTES;
    }

    private void readGroups(long at, int words, long[] into, int length, boolean isFirst) {
        long window = (at + (long) length * Long.BYTES) / WINDOW_BYTES;
        if (isFirst || at / WINDOW_BYTES != window) {
            mapping.fetch(at, (window + 1) * WINDOW_BYTES - at);
        }
        MemorySegment.copy(bytes, WORD, at, into, 0, length);
        for (int group = 0; group < length; group += words + 1) {
            long groupAt = at + (long) group * Long.BYTES;
            long check = seed + groupAt;
            for (int word = group; word < group + words; word++) {
                check = Checksums.fold(check, into[word]);
            }
            if (check != into[group + words]) {
                System.arraycopy(checkedWords(groupAt, words, 0, words), 0, into, group, words);
            }
        }
    }

    void checkAll() {
        for (boolean ofRows : List.of(false, true)) {
            for (long done = 0; done < bytes(ofRows);) {
                done += copy(ofRows, done, null);
            }
        }
    }

    private long rowAt(long number) {
        return rowsAt + TableLayout.rowOffset(number, rowWords);
    }

    private long groupAt(long row) {
        return rowsAt + row / TableLayout.GROUP_ROWS * groupBytes;
    }

    private int groupWords() {
        return TableLayout.GROUP_ROWS * rowWords;
    }

    /** So many of the words that one check covers, after the first {@code skip}. */
    private long[] checkedWords(long at, int words, int skip, int count) {
        long[] into = new long[count];
        if (!copyIfSound(at, words, skip, into)
                && !parity.mend(at, words + 1, () -> copyIfSound(at, words, skip, into))) {
            throw new IndexDamagedException(file);
        }
        return into;
    }

    private boolean copyIfSound(long at, int words, int skip, long[] into) {
        long check = seed + at;
        for (int word = 0; word < words; word++) {
            long value = word(at, word);
            check = Checksums.fold(check, value);
            if (word >= skip && word < skip + into.length) {
                into[word - skip] = value;
            }
        }
        return check == word(at, words);
    }

    private long word(long at, int word) {
        return bytes.get(WORD, at + (long) word * Long.BYTES);
    }
}
