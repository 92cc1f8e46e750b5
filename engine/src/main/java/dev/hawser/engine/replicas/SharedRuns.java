package dev.hawser.engine.replicas;

import dev.hawser.protocol.log.Run;
import dev.hawser.storage.Store;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The runs that were read last. A shard that moves is sent to up to five members at the same pace ({@link Convoys}), and
 * reading a run costs its leader as much as sending it does. Safe from any thread.
 */
final class SharedRuns {
    private static final int KEPT_SECONDS = 5;

    private record Start(int shard, long index) {}

    private record Kept(Run run, long second) {}

    private final Store store;
    private final long mostBytes;
    /** Oldest first. */
    private final LinkedHashMap<Start, Kept> runs = new LinkedHashMap<>();
    private long bytes;
    private long second;

    SharedRuns(Store store, long mostBytes) {
        this.store = store;
        this.mostBytes = mostBytes;
    }

    /** As {@link Store#copy}. A run is kept only if it is {@code shared}, since the collector copies all that is. */
    @Nullable
    Run read(int shard, long from, boolean shared) {
        Start start = new Start(shard, from);
        Run run = kept(start);
        // The log may have been cut or replaced since, and the hash of a run's last entry covers all of it.
        Store.Slot end = run == null ? null : store.slot(shard, run.end().index());
        if (run != null && end != null && end.position().equals(run.end())) {
            return run;
        }
        run = store.copy(shard, from);
        if (run != null && shared) {
            keep(start, run);
        }
        return run;
    }

    private synchronized @Nullable Run kept(Start start) {
        Kept kept = runs.get(start);
        return kept == null ? null : kept.run;
    }

    private synchronized void keep(Start start, Run run) {
        Kept replaced = runs.remove(start);
        runs.put(start, new Kept(run, second));
        bytes += run.weight() - (replaced == null ? 0 : replaced.run.weight());
        forgetOldest();
    }

    /** No memory is held for long, and no seal that has since been repaired. */
    synchronized void eachSecond() {
        second++;
        forgetOldest();
    }

    private void forgetOldest() {
        while (bytes > mostBytes || (bytes > 0 && second - runs.firstEntry().getValue().second > KEPT_SECONDS)) {
            bytes -= runs.pollFirstEntry().getValue().run.weight();
        }
    }
}
