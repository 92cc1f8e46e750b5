package dev.hawser.storage.maintenance;

import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.catalog.Indexer;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.index.NameBackfill;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.recovery.BatchReader;
import dev.hawser.storage.recovery.Recovery;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the log for the {@link NameBackfill}. At an entry that is damaged it waits for the {@link Mender}. */
final class Namer {
    private final Recovery recovered;
    private final Indexer indexer;
    private final BatchReader batches;
    private final Mender mender;
    /** By incarnation. Those made since the start have had their names all along. */
    private final Map<Integer, Integer> shards;
    private boolean waiting;

    Namer(Log log, Recovery recovered, Mender mender) {
        this.recovered = recovered;
        this.mender = mender;
        indexer = recovered.indexer();
        batches = new BatchReader(recovered.catalog().cluster, log.reader());
        shards = indexer.hasAllNames()
                ? Map.of()
                : recovered.catalog().replicas().stream()
                        .collect(Collectors.toMap(replica -> replica.incarnation, replica -> replica.shard));
    }

    void onTick() {
        waiting = false;
    }

    /** Returns whether it did anything. */
    boolean step() throws IOException {
        try {
            return !waiting && indexer.nameStep(this::read);
        } catch (DamagedException e) {
            waiting = true;
            return false;
        }
    }

    private @Nullable UnsequencedAppend read(int incarnation, long index) {
        Integer shard = shards.get(incarnation);
        StoredReplica replica = shard == null ? null : recovered.catalog().replica(shard);
        Location location = replica == null || replica.incarnation != incarnation
                ? null
                : replica.locate(index, indexer.index);
        if (replica == null || location == null) {
            return null;
        }
        SealedBatch batch = batches.at(location.address());
        if (batch == null) {
            mender.found(location.address(), location.address() + 1);
            throw new DamagedException(replica.shard, index);
        }
        return batch.entries().stream().filter(entry -> entry.position().equals(location.position()))
                .map(entry -> ((EventBatch) entry.body()).unsequenced()).findFirst()
                .orElseThrow(() -> new DamagedException(replica.shard, index));
    }
}
