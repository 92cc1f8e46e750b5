package dev.hawser.storage.impl;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.quorum.Promise;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoreHost;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.maintenance.Background;
import dev.hawser.storage.recovery.Recovery;
import dev.hawser.storage.write.Intake;
import dev.hawser.storage.write.Recorder;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The {@link Store} of a node: one shared log, and an index derived from it. See {@code docs/storage.md}. */
public final class LogStore implements Store {
    private final Disk disk;
    private final DiskState state;
    private final Catalog catalog;
    private final Index index;
    private final Log log;
    private final Background background;
    private final Lookups lookups;
    private final Recorder recorder;
    private final Intake intake;
    private @Nullable Map<Integer, SavedReplica> recovered;
    private boolean closed;

    private LogStore(Disk disk, LogFiles files, StoreSettings settings, StoreHost host) throws IOException {
        this.disk = disk;
        state = new DiskState(disk, settings.reserveBytes(), host.onProgress());
        Recovery recovery = Recovery.run(disk, files, state, settings);
        catalog = recovery.catalog();
        index = recovery.indexer().index;
        recovered = recovery.replicas();
        log = new Log(files, recovery.end(), settings, state, host.writer(), this::beforeWrite, this::onSynced);
        intake = new Intake(log, state, settings, host.onProgress());
        background = new Background(disk, files, log, recovery, state, settings, host);
        lookups = new Lookups(catalog, index, log.reader(), background::onIndexDamaged);
        recorder = new Recorder(log, files.patches(), recovery, background, settings);
        recorder.open(recovery);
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

    private void beforeWrite() {
        intake.gather();
    }

    private void onSynced() {
        intake.reportSynced();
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
        intake.write(run.shard(), run.weight(), () -> recorder.append(run));
    }

    @Override
    public void save(int shard, Promise promise) {
        intake.write(shard, 1, () -> recorder.save(shard, promise));
    }

    @Override
    public void commit(int shard, long index) {
        intake.commit(shard, () -> recorder.commit(shard, index));
    }

    @Override
    public void drop(int shard) {
        intake.writeNow(() -> recorder.drop(shard));
    }

    @Override
    public boolean repair(Run run) {
        intake.settle(run.shard());
        Log.Place place = lookups.placeOf(run);
        if (place != null) {
            recorder.patch(place, run);
        }
        return place != null;
    }

    @Override
    public void addNote(byte[] note) {
        intake.writeNow(() -> recorder.addNote(note));
    }

    @Override
    public long flush() {
        return intake.flush();
    }

    @Override
    public void tick() {
        if (!state.hasFailed()) {
            intake.write(Intake.NO_SHARD, 0, recorder::tick);
            intake.flush();
        }
    }

    @Override
    public @Nullable DamagedException pollDamage() {
        return background.scrubber.poll();
    }

    @Override
    public long synced() {
        return intake.synced();
    }

    /** Counts memtables that are overdue too, so that an index that falls behind slows the writes. */
    @Override
    public long backlogBytes() {
        long waiting = intake.waitingBytes();
        long synced = log.synced();
        return waiting + log.tail() - synced + index.overdueBytes();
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
    public @Nullable Slot slot(int shard, long index) {
        settle(shard, index);
        Location location = lookups.locate(shard, index);
        return location == null ? null : new Slot(location.position(), location.owner());
    }

    private void settle(int shard, long index) {
        intake.settleCommits(shard);
        StoredReplica replica = catalog.replica(shard);
        if (replica == null || index > replica.committed().index()) {
            intake.settle(shard);
        }
    }

    @Override
    public Head head(int shard, Id128 streamKey) {
        intake.settleCommits(shard);
        return lookups.head(shard, streamKey);
    }

    @Override
    public long findVersion(int shard, Id128 streamKey, long version) {
        intake.settleCommits(shard);
        return lookups.findVersion(shard, streamKey, version);
    }

    @Override
    public long findEvent(int shard, Id128 eventKey) {
        intake.settleCommits(shard);
        return lookups.findEvent(shard, eventKey);
    }

    @Override
    public @Nullable Entry entry(int shard, long index) {
        settle(shard, index);
        return lookups.entry(shard, index);
    }

    @Override
    public @Nullable Run run(int shard, long index) {
        settle(shard, index);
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
        intake.writeNow(recorder::logCommits);
        intake.flush();
        try (disk) {
            log.close();
            background.close();
        } catch (IOException e) {
            state.fail(e);
        }
    }
}
