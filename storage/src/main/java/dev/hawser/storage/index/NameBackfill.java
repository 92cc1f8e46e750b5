package dev.hawser.storage.index;

import dev.hawser.protocol.log.UnsequencedAppend;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds streams' names to an index from a release that kept none, while the store serves. It walks the streams in order of
 * key, which no merge changes, and reads each one's first entry. For the thread that writes the index's files.
 */
public final class NameBackfill {
    /** Below every stream's key. */
    public static final long START = Long.MIN_VALUE;
    /** Each may wait for the disk. */
    private static final int STREAMS_PER_STEP = 16;
    /** Room for the longest name. */
    private static final int LEAST_ROWS = 64;

    /** Reads the log. */
    public interface FirstAppends {
        /** Null if the entry has been trimmed or its replica dropped. Whatever it throws leaves the walk where it was. */
        @Nullable
        UnsequencedAppend read(int incarnation, long index);
    }

    private final Index index;
    private final IndexFiles files;
    private final int rowsPerFile;
    private NewNames names;
    /** The first two words of the next stream are at least these. */
    private long[] next;
    private boolean full;
    private boolean ended;
    private long resumeAt;

    /** {@code from} is {@link #START}, or what {@link #resumeAt} gave. */
    public NameBackfill(Index index, IndexFiles files, long from, int rowsPerFile) {
        this.index = index;
        this.files = files;
        this.rowsPerFile = Math.max(rowsPerFile, LEAST_ROWS);
        names = new NewNames(this.rowsPerFile);
        next = new long[]{from, Long.MIN_VALUE};
        resumeAt = from;
    }

    /** The files have the name of every stream whose key begins with a lower word. */
    public long resumeAt() {
        return resumeAt;
    }

    /** Whether the files have every name. */
    public boolean isDone() {
        return ended && names.count() == 0;
    }

    /** Goes a little further, and returns whether that has added a file, or ended the work. */
    public boolean step(FirstAppends log) throws IOException {
        if (!full && !ended) {
            gather(log);
            return isDone();
        }
        if (!files.stepWrite(names)) {
            return false;
        }
        names = new NewNames(rowsPerFile);
        full = false;
        resumeAt = next[0];
        return true;
    }

    private void gather(FirstAppends log) {
        for (int i = 0; i < STREAMS_PER_STEP; i++) {
            long[] row = index.tables().stream()
                    .map(table -> table.section(Section.VERSIONS).new Cursor().atLeast(next))
                    .filter(Objects::nonNull).min(Arrays::compare).orElse(null);
            if (row == null) {
                ended = true;
                return;
            }
            int incarnation = (int) row[1];
            // A stream whose first version has no row is trimmed, and its base has its name.
            UnsequencedAppend first = row[2] == 1 ? log.read(incarnation, row[3]) : null;
            long[] name = first == null ? NameRows.NONE : NameRows.of(first.tenantId(), first.stream());
            if (!names.fits(name)) {
                full = true;
                return;
            }
            names.add(incarnation, name);
            next = new long[]{row[0], row[1] + 1};
        }
    }
}
