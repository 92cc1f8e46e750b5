package dev.hawser.storage.recovery;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.catalog.BatchCodec;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.GarbageEstimator;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies a log's records to a catalog. After a hole it keeps each run that still links to its shard's log. */
final class Replay {
    private final Catalog catalog;
    private final StoredReplica.Commits onCommit;
    private final Index index;
    /** By incarnation, where an earlier replay found that logs begin. */
    private final Map<Integer, LogStart> starts;
    private final Set<Integer> unlinked = new HashSet<>();
    /** The same for the next replay. A base's record comes after some of the entries that follow what it trims. */
    final Map<Integer, LogStart> foundStarts = new HashMap<>();
    /** Whether a run was passed over that a replay with {@link #foundStarts} might take. */
    boolean missedRuns;

    Replay(Catalog catalog, Index index, Map<Integer, LogStart> starts,
            StoredReplica.Commits onCommit) {
        this.index = index;
        this.starts = starts;
        this.catalog = catalog;
        this.onCommit = onCommit;
    }

    void record(LogRecord record) {
        switch (record.kind()) {
            case BLOCK_SEAL -> {
                // Its entries follow, and refer to it.
            }
            case RUN, ENTRY -> {
                BatchCodec.Decoded decoded = unlessSpoilt(record);
                if (decoded != null) {
                    run(record, decoded);
                } else {
                    catalog.residue.holdsAfter(record.shard(), 0);
                }
            }
            case PROMISE -> replica(record).savedHardState(record.address());
            case COMMIT -> commit(record);
            case DROP -> catalog.drop(replica(record).shard);
            case NOTE -> catalog.putDirectoryRecord(record.number(), record.address());
            case LOSS -> catalog.lostData();
            case BASE -> rebase(record);
        }
    }

    /** One that was spoilt before its checksum was taken ends its log, as on an old disk. */
    private BatchCodec.@Nullable Decoded unlessSpoilt(LogRecord record) {
        try {
            BatchCodec.Decoded decoded = BatchCodec.decode(catalog.cluster, record);
            return SealedBatch.isChain(decoded.entries()) ? decoded : null;
        } catch (MalformedException e) {
            return null;
        }
    }

    void run(LogRecord record, BatchCodec.Decoded decoded) {
        StoredReplica replica = replica(record);
        long end = record.address() + record.storedBytes();
        LogStart start = starts.get(replica.incarnation);
        if ((start == null || record.address() >= start.address()) && replica.canTake(decoded.entries().getFirst())) {
            // The link proves that the entries before it are the ones that its writer had, so its commit holds here.
            commit(replica, record.number());
            BatchSummary batch = decoded.summary(record);
            catalog.add(replica, decoded.isCopied() ? catalog.pendingRuns.fit(batch) : batch, end);
        } else {
            unlinked.add(replica.incarnation);
            catalog.residue.holdsAfter(replica.shard, 0);
            catalog.garbageEstimator.claim(end, GarbageEstimator.REPLACED);
        }
    }

    private void rebase(LogRecord record) {
        StoredReplica replica = replica(record);
        StoredBase stored = StoredBase.read(catalog.cluster, new WireReader(record.body()));
        foundStarts.put(replica.incarnation, LogStart.of(catalog.cluster, record));
        missedRuns |= unlinked.contains(replica.incarnation);
        if (stored.trimmed().index() >= replica.trimmedIndex()) {
            replica.rebase(stored, record.address(), index);
            catalog.residue.holdsAfter(replica.shard, replica.trimmedIndex());
        }
    }

    private void commit(LogRecord record) {
        StoredReplica replica = replica(record);
        LogPosition own = replica.runEnd(record.number());
        if (own != null && own.hash().equals(Hash.read(new WireReader(record.body())))) {
            commit(replica, record.number());
        }
    }

    private void commit(StoredReplica replica, long index) {
        replica.commit(index, onCommit);
        replica.loggedCommit = Math.max(replica.loggedCommit, index);
    }

    private StoredReplica replica(LogRecord record) {
        StoredReplica replica = catalog.adopt(record.shard(), record.incarnation());
        LogStart start = replica.committedIndex() == 0 ? starts.get(replica.incarnation) : null;
        if (start != null) {
            replica.startAt(start.trimmed());
        }
        return replica;
    }
}
