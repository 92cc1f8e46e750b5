package dev.hawser.storage.impl;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Lapse;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.log.Usage;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Pacer;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoreHost;
import dev.hawser.storage.StoreReads;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.Trims;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.Indexer;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.maintenance.Background;
import dev.hawser.storage.recovery.IntactSeals;
import dev.hawser.storage.recovery.Recovery;
import dev.hawser.storage.write.RecordWriter;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The {@link Store} of a node: one shared log, and an index derived from it. See {@code docs/internals/storage.md}. */
public final class LogStore implements Store {
    /** About a megabyte, and a millisecond of the loop when they commit. */
    private static final int RUNS_READ_BACK = 8;

    private final Disk disk;
    private final DiskState state;
    private final Catalog catalog;
    private final Indexer indexer;
    private final Index index;
    private final Log log;
    private final Background background;
    private final StoreReader reader;
    private final Lookups lookups;
    private final RunReader runs;
    private final RecordWriter recordWriter;
    private final Trims trims;
    private final Runnable onProgress;
    private volatile long synced;
    private @Nullable Map<Integer, SavedReplica> recovered;
    private boolean closed;

    private LogStore(Disk disk, LogFiles files, StoreSettings settings, StoreHost host) throws IOException {
        this.disk = disk;
        onProgress = host.onProgress();
        state = new DiskState(disk, settings.reserveBytes(), host.onProgress());
        Recovery recovery = Recovery.run(disk, files, state, settings,
                host.sealsAreReal() ? new IntactSeals(files.identity().cluster()) : _ -> true);
        catalog = recovery.catalog();
        indexer = recovery.indexer();
        index = indexer.index;
        recovered = recovery.replicas();
        log = new Log(files, recovery.end(), settings, state, host.writer(), this::onSynced);
        background = new Background(disk, files, log, recovery, state, settings, host);
        reader = new StoreReader(catalog, index, log.reader(), settings.treeBytes(), background::onIndexDamaged,
                address -> background.mender.found(address, address + 1));
        lookups = new Lookups(reader, index, this, true);
        runs = new RunReader(catalog, reader, log.reader(), settings.runEntries());
        recordWriter = new RecordWriter(log, recovery, background, state, settings);
        trims = LogTrims.open(disk, state, files, log, catalog, reader, background.wiper, settings);
        synced = log.synced();
        recordWriter.open(recovery);
    }

    /**
     * Opens a node's folder, which may be empty. The store closes the disk, also if opening fails. Neither opening nor
     * closing waits for the host's executors.
     *
     * @throws IOException with a message for the operator, as when the folder is another node's or in a newer format
     */
    public static LogStore open(Disk disk, Hash cluster, int node, StoreSettings settings, StoreHost host)
            throws IOException {
        try {
            return new LogStore(disk, LogFiles.of(disk, cluster, node), settings, host);
        } catch (IOException | RuntimeException e) {
            disk.close();
            throw e;
        }
    }

    private void onSynced() {
        if (!state.hasFailed()) {
            synced = log.synced();
            onProgress.run();
        }
        background.onSynced();
    }

    @Override
    public Map<Integer, SavedReplica> takeRecovered() {
        Map<Integer, SavedReplica> taken = Objects.requireNonNull(recovered, "the replicas were taken before");
        recovered = null;
        return taken;
    }

    @Override
    public void append(SealedBatch batch) {
        needFormat4If(batch.entries().stream().anyMatch(entry -> entry.body().hasFormat4Events()));
        if (batch.first().body() instanceof RulingEntry entry
                && (entry.ruling() instanceof PurgeRecord || entry.ruling() instanceof Lapse)) {
            log.needFormat5();
        }
        recordWriter.append(batch);
    }

    @Override
    public void append(Block block, BitSet entries, BlockSeal seal) {
        needFormat4If(block.hasFormat4Events());
        recordWriter.append(block, entries, seal);
    }

    /** An earlier release must refuse the folder, since it would take such an entry for damage. */
    private void needFormat4If(boolean needed) {
        if (needed) {
            log.needFormat4();
        }
    }

    @Override
    public void append(Run run) {
        needFormat4If(run.entries().hasFormat4Events());
        recordWriter.append(run);
    }

    @Override
    public long committableNow(int shard, long index) {
        StoredReplica replica = catalog.replica(shard);
        return replica == null ? index : replica.unspilledThrough(index);
    }

    @Override
    public Runnable readBack(int shard) {
        StoredReplica replica = catalog.replica(shard);
        if (replica == null) {
            return () -> {};
        }
        List<BatchSummary> whole = replica.spilled(RUNS_READ_BACK).stream()
                .map(spilled -> reader.batches.whole(shard, spilled)).toList();
        return () -> whole.forEach(replica::restore);
    }

    @Override
    public void save(int shard, HardState hardState) {
        recordWriter.save(shard, hardState);
    }

    @Override
    public void commit(int shard, long index) {
        recordWriter.commit(shard, index);
    }

    @Override
    public void rebase(StoredBase base) {
        if (base.base().rulings().hasPurges() || base.base().rulings().stopwatch().hasStarted()) {
            log.needFormat5();
        }
        recordWriter.rebase(base);
    }

    @Override
    public Rulings rulings(int shard) {
        StoredReplica replica = catalog.replica(shard);
        return replica == null ? Rulings.NONE : replica.rulings();
    }

    @Override
    public Trims trims() {
        return trims;
    }

    @Override
    public void drop(int shard) {
        recordWriter.drop(shard);
    }

