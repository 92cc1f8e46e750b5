package dev.hawser.storage.maintenance;

import dev.hawser.storage.StoreHost;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.catalog.IndexPace;
import dev.hawser.storage.catalog.Indexer;
import dev.hawser.storage.catalog.Manifest;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.disk.SerialTask;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.IndexDamagedException;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.Patches;
import dev.hawser.storage.recovery.Recovery;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** All of a store's work besides writing the log, as one task that always takes the most urgent job next. */
public final class Background {
    public final Compactor compactor;
    public final Mender mender;
    private final Disk disk;
    private final DiskState state;
    private final Indexer indexer;
    private final Patches patches;
    private final Log log;
    private final IndexPace pace;
    private final Scrubber scrubber;
    private final List<SerialTask.Step> jobs;
    private final BitSet waitingForSpace = new BitSet();
    private final SerialTask task;
    private final AtomicBoolean ticked = new AtomicBoolean();
    private final AtomicBoolean manifestMustGo = new AtomicBoolean();

    public Background(Disk disk, LogFiles files, Log log, Recovery recovered, DiskState state, StoreSettings settings,
            StoreHost host) {
        this.disk = disk;
        this.state = state;
        indexer = recovered.indexer();
        patches = files.patches();
        this.log = log;
        pace = new IndexPace(log, indexer.index, settings);
        mender = new Mender(disk, files, log, recovered, this::wake);
        compactor = new Compactor(disk, files, log, recovered, state, settings, mender);
        scrubber = new Scrubber(disk, files, log, settings, mender);
        jobs = List.of(() -> persist(host), patches::saveOne, () -> indexer.mergeStep(pace::mayStep), mender::step,
                compactor::step,
                scrubber::step);
        task = new SerialTask(host.background(), state, this::step);
    }

    private boolean persist(StoreHost host) throws IOException {
        boolean wasBehind = indexer.index.overdueBytes() > 0;
        boolean worked = indexer.persistStep(log.synced(), pace::mayStep);
        if (worked && wasBehind) {
            host.onProgress().run();
        }
        return worked;
    }

    public void wake() {
        task.wake();
    }

    public void onIndexed(BatchSummary batch) {
        if (pace.earn(batch.rows())) {
            task.wake();
        }
    }

    public void tick() {
        ticked.set(true);
        task.wake();
    }

    public void onSynced() {
        if (indexer.awaitsSync() || compactor.isWaitingForSync()) {
            task.wake();
        }
    }

    /** Fails the store, and deletes the snapshot so that the next start rebuilds the index. */
    public void onIndexDamaged(IndexDamagedException cause) {
        if (!state.hasFailed()) {
            manifestMustGo.set(true);
            state.failUntilReopened(cause.getMessage() + " in " + disk + ", so the index must be rebuilt from the log");
            task.wake();
        }
    }

    private boolean step() throws IOException {
        if (manifestMustGo.getAndSet(false)) {
            Manifest.delete(disk);
        }
        if (state.hasFailed()) {
            return false;
        }
        if (ticked.getAndSet(false)) {
            waitingForSpace.clear();
            mender.onTick();
            compactor.onTick();
            scrubber.onTick();
        }
        for (int job = 0; job < jobs.size(); job++) {
            try {
                if (!waitingForSpace.get(job) && jobs.get(job).run()) {
                    return true;
                }
            } catch (Disk.FullException e) {
                waitingForSpace.set(job);
            } catch (IndexDamagedException e) {
                onIndexDamaged(e);
                return true;
            } catch (InternalError e) {
                onIndexDamaged(new IndexDamagedException(e));
                return true;
            }
        }
        return false;
    }

    public void stop() {
        task.stop();
    }

    /** After {@link #stop}. Work that a restart can do again is left undone. */
    public void close() throws IOException {
        try {
            if (manifestMustGo.get()) {
                Manifest.delete(disk);
            }
            for (boolean more = !state.hasFailed(); more;) {
                more = patches.saveOne();
            }
            compactor.close();
        } finally {
            indexer.close();
        }
    }
}
