package dev.hawser.storage.recovery;

import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.catalog.BatchCodec;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.log.LogReader;
import dev.hawser.storage.log.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Replays the records of some of a folder's shards for a {@link FolderScan}, and visits their runs as they commit. */
final class ScanLane {
    /** The first index that is missing before a run. */
    record Gap(int shard, long index) {}

    record Failure(long address, RuntimeException problem) {}

    private final Catalog catalog;
    private final BatchReader batches;
    private final long mostHeldBytes;
    private final Map<Long, Gap> gaps;
    private final FolderScan.Visitor visitor;
    private final Replay replay;
    private final Map<Integer, LogStart> starts;
    private final Map<Integer, Long> ends = new HashMap<>();
    private final Set<Integer> shardsWithGaps = new HashSet<>();
    /** The newest runs, so that most need not be read and hashed again when their commit comes. */
    private final LinkedHashMap<Long, SealedBatch> held = new LinkedHashMap<>();
    private long heldBytes;
    private long address;

    /** {@code gaps} is shared by all lanes, and gets each shard's first gap under the address of the run after it. */
    ScanLane(Catalog catalog, LogReader reader, long mostHeldBytes, Map<Long, Gap> gaps, Map<Integer, LogStart> starts,
            FolderScan.Visitor visitor) {
        this.starts = starts;
        this.catalog = catalog;
        batches = new BatchReader(catalog.cluster, reader);
        this.mostHeldBytes = mostHeldBytes;
        this.gaps = gaps;
        this.visitor = visitor;
        replay = new Replay(catalog, new Index(0, StoreSettings.TINY), starts,
                (_, batch) -> visitor.run(take(batch.address()), true));
    }

    Optional<Failure> attempt(Consumer<ScanLane> step) {
        try {
            step.accept(this);
            return Optional.empty();
        } catch (RuntimeException problem) {
            return Optional.of(new Failure(address, problem));
        }
    }

    void replay(List<LogRecord> records) {
        for (LogRecord record : records) {
            address = record.address();
            if (record.kind().holdsEntries()) {
                replayBatch(record);
            } else {
                replay.record(record);
            }
        }
    }

    private void replayBatch(LogRecord record) {
        BatchCodec.Decoded decoded = BatchCodec.decode(catalog.cluster, record);
        SealedBatch batch = intact(batches.of(record, decoded));
        LogStart start = starts.get(record.incarnation());
        long next = Math.max(ends.getOrDefault(record.shard(), 0L), start == null ? 0 : start.trimmed().index()) + 1;
        if (batch.first().index() <= next) {
            ends.put(record.shard(), batch.last().index());
        } else if (shardsWithGaps.add(record.shard())) {
            gaps.put(address, new Gap(record.shard(), next));
        }
        replay.run(record, decoded);
        held.put(address, batch);
        heldBytes += batch.weight();
        while (heldBytes > mostHeldBytes) {
            heldBytes -= held.pollFirstEntry().getValue().weight();
        }
    }

    /** Visits the runs that the log ends without committing. */
    void finish() {
        for (StoredReplica replica : catalog.replicas()) {
            for (StoredReplica.Pending pending : replica.image().tail()) {
                address = pending.batch().address();
                visitor.run(take(address), false);
            }
        }
    }

    private SealedBatch take(long batchAt) {
        SealedBatch batch = held.remove(batchAt);
        if (batch != null) {
            heldBytes -= batch.weight();
            return batch;
        }
        return intact(batches.at(batchAt));
    }

    private static SealedBatch intact(@Nullable SealedBatch batch) {
        if (batch == null) {
            throw new UncheckedIOException(new IOException("the folder changed while it was being read"));
        }
        return batch;
    }
}
