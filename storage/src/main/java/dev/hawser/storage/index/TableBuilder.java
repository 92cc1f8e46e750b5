package dev.hawser.storage.index;

import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import java.io.IOException;
import java.util.Iterator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Writes one index file in short steps, so that a long merge never holds up other background work. */
final class TableBuilder {
    /** Takes a copy of a row. */
    interface Sink {
        void add(long[] words, int at) throws IOException;
    }

    /** Gives one section's rows in order. */
    interface Rows {
        /** Gives the next row to the sink, unless it is dead. Returns false if none is left. */
        boolean copyNext(Sink sink) throws IOException;
    }

    /** Begins a folder's files, and numbers them. */
    static final class Source {
        long nextId;
        private final Disk disk;
        private final DiskState state;
        private final long secret;

        Source(Disk disk, DiskState state, long secret) {
            this.disk = disk;
            this.state = state;
            this.secret = secret;
        }

        TableBuilder start(TableLayout.Kind kind, long rank, ToLongFunction<Section> mostRows,
                Function<Section, Rows> source)
                throws IOException {
            long[] room = kind.sections().stream().mapToLong(mostRows).toArray();
            TableLayout layout = new TableLayout(kind, nextId++, rank, room, new long[room.length]);
            if (!state.hasRoomFor(layout.fileBytes())) {
                throw new Disk.FullException("no room for " + layout.name());
            }
            return new TableBuilder(disk, layout, secret, source);
        }
    }

    final TableLayout layout;
    private final Disk disk;
    private final long secret;
    private final Function<Section, Rows> source;
    private final Disk.Output output;
    private final Parity.Writer parity;
    private final Iterator<Section> sections;
    private @Nullable SectionWriter writer;
    private @Nullable Rows rows;
    private long steps;

    private TableBuilder(Disk disk, TableLayout layout, long secret, Function<Section, Rows> source)
            throws IOException {
        this.disk = disk;
        this.layout = layout;
        this.secret = secret;
        this.source = source;
        sections = layout.sections().iterator();
        output = disk.open(layout.name(), Disk.Access.CACHED);
        parity = new Parity.Writer(output, layout);
    }

    long steps() {
        return steps;
    }

    /** Copies about so many words, and returns the table if that completes it. A failure abandons it. */
    @Nullable
    IndexTable step(int words) throws IOException {
        steps++;
        try {
            return copy(words) ? finish() : null;
        } catch (IOException | IndexDamagedException | InternalError e) {
            abandon();
            throw e;
        }
    }

    private boolean copy(int words) throws IOException {
        for (int left = words; left > 0;) {
            if (writer == null || rows == null) {
                if (!sections.hasNext()) {
                    return true;
                }
                writer = new SectionWriter(parity, layout, sections.next(), secret);
                rows = source.apply(writer.section);
            }
            while (left > 0 && rows.copyNext(writer)) {
                left -= writer.section.words;
            }
            if (left > 0) {
                writer.finish();
                writer = null;
            }
        }
        // A large burst of dirty pages would delay the log's own syncs.
        output.sync();
        return false;
    }

    private IndexTable finish() throws IOException {
        output.resize(layout.fileBytes());
        parity.finish();
        output.sync();
        output.close();
        disk.syncFolder();
        return new IndexTable(disk, layout, secret);
    }

    /** It may be called again. */
    void abandon() throws IOException {
        output.close();
        disk.delete(layout.name());
    }
}
