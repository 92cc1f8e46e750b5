package dev.hawser.consensus;

import dev.hawser.peer.gate.Verified;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.trust.Membership;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a node remembers of a block, without its bytes, until it has acked it and counted the others' acks. */
final class HeldBlock {
    private record Heard(Verified verified, int seat, BitSet excluded) {
        boolean covers(int entry, Row row) {
            return !excluded.get(entry) && verified.isFromMemberOf(row.shard)
                    && !row.distrusts(verified.from().node(), verified.from().keyRank());
        }
    }

    final Hash root;
    final long takenAt;
    /** Whether this node sealed it. */
    boolean own;
    /** Null where the entry was not taken from this block. */
    private final @Nullable Row[] rows;
    private final long[] terms;
    private final long[] indexes;
    /** How often each replica's log had been cut when it took the entry. */
    private final int[] cuts;
    /** The members of the first entry taken. An honest leader's other entries have the same. */
    private @Nullable MemberSet members;
    /** By their seats in {@link #members}. */
    private int ackers;
    /** Taken, and not yet given to the store. */
    private final BitSet unstored = new BitSet();
    private boolean synced;
    /** What has been noted for the block, and has yet to be counted for its entries. */
    private final List<Heard> uncounted = new ArrayList<>();
    private boolean syncIsUncounted;
    /** Whether more acks would change nothing: all is committed, and no entry is this node's own. */
    private boolean settled;

    HeldBlock(Block block, long now) {
        root = block.root();
        takenAt = now;
        rows = new Row[block.size()];
        terms = new long[block.size()];
        indexes = new long[block.size()];
        cuts = new int[block.size()];
    }

    void took(int entry, Row row) {
        rows[entry] = row;
        unstored.set(entry);
        terms[entry] = row.lastTerm;
        indexes[entry] = row.lastIndex();
        cuts[entry] = row.cuts;
        members = members == null ? row.members : members;
    }

    /** Stores what has been taken since the last call. Nothing else may happen to those replicas until then. */
    void store(Host host, Block block, BlockSeal seal) {
        if (!unstored.isEmpty()) {
            host.append(block, unstored, seal);
            for (int entry = unstored.nextSetBit(0); entry >= 0; entry = unstored.nextSetBit(entry + 1)) {
                Objects.requireNonNull(rows[entry]).storedFromBlock();
            }
            unstored.clear();
        }
    }

    int size() {
        return rows.length;
    }

    @Nullable
    MemberSet members() {
        return members;
    }

    /** Each replica knows at once, since it must never report less than the block's ack will claim. */
    void synced() {
        for (int entry = 0; entry < rows.length; entry++) {
            Row row = rows[entry];
            if (row != null) {
                row.markSynced(indexes[entry], cuts[entry]);
            }
        }
        synced = true;
        syncIsUncounted = true;
    }

    /**
     * This node's ack, which must be sent before anything else happens to its replicas; or null if it would cover
     * nothing. The replicas that it leaves out ack for themselves.
     */
    Message.@Nullable BlockAck ack() {
        BitSet excluded = new BitSet(0);
        for (int entry = 0; entry < rows.length; entry++) {
            Row row = rows[entry];
            if (row == null) {
                excluded.set(entry);
            } else if (!(row.members.equals(members)
                    && row.mayAckInBlock(terms[entry], indexes[entry], cuts[entry]))) {
                excluded.set(entry);
                row.replica.ackSoon();
            }
        }
        return excluded.cardinality() == rows.length ? null : new Message.BlockAck(root, excluded);
    }

    /** Notes an ack, and says whether it is that member's first. A repeat must not cost a pass over the block. */
    boolean heard(Verified verified, BitSet excluded) {
        int seat = Objects.requireNonNull(members).seatOf(verified.from().node());
        if (seat < 0 || (ackers & 1 << seat) != 0) {
            return false;
        }
        ackers |= 1 << seat;
        uncounted.add(new Heard(verified, seat, excluded));
        return true;
    }

    /** Whether enough members have the block for their acks alone to commit anything. */
    boolean mayCommit() {
        return Integer.bitCount(ackers) + (synced ? 1 : 0) >= Objects.requireNonNull(members).leastQuorum();
    }

    boolean isAckedByAll() {
        return Integer.bitCount(ackers) == Objects.requireNonNull(members).others.length;
    }

    /** Counts all that has been noted. A key may have been retired since its ack came. */
    void count(Host host) {
        Membership membership = host.membership();
        uncounted.removeIf(
                ack -> settled || membership.isRetired(ack.verified.from().node(), ack.verified.from().keyRank()));
        if (uncounted.isEmpty() && !syncIsUncounted) {
            return;
        }
        // Short passes let the processor wait for many rows at once.
        int[] covering = new int[rows.length];
        for (int entry = 0; entry < rows.length; entry++) {
            Row row = rows[entry];
            covering[entry] = row != null && row.stillHolds(terms[entry], cuts[entry])
                    ? (1 << uncounted.size()) - 1
                    : 0;
        }
        for (int entry = 0; entry < rows.length; entry++) {
            if (covering[entry] != 0) {
                covering[entry] = commit(entry, Objects.requireNonNull(rows[entry]), covering[entry]);
            }
        }
        boolean open = false;
        for (int entry = 0; entry < rows.length; entry++) {
            Row row = rows[entry];
            if (row != null) {
                tally(entry, row, covering[entry]);
                open |= row.leads || row.committedIndex < indexes[entry];
            }
        }
        settled = !open;
        syncIsUncounted = false;
        uncounted.clear();
    }

    /** Nearly always the acks that are counted together commit the entry. Returns those of them that cover it, as bits. */
    private int commit(int entry, Row row, int acks) {
        int covering = acks;
        for (int i = 0; i < uncounted.size(); i++) {
            covering &= uncounted.get(i).covers(entry, row) ? -1 : ~(1 << i);
        }
        if (covering != 0 && row.members.equals(members)) {
            row.commitIfAckedBy(Integer.bitCount(covering), indexes[entry]);
        }
        return covering;
    }

    private void tally(int entry, Row row, int covering) {
        for (int left = covering; left != 0; left &= left - 1) {
            Heard ack = uncounted.get(Integer.numberOfTrailingZeros(left));
            row.onBlockAck(ack.verified.from().node(), row.members.equals(members) ? ack.seat : -1, indexes[entry]);
        }
        if (syncIsUncounted) {
            row.countSync(indexes[entry]);
        }
    }
}
