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
import dev.hawser.storage.log.ReadWindow;
import dev.hawser.storage.log.Segment;
import dev.hawser.storage.log.SegmentCompactor;
import dev.hawser.storage.log.SegmentReader;
import dev.hawser.storage.recovery.Recovery;
import dev.hawser.storage.recovery.SealedRecords;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes segments again with only what is needed: those that the {@link Mender} has patched, to be rid of their damage,
 * and those that are at least half dead, to give back the space of dropped replicas and replaced runs.
 */
public final class Compactor {
    /** More than the entries of one block take of the log. */
    private static final long MOST_BLOCK_BYTES = 4 << 20;

    private final Disk disk;
    private final LogFiles files;
    private final Log log;
    private final Catalog catalog;
    private final Indexer indexer;
    private final DiskState state;
    private final StoreSettings settings;
    private final Mender mender;
    private @Nullable ReadWindow window;
    private @Nullable Job job;
    /** Choosing looks at every segment, so after a look that finds nothing it waits for a tick. */
    private boolean mayChoose;
    private volatile boolean waitingForSync;
    private volatile boolean wantsManifest;

    Compactor(Disk disk, LogFiles files, Log log, Recovery recovered, DiskState state, StoreSettings settings,
            Mender mender) {
        this.disk = disk;
        this.files = files;
        this.log = log;
        this.catalog = recovered.catalog();
        this.indexer = recovered.indexer();
        this.state = state;
        this.settings = settings;
        this.mender = mender;
    }

    void onTick() {
        mayChoose = true;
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
        if (job == null && mayChoose) {
            job = choose();
        }
        Job current = job;
        if (current == null) {
            mayChoose = false;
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
        Segment patched = mender.nextToRewrite();
        if (patched != null) {
            return new Job(patched, List.of());
        }
        Set<Integer> live = catalog.replicas().stream().map(replica -> replica.incarnation).collect(Collectors.toSet());
        for (Segment segment : files.segments()) {
            long end = files.nextBase(segment.base());
            List<Integer> dead = catalog.garbageEstimator.mostlyDead(segment.base(), end, live);
            if (end == Long.MAX_VALUE || dead.isEmpty() || mender.isDamaged(segment)) {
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

    private final class Job implements SealedRecords.Visitor {
        private final Segment segment;
        private final long end;
        private final List<Integer> deadSamples;
        private final SegmentCompactor segmentCompactor;
        private final SealedRecords sealed = new SealedRecords(files, this);
        private final AddressRanges holes = new AddressRanges();
        private final AddressRanges filled = new AddressRanges();
        private SegmentReader reader;
        /** Whether a hole may hold the seal of a block that is still going on. */
        private boolean mayLackSeal;
        /** A block's entries lie between its seal and the next. It waits here until something after it is needed. */
        private @Nullable LogRecord seal;
        /** Whatever killed a record is below this address, and must be durable before the record goes. */
        private long judgedAt;

        Job(Segment segment, List<Integer> deadSamples) throws IOException {
            this.segment = segment;
            end = files.nextBase(segment.base());
            this.deadSamples = deadSamples;
            reader = open(segment);
            segmentCompactor = new SegmentCompactor(files, segment);
        }

        private SegmentReader open(Segment next) throws IOException {
            if (window == null) {
                window = new ReadWindow(disk, Background.stepBytes(settings));
            }
            return SegmentReader.open(files, next, next.base(), log.synced(), window);
        }

        boolean step() throws IOException {
            if (!waitingForSync) {
                return copySome();
            }
            if (log.synced() < judgedAt) {
                return false;
            }
            segmentCompactor.finish();
            mender.rewritten(segment.base(), end);
            holes.between(end, Long.MAX_VALUE).forEach(mender::found);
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
            while (more && reader.position() - start < Background.stepBytes(settings)) {
                more = reader.advance(sealed) || followBlock();
            }
            if (more) {
                segmentCompactor.sync();
            } else if (holes.isEmpty() || holesAreFilled()) {
                // Its block may go on in the next segment.
                keepSeal();
                waitingForSync = true;
                judgedAt = log.flush();
            } else {
                // A hole is evidence that a rebuild needs, until nothing that it held is missed.
                holes.between(0, Long.MAX_VALUE).forEach(mender::found);
                mender.notYet(segment);
                close();
            }
            return true;
        }

        /** Entries in the next segments may need a seal that is lost in this one. Returns whether it reads on. */
        private boolean followBlock() throws IOException {
            long at = reader.position();
            Segment next = files.segmentAt(at);
            if (!mayLackSeal || at - end > MOST_BLOCK_BYTES || at >= log.synced() || next == null
                    || next.base() != at) {
                return false;
            }
            reader = open(next);
            return true;
        }

        private boolean holesAreFilled() {
            LiveRecords live = new LiveRecords(catalog, indexer.index);
            return mender.isRestatedBelow(end)
                    && live.directoryRecords(holes, 0, end).stream().map(catalog::directoryRecordAddress)
                            .allMatch(filled::contains)
                    && catalog.replicas().stream()
                            .flatMap(replica -> live.runs(replica, holes, 0, Long.MAX_VALUE).stream())
                            .allMatch(run -> filled.contains(run.address()));
        }

        @Override
        public void record(LogRecord record) throws IOException {
            boolean isSeal = record.kind() == LogRecord.Kind.BLOCK_SEAL;
            mayLackSeal &= !isSeal;
            if (record.address() >= end) {
                return;
            }
            if (isSeal) {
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
        public void unsealed(LogRecord entry) {
            holes.add(entry.address(), entry.address() + 1);
        }

        @Override
        public void hole(long from, long to) throws IOException {
            if (from >= end) {
                return;
            }
            holes.add(from, to);
            mayLackSeal = true;
            for (long address : files.patches().addresses(from, to)) {
                LogRecord patch = files.patches().find(address);
                if (patch != null) {
                    record(patch);
                    filled.add(address, address + 1);
                }
            }
        }
    }
}
