package dev.hawser.consensus;

import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.log.SignedHead;
import org.jspecify.annotations.Nullable;

/** The part of a {@link RaftLog} that every entry reads or changes. It is inherited, so that it lies within the {@link Row}. */
abstract sealed class LogEnd extends RecentPositions permits Row {
    final int shard;
    long lastTerm;
    long committedIndex;
    long syncedIndex;
    /** Where the newest configuration comes into force, who seals under it, and with which keys. */
    long configurationIndex;
    int sealer;
    long sealerKeyFloor;
    /** How often the log has been cut. */
    int cuts;

    private @Nullable SignedHead tip;
    /** If the last entry came in a block, its tip is made from these three when an election needs it. */
    private @Nullable BlockSeal tipBlock;
    private int tipEntry;
    private final long[] tipDigests = new long[3 * MerkleTree.WORDS];

    LogEnd(int shard, LogPosition committed) {
        super(committed);
        this.shard = shard;
        committedIndex = committed.index();
    }

    LogEnd(LogEnd other) {
        super(other);
        shard = other.shard;
        lastTerm = other.lastTerm;
        committedIndex = other.committedIndex;
        syncedIndex = other.syncedIndex;
        tip = other.tip();
    }

    /** Whether an entry of a block comes next, in the term of the last. */
    final boolean isExtendedBy(Block block, int entry) {
        return block.index(entry) == lastIndex() + 1 && block.term(entry) == lastTerm
                && holds(lastIndex(), block.previous(entry));
    }

    final void append(Block block, int entry, BlockSeal seal) {
        Invariant.check(isExtendedBy(block, entry), "an entry of a block extends the log");
        add(block, entry, oldestNeeded());
        tipBlock = seal;
        tipEntry = entry;
        block.copyDigests(entry, tipDigests);
    }

    /** A majority of others can commit what this replica has yet to sync. */
    final long oldestNeeded() {
        return Math.min(committedIndex, syncedIndex);
    }

    /** Whether the tail has runs of which only the ends are here, and which the store may have spilled. */
    final boolean hasRuns() {
        return !covers(committedIndex);
    }

    /**
     * Notes a sync that began after {@code cutsThen} cuts, and returns whether it counts. After a later cut, the disk
     * may hold the cut and not yet what followed it, even if that is the same batch again.
     */
    final boolean markSynced(long index, int cutsThen) {
        if (cuts == cutsThen) {
            syncedIndex = Math.max(syncedIndex, index);
        }
        return cuts == cutsThen;
    }

    /** Commits every whole sealed batch through {@code index}, and returns whether that is news. */
    final boolean raiseCommit(long index) {
        long end = index;
        while (end > committedIndex && end != lastIndex() && !endsRun(end)) {
            end--;
        }
        boolean news = end > committedIndex;
        committedIndex = Math.max(committedIndex, end);
        return news;
    }

    final @Nullable SignedHead tip() {
        if (tipBlock == null) {
            return tip;
        }
        return new SignedHead(new Header(shard, lastTerm, lastIndex(), Hash.at(tipDigests, 0),
                Hash.at(tipDigests, MerkleTree.WORDS), Hash.at(tipDigests, 2 * MerkleTree.WORDS)),
                tipBlock.on(tipEntry));
    }

    /** A seal by the key that sealed the last entry. Unlike {@link #tip}, it hashes nothing. */
    final @Nullable Seal tipSealer() {
        return tipBlock != null ? tipBlock.onRoot() : tip == null ? null : tip.seal();
    }

    final void setTip(@Nullable SignedHead newHead) {
        tip = newHead;
        tipBlock = null;
    }

    /** How many hashes of its block the last entry keeps alive. */
    final int tipLeaves() {
        return tipBlock == null ? 0 : tipBlock.leaves().length / MerkleTree.WORDS;
    }
}
