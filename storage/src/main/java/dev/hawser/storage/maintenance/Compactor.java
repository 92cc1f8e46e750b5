package dev.hawser.storage.maintenance;

import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.catalog.BatchCodec;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.Indexer;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.log.LogVisitor;
import dev.hawser.storage.log.ReadWindow;
import dev.hawser.storage.log.Segment;
import dev.hawser.storage.log.SegmentCompactor;
import dev.hawser.storage.log.SegmentReader;
import dev.hawser.storage.recovery.Recovery;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gives back the space of dropped replicas and replaced runs, by packing segments that are at least half dead. */
public final class Compactor {
    private final Disk disk;
    private final LogFiles files;
    private final Log log;
    private final Catalog catalog;
    private final Indexer indexer;
    private final DiskState state;
    private final StoreSettings settings;
    private @Nullable ReadWindow window;
    private @Nullable Job job;
    private long allowedBytes;
    private volatile boolean waitingForSync;
    private volatile boolean wantsManifest;

    Compactor(Disk disk, LogFiles files, Log log, Recovery recovered, DiskState state, StoreSettings settings) {
        this.disk = disk;
        this.files = files;
        this.log = log;
        this.catalog = recovered.catalog();
        this.indexer = recovered.indexer();
        this.state = state;
        this.settings = settings;
    }

    void onTick() {
        allowedBytes = 16L * settings.scrubBytes();
    }

    boolean isWaitingForSync() {
        return waitingForSync;
    }

    /** A segment that a restart would replay is left alone, so this asks for the snapshot to be moved past it. */
    public boolean takeManifestRequest() {
        boolean wanted = wantsManifest;
        wantsManifest = false;
        return wanted;
    }

    /** Returns whether it did anything. */
    boolean step() throws IOException {
        if (job == null && allowedBytes > 0) {
            job = choose();
        }
        Job current = job;
        if (current == null) {
            allowedBytes = 0;
            return false;
        }
        try {
            return current.step();
        } catch (Disk.FullException e) {
            close();
            throw e;
        }
    }

    private @Nullable Job choose() throws IOException {
        Set<Integer> live = catalog.replicas().stream().map(replica -> replica.incarnation).collect(Collectors.toSet());
        for (Segment segment : files.segments()) {
            long end = files.nextBase(segment.base());
            List<Integer> dead = catalog.garbageEstimator.mostlyDead(segment.base(), end, live);
            if (end == Long.MAX_VALUE || dead.isEmpty()) {
                continue;
            }
            if (end > indexer.manifestAddress()) {
                wantsManifest = !indexer.hasFrozen();
                return null;
            }
            return new Job(segment, dead);
        }
        return null;
    }

    void close() throws IOException {
        Job abandoned = job;
        job = null;
        waitingForSync = false;
        if (abandoned != null) {
            abandoned.segmentCompactor.abandon();
        }
    }

    private final class Job implements LogVisitor {
        private final List<Integer> deadSamples;
        private final SegmentReader reader;
        private final SegmentCompactor segmentCompactor;
        private boolean damaged;
        /** A block's entries lie between its seal and the next. It waits here until something after it is needed. */
        private @Nullable LogRecord seal;
        /** Whatever killed a record is below this address, and must be durable before the record goes. */
        private long judgedAt;

        Job(Segment segment, List<Integer> deadSamples) throws IOException {
            this.deadSamples = deadSamples;
            if (window == null) {
                window = new ReadWindow(disk, settings.groupBytes());
            }
            reader = SegmentReader.open(files, segment, segment.base(), log.synced(), window);
            segmentCompactor = new SegmentCompactor(files, segment);
        }

        boolean step() throws IOException {
            if (!waitingForSync) {
                return allowedBytes > 0 && copySome();
            }
            if (log.synced() < judgedAt) {
                return false;
            }
            segmentCompactor.finish();
            catalog.garbageEstimator.reclaimed(deadSamples);
            job = null;
            waitingForSync = false;
            return true;
        }

        private boolean copySome() throws IOException {
            if (!state.hasRoomFor(0) && segmentCompactor.bytes() > settings.groupBytes()) {
                throw new Disk.FullException("no room to pack a segment");
            }
            long start = reader.position();
            boolean more = true;
            while (more && reader.position() - start < settings.groupBytes()) {
                more = reader.advance(this);
            }
            allowedBytes -= settings.groupBytes();
            if (damaged) {
                // A hole is evidence that a rebuild needs, and packing would erase it.
                catalog.garbageEstimator.reclaimed(deadSamples);
                close();
            } else if (more) {
                segmentCompactor.sync();
            } else {
                // Its block may go on in the next segment.
                keepSeal();
                waitingForSync = true;
                judgedAt = log.flush();
            }
            return true;
        }

        @Override
        public void record(LogRecord record) throws IOException {
            if (record.kind() == LogRecord.Kind.BLOCK_SEAL) {
                seal = record.copy();
            } else if (isNeeded(record)) {
                keepSeal();
                segmentCompactor.add(record);
            }
        }

        private void keepSeal() throws IOException {
            if (seal != null) {
                segmentCompactor.add(seal);
                seal = null;
            }
        }

        private boolean isNeeded(LogRecord record) {
            StoredReplica replica = catalog.replica(record.shard());
            if (replica == null || replica.incarnation != record.incarnation()) {
                return !record.kind().diesWithReplica();
            }
            if (!record.kind().holdsEntries()) {
                return true;
            }
            Location location = replica.locate(BatchCodec.firstIndex(record), indexer.index);
            return location != null && location.address() == record.address();
        }

        @Override
        public void hole(long from, long to) {
            damaged = true;
        }
    }
}
