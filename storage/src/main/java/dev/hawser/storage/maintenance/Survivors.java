package dev.hawser.storage.maintenance;

import dev.hawser.storage.catalog.BatchCodec;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.LogReader;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.log.LogVisitor;
import dev.hawser.storage.log.ReadWindow;
import dev.hawser.storage.log.Segment;
import dev.hawser.storage.log.SegmentReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the few records that a trimmed segment must keep from the catalog and the index, and reads only those. */
final class Survivors {
    /** Each is a read of its own, so with more it is quicker to read the segment through. */
    private static final int MOST_RECORDS = 1024;
    private static final long UNKNOWN = -1;

    private final LogFiles files;
    private final LiveRecords live;
    /** Where there may be a needed record that the catalog does not name. */
    private final AddressRanges unnamed = new AddressRanges();

    Survivors(LogFiles files, LiveRecords live) {
        this.files = files;
        this.live = live;
    }

    /** From any thread. */
    void addUnnamed(long from, long to) {
        unnamed.add(from, to);
    }

    /** A compacted segment is always read through. */
    void compacted(long from, long to) {
        unnamed.remove(from, to);
    }

    /** In order, or null if the segment has to be read through. That also names any damage. */
    @Nullable
    List<LogRecord> of(Segment segment, long mostBytes, long synced, ReadWindow window) throws IOException {
        long end = files.nextBase(segment.base());
        if (segment.isCompacted() || unnamed.next(segment.base()) < end) {
            return null;
        }
        NavigableSet<Long> named = named(segment.base(), end);
        NavigableSet<Long> unread = named.subSet(segment.base(), true, end, false);
        long lastSeal = unread.size() > MOST_RECORDS ? UNKNOWN : sealNeededFrom(end, synced, window);
        if (lastSeal == UNKNOWN) {
            return null;
        }
        named.add(lastSeal);
        List<LogRecord> records = new ArrayList<>();
        for (long bytes = 0; !unread.isEmpty(); bytes += records.getLast().length()) {
            LogRecord record = bytes > mostBytes ? null : new LogReader(files).record(unread.removeLast());
            if (record == null) {
                return null;
            }
            if (record.kind() == LogRecord.Kind.ENTRY) {
                named.add(BatchCodec.sealAddress(record));
            }
            records.add(record);
        }
        return records.reversed();
    }

    /** Some may lie outside the range. */
    private NavigableSet<Long> named(long from, long to) {
        AddressRanges range = new AddressRanges();
        range.add(from, to);
        NavigableSet<Long> addresses = new TreeSet<>();
        live.directoryRecords(range, from, to)
                .forEach(number -> addresses.add(live.catalog().directoryRecordAddress(number)));
        for (StoredReplica replica : live.catalog().replicas()) {
            addresses.addAll(replica.stateAddresses());
            if (replica.start().address() < to) {
                live.runs(replica, range, from, to).forEach(run -> addresses.add(run.address()));
            }
        }
        return addresses;
    }

    /** The seal of a block that goes on in the segment at this address. No run or other seal lies inside a block. */
    private long sealNeededFrom(long base, long synced, ReadWindow window) throws IOException {
        List<Long> met = new ArrayList<>();
        LogVisitor visitor = new LogVisitor() {
            @Override
            public void record(LogRecord record) {
                if (record.kind() == LogRecord.Kind.ENTRY) {
                    met.add(BatchCodec.sealAddress(record));
                } else if (record.kind() == LogRecord.Kind.BLOCK_SEAL || record.kind() == LogRecord.Kind.RUN) {
                    met.add(StoredReplica.NOWHERE);
                }
            }

            @Override
            public void hole(long from, long to) {
                met.add(UNKNOWN);
            }
        };
        Segment next = files.segmentAt(base);
        // Mending puts a run in the place of a block's entry.
        if (next == null || next.isCompacted() || !files.patches().addresses(base, files.nextBase(base)).isEmpty()) {
            return UNKNOWN;
        }
        SegmentReader reader = SegmentReader.open(files, next, base, synced, window);
        for (boolean more = true; more && met.isEmpty();) {
            more = reader.advance(visitor);
        }
        return met.isEmpty() ? UNKNOWN : met.getFirst();
    }
}
