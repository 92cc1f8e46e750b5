package dev.hawser.storage.write;

import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.catalog.BatchCodec;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.Indexer;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.index.Summaries;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.maintenance.Background;
import dev.hawser.storage.recovery.BatchReader;
import dev.hawser.storage.recovery.Recovery;
import dev.hawser.wire.WireWriter;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Turns writes into log records, and keeps the catalog and the memtable in step. For the event loop. */
public final class RecordWriter {
    private static final int MOST_KEPT_SCRATCH_BYTES = 2 << 20;
    private static final int QUIET_TICKS = 5;

    private final Log log;
    private final Catalog catalog;
    private final Indexer indexer;
    private final BatchReader batches;
    private final Background background;
    private final DiskState state;
    private final StoreSettings settings;
    private final Indexing indexing = new Indexing();
    private final Summaries summaries = new Summaries();
    /** Of the records of a block's entries. */
    private final long[] addresses = new long[Block.MAX_ENTRIES];
    private final int[] lengths = new int[Block.MAX_ENTRIES];
    private WireWriter scratch = new WireWriter();
    private long frozenAt;
    private long trimmedSinceFreeze;
    private int ticksSinceTrim;
    /** The block whose seal was stored last, and where. */
    private @Nullable BlockSeal storedSeal;
    private long sealAddress;

    public RecordWriter(Log log, Recovery recovered, Background background, DiskState state, StoreSettings settings) {
        this.log = log;
        this.background = background;
        this.state = state;
        this.settings = settings;
        catalog = recovered.catalog();
        indexer = recovered.indexer();
        batches = new BatchReader(catalog.cluster, log.reader());
        frozenAt = indexer.manifestAddress();
    }

    /** Makes durable what the start has found. */
    public void open(Recovery recovered) {
        if (!recovered.holes().ranges().isEmpty()) {
            recovered.holes().write(begin());
            log.append(scratch, LogRecord.Kind.LOSS, 0, 0, 0);
        }
        log.flushHere();
        background.compactor.addUnnamed(0, log.tail() + 1);
        if (recovered.needsManifest()) {
            freeze(null);
        }
    }

    public void append(SealedBatch batch) {
        StoredReplica replica = replicaToExtend(batch.shard());
        Invariant.check(replica.canTake(batch.first()), "a run follows the commit or an uncommitted run");
        int[] offsets = BatchCodec.encode(batch, scratch);
        Log.Place place = appendEntries(replica, scratch.size() - offsets[batch.entries().size()]);
        catalog.add(replica, BatchSummary.of(batch.entries(), place, offsets), place.address() + place.bytes());
    }

    public void append(Run run) {
        StoredReplica replica = replicaToExtend(run.shard());
        Invariant.check(replica.canTake(run.entries(), 0),
                "a run follows the commit or an uncommitted run");
        int offset = BatchCodec.begin(run, scratch);
        BatchCodec.writeSeal(run.seal(), scratch);
        Log.Place place = appendEntries(replica, 0);
        catalog.add(replica, catalog.pendingRuns.fit(BatchSummary.of(run, place, offset)),
                place.address() + place.bytes());
    }

    /** In passes, so that the cache misses of each overlap. */
    public void append(Block block, BitSet entries, BlockSeal seal) {
        freezeIfDue();
        for (int entry = entries.nextSetBit(0); entry >= 0; entry = entries.nextSetBit(entry + 1)) {
            StoredReplica replica = catalog.findOrCreate(block.shard(entry));
            replica.loggedCommit = replica.committedIndex();
        }
        log.together(() -> {
            for (int entry = entries.nextSetBit(0); entry >= 0; entry = entries.nextSetBit(entry + 1)) {
                writeRecord(block, entry, seal);
            }
        });
        for (int entry = entries.nextSetBit(0); entry >= 0; entry = entries.nextSetBit(entry + 1)) {
            addToCatalog(block, entry);
        }
    }

