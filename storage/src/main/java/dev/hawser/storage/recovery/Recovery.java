package dev.hawser.storage.recovery;

import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.Indexer;
import dev.hawser.storage.catalog.Manifest;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.index.Backlog;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.IndexDamagedException;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.LogReader;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.log.LogScan;
import dev.hawser.storage.log.ReadWindow;
import dev.hawser.wire.WireReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Brings a folder back to a state: from the snapshot and the log after it if they hold, or else from the whole log.
 *
 * @param end where the log goes on
 * @param holes damage that the log does not record yet; if there is any, every hard state here has lost data
 * @param damage all that this start has met
 * @param needsManifest whether the next start would otherwise repeat costly work
 */
public record Recovery(Catalog catalog, Indexer indexer, long end, Holes holes, Holes damage,
        Map<Integer, SavedReplica> replicas,
        boolean needsManifest) {
    public static Recovery run(Disk disk, LogFiles files, DiskState state, StoreSettings settings,
            Predicate<SealedBatch> isIntact) throws IOException {
        files.settle();
        AtomicBoolean whole = new AtomicBoolean(true);
        Manifest manifest = Manifest.load(disk, files.identity(), spilled -> readBack(spilled, files, whole));
        long knownDurable = manifest == null ? 0 : manifest.catalog().address();
        if (manifest != null && whole.get() && files.stillHolds(manifest.segments())) {
            Indexer indexer = new Indexer(disk, files, state, settings);
            try {
                Attempt brief = new Attempt(disk, files, settings, indexer, manifest, Map.of());
                Recovery recovery = brief.run(knownDurable, isIntact);
                // The manifest may be an old one, and the entries that followed it trimmed and freed since.
                if (!brief.replay.missedRuns) {
                    return recovery;
                }
            } catch (IndexDamagedException | DamagedException | InternalError e) {
                // The whole log decides.
            }
            indexer.close();
        }
        Manifest.delete(disk);
        Manifest nothing = new Manifest(Catalog.Image.empty(settings), List.of(), List.of(), Backlog.NONE);
        try {
            Attempt first = new Attempt(disk, files, settings, new Indexer(disk, files, state, settings), nothing,
                    Map.of());
            Recovery recovery = first.run(knownDurable, isIntact);
            if (!first.replay.missedRuns) {
                return recovery;
            }
            first.indexer.close();
            return new Attempt(disk, files, settings, new Indexer(disk, files, state, settings), nothing,
                    first.replay.foundStarts).run(knownDurable, isIntact);
        } catch (IndexDamagedException | DamagedException | InternalError e) {
            throw new IOException("the disk that holds " + disk + " changes what is read from it (" + e.getMessage()
                    + "); replace it", e);
        }
    }

    private static BatchSummary readBack(BatchSummary spilled, LogFiles files, AtomicBoolean whole) {
        try {
            return new BatchReader(files.identity().cluster(), new LogReader(files)).whole(0, spilled);
        } catch (DamagedException e) {
            whole.set(false);
            return spilled;
        }
    }

    private static final class Attempt {
        private final Disk disk;
        private final LogFiles files;
        private final StoreSettings settings;
        private final Indexer indexer;
        private final Manifest from;
        private final Catalog catalog;
        private final LogReader reader;
        private final BatchReader batches;
        private final Replay replay;
        private boolean filledMemtable;

        Attempt(Disk disk, LogFiles files, StoreSettings settings, Indexer indexer, Manifest from,
                Map<Integer, LogStart> starts) {
            this.disk = disk;
            this.files = files;
            this.settings = settings;
            this.indexer = indexer;
            this.from = from;
            catalog = new Catalog(files.identity().cluster(), from.catalog(), settings);
            reader = new LogReader(files);
            batches = new BatchReader(catalog.cluster, reader);
            replay = new Replay(catalog, indexer.index, starts, this::index);
        }

        Recovery run(long knownDurable, Predicate<SealedBatch> isIntact) throws IOException {
            indexer.load(from, settings.replayBytes() / 2);
            Losses losses = new Losses(replay::record);
            long end;
            try {
                end = LogScan.run(files, from.catalog().address(), knownDurable,
                        new ReadWindow(disk, settings.groupBytes()), new SealedRecords(files, losses));
            } catch (UncheckedIOException e) {
                throw new IOException(e.getMessage(), e);
            }
            boolean damaged = !losses.fresh.ranges().isEmpty();
            if (damaged) {
                catalog.lostData();
            }
            dropDamagedDirectoryRecords(losses.all);
            Map<Integer, SavedReplica> replicas = new TreeMap<>();
            for (StoredReplica replica : catalog.replicas()) {
                Base base = loadBase(replica);
                dropSpoiltEnd(replica, isIntact);
                SavedReplica saved = saved(replica.image(), base);
                replica.hardState = saved.hardState();
                replicas.put(replica.shard, saved);
            }
            return new Recovery(catalog, indexer, end, losses.fresh, losses.all, replicas, damaged || filledMemtable);
        }

        /**
         * An entry that was spoilt before its checksum was taken ends its log, since nothing links to it. If it stayed, its
         * replica would blame the leader for the true one.
         */
        private void dropSpoiltEnd(StoredReplica replica, Predicate<SealedBatch> isIntact) {
            BatchSummary last = replica.pending(replica.lastIndex());
            if (last != null && !isIntact.test(runAt(replica.image(), last.address()))) {
                replica.loseLastRun(catalog.garbageEstimator);
            }
        }

        private void index(StoredReplica replica, BatchSummary kept) {
            BatchSummary batch = batches.whole(replica.shard, kept);
            if (!indexer.index.hasRoomFor(batch)) {
                indexer.freeze(batch, null);
                filledMemtable = true;
                try {
                    writeIndexFiles();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
            indexer.index.add(replica.incarnation, batch);
        }

        private void writeIndexFiles() throws IOException {
            // After a snapshot, a merge may be a large one that the last process left undone. It can wait.
            boolean merging = from.tables().isEmpty();
            try {
                for (boolean more = true; more;) {
                    more = indexer.persistStep(0) || (merging && indexer.mergeStep());
                }
            } catch (Disk.FullException e) {
                // The memtables stay in memory, and are written once there is room.
            }
        }

        private void dropDamagedDirectoryRecords(Holes damage) {
            for (int number = 0; number < catalog.directoryRecordCount(); number++) {
                long address = catalog.directoryRecordAddress(number);
                if (reader.record(address) == null) {
                    damage.add(address, address + 1);
                    catalog.dropDirectoryRecordsFrom(number);
                }
            }
        }

        private @Nullable Base loadBase(StoredReplica replica) {
            if (replica.trimmedIndex() == 0) {
                return null;
            }
            StoredBase stored = StoredBase.read(catalog.cluster,
                    new WireReader(recordAt(replica.image(), replica.start().baseAt()).body()));
            replica.loaded(stored);
            return stored.base();
        }

        private SavedReplica saved(StoredReplica.Image replica, @Nullable Base base) {
            List<List<LogPosition>> tail = new ArrayList<>();
            List<Entry> controls = new ArrayList<>();
            if (isKept(replica, replica.controlAt())) {
                controls.add(runAt(replica, replica.controlAt()).first());
            } else if (base != null) {
                controls.add(base.control());
            }
            long lastBatchAt = replica.committedAt();
            for (StoredReplica.Pending pending : replica.tail()) {
                BatchSummary batch = pending.batch();
                tail.add(batch.positions());
                lastBatchAt = batch.address();
                if (batch.isControl()) {
                    controls.add(runAt(replica, lastBatchAt).first());
                }
            }
            HardState hardState = replica.hardStateAt() == StoredReplica.NOWHERE
                    ? HardState.LOST
                    : hardStateIn(recordAt(replica, replica.hardStateAt()));
            SignedHead tip = isKept(replica, lastBatchAt)
                    ? runAt(replica, lastBatchAt).signedHead()
                    : base == null ? null : base.tip();
            return new SavedReplica(hardState.withLostData(hardState.lostData() || replica.lostData()),
                    replica.committed(),
                    tail,
                    controls, tip);
        }

        private static boolean isKept(StoredReplica.Image replica, long address) {
            return address != StoredReplica.NOWHERE && address >= replica.start().address();
        }

        private static HardState hardStateIn(LogRecord record) {
            return HardState.read(record.number(), new WireReader(record.body()));
        }

        private SealedBatch runAt(StoredReplica.Image replica, long address) {
            SealedBatch batch = batches.at(address);
            if (batch == null) {
                throw new DamagedException(replica.shard(), replica.committed().index());
            }
            return batch;
        }

        private LogRecord recordAt(StoredReplica.Image replica, long address) {
            LogRecord record = reader.record(address);
            if (record == null) {
                throw new DamagedException(replica.shard(), replica.committed().index());
            }
            return record;
        }
    }
}
