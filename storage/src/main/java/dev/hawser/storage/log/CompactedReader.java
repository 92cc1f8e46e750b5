package dev.hawser.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Walks a segment whose dead records have been taken out. */
final class CompactedReader implements SegmentReader {
    private final LogFiles files;
    private final Segment segment;
    private final ReadWindow window;
    private final long end;
    private final @Nullable CompactedTable table;
    private final ByteBuffer rows;
    private final long from;
    private long position;
    private int next;
    /** How many records have been lost since the position. */
    private int lost;
    private boolean done;

    /** {@code end} is {@link Long#MAX_VALUE} if no segment follows. */
    CompactedReader(LogFiles files, Segment segment, long from, long end, ReadWindow window) throws IOException {
        this.files = files;
        this.segment = segment;
        this.window = window;
        this.from = from;
        position = from;
        table = CompactedTable.of(files.disk, segment);
        rows = ByteBuffer.allocate(table == null ? 0 : table.records() * CompactedTable.ROW_BYTES);
        window.forget();
        if (table != null) {
            rows.put(window.view(segment.name(), table.start(), rows.capacity()));
        }
        long ownEnd = table == null ? from + files.disk.blockBytes() : table.end();
        this.end = end == Long.MAX_VALUE ? Math.max(from, ownEnd) : end;
    }

    @Override
    public boolean advance(LogVisitor visitor) throws IOException {
        if (done) {
            return false;
        }
        if (table != null && next < table.records()) {
            deliver(table, next++, visitor);
            return true;
        }
        long soundTo = table == null ? position : Math.max(position, table.end());
        reportLost(soundTo, visitor);
        if (soundTo < end) {
            visitor.hole(soundTo, end);
        }
        position = end;
        done = true;
        return true;
    }

    private void deliver(CompactedTable layout, int row, LogVisitor visitor) throws IOException {
        long address = rows.getLong(row * CompactedTable.ROW_BYTES);
        long offset = offset(layout, row);
        long length = offset(layout, row + 1) - offset;
        if (address < from && from > segment.base()) {
            return;
        }
        boolean inFile = offset >= 0 && length > 0 && offset + length <= layout.start();
        LogRecord record = inFile ? LogRecord.parse(address, window.view(segment.name(), offset, (int) length)) : null;
        if (record == null && address >= position && address < end) {
            record = files.patches().find(address);
        }
        if (record == null) {
            lost++;
        } else {
            reportLost(address, visitor);
            visitor.record(record);
            position = address + 1;
        }
    }

    private void reportLost(long to, LogVisitor visitor) throws IOException {
        if (lost == 1) {
            visitor.badRecord(position, to);
        } else if (lost > 1) {
            visitor.hole(position, to);
        }
        lost = 0;
    }

    private long offset(CompactedTable layout, int row) {
        return row == layout.records() ? layout.start() : rows.getInt(row * CompactedTable.ROW_BYTES + Long.BYTES);
    }

    @Override
    public long position() {
        return position;
    }
}
