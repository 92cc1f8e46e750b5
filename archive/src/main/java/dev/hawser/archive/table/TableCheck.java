package dev.hawser.archive.table;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.Table;
import dev.hawser.wire.WireReader;
import java.util.ArrayDeque;

/** Reads every page of a table, and so checks its hash. It decodes no leaf. */
public final class TableCheck {
    private static final int WINDOW_BYTES = 1 << 20;

    private record Unread(PageRef page, int height) {}

    private final PageReader pages;
    private final ArrayDeque<Unread> unread = new ArrayDeque<>();

    public TableCheck(PageReader pages, Table table) {
        this.pages = pages;
        unread.push(new Unread(table.root(), table.height()));
    }

    /** Reads one page and any leaves just below it, and returns whether those were the last. */
    public boolean step() {
        Unread next = unread.pop();
        byte[] bytes = pages.bytes(next.page);
        if (next.height > 0) {
            for (Row row : TablePage.decode(bytes).rows()) {
                PageRef below = PageRef.read(new WireReader(row.value()));
                if (next.height == 1) {
                    pages.inOrder(below, WINDOW_BYTES);
                } else {
                    unread.push(new Unread(below, next.height - 1));
                }
            }
        }
        return unread.isEmpty();
    }
}