    private void writeRecord(Block block, int entry, BlockSeal seal) {
        StoredReplica replica = catalog.findOrCreate(block.shard(entry));
        if (block.size() == 1) {
            BatchCodec.begin(block, entry, scratch);
            int sealAt = scratch.size();
            BatchCodec.writeSeal(seal.onRoot(), scratch);
            Log.Place place = appendEntries(replica, scratch.size() - sealAt);
            addresses[entry] = place.address();
            lengths[entry] = place.bytes();
        } else {
            storeOnce(seal);
            BatchCodec.begin(block, entry, scratch);
            BatchCodec.writeReference(sealAddress, entry, scratch);
            addresses[entry] = append(LogRecord.Kind.ENTRY, replica, replica.loggedCommit);
            lengths[entry] = scratch.size();
        }
    }

    private void addToCatalog(Block block, int entry) {
        StoredReplica replica = catalog.findOrCreate(block.shard(entry));
        Invariant.check(replica.canTake(block, entry), "an entry follows the commit or an uncommitted run");
        summaries.reset(0);
        int at = summaries.add(block, entry, addresses[entry], BatchCodec.LONE_ENTRY_AT,
                lengths[entry] - BatchCodec.LONE_ENTRY_AT);
        catalog.add(replica, block.index(entry), summaries.words(), at, addresses[entry] + lengths[entry]);
    }

    @SuppressWarnings("ReferenceEquality")
    private void storeOnce(BlockSeal seal) {
        if (seal != storedSeal) {
            storedSeal = seal;
            seal.write(begin());
            sealAddress = log.append(scratch, LogRecord.Kind.BLOCK_SEAL, 0, 0, 0);
        }
    }

    private StoredReplica replicaToExtend(int shard) {
        freezeIfDue();
        return catalog.findOrCreate(shard);
    }

    private void freezeIfDue() {
        if (log.tail() - frozenAt >= settings.replayBytes()) {
            freeze(null);
        }
    }

    private Log.Place appendEntries(StoredReplica replica, int sealBytes) {
        storedSeal = null; // Compaction takes a run for the end of a block.
        replica.loggedCommit = replica.committedIndex();
        return log.appendEntries(scratch, sealBytes, replica.shard, replica.incarnation, replica.loggedCommit);
    }

    public void save(int shard, HardState hardState) {
        StoredReplica replica = catalog.findOrCreate(shard);
        replica.hardState = hardState;
        hardState.write(begin());
        replica.savedHardState(append(LogRecord.Kind.PROMISE, replica, hardState.fence()));
    }

    public void commit(int shard, long index) {
        StoredReplica replica = catalog.replica(shard);
        if (replica != null) {
            replica.commit(index, indexing);
        }
        Invariant.check(index <= (replica == null ? 0 : replica.committedIndex()), "a commit is the end of a run");
    }

    private final class Indexing implements StoredReplica.Commits {
        @Override
        public void run(StoredReplica replica, BatchSummary kept) {
            BatchSummary batch = batches.whole(replica.shard, kept);
            if (!indexer.index.hasRoomFor(batch)) {
                freeze(batch);
            }
            indexer.index.add(replica.incarnation, batch);
        }

        @Override
        public void entry(StoredReplica replica, long index, long[] words, int at) {
            if (!indexer.index.hasRoomFor(words, at)) {
                freeze(BatchSummary.of(index, words, at));
            }
            indexer.index.add(replica.incarnation, index, words, at);
        }
    }

    /** Hands the memtable, and the catalog as it is now, to the background for a snapshot. */
    private void freeze(@Nullable BatchSummary next) {
        frozenAt = log.boundary();
        trimmedSinceFreeze = 0;
        indexer.freeze(next, catalog.image(frozenAt));
        log.flush();
        background.wake();
    }

    public void rebase(StoredBase stored) {
        StoredReplica replica = catalog.findOrCreate(stored.base().shard());
        StoredBase last = replica.base();
        Invariant.check(stored.trimmed().index() > replica.trimmedIndex()
                || (last != null && stored.trimmed().equals(last.trimmed())
                        && stored.base().end().index() > last.base().end().index()),
                "a base trims more, or is newer");
        Invariant.check(stored.trimmed().index() <= stored.certificate().through(),
                "a certificate covers all that is trimmed");
        // A replay that has not committed the base's end starts the log afresh.
        logCommit(replica);
        trimmedSinceFreeze += Math.max(1, stored.trimmed().index() - replica.trimmedIndex());
        ticksSinceTrim = 0;
        logBase(replica, stored);
        catalog.residue.holdsAfter(replica.shard, replica.trimmedIndex());
    }

