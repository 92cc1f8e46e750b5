package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.table.Tables;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/**
 * Brings the rows of level 4 up to date, in the one sweep that writes all of a shard's tables anew. They have the times at which events
 * occurred, and lack the names of erased streams that had no events.
 */
final class EarlierRows {
    private static final int STEP_ROWS = 4096;

    private final Base previous;
    private final VolumeRows rows;
    private final PageReader pages;
    private final ArchivedLog log;
    private int table;
    private Iterator<Row> heads = Collections.emptyIterator();

    EarlierRows(ShardObjects objects, Base previous, VolumeRows rows) {
        this.previous = previous;
        this.rows = rows;
        pages = new PageReader(objects.shard(), objects, PageReader.cacheForScans(1));
        log = new ArchivedLog(objects.cluster(), previous, pages, pages);
    }

    /** A row does not say when its entries were appended, so the newest event's append stands in. */
    Row blurred(Row row) {
        if (!Keys.isTenantRow(row.key())) {
            return row;
        }
        TenantRow sum = TenantRow.decode(row.value());
        return sum.firstIndex() > previous.exactThrough()
                ? row
                : new Row(row.key(), sum.blurredAround(rows.timeMillis).encode());
    }

    /** Adds some of the missing names to the volume's rows, and returns whether those were the last. */
    boolean addNames() {
        for (int count = 0; count < STEP_ROWS && heads.hasNext(); count++) {
            addName(heads.next());
        }
        if (heads.hasNext()) {
            return false;
        } else if (table == previous.heads().size()) {
            return true;
        }
        heads = Tables.scan(pages, previous.heads().get(table++), new byte[0]);
        return false;
    }

    private void addName(Row row) {
        StreamHead head = Keys.isHead(row.key()) ? StreamHead.decode(row.value()) : null;
        if (head == null || !head.isErased() || head.firstIndex() != head.index()
                || head.index() > previous.exactThrough()) {
            return;
        }
        List<byte[]> inAllTables = Tables.get(pages, previous.heads(), row.key());
        if (inAllTables.stream().map(StreamHead::decode).allMatch(StreamHead::isErased)
                && log.entry(head.index()).body() instanceof RulingEntry entry
                && entry.ruling() instanceof Removal removal) {
            rows.addName(removal.tenantId(), removal.name());
        }
    }
}
