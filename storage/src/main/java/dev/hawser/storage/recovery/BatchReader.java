package dev.hawser.storage.recovery;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.catalog.BatchCodec;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogReader;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.util.LinkedHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Makes runs from records. An entry that was stored from a block gets its own seal here. Thread-safe. */
public final class BatchReader {
    private static final int USUAL_TREE_BYTES = 2 << 20;

    private record Tree(MerkleTree tree, Seal onRoot, int leaves) {
        long bytes() {
            return 1024 + 2L * leaves * Hash.BYTES;
        }
    }

    private final Hash cluster;
    private final LogReader log;
    /** By their seals' addresses, least recently used first. Shards that are copied side by side pass through the same blocks. */
    private final LinkedHashMap<Long, Tree> trees = new LinkedHashMap<>(16, 0.75f, true);
    private long spareTreeBytes;

    public BatchReader(Hash cluster, LogReader log) {
        this(cluster, log, USUAL_TREE_BYTES);
    }

    /** {@code treeBytes} is the heap for remembering blocks' Merkle trees. */
    public BatchReader(Hash cluster, LogReader log, long treeBytes) {
        spareTreeBytes = treeBytes;
        this.cluster = cluster;
        this.log = log;
    }

    /** Returns null if the record, or its block's seal, is damaged or gone. */
    @Nullable
    public SealedBatch at(long address) {
        LogRecord record = log.record(address);
        return record == null || !record.kind().holdsEntries() ? null : of(record, BatchCodec.decode(cluster, record));
    }

    /**
     * The same, and null unless the entries are those that the index has there. Bytes that were spoilt in memory pass the
     * checksum that was taken of them afterwards.
     *
     * @param entry the index of one that it must hold
     */
    public @Nullable SealedBatch indexedAt(long address, long entry, LongFunction<@Nullable Location> index) {
        SealedBatch batch;
        try {
            batch = at(address);
        } catch (MalformedException e) {
            return null;
        }
        if (batch == null || entry < batch.firstIndex() || entry > batch.last().index() || !batch.isChain()) {
            return null;
        }
        // The chain vouches for all before the last entry that has not been replaced.
        for (Entry stored : batch.entries().reversed()) {
            Location location = index.apply(stored.index());
            if (location != null && location.address() == address) {
                return location.position().equals(stored.position()) ? batch : null;
            }
        }
        return null;
    }

    /** Returns null if its block's seal is damaged. */
    @Nullable
    SealedBatch of(LogRecord record, BatchCodec.Decoded decoded) {
        Seal seal = decoded.seal() != null ? decoded.seal() : sealFromBlock(record);
        return seal == null ? null : new SealedBatch(decoded.entries(), seal);
    }

    private @Nullable Seal sealFromBlock(LogRecord record) {
        Tree block = treeAt(BatchCodec.sealAddress(record));
        return block == null ? null : block.tree.seal(BatchCodec.leaf(record), block.onRoot);
    }

    /** Reads a summary back if it is spilled. Throws {@link DamagedException} for the run's last entry if it cannot. */
    public BatchSummary whole(int shard, BatchSummary kept) {
        if (!kept.isSpilled()) {
            return kept;
        }
        Location last = kept.location(kept.lastIndex());
        LogRecord record = log.record(last.address());
        BatchCodec.Decoded decoded = record == null ? null : BatchCodec.decode(cluster, record);
        if (decoded == null || decoded.entries().size() < kept.entries()
                || !decoded.entries().get(kept.entries() - 1).position().equals(last.position())) {
            throw new DamagedException(shard, kept.lastIndex());
        }
        return BatchSummary.of(decoded.entries().subList(0, kept.entries()),
                new Log.Place(last.address(), last.offset() + last.length()), decoded.offsets());
    }

    private @Nullable Tree treeAt(long address) {
        Tree known = remembered(address);
        if (known != null) {
            return known;
        }
        LogRecord record = log.record(address);
        if (record == null || record.kind() != LogRecord.Kind.BLOCK_SEAL) {
            return null;
        }
        BlockSeal seal = BlockSeal.read(new WireReader(record.body()));
        Tree made = new Tree(new MerkleTree(seal.leaves()), seal.onRoot(), seal.leaves().length / MerkleTree.WORDS);
        remember(address, made);
        return made;
    }

    private synchronized @Nullable Tree remembered(long address) {
        return trees.get(address);
    }

    private synchronized void remember(long address, Tree tree) {
        if (trees.put(address, tree) == null) {
            spareTreeBytes -= tree.bytes();
        }
        while (spareTreeBytes < 0 && trees.size() > 1) {
            spareTreeBytes += trees.pollFirstEntry().getValue().bytes();
        }
    }
}
