package dev.hawser.storage.index;

import dev.hawser.storage.Store;
import dev.hawser.storage.disk.Checksums;
import org.jspecify.annotations.Nullable;

/** Lookups in the files of earlier releases, which serve as they are until their entries are trimmed. Tables are newest first. */
final class OldRows {
    private OldRows() {}

    static @Nullable Location locate(IndexView view, int incarnation, long index, boolean mayWait) {
        long[] row = last(view, Section.OLD_SLOTS, Checksums.mix((index >>> 6) + ((long) incarnation << 40)),
                Keys.second((index & 63) << 32, incarnation), Long.MAX_VALUE, mayWait);
        return row == null ? null : Location.read(row, 2, index);
    }

    /** The stream's last version that is at most this one. */
    static Store.Head head(IndexView view, int incarnation, long high, long low, long version, boolean mayWait) {
        long[] row = last(view, Section.OLD_VERSIONS, high, Keys.second(low, incarnation), version, mayWait);
        return row == null ? Store.Head.NONE : new Store.Head(row[2], row[3]);
    }

    static long findEvent(IndexView view, int incarnation, long high, long low, boolean mayWait) {
        long[] row = last(view, Section.OLD_EVENTS, high, Keys.second(low, incarnation), Long.MAX_VALUE, mayWait);
        return row == null ? 0 : row[2];
    }

    private static long @Nullable [] last(IndexView view, Section kind, long first, long second, long version,
            boolean mayWait) {
        SectionSet files = view.files(kind);
        for (int file = -1; (file = files.next(file + 1, first, mayWait)) >= 0;) {
            long[] after = version == Long.MAX_VALUE
                    ? new long[]{first, second + 1}
                    : new long[]{first, second, version + 1};
            long[] row = files.section(file).row(files.seek(file, after, mayWait) - 1, new long[]{first, second}, 2);
            if (row != null) {
                return row;
            }
        }
        return null;
    }
}
