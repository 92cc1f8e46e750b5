package dev.hawser.archive.table;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one level of a table from a key on, in order. It fetches many pages at a time, and caches none. */
final class TableScan implements Iterator<Row> {
    private static final int LEAF_BATCH_BYTES = 496 << 10;
    private static final int BRANCH_BATCH_BYTES = 128 << 10;

    private final PageReader pages;
    private final byte[] from;
    private final int batchBytes;
    private final List<ObjectId> without;
    /** Null at the root. */
    private final @Nullable TableScan above;
    private final ArrayDeque<byte[]> fetched = new ArrayDeque<>();
    private Iterator<Row> rows = Collections.emptyIterator();

    /** Of the leaves. */
    TableScan(PageReader pages, Table table, byte[] from) {
        this(pages, table, from, 0, List.of());
    }

    /** It passes over the pages that lie in some objects. */
    TableScan(PageReader pages, Table table, byte[] from, int height, List<ObjectId> without) {
        this.without = without;
        this.pages = pages;
        this.from = from;
        batchBytes = height == 0 ? LEAF_BATCH_BYTES : BRANCH_BATCH_BYTES;
        above = height == table.height() ? null : new TableScan(pages, table, from, height + 1, List.of());
        if (above == null) {
            fetched.add(pages.bytes(table.root()));
        }
    }

    @Override
    public boolean hasNext() {
        if (!rows.hasNext() && fetched.isEmpty() && above != null) {
            List<PageRef> batch = new ArrayList<>();
            for (int bytes = 0; bytes < batchBytes && above.hasNext();) {
                PageRef page = above.next().page();
                if (!without.contains(page.object())) {
                    batch.add(page);
                    bytes += page.length();
                }
            }
            fetched.addAll(pages.bytes(batch));
        }
        if (!rows.hasNext() && !fetched.isEmpty()) {
            TablePage page = TablePage.decode(fetched.remove());
            rows = page.rows().listIterator(page.ceiling(from));
        }
        return rows.hasNext();
    }

    @Override
    public Row next() {
        return rows.next();
    }
}
