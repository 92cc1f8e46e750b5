package dev.hawser.engine.replicas;

import dev.hawser.consensus.Slice;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.DamagedException;
import java.util.ArrayList;
import java.util.List;

/** Reads the sealed batches that {@link CatchUp} sends. It may wait for the disk, unless they were only just appended. */
final class CatchUpReader {
    /** Enough for a shard's whole window of uncommitted entries, and within a frame. */
    private static final int MAX_BATCH_BYTES = 12 << 20;
    /** What a sealed batch counts as at least, for its signature. */
    private static final int LEAST_RUN_BYTES = 2048;

    private final Loop loop;
    private final Repairs repairs;

    CatchUpReader(Loop loop, Repairs repairs) {
        this.loop = loop;
        this.repairs = repairs;
    }

    /**
     * Reads from an index on, until it has about {@code maxBytes}. The slice is empty if the read failed.
     *
     * @param pastTerm read on until an entry of a later term than this, even past that size
     */
    Slice read(int shard, long from, long pastTerm, int maxBytes) {
        List<SealedBatch> batches = new ArrayList<>();
        try {
            int bytes = 0;
            for (SealedBatch batch = loop.store.run(shard, from); batch != null;) {
                batches.add(batch);
                bytes += batch.weight();
                boolean enough = batch.last().term() > pastTerm
                        ? Math.max(bytes, batches.size() * LEAST_RUN_BYTES) >= maxBytes
                        : bytes >= MAX_BATCH_BYTES;
                batch = enough ? null : loop.store.run(shard, batch.last().index() + 1);
            }
        } catch (DamagedException damage) {
            repairs.found(damage);
        }
        Slice slice = new Slice(batches);
        loop.counters.add(Counters.Kind.CATCH_UP_BYTES_SENT, slice.bytes());
        return slice;
    }
}
