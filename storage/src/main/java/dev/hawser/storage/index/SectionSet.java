package dev.hawser.storage.index;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One section of each of a view's files, newest first. It searches their {@link ResidentParts} by one flat array, since a visit to
 * each file's objects would cost more cache misses than its filter. A copy's room may be given to another at any time, so what
 * was read there counts only if the copies are still current afterwards.
 */
final class SectionSet {
    private static final long NOT_COPIED = -1;

    private final Section kind;
    private final TableSection[] sections;
    private final MemorySegment copies;
    private final AtomicBoolean outdated;
    /** For each file, where its filter's copy is, its number of buckets, and where the copy of its rows is. */
    private final long[] places;

    SectionSet(Section kind, List<IndexTable> tables, ResidentParts.Copies resident) {
        this.kind = kind;
        sections = tables.stream().map(table -> table.section(kind)).filter(section -> section.rows() > 0)
                .toArray(TableSection[]::new);
        copies = resident.bytes();
        outdated = resident.outdated();
        places = new long[3 * sections.length];
        for (int file = 0; file < sections.length; file++) {
            places[3 * file] = resident.offsets().getOrDefault(new ResidentParts.Part(sections[file], false),
                    NOT_COPIED);
            places[3 * file + 1] = sections[file].buckets;
            places[3 * file + 2] = resident.offsets().getOrDefault(new ResidentParts.Part(sections[file], true),
                    NOT_COPIED);
        }
    }

    TableSection section(int file) {
        return sections[file];
    }

    /** The next file from this one on whose filter lets the first word pass, or -1. */
    int next(int from, long first, boolean mayWait) {
        int file = next(from, first, true, mayWait);
        return isCurrent() ? file : next(from, first, false, mayWait);
    }

    private int next(int from, long first, boolean byCopies, boolean mayWait) {
        long hash = kind.filterHash(first);
        for (int file = from; 3 * file < places.length; file++) {
            if ((byCopies && places[3 * file] != NOT_COPIED)
                    ? passes(bucketAt(file, first), hash)
                    : sections[file].mayHold(first, mayWait)) {
                return file;
            }
        }
        return -1;
    }

    /** Half of the words nearly always decide. The branch is then predicted, and the next files' cache misses overlap this one. */
    private boolean passes(long bucket, long hash) {
        return (lacks(bucket, hash, 0) | lacks(bucket, hash, 1) | lacks(bucket, hash, 2)) == 0
                && (lacks(bucket, hash, 3) | lacks(bucket, hash, 4) | lacks(bucket, hash, 5)) == 0;
    }

    private long lacks(long bucket, long hash, int word) {
        return TableLayout.filterBit(hash, word) & ~word(bucket, word);
    }

    /** As {@link TableSection#seek}. */
    long seek(int file, long[] key, boolean mayWait) {
        if (places[3 * file] != NOT_COPIED) {
            long start = firstRow(file, key[0], 0);
            long end = firstRow(file, key[0], 1);
            if (isCurrent()) {
                return sections[file].seek(key, start, end, mayWait);
            }
        }
        return sections[file].seek(key, mayWait);
    }

    /** The row that begins with these two words, or null. */
    long @Nullable [] find(int file, long first, long second, boolean mayWait) {
        if (places[3 * file] != NOT_COPIED && places[3 * file + 2] != NOT_COPIED) {
            long start = firstRow(file, first, 0);
            long end = firstRow(file, first, 1);
            long[] row = isCurrent() ? findInCopy(file, start, end, first, second) : null;
            if (isCurrent()) {
                return row;
            }
        }
        long[] key = {first, second};
        return sections[file].row(seek(file, key, mayWait), key, key.length);
    }

    private long @Nullable [] findInCopy(int file, long start, long end, long first, long second) {
        // The low half of the product that chose the bucket says how far into it the key should be.
        long row = start + Math.unsignedMultiplyHigh((first ^ Long.MIN_VALUE) * places[3 * file + 1], end - start);
        while (row > start && word(rowAt(file, row - 1), 0) >= first) {
            row--;
        }
        for (; row < end && word(rowAt(file, row), 0) <= first; row++) {
            long at = rowAt(file, row);
            if (word(at, 0) == first && word(at, 1) == second) {
                long[] found = new long[kind.words];
                for (int word = 0; word < found.length; word++) {
                    found[word] = word(at, word);
                }
                return found;
            }
        }
        return null;
    }

    private long firstRow(int file, long first, int bucketsOn) {
        return word(bucketAt(file, first) + (long) bucketsOn * TableLayout.BUCKET_BYTES, TableLayout.FILTER_WORDS);
    }

    private long bucketAt(int file, long first) {
        return places[3 * file] + TableLayout.bucketOf(first, places[3 * file + 1]) * TableLayout.BUCKET_BYTES;
    }

    private long rowAt(int file, long row) {
        return places[3 * file + 2] + TableLayout.rowOffset(row, kind.words);
    }

    private long word(long at, int word) {
        return copies.get(TableSection.WORD, at + (long) word * Long.BYTES);
    }

    private boolean isCurrent() {
        VarHandle.acquireFence();
        return !outdated.get();
    }
}
