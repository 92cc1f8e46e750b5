package dev.hawser.storage.log;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Stands for a segment of which only some records are wanted, and those have been read already. */
public final class ListedReader implements SegmentReader {
    private final Queue<LogRecord> records;
    private final long end;

    public ListedReader(List<LogRecord> inOrder, long end) {
        records = new ArrayDeque<>(inOrder);
        this.end = end;
    }

    @Override
    public boolean advance(LogVisitor visitor) throws IOException {
        LogRecord next = records.poll();
        if (next != null) {
            visitor.record(next);
        }
        return next != null;
    }

    @Override
    public long position() {
        return records.isEmpty() ? end : records.element().address();
    }
}
