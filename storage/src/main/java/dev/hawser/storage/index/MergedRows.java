package dev.hawser.storage.index;

import java.io.IOException;
import java.util.List;
import java.util.function.IntPredicate;

/** One section of several tables, in order, without the rows of dropped replicas. */
final class MergedRows implements TableBuilder.Rows {
    private final Section section;
    private final IntPredicate isLive;
    private final Cursor[] cursors;
    private int open;

    private static final class Cursor {
        final TableSection source;
        final long[] row = new long[Section.MOST_WORDS];
        final long[] group = new long[TableLayout.GROUP_ROWS * Section.MOST_WORDS];
        long next;

        Cursor(TableSection source) {
            this.source = source;
        }

        boolean advance() {
            if (next == source.rows()) {
                return false;
            }
            source.readInOrder(next++, group, row);
            return true;
        }
    }

    MergedRows(Section section, List<IndexTable> tables, IntPredicate isLive) {
        this.section = section;
        this.isLive = isLive;
        cursors = new Cursor[tables.size()];
        for (IndexTable table : tables) {
            Cursor cursor = new Cursor(table.section(section));
            if (cursor.advance()) {
                cursors[open++] = cursor;
            }
        }
    }

    @Override
    public boolean copyNext(SectionWriter writer) throws IOException {
        if (open == 0) {
            return false;
        }
        int least = 0;
        for (int i = 1; i < open; i++) {
            if (section.compare(cursors[i].row, 0, cursors[least].row, 0) < 0) {
                least = i;
            }
        }
        Cursor cursor = cursors[least];
        if (isLive.test((int) cursor.row[1])) {
            writer.add(cursor.row, 0);
        }
        if (!cursor.advance()) {
            cursors[least] = cursors[--open];
        }
        return true;
    }
}
