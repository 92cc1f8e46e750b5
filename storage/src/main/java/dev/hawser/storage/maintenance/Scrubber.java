package dev.hawser.storage.maintenance;

import dev.hawser.storage.DamagedException;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.log.LogVisitor;
import dev.hawser.storage.log.ReadWindow;
import dev.hawser.storage.log.Segment;
import dev.hawser.storage.log.SegmentReader;
import dev.hawser.storage.recovery.Holes;
import dev.hawser.storage.recovery.Recovery;
import dev.hawser.storage.recovery.SealedRecords;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Reads the whole log from the disk, a little each tick, and names the entries that have rotted. */
public final class Scrubber {
    private static final int MOST_REPORTS = 1024;

    private final LogFiles files;
    private final Log log;
    private final Catalog catalog;
    private final Index index;
    private final StoreSettings settings;
    private final ReadWindow window;
    private final Queue<DamagedException> reports = new ArrayBlockingQueue<>(MOST_REPORTS);
    private final NavigableMap<Long, Long> holesOfPass = new TreeMap<>();
    private long position;
    private long allowedBytes;
    private int restingTicks;

    Scrubber(Disk disk, LogFiles files, Log log, Recovery recovered, StoreSettings settings) {
        this.files = files;
        this.log = log;
        this.catalog = recovered.catalog();
        this.index = recovered.indexer().index;
        this.settings = settings;
        window = new ReadWindow(disk, pieceBytes());
    }

    private int pieceBytes() {
        return Math.min(settings.scrubBytes(), settings.groupBytes());
    }

    @Nullable
    public DamagedException poll() {
        return reports.poll();
    }

    void onTick() {
        restingTicks = Math.max(0, restingTicks - 1);
        allowedBytes = restingTicks == 0 && reports.isEmpty() ? settings.scrubBytes() : 0;
    }

    /** Returns whether it did anything. */
    boolean step() throws IOException {
        if (allowedBytes <= 0) {
            return false;
        }
        long synced = log.synced();
        if (position >= synced) {
            position = 0;
            holesOfPass.clear();
            allowedBytes = 0;
            restingTicks = settings.scrubRestTicks();
            return false;
        }
        Segment segment = files.segmentAt(position);
        if (segment == null) {
            position = files.nextBase(position);
            return true;
        }
        Findings findings = new Findings();
        LogVisitor sealed = new SealedRecords(holesOfPass, findings);
        SegmentReader reader = SegmentReader.open(files, segment, position, synced, window);
        for (boolean more = true; more && findings.bytes < pieceBytes();) {
            more = reader.advance(sealed) && (segment.compactions() > 0 || reader.position() - position < pieceBytes());
        }
        allowedBytes -= pieceBytes();
        position = reader.position();
        for (Holes.Range hole : findings.holes.ranges()) {
            catalog.replicas().forEach(replica -> report(replica, hole));
        }
        return true;
    }

    /** A replica's addresses rise with its indexes, so a binary search finds its runs in the hole. */
    private void report(StoredReplica replica, Holes.Range hole) {
        long low = 1;
        for (long high = replica.lastIndex() + 1; low < high;) {
            long middle = (low + high) >>> 1;
            if (addressOf(replica, middle) < hole.from()) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        long reported = StoredReplica.NOWHERE;
        for (long entry = low;; entry++) {
            long address = addressOf(replica, entry);
            // If the queue is full, the next pass finds the rest.
            if (address >= hole.to()
                    || (address != reported && !reports.offer(new DamagedException(replica.shard, entry)))) {
                return;
            }
            reported = address;
        }
    }

    private long addressOf(StoredReplica replica, long entry) {
        Location location = replica.locate(entry, index);
        return location == null ? Long.MAX_VALUE : location.address();
    }

    private static final class Findings implements LogVisitor {
        final Holes holes = new Holes();
        long bytes;

        @Override
        public void record(LogRecord record) {
            bytes += record.length();
        }

        @Override
        public void hole(long from, long to) {
            holes.add(from, to);
        }
    }
}
