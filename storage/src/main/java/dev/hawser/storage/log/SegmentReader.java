package dev.hawser.storage.log;

import java.io.IOException;

/** Walks one segment's records, a few at a time. */
public sealed interface SegmentReader permits PlainReader, CompactedReader, ListedReader {
    /** Reads from the group at {@code from} to the end of the segment or {@code durable}, whichever is first. */
    static SegmentReader open(LogFiles files, Segment segment, long from, long durable, ReadWindow window)
            throws IOException {
        long end = Math.min(files.nextBase(segment.base()), durable);
        return segment.isCompacted()
                ? new CompactedReader(files, segment, from, end, window)
                : new PlainReader(files, segment, from, end, window);
    }

    /** Delivers the next few records or holes. Returns false if there are no more. */
    boolean advance(LogVisitor visitor) throws IOException;

    /** The address up to which all has been delivered. */
    long position();
}
