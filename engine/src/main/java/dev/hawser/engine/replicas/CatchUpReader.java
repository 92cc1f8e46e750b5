package dev.hawser.engine.replicas;

import dev.hawser.consensus.Slice;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Reads the sealed batches that {@link CatchUp} sends. It may wait for the disk, unless they were only just appended. */
final class CatchUpReader {
    /** Enough for a shard's whole window of uncommitted entries, and within a frame. */
    private static final int MAX_BATCH_BYTES = 12 << 20;
    /** What a sealed batch counts as at least, for its signature. */
    private static final int LEAST_RUN_BYTES = 2048;

    private final Loop loop;
    private final Repairs repairs;
    final SharedRuns runs;
    private final Proofs proofs;
    /** By shard, the furthest entry that has been read for a member. */
    private final Map<Integer, Long> furthest = new ConcurrentHashMap<>();

    CatchUpReader(Loop loop, Repairs repairs) {
        this.loop = loop;
        this.repairs = repairs;
        runs = new SharedRuns(loop.store, loop.settings.queueBytes() / 2);
        proofs = new Proofs(loop.directory);
    }

    /**
     * Reads from an index on, until it has about {@code maxBytes}. The slice is empty if the read failed.
     *
     * @param pastTerm read on until an entry of a later term than this, even past that size
     * @param shared whether other members will want the same entries
     */
    Slice read(int shard, long from, long pastTerm, int maxBytes, boolean shared) {
        // Entries that replace others must arrive in one message, which a run cannot share.
        boolean inBulk = pastTerm == 0;
        List<Stretch> parts = new ArrayList<>();
        try {
            int bytes = 0;
            for (Stretch part = read(shard, from, inBulk, shared); part != null;) {
                parts.add(part);
                bytes += part.weight();
                boolean enough = part.end().term() > pastTerm
                        ? Math.max(bytes, parts.size() * LEAST_RUN_BYTES) >= maxBytes
                        : bytes >= MAX_BATCH_BYTES;
                part = enough ? null : read(shard, part.end().index() + 1, inBulk, shared);
            }
        } catch (DamagedException damage) {
            repairs.found(damage);
        }
        Slice slice = new Slice(parts);
        loop.counters.add(Counters.Kind.CATCH_UP_BYTES_SENT, slice.bytes());
        return slice;
    }

    /**
     * The first time, only checksums are checked, and hashes and seals are left to the receiver. It may have refused what
     * is read again, and would for ever if that was spoilt in memory before it was stored.
     */
    private @Nullable Stretch read(int shard, long from, boolean inBulk, boolean shared) {
        boolean again = from <= furthest.getOrDefault(shard, 0L);
        Run run = inBulk ? runs.read(shard, from, shared) : null;
        if (run != null && (!again || (run.isSound() && proofs.verifies(run.seal(), run.end().hash())))) {
            return noted(shard, run);
        }
        SealedBatch batch = loop.store.run(shard, from);
        if (batch != null && again && !proofs.verifies(batch.seal(), batch.end().hash())) {
            throw new DamagedException(shard, from);
        }
        return batch == null ? null : noted(shard, batch);
    }

    private Stretch noted(int shard, Stretch read) {
        furthest.merge(shard, read.end().index(), Math::max);
        return read;
    }

    /** As {@link Store#readBack}, but null if a run is damaged. */
    @Nullable
    Runnable readBack(int shard) {
        try {
            return loop.store.readBack(shard);
        } catch (DamagedException damage) {
            repairs.found(damage);
            return null;
        }
    }
}
