package dev.hawser.storage.recovery;

import dev.hawser.storage.catalog.BatchCodec;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.log.LogVisitor;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Shows a visitor an entry whose block's seal is damaged as a hole, since no proof of it could be made. */
public final class SealedRecords implements LogVisitor {
    private final NavigableMap<Long, Long> holes;
    private final LogVisitor visitor;

    SealedRecords(LogVisitor visitor) {
        this(new TreeMap<>(), visitor);
    }

    /** {@code holes} has the end of each hole by its start, and may be kept for a scan that goes on from this one. */
    public SealedRecords(NavigableMap<Long, Long> holes, LogVisitor visitor) {
        this.holes = holes;
        this.visitor = visitor;
    }

    @Override
    public void record(LogRecord record) throws IOException {
        if (!holes.isEmpty() && record.kind() == LogRecord.Kind.ENTRY && isInHole(BatchCodec.sealAddress(record))) {
            visitor.hole(record.address(), record.address() + record.storedBytes());
        } else {
            visitor.record(record);
        }
    }

    private boolean isInHole(long address) {
        Map.Entry<Long, Long> hole = holes.floorEntry(address);
        return hole != null && address < hole.getValue();
    }

    @Override
    public void hole(long from, long to) {
        holes.merge(from, to, Math::max);
        visitor.hole(from, to);
    }
}
