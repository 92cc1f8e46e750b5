package dev.hawser.storage.log;

import java.io.IOException;

/** Reads a stopped log to its end, leaving out a torn last group. */
public final class LogScan {
    private LogScan() {}

    /**
     * Visits all from the group at {@code from} on, and returns the address at which writing may go on.
     *
     * @param knownDurable an address that the caller knows was synced, or 0
     */
    public static long run(LogFiles files, long from, long knownDurable, ReadWindow window, LogVisitor visitor)
            throws IOException {
        long durable = Math.max(knownDurable, files.durableMark.durable());
        long position = from;
        for (Segment segment : files.segments()) {
            long nextBase = files.nextBase(segment.base());
            if (nextBase <= from) {
                continue;
            }
            if (position < segment.base()) {
                visitor.hole(position, segment.base());
                position = segment.base();
            }
            files.label(segment); // Refuses another node's file.
            SegmentReader reader = nextBase == Long.MAX_VALUE && !segment.isCompacted()
                    ? PlainReader.ofLast(files, segment, position, durable, window)
                    : SegmentReader.open(files, segment, position, Long.MAX_VALUE, window);
            while (reader.advance(visitor)) {
                position = reader.position();
            }
        }
        // Without the anchor nobody can say that the last file is the last, so the end is taken to be lost.
        boolean anchorLost = files.durableMark.identity() == null && !files.segments().isEmpty();
        long end = Math.max(durable, anchorLost ? position + files.disk.blockBytes() : position);
        if (position < end) {
            visitor.hole(position, end);
        }
        return end;
    }
}
