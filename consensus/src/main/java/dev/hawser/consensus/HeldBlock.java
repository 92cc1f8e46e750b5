package dev.hawser.consensus;

import dev.hawser.peer.gate.Verified;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.log.Block;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a node remembers of a block, without its bytes, until it has acked it and counted the others' acks. */
final class HeldBlock {
    final Hash root;
    final long takenAt;
    private final long[] hashes;
    /** Null where the entry was not taken from this block. */
    private final @Nullable Replica[] replicas;
    private final long[] terms;
    private final long[] indexes;
    /** How often each replica's log had been cut when it took the entry. */
    private final int[] cuts;
    /** The members of the first entry taken. An honest leader's other entries have the same. */
    private @Nullable MemberSet members;
    /** By their seats in {@link #members}. */
    private int ackers;
    /** Whether more acks would change nothing: all is committed, and no entry is this node's own. */
    private boolean settled;

    HeldBlock(Block block, long now) {
        root = block.root();
        takenAt = now;
        hashes = block.hashes();
        replicas = new Replica[block.size()];
        terms = new long[block.size()];
        indexes = new long[block.size()];
        cuts = new int[block.size()];
    }

    void took(int entry, Replica replica) {
        replicas[entry] = replica;
        terms[entry] = replica.log.lastTerm();
        indexes[entry] = replica.log.lastIndex();
        cuts[entry] = replica.log.cuts();
        members = members == null ? replica.members() : members;
    }

    int size() {
        return replicas.length;
    }

    @Nullable
    MemberSet members() {
        return members;
    }

    void synced() {
        for (int entry = 0; entry < replicas.length; entry++) {
            Replica replica = replicas[entry];
            if (replica != null && replica.log.markSynced(indexes[entry], cuts[entry])) {
                replica.countSync();
            }
        }
    }

    /**
     * This node's ack, which must be sent before anything else happens to its replicas; or null if it would cover
     * nothing. The replicas that it leaves out ack for themselves.
     */
    Message.@Nullable BlockAck ack() {
        BitSet excluded = new BitSet(0);
        for (int entry = 0; entry < replicas.length; entry++) {
            Replica replica = replicas[entry];
            if (replica == null) {
                excluded.set(entry);
            } else if (!(replica.members().equals(members)
                    && replica.mayAckInBlock(terms[entry], indexes[entry], cuts[entry]))) {
                excluded.set(entry);
                replica.ackSoon();
            }
        }
        return excluded.cardinality() == replicas.length ? null : new Message.BlockAck(root, excluded);
    }

    /**
     * Counts a member's ack for each entry that it covers, and returns whether every member has now acked. Only a
     * member's first ack counts, or its few bytes could cost a pass over the block again and again.
     */
    boolean count(Verified verified, BitSet excluded) {
        MemberSet set = Objects.requireNonNull(members);
        int seat = set.seatOf(verified.from().node());
        if (seat < 0 || (ackers & 1 << seat) != 0) {
            return false;
        }
        ackers |= 1 << seat;
        boolean open = false;
        for (int entry = 0; entry < replicas.length && !settled; entry++) {
            Replica replica = replicas[entry];
            if (replica != null) {
                if (!excluded.get(entry) && verified.isFromMemberOf(replica.shard)) {
                    replica.onBlockAck(verified.from(), terms[entry], indexes[entry], hashes, entry * MerkleTree.WORDS);
                }
                open |= replica.leads() || replica.log.committedIndex() < indexes[entry];
            }
        }
        settled = !open;
        return Integer.bitCount(ackers) == set.others.length;
    }
}
