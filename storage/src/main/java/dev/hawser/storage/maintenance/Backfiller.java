package dev.hawser.storage.maintenance;

import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.catalog.Indexer;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.index.Backlog;
import dev.hawser.storage.index.IndexBackfill;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.recovery.BatchReader;
import dev.hawser.storage.recovery.Recovery;
import java.io.IOException;
import java.util.List;

/** Reads the log for the {@link IndexBackfill}. At an entry that is damaged it waits for the {@link Mender}. */
final class Backfiller {
    private final Recovery recovered;
    private final Indexer indexer;
    private final BatchReader batches;
    private final Mender mender;
    private boolean waiting;

    Backfiller(Log log, Recovery recovered, Mender mender) {
        this.recovered = recovered;
        this.mender = mender;
        indexer = recovered.indexer();
        batches = new BatchReader(recovered.catalog().cluster, log.reader());
    }

    void onTick() {
        waiting = false;
    }

    /** Returns whether it did anything. */
    boolean step() throws IOException {
        try {
            return !waiting && indexer.backfillStep(this::read);
        } catch (DamagedException e) {
            waiting = true;
            return false;
        }
    }

    private List<Entry> read(Backlog.Range range) {
        StoredReplica replica = recovered.catalog().replica(range.shard());
        long first = replica == null ? 0 : Math.max(range.first(), replica.trimmedIndex() + 1);
        if (replica == null || replica.incarnation != range.incarnation() || first > range.last()) {
            return List.of();
        }
        Location location = replica.locate(first, indexer.index);
        SealedBatch batch = location == null
                ? null
                : batches.indexedAt(location.address(), first, entry -> replica.locate(entry, indexer.index));
        if (batch == null) {
            if (location != null && first > replica.trimmedIndex()) {
                mender.found(location.address(), location.address() + 1);
            }
            throw new DamagedException(replica.shard, first);
        }
        return batch.entries().stream().filter(entry -> entry.index() >= first).toList();
    }
}