    private void logBase(StoredReplica replica, StoredBase stored) {
        Location next = replica.committedIndex() < stored.base().end().index()
                ? null
                : replica.locate(stored.trimmed().index() + 1, indexer.index);
        stored.write(begin());
        scratch.number(next == null ? StoredReplica.NOWHERE : next.address());
        replica.rebase(stored, append(LogRecord.Kind.BASE, replica, stored.trimmed().index()), indexer.index);
    }

    public void drop(int shard) {
        StoredReplica replica = catalog.replica(shard);
        if (replica != null) {
            begin();
            background.compactor.addUnnamed(append(LogRecord.Kind.DROP, replica, 0), log.tail());
            catalog.drop(shard);
        }
    }

    public void addDirectoryRecord(byte[] directoryRecord) {
        int number = catalog.directoryRecordCount();
        catalog.putDirectoryRecord(number,
                log.append(begin().bytes(directoryRecord), LogRecord.Kind.NOTE, 0, 0, number));
    }

    /**
     * Begins a segment with every hard state, commit, base and drop, so that none before it is needed. A hard state is written
     * with any loss marked in it, and so no earlier record of a loss is needed either.
     */
    public void restate(int shardCount) {
        long from = log.beginSegment();
        for (int shard = Shards.DIRECTORY; shard < shardCount; shard++) {
            StoredReplica replica = catalog.replica(shard);
            if (replica == null) {
                log.append(begin(), LogRecord.Kind.DROP, shard, 0, 0);
            } else {
                save(shard, replica.hardState);
                logCommit(replica);
                StoredBase base = replica.base();
                if (base != null) {
                    logBase(replica, base);
                }
            }
        }
        background.compactor.addUnnamed(from, log.tail());
        freeze(null);
        background.mender.restated(from, frozenAt);
    }

    /** The segment that is being written is never compacted, so this begins another, with records that say nothing new. */
    public void beginWipe(Set<Integer> shards) {
        long end = log.beginSegment();
        for (int shard : new TreeSet<>(shards)) {
            StoredReplica replica = catalog.replica(shard);
            if (replica == null) {
                log.append(begin(), LogRecord.Kind.DROP, shard, 0, 0);
            } else {
                logCommit(replica);
            }
        }
        background.compactor.addUnnamed(end, log.tail());
        freeze(null);
        background.wiper.begin(shards, end);
    }

    public void tick() {
        for (StoredReplica replica : catalog.replicas()) {
            // A busy shard's next run carries its commit, so only one that has waited a whole tick needs a record.
            if (replica.loggedCommit < replica.commitAtLastTick) {
                logCommit(replica);
            }
            replica.commitAtLastTick = replica.committedIndex();
        }
        // The index gives up only rows that a snapshot has as trimmed, and a full or idle node gets no appends to bring one.
        boolean trimsHavePaused = ++ticksSinceTrim > QUIET_TICKS && trimmedSinceFreeze > settings.memtableEvents() / 8;
        boolean freesIndex = (trimsHavePaused || (trimmedSinceFreeze > 0 && state.isShortOfSpace()))
                && !indexer.hasFrozen();
        if (background.compactor.takeManifestRequest() || background.wiper.takeManifestRequest() || freesIndex
                || log.tail() - frozenAt >= settings.replayBytes()) {
            freeze(null);
        }
        if (scratch.array().length > MOST_KEPT_SCRATCH_BYTES) {
            scratch = new WireWriter();
        }
        catalog.pendingRuns.shrink();
        log.tick();
        background.tick();
    }

    /** Records every commit that the log lacks. */
    public void logCommits() {
        for (StoredReplica replica : catalog.replicas()) {
            if (replica.loggedCommit < replica.committedIndex()) {
                logCommit(replica);
            }
        }
    }

    private void logCommit(StoredReplica replica) {
        LogPosition committed = replica.committed();
        committed.hash().write(begin());
        replica.loggedCommitAt(append(LogRecord.Kind.COMMIT, replica, committed.index()));
    }

    private WireWriter begin() {
        return LogRecord.begin(scratch);
    }

    private long append(LogRecord.Kind kind, StoredReplica replica, long number) {
        return log.append(scratch, kind, replica.shard, replica.incarnation, number);
    }
}
