package dev.hawser.archive.table;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.Table;
import dev.hawser.wire.WireReader;
import java.util.ArrayDeque;
import java.util.Iterator;

/** All of a table's rows, in order. */
final class TableScan implements Iterator<Row> {
    private final PageReader pages;
    private final int height;
    /** What is left of each page from the root down. */
    private final ArrayDeque<Iterator<Row>> path = new ArrayDeque<>();

    TableScan(PageReader pages, Table table) {
        this.pages = pages;
        height = table.height();
        path.push(TablePage.decode(pages.bytes(table.root())).rows().iterator());
    }

    @Override
    public boolean hasNext() {
        while (!path.isEmpty() && !(path.size() > height && path.getFirst().hasNext())) {
            if (path.getFirst().hasNext()) {
                PageRef below = PageRef.read(new WireReader(path.getFirst().next().value()));
                byte[] page = path.size() == height ? pages.inOrder(below) : pages.bytes(below);
                path.push(TablePage.decode(page).rows().iterator());
            } else {
                path.pop();
            }
        }
        return !path.isEmpty();
    }

    @Override
    public Row next() {
        return path.getFirst().next();
    }
}
