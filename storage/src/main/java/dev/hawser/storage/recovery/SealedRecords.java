package dev.hawser.storage.recovery;

import dev.hawser.storage.catalog.BatchCodec;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.LogReader;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.log.LogVisitor;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Shows a visitor which entries have lost their block's seal, so that no proof of them could be made. */
public final class SealedRecords implements LogVisitor {
    /** Receives a log in order, with each patched entry as its patch. */
    public interface Visitor extends LogVisitor {
        /** In place of {@link #record}. */
        default void unsealed(LogRecord entry) throws IOException {
            hole(entry.address(), entry.address() + entry.storedBytes());
        }

        /** The hole that begins here held a block's seal and nothing else. */
        default void heldOnlyASeal(long from) {}
    }

    private record Hole(long to, boolean isOneRecord) {}

    private final LogFiles files;
    private final Visitor visitor;
    private final NavigableMap<Long, Hole> holes = new TreeMap<>();
    /** The seal that was met or referred to last. */
    private long sealAddress;
    private boolean sealIsSound;

    public SealedRecords(LogFiles files, Visitor visitor) {
        this.files = files;
        this.visitor = visitor;
    }

    @Override
    public void record(LogRecord record) throws IOException {
        if (record.kind() == LogRecord.Kind.BLOCK_SEAL) {
            sealAddress = record.address();
            sealIsSound = true;
        }
        // Even a record whose checksum holds may have been spoilt before that was taken.
        LogRecord patch = record.kind().holdsEntries() ? files.patches().find(record.address()) : null;
        if (record.kind() != LogRecord.Kind.ENTRY) {
            visitor.record(patch != null ? patch : record);
            return;
        }
        if (BatchCodec.sealAddress(record) != sealAddress) {
            lookFor(BatchCodec.sealAddress(record));
        }
        if (patch != null || sealIsSound) {
            visitor.record(patch != null ? patch : record);
        } else {
            visitor.unsealed(record);
        }
    }

    /** A seal that the scan has not delivered is in a hole, or before the scan's start. */
    private void lookFor(long address) {
        Map.Entry<Long, Hole> hole = holes.floorEntry(address);
        sealAddress = address;
        if (hole == null || address >= hole.getValue().to) {
            sealIsSound = new LogReader(files).record(address) != null;
            return;
        }
        sealIsSound = false;
        if (hole.getValue().isOneRecord) {
            visitor.heldOnlyASeal(hole.getKey());
        }
    }

    @Override
    public void hole(long from, long to) throws IOException {
        holes.put(from, new Hole(to, false));
        visitor.hole(from, to);
    }

    @Override
    public void badRecord(long from, long to) throws IOException {
        holes.put(from, new Hole(to, true));
        visitor.hole(from, to);
    }
}
