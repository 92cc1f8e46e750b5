package dev.hawser.engine.archive;

import dev.hawser.archive.store.StoreException;
import dev.hawser.consensus.Backlog;
import dev.hawser.consensus.Slice;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.storage.DamagedException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends a member its trimmed entries out of the archive, as any others are copied. That is for when no base can be proved,
 * because a signer has gone and there is no majority without this very member. Its shard is down, so nothing paces it.
 */
final class ArchiveCopies {
    private static final int SLICE_BYTES = 512 << 10;
    /** As for any copy that replaces entries. */
    private static final int MOST_BYTES = 12 << 20;

    private final ShardSet set;
    private final Loop loop;
    private final Set<Backlog> reading = new HashSet<>();

    ArchiveCopies(ShardSet set) {
        this.set = set;
        loop = set.loop;
    }

    /** It stops when the link is full, and the next offer that fails starts it again. */
    void start(Backlog backlog) {
        int shard = backlog.shard();
        long from = backlog.from();
        long pastTerm = backlog.pastTerm();
        if (!backlog.isWanted() || from > loop.store.trims().trimmed(shard) || !set.host.hasRoom(backlog.node())
                || !reading.add(backlog)) {
            return;
        }
        boolean queued = set.histories.fetch(Payer.OPERATORS, history -> {
            Slice slice = read(history, shard, from, pastTerm);
            loop.post(() -> {
                reading.remove(backlog);
                if (!slice.isEmpty() && from == backlog.from()) {
                    backlog.send(from, slice);
                    start(backlog);
                }
            });
        }, () -> reading.remove(backlog));
        if (!queued) {
            reading.remove(backlog);
        }
    }

    private Slice read(History history, int shard, long from, long pastTerm) {
        List<Stretch> parts = new ArrayList<>();
        try {
            long bytes = 0;
            for (Stretch part = next(history, shard, from, pastTerm); part != null && isWhole(part);) {
                parts.add(part);
                bytes += part.weight();
                boolean enough = bytes >= (part.end().term() > pastTerm ? SLICE_BYTES : MOST_BYTES);
                part = enough ? null : next(history, shard, part.end().index() + 1, pastTerm);
            }
        } catch (StoreException failure) {
            set.histories.health.failed(failure);
        } catch (DamagedException damage) {
            set.repairs.found(damage);
        }
        return new Slice(parts);
    }

    /** A log takes no entry that has been purged. */
    private static boolean isWhole(Stretch part) {
        return !(part instanceof SealedBatch batch)
                || batch.entries().stream().noneMatch(entry -> entry.body().hasStubs());
    }

    /** Entries that replace others must arrive in one message, which a run cannot share. */
    private static @Nullable Stretch next(History history, int shard, long index, long pastTerm) {
        if (pastTerm == 0) {
            return history.trimmedFrom(shard, index);
        }
        SealedBatch batch = history.run(shard, index);
        return batch == null ? null : batch.from(index);
    }
}