    @Override
    public void wipe(Set<Integer> shards) {
        if (!shards.isEmpty() && background.wiper.isIdle() && health() == Health.OK) {
            recordWriter.beginWipe(shards);
        }
    }

    @Override
    public boolean repair(SealedBatch batch) {
        Log.Place place = reader.placeOf(batch, log.synced());
        if (place != null) {
            background.mender.patch(place, Objects.requireNonNull(catalog.replica(batch.shard())).incarnation, batch);
        }
        return place != null;
    }

    @Override
    public void addDirectoryRecord(byte[] directoryRecord) {
        recordWriter.addDirectoryRecord(directoryRecord);
    }

    @Override
    public void dropDirectoryRecords(int from) {
        catalog.dropDirectoryRecordsFrom(from);
    }

    @Override
    public void expectRecoveries() {
        log.needFormat4();
    }

    @Override
    public long flush() {
        return log.flush();
    }

    @Override
    public void paceWith(Pacer pacer) {
        background.paceWith(pacer);
    }

    @Override
    public void tick() {
        if (!state.hasFailed()) {
            recordWriter.tick();
            log.flush();
        }
    }

    @Override
    public @Nullable DamagedException pollDamage() {
        return background.mender.pollWanted();
    }

    @Override
    public List<String> mend(int shardCount) {
        if (background.mender.needsRestatement() && health() == Health.OK) {
            recordWriter.restate(shardCount);
        }
        return background.mender.takeNotices();
    }

    @Override
    public List<Integer> damagedDirectoryRecords() {
        return background.mender.wantedDirectoryRecords();
    }

    @Override
    public boolean hasDamage() {
        return background.mender.hasDamage();
    }

    @Override
    public void repairDirectoryRecord(int number, byte[] directoryRecord) {
        background.mender.patchDirectoryRecord(number, directoryRecord);
    }

    @Override
    public long synced() {
        return synced;
    }

    /** Counts memtables that are overdue too, so that an index that falls behind slows the writes. */
    @Override
    public long backlogBytes() {
        long durable = log.synced();
        return log.tail() - durable + index.overdueBytes();
    }

    @Override
    public Health health() {
        return state.hasFailed() ? Health.FAILED : state.isShortOfSpace() ? Health.FULL : Health.OK;
    }

    @Override
    public boolean needsReopening() {
        return state.needsReopening();
    }

    @Override
    public long spareBytes() {
        return state.spareBytes() - backlogBytes();
    }

    @Override
    public String trouble() {
        return state.trouble();
    }

    @Override
    public StoreReads inMemory() {
        return new MemoryReader(catalog, reader, index, log.reader());
    }

    @Override
    public @Nullable Slot slot(int shard, long index) {
        try {
            Location location = reader.locate(shard, index);
            return location == null ? null : new Slot(location.position(), location.owner());
        } catch (DamagedException damage) {
            if (damage.index() == 0) {
                throw damage;
            }
            return null; // A spilled run is damaged. Reading it back to commit it will say so.
        }
    }

    @Override
    public Head head(int shard, Id128 streamKey) {
        return reader.head(shard, streamKey.high(), streamKey.low(), 0, true);
    }

    @Override
    public Head headInMemory(int shard, long keyHigh, long keyLow, long after) {
        return reader.head(shard, keyHigh, keyLow, after, false);
    }

    @Override
    public boolean lacksEvent(int shard, long keyHigh, long keyLow, long after) {
        return reader.lacksEvent(shard, keyHigh, keyLow, after);
    }

    @Override
    public long skipTo(int shard, Sought sought, long from) {
        return reader.skipTo(shard, sought, from);
    }

    @Override
    public Usage usage(int shard, Id128 tenant, long after, long through) {
        return reader.usage(shard, tenant, after, through);
    }

    @Override
    public long findVersion(int shard, Id128 streamKey, long version) {
        return lookups.findVersion(shard, streamKey, version);
    }

    @Override
    public long findEvent(int shard, Id128 eventKey) {
        return lookups.findEvent(shard, eventKey);
    }

    @Override
    public List<String> streams(int shard, Id128 tenantId, byte[] from, int limit) {
        return reader.streams(shard, tenantId, from, limit);
    }

    @Override
    public boolean listsAllStreams() {
        return !index.backlog().lacksNames();
    }

    @Override
    public @Nullable EntryView view(int shard, long index) {
        return reader.view(shard, index);
    }

    @Override
    public LongFunction<@Nullable EntryView> readAhead(int shard, long last) {
        return reader.ahead(shard, last);
    }

    @Override
    public @Nullable Entry entry(int shard, long index) {
        return reader.entry(shard, index);
    }

    @Override
    public @Nullable SealedBatch run(int shard, long index) {
        return reader.run(shard, index);
    }

    @Override
    public @Nullable Run copy(int shard, long from) {
        return runs.read(shard, from);
    }

    @Override
    public int runEntries() {
        return runs.runEntries;
    }

    @Override
    public @Nullable Span span(int shard, long index) {
        return reader.span(shard, index);
    }

    @Override
    public int directoryRecordCount() {
        return catalog.directoryRecordCount();
    }

    @Override
    public byte @Nullable [] directoryRecord(int number) {
        return reader.directoryRecord(number);
    }

    /** Makes all writes and commits durable, if the disk allows. Call it on the event loop, or after that has ended. */
    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        background.stop();
        recordWriter.logCommits();
        try (disk) {
            log.close();
            background.close();
        } catch (IOException e) {
            state.fail(e);
        }
    }
}
