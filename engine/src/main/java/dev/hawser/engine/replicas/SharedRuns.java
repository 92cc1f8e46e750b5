package dev.hawser.engine.replicas;

import dev.hawser.protocol.log.Run;
import dev.hawser.storage.Store;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The runs that were read last. A shard that moves is sent to up to five members at about the same pace, and reading and
 * hashing a run costs its leader several times what sending it does. Safe from any thread.
 */
final class SharedRuns {
    private record Start(int shard, long index) {}

    private final Store store;
    private final long mostBytes;
    /** Oldest first. */
    private final LinkedHashMap<Start, Run> runs = new LinkedHashMap<>();
    private long bytes;

    SharedRuns(Store store, long mostBytes) {
        this.store = store;
        this.mostBytes = mostBytes;
    }

    /** As {@link Store#copy}. */
    @Nullable
    Run read(int shard, long from) {
        Start start = new Start(shard, from);
        Run run = kept(start);
        // The log may have been cut or replaced since, and the hash of a run's last entry covers all of it.
        Store.Slot end = run == null ? null : store.slot(shard, run.end().index());
        if (run != null && end != null && end.position().equals(run.end())) {
            return run;
        }
        run = store.copy(shard, from);
        if (run != null) {
            keep(start, run);
        }
        return run;
    }

    private synchronized @Nullable Run kept(Start start) {
        return runs.get(start);
    }

    private synchronized void keep(Start start, Run run) {
        Run replaced = runs.put(start, run);
        bytes += run.weight() - (replaced == null ? 0 : replaced.weight());
        while (bytes > mostBytes) {
            bytes -= runs.pollFirstEntry().getValue().weight();
        }
    }

    /** Call it now and then, so that no memory is held for long, and no seal that has since been repaired. */
    synchronized void clear() {
        runs.clear();
        bytes = 0;
    }
}
