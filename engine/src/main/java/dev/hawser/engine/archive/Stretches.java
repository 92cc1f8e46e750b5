package dev.hawser.engine.archive;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.storage.Store;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a replica's log as the stretches of a volume. Each ends where every replica keeps a seal, or where an earlier release's volume ends, whose
 * seal its base keeps. So any member can cut the same volume again, even one that was sent its entries as runs.
 *
 * @param last the volume's last index, or the greatest that it may have
 * @param lastSeal on that entry, if a base has given it
 */
record Stretches(Store store, Hash cluster, int shard, long last, @Nullable Seal lastSeal) {
    /** The one that begins at an index, or null if this log lacks that. */
    @Nullable
    Stretch from(long first) {
        Run run = store.copy(shard, first);
        // A spoilt record would fail every volume's read-back. Read by itself, it is found and repaired.
        if (run != null && run.end().index() <= last && isWhole(run) && run.isSound()) {
            return run;
        }
        long most = Math.min(last, Math.ceilDiv(first, store.runEntries()) * store.runEntries());
        SealedBatch joined = record(first);
        if (joined == null || !fitsRun(joined)) {
            return joined;
        }
        while (joined.end().index() < most) {
            SealedBatch more = record(joined.end().index() + 1);
            if (more == null || more.end().index() > most || !fitsRun(more)) {
                break;
            }
            joined = join(joined, more);
        }
        return joined.entries().size() > 1 ? Run.of(cluster, joined) : joined;
    }

    /** The store joins a run's records only once all of it has committed. */
    private boolean isWhole(Run run) {
        Store.Span record = store.span(shard, run.firstIndex());
        return run.end().index() % store.runEntries() == 0 || (record != null && record.last() < run.end().index());
    }

    /** Each form that a range of entries may have been cut in. Earlier builds joined fewer records. */
    List<Stretch> forms(long first, long through) {
        SealedBatch joined = record(first);
        while (joined != null && joined.end().index() < through) {
            SealedBatch more = record(joined.end().index() + 1);
            joined = more == null ? null : join(joined, more);
        }
        if (joined == null) {
            return List.of();
        }
        return joined.entries().size() > 1 && fitsRun(joined)
                ? List.of(Run.of(cluster, joined), joined)
                : List.of(joined);
    }

    private @Nullable SealedBatch record(long first) {
        SealedBatch stored = store.run(shard, first);
        SealedBatch batch = stored == null ? null : stored.from(first);
        return batch == null || lastSeal == null || batch.end().index() <= last
                ? batch
                : new SealedBatch(batch.entries().subList(0, (int) (last + 1 - first)), lastSeal);
    }

    private static SealedBatch join(SealedBatch batch, SealedBatch next) {
        List<Entry> entries = new ArrayList<>(batch.entries());
        entries.addAll(next.entries());
        return new SealedBatch(entries, next.seal());
    }

    private static boolean fitsRun(SealedBatch batch) {
        return batch.entries().size() <= Run.MAX_ENTRIES && batch.entries().stream().allMatch(Stretches::fitsRun);
    }

    private static boolean fitsRun(Entry entry) {
        if (entry.body().weight() > 2 * Run.MAX_ENTRY_WEIGHT) {
            return false;
        }
        WireWriter encoded = new WireWriter();
        entry.write(encoded);
        return new Run.Builder(encoded.size()).add(ByteBuffer.wrap(encoded.array(), 0, encoded.size())) != 0;
    }
}
