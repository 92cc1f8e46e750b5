package dev.hawser.engine.replicas;

import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.DamagedException;
import java.util.ArrayList;
import java.util.List;

/** Reads the sealed batches that {@link CatchUp} sends. It may wait for the disk, so it never runs on the loop. */
final class CatchUpReader {
    private static final int BATCH_BYTES = 256 << 10;
    /** A shard has one read at a time, so one that is copied alone needs larger ones. */
    private static final int LONE_BATCH_BYTES = 1 << 20;
    /** Enough for a shard's whole window of uncommitted entries, and within a frame. */
    private static final int MAX_BATCH_BYTES = 12 << 20;
    /** What a sealed batch counts as at least, for its signature. */
    private static final int LEAST_RUN_BYTES = 2048;
    static final int MOST_RUNS = BATCH_BYTES / LEAST_RUN_BYTES;

    private final Loop loop;
    private final Repairs repairs;

    CatchUpReader(Loop loop, Repairs repairs) {
        this.loop = loop;
        this.repairs = repairs;
    }

    /** A batch for each of the first few loads: as many as make one task worth its hand-off. */
    List<List<SealedBatch>> read(List<CatchUp.Load> loads, int mostRuns) {
        List<List<SealedBatch>> batches = new ArrayList<>();
        long bytes = 0;
        long runs = 0;
        while (batches.size() < loads.size() && Math.max(bytes, runs * LEAST_RUN_BYTES) < BATCH_BYTES) {
            batches.add(read(loads.get(batches.size()), mostRuns, loads.size() == 1 ? LONE_BATCH_BYTES : BATCH_BYTES));
            bytes += batches.getLast().stream().mapToLong(SealedBatch::weight).sum();
            runs += batches.getLast().size();
        }
        loop.counters.add(Counters.Kind.CATCH_UP_BYTES_SENT, bytes);
        return batches;
    }

    private List<SealedBatch> read(CatchUp.Load load, int mostRuns, int mostBytes) {
        List<SealedBatch> batches = new ArrayList<>();
        try {
            int bytes = 0;
            for (SealedBatch batch = loop.store.run(load.shard(), load.from()); batch != null;) {
                batches.add(batch);
                bytes += batch.weight();
                boolean enough = batch.last().term() > load.pastTerm()
                        ? bytes >= mostBytes || batches.size() >= mostRuns
                        : bytes >= MAX_BATCH_BYTES;
                batch = enough ? null : loop.store.run(load.shard(), batch.last().index() + 1);
            }
        } catch (DamagedException damage) {
            repairs.found(damage);
        }
        return batches;
    }
}
