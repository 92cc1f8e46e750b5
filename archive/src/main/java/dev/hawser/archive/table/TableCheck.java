package dev.hawser.archive.table;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.protocol.archive.Table;

/** Reads every page of a table, and so checks its hash. */
public final class TableCheck {
    private static final int STEP_ROWS = 16 << 10;

    private final TableScan rows;

    public TableCheck(PageReader pages, Table table) {
        rows = new TableScan(pages, table, new byte[0]);
    }

    /** Returns whether it has read the last. */
    public boolean step() {
        for (int count = 0; count < STEP_ROWS && rows.hasNext(); count++) {
            rows.next();
        }
        return !rows.hasNext();
    }
}
