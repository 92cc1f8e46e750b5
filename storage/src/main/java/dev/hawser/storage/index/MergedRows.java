package dev.hawser.storage.index;

import java.io.IOException;
import java.util.List;

/** One section of several tables, in order, without the rows of dropped replicas and trimmed entries. */
final class MergedRows implements TableBuilder.Rows {
    private static final int READ_GROUPS = 64;
    private static final long PLACE_MASK = 63;

    private final Section section;
    private final LiveRows live;
    private final Cursor[] cursors;
    /** The top of each open cursor's first word, which mostly decides, and under it the cursor's place. */
    private final long[] firstWords;
    private int open;

    private final class Cursor {
        final TableSection source;
        final long[] rows;
        /** The present row's offset in {@link #rows}, its number there, and how many there are. */
        int at;
        int row;
        int count;
        long read;

        Cursor(TableSection source) {
            this.source = source;
            rows = source.roomForGroups(READ_GROUPS);
        }

        boolean advance() {
            if (++row >= count) {
                count = source.readInOrder(read, rows);
                read += count;
                row = 0;
            }
            at = (int) TableLayout.rowOffset(row, section.words) / Long.BYTES;
            return row < count;
        }
    }

    MergedRows(Section section, List<IndexTable> tables, LiveRows live) {
        this.section = section;
        this.live = live;
        cursors = new Cursor[tables.size()];
        firstWords = new long[tables.size()];
        for (IndexTable table : tables) {
            cursors[open] = new Cursor(table.section(section));
            advance(open++);
        }
    }

    @Override
    public boolean copyNext(TableBuilder.Sink sink) throws IOException {
        if (open == 0) {
            return false;
        }
        int least = least();
        Cursor cursor = cursors[least];
        if (!live.isAnyDead() || live.test(section, cursor.rows, cursor.at)) {
            live.forgetTrimmed(section, cursor.rows, cursor.at);
            sink.add(cursor.rows, cursor.at);
        }
        advance(least);
        return true;
    }

    /** Finds the least first word without a branch, since no processor could predict one. */
    private int least() {
        long first = firstWords[0];
        for (int i = 1; i < open; i++) {
            long lead = firstWords[i] - first;
            first += lead & (lead >> (Long.SIZE - 1));
        }
        int least = (int) (first & PLACE_MASK);
        for (int i = 0; i < open; i++) {
            if (Long.compareUnsigned((firstWords[i] ^ first) - 1, PLACE_MASK) < 0
                    && section.compare(cursors[i].rows, cursors[i].at, cursors[least].rows, cursors[least].at) < 0) {
                least = i;
            }
        }
        return least;
    }

    private void advance(int place) {
        Cursor cursor = cursors[place];
        if (cursor.advance()) {
            firstWords[place] = ((cursor.rows[cursor.at] >> 1) & ~PLACE_MASK) | place;
        } else {
            cursors[place] = cursors[--open];
            firstWords[place] = (firstWords[open] & ~PLACE_MASK) | place;
        }
    }
}
