package dev.hawser.storage.index;

import dev.hawser.storage.disk.Disk;
import java.io.IOException;
import java.util.Iterator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes one index file in short steps, so that a long merge never holds up other background work. */
final class TableBuilder {
    /** Gives one section's rows in order. */
    interface Rows {
        /** Adds the next row to the writer, unless it is dead. Returns false if none is left. */
        boolean copyNext(SectionWriter writer) throws IOException;
    }

    private static final int STRIPES_PER_STEP = 32;

    final TableLayout layout;
    private final Disk disk;
    private final long secret;
    private final Function<Section, Rows> source;
    private final Disk.Output output;
    private final Iterator<Section> sections = Section.ALL.iterator();
    private @Nullable SectionWriter writer;
    private @Nullable Rows rows;
    /** Once all rows are written. */
    private @Nullable IndexTable table;
    private long stripesDone;
    private long steps;

    TableBuilder(Disk disk, TableLayout layout, long secret, Function<Section, Rows> source) throws IOException {
        this.disk = disk;
        this.layout = layout;
        this.secret = secret;
        this.source = source;
        output = disk.open(layout.name(), Disk.Access.CACHED);
    }

    long steps() {
        return steps;
    }

    /** Copies so many rows, and returns the table if that completes it. */
    @Nullable
    IndexTable step(int mostRows) throws IOException {
        steps++;
        for (int copied = 0; copied < mostRows; copied++) {
            if (writer == null || rows == null) {
                if (!sections.hasNext()) {
                    return finish();
                }
                Section section = sections.next();
                writer = new SectionWriter(output, layout, section, secret);
                rows = source.apply(section);
            }
            if (!rows.copyNext(writer)) {
                writer.finish();
                writer = null;
            }
        }
        // A large burst of dirty pages would delay the log's own syncs.
        output.sync();
        return null;
    }

    private @Nullable IndexTable finish() throws IOException {
        if (table == null) {
            output.resize(layout.fileBytes());
            table = new IndexTable(disk, layout, secret);
        }
        long end = Math.min(table.parity.stripes(), stripesDone + STRIPES_PER_STEP);
        while (stripesDone < end) {
            table.parity.write(stripesDone++, output);
        }
        output.sync();
        if (stripesDone < table.parity.stripes()) {
            return null;
        }
        output.close();
        disk.syncFolder();
        return table;
    }

    void abandon() throws IOException {
        if (table != null) {
            table.close();
        }
        output.close();
        disk.delete(layout.name());
    }
}
