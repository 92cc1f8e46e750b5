package dev.hawser.storage.maintenance;

import dev.hawser.protocol.Urgency;
import dev.hawser.storage.Pacer;
import dev.hawser.storage.Step;
import dev.hawser.storage.StoreHost;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.catalog.Indexer;
import dev.hawser.storage.catalog.Manifest;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.disk.SerialTask;
import dev.hawser.storage.index.IndexDamagedException;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.Patches;
import dev.hawser.storage.recovery.Recovery;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** All of a store's work besides writing the log, as one task that takes the first job that its pacer lets go on. */
public final class Background {
    /** How much of the log a step of compaction or of the scrub reads at most. */
    private static final int STEP_BYTES = 512 << 10;

    private static final class Job {
        final Supplier<Urgency> urgency;
        final Step step;
        volatile boolean resting;
        boolean waitingForSpace;

        Job(Supplier<Urgency> urgency, Step step) {
            this.urgency = urgency;
            this.step = step;
        }
    }

    public final Compactor compactor;
    public final Mender mender;
    public final Wiper wiper;
    private final Disk disk;
    private final DiskState state;
    private final Indexer indexer;
    private final Patches patches;
    private final Log log;
    private final Scrubber scrubber;
    private final Backfiller backfiller;
    private final List<Job> jobs;
    private final SerialTask task;
    private final AtomicBoolean ticked = new AtomicBoolean();
    private final AtomicBoolean manifestMustGo = new AtomicBoolean();
    private volatile Pacer pacer = Pacer.NONE;

    public Background(Disk disk, LogFiles files, Log log, Recovery recovered, DiskState state, StoreSettings settings,
            StoreHost host) {
        this.disk = disk;
        this.state = state;
        indexer = recovered.indexer();
        patches = files.patches();
        this.log = log;
        mender = new Mender(disk, files, log, recovered, this::wake);
        wiper = new Wiper(disk, files, log, recovered, settings, mender);
        compactor = new Compactor(disk, files, log, recovered, state, settings, mender, wiper);
        scrubber = new Scrubber(disk, files, log, settings, mender);
        backfiller = new Backfiller(log, recovered, mender);
        jobs = List.of(new Job(() -> indexer.writeIsLate() ? Urgency.BLOCKING : Urgency.INDEX, () -> persist(host)),
                new Job(() -> Urgency.REDUNDANCY, patches::saveOne),
                new Job(() -> indexer.mergeIsLate() ? Urgency.BLOCKING : Urgency.INDEX, indexer::mergeStep),
                new Job(() -> Urgency.INDEX, indexer::residentStep), new Job(() -> Urgency.REDUNDANCY, mender::step),
                new Job(this::urgencyOfCompaction, compactor::step), new Job(() -> Urgency.MOVE, wiper::step),
                new Job(() -> Urgency.MOVE, backfiller::step), new Job(() -> Urgency.UPKEEP, scrubber::step));
        task = new SerialTask(host.background(), state, this::step);
    }

    static int stepBytes(StoreSettings settings) {
        return Math.min(settings.groupBytes(), STEP_BYTES);
    }

    public void paceWith(Pacer chosen) {
        pacer = chosen;
    }

    private Urgency urgencyOfCompaction() {
        if (state.isShortOfSpace() || compactor.isLate()) {
            return Urgency.BLOCKING;
        }
        // A trimmed log must be freed as fast as it is written, just as it must be indexed.
        return compactor.isTrimming() ? Urgency.INDEX : mender.hasDamage() ? Urgency.REDUNDANCY : Urgency.UPKEEP;
    }

    private boolean persist(StoreHost host) throws IOException {
        boolean wasBehind = indexer.index.overdueBytes() > 0;
        boolean worked = indexer.persistStep(log.synced());
        if (worked && wasBehind) {
            host.onProgress().run();
        }
        return worked;
    }

    public void wake() {
        task.wake();
    }

    public void tick() {
        ticked.set(true);
        task.wake();
    }

    public void onSynced() {
        if (indexer.writeIsLate() || indexer.mergeIsLate() || compactor.isWaitingForSync() || compactor.isLate()) {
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
            jobs.forEach(job -> job.waitingForSpace = false);
            mender.onTick();
            compactor.onTick();
            scrubber.onTick();
            backfiller.onTick();
        }
        for (Job job : jobs) {
            try {
                if (!job.waitingForSpace && run(job)) {
                    return true;
                }
            } catch (Disk.FullException e) {
                job.waitingForSpace = true;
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

    private boolean run(Job job) throws IOException {
        Urgency urgency = job.urgency.get();
        if (job.resting && urgency != Urgency.BLOCKING) {
            return false;
        }
        return pacer.run(urgency, () -> {
            boolean worked = job.step.run();
            job.resting = worked;
            return worked;
        }, () -> {
            job.resting = false;
            task.wake();
        });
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
