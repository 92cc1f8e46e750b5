package dev.hawser.storage;

import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Id128;
import dev.hawser.protocol.log.Position;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.quorum.Promise;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.index.RunSummary;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.log.Patches;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The {@link Store} of a node: one shared log, and an index derived from it. See {@code docs/storage.md}. */
public final class LogStore implements Store {
    private static final int MOST_KEPT_SCRATCH_BYTES = 2 << 20;

    private final Disk disk;
    private final StoreSettings settings;
    private final DiskState state;
    private final Patches patches;
    private final Catalog catalog;
    private final Indexer indexer;
    private final Log log;
    private final Background background;
    private final Lookups lookups;
    private final BiConsumer<Replica, RunSummary> indexRun = this::index;
    private WireWriter scratch = new WireWriter();
    private @Nullable Map<Integer, SavedReplica> recovered;
    private long frozenAt;
    private boolean closed;

    private LogStore(Disk disk, LogFiles files, StoreSettings settings, StoreHost host) throws IOException {
        this.disk = disk;
        this.settings = settings;
        state = new DiskState(disk, settings.reserveBytes(), host.onProgress());
        Recovery recovery = Recovery.run(disk, files, state, settings);
        patches = files.patches();
        catalog = recovery.catalog();
        indexer = recovery.indexer();
        recovered = recovery.replicas();
        frozenAt = indexer.snapshotAddress();
        log = new Log(files, recovery.end(), settings, state, host.writer(), () -> onSynced(host));
        background = new Background(disk, files, log, recovery, state, settings, host);
        lookups = new Lookups(catalog, indexer.index, log.reader(), background::onIndexDamaged);
        if (!recovery.holes().ranges().isEmpty()) {
            recovery.holes().write(begin());
            log.append(scratch, LogRecord.Kind.LOSS, 0, 0, 0);
        }
        log.flushHere();
        if (recovery.needsSnapshot()) {
            freeze(null);
        }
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

    private void onSynced(StoreHost host) {
        host.onProgress().run();
        background.onSynced();
    }

    @Override
    public Map<Integer, SavedReplica> takeRecovered() {
        Map<Integer, SavedReplica> taken = Objects.requireNonNull(recovered, "the replicas were taken before");
        recovered = null;
        return taken;
    }

    @Override
    public void append(Run run) {
        if (log.tail() - frozenAt >= settings.replayBytes()) {
            freeze(null);
        }
        Replica replica = catalog.findOrCreate(run.shard());
        Invariant.check(replica.canTake(run.first()), "a run follows the commit or an uncommitted run");
        int[] offsets = RunCodec.encode(run, scratch);
        replica.loggedCommit = replica.committed().index();
        long address = append(LogRecord.Kind.RUN, replica, replica.loggedCommit);
        catalog.add(replica, RunSummary.of(run, address, offsets), address + scratch.size());
    }

    @Override
    public void save(int shard, Promise promise) {
        Replica replica = catalog.findOrCreate(shard);
        promise.write(begin());
        replica.promised(append(LogRecord.Kind.PROMISE, replica, 0));
    }

    @Override
    public void commit(int shard, long index) {
        Replica replica = catalog.replica(shard);
        if (replica != null) {
            replica.commit(index, indexRun);
        }
        Invariant.check(index <= (replica == null ? 0 : replica.committed().index()), "a commit is the end of a run");
    }

    private void index(Replica replica, RunSummary run) {
        if (!indexer.index.hasRoomFor(run)) {
            freeze(run);
        }
        indexer.index.add(replica.incarnation, run);
    }

    /** Hands the memtable, and the catalog as it is now, to the background for a snapshot. */
    private void freeze(@Nullable RunSummary next) {
        frozenAt = log.boundary();
        indexer.freeze(next, catalog.image(frozenAt));
        log.flush();
        background.wake();
    }

    @Override
    public void drop(int shard) {
        Replica replica = catalog.replica(shard);
        if (replica != null) {
            begin();
            append(LogRecord.Kind.DROP, replica, 0);
            catalog.drop(shard);
        }
    }

    @Override
    public boolean repair(Run run) {
        Replica replica = catalog.replica(run.shard());
        long address = lookups.addressOf(run);
        if (replica == null || address == Replica.NOWHERE) {
            return false;
        }
        RunCodec.encode(run, scratch);
        LogRecord.finish(scratch, address, LogRecord.Kind.RUN, replica.shard, replica.incarnation, 0);
        patches.add(address, scratch.toBytes());
        background.wake();
        return true;
    }

    @Override
    public void addNote(byte[] note) {
        int number = catalog.noteCount();
        catalog.putNote(number, log.append(begin().bytes(note), LogRecord.Kind.NOTE, 0, 0, number));
    }

    private WireWriter begin() {
        return LogRecord.begin(scratch);
    }

    private long append(LogRecord.Kind kind, Replica replica, long number) {
        return log.append(scratch, kind, replica.shard, replica.incarnation, number);
    }

    @Override
    public long flush() {
        return log.flush();
    }

    @Override
    public void tick() {
        if (state.hasFailed()) {
            return;
        }
        for (Replica replica : catalog.replicas()) {
            // A busy shard's next run carries its commit, so only one that has waited a whole tick needs a record.
            if (replica.loggedCommit < replica.commitAtLastTick) {
                logCommit(replica);
            }
            replica.commitAtLastTick = replica.committed().index();
        }
        if (background.reclaimer.takeSnapshotRequest() || log.tail() - frozenAt >= settings.replayBytes()) {
            freeze(null);
        }
        if (scratch.array().length > MOST_KEPT_SCRATCH_BYTES) {
            scratch = new WireWriter();
        }
        log.flush();
        log.tick();
        background.tick();
    }

    private void logCommit(Replica replica) {
        Position committed = replica.committed();
        committed.hash().write(begin());
        append(LogRecord.Kind.COMMIT, replica, committed.index());
        replica.loggedCommit = committed.index();
    }

    @Override
    public @Nullable DamagedException pollDamage() {
        return background.scrubber.poll();
    }

    @Override
    public long warm(int shard) {
        Replica r = catalog.replica(shard);
        return r == null ? 0 : r.warm();
    }

    @Override
    public long synced() {
        return log.synced();
    }

    /** Counts memtables that are overdue too, so that an index that falls behind slows the writes. */
    @Override
    public long backlogBytes() {
        long synced = log.synced();
        return log.tail() - synced + indexer.index.overdueBytes();
    }

    @Override
    public Health health() {
        return state.hasFailed() ? Health.FAILED : state.isShortOfSpace() ? Health.FULL : Health.OK;
    }

    @Override
    public String trouble() {
        return state.trouble();
    }

    @Override
    public @Nullable Slot slot(int shard, long index) {
        Location location = lookups.locate(shard, index);
        return location == null ? null : new Slot(location.position(), location.owner());
    }

    @Override
    public Head head(int shard, Id128 streamKey) {
        return lookups.head(shard, streamKey);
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
    public @Nullable Entry entry(int shard, long index) {
        return lookups.entry(shard, index);
    }

    @Override
    public @Nullable Run run(int shard, long index) {
        return lookups.run(shard, index);
    }

    @Override
    public int noteCount() {
        return catalog.noteCount();
    }

    @Override
    public byte @Nullable [] note(int number) {
        return lookups.note(number);
    }

    /** Makes all writes and commits durable, if the disk allows. Call it on the event loop, or after that has ended. */
    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        background.stop();
        for (Replica replica : catalog.replicas()) {
            if (replica.loggedCommit < replica.committed().index()) {
                logCommit(replica);
            }
        }
        try (disk) {
            log.close();
            background.close();
        } catch (IOException e) {
            state.fail(e);
        }
    }
}
