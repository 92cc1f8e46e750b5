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
    /** Whether a record has been lost since the position. */
    private boolean inHole;
    private boolean done;

    /** {@code end} is {@link Long#MAX_VALUE} if no segment follows. */
    CompactedReader(LogFiles files, Segment segment, long from, long end, ReadWindow window) throws IOException {
        this.files = files;
        this.segment = segment;
        this.window = window;
        this.from = from;
        position = from;
        table = CompactedTable.of(files.disk, segment);
        rows = table == null ? ByteBuffer.allocate(0) : table.readAll();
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
        long soundTo = table == null || inHole ? position : table.end();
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
        if (record != null) {
            if (inHole) {
                visitor.hole(position, address);
            }
            visitor.record(files.patches().over(record));
            position = address + 1;
        }
        inHole = record == null;
    }

    private long offset(CompactedTable layout, int row) {
        return row == layout.records() ? layout.start() : rows.getInt(row * CompactedTable.ROW_BYTES + Long.BYTES);
    }

    @Override
    public long position() {
        return position;
    }
}
