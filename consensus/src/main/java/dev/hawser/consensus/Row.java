package dev.hawser.consensus;

import dev.hawser.peer.gate.Peer;
import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventsBody;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * All that an entry of a block needs of one replica, in one flat record, with the rules for proposing, taking, acking and
 * committing it. The row is the only home of these fields: the {@link Replica} and its parts read and write them here, so
 * the rules hold in any state. While the row is <i>steady</i>, no other part of the replica waits for an entry or a commit,
 * and none is visited. Whatever begins to wait calls {@link #stir}. journal/rows.md has the reasons.
 */
public final class Row extends LogEnd {
    static final Progress[] NOBODY = {};
    /** Writes without a fence, which would wait for every cache miss of the writes before it. */
    private static final AtomicLongFieldUpdater<Row> STORED_COMMIT = AtomicLongFieldUpdater.newUpdater(Row.class,
            "storedCommit");

    final Replica replica;
    long term;
    /** The proven leader of the term, or 0. */
    int leader;
    boolean leads;
    boolean closed;
    /** This incarnation's id if it is recovered and the newest configuration seats it, and otherwise 0. */
    long seatedId;
    /** {@link Quorum#anyOf}, in the newest configuration. */
    int anyOf;
    /** Of the newest configuration. */
    @SuppressWarnings("NullAway.Init") // The replica sets it as soon as its log is made.
    MemberSet members;
    /** The key, and all older ones of that node, caught signing two entries for one place. */
    @Nullable
    Peer distrusted;
    /** Whether some of the tail is charged to the node's {@link TailBudget}. */
    boolean charged;

    /** A follower's: when it last heard its leader, and since when it has waited for the commit to pass that index. */
    long heardAt;
    long commitSeenAt;
    long commitSeen;

    /** A leader's, in the order of {@link #members}. */
    Progress[] progresses = NOBODY;
    /** A leader's last entry, sealed or not. */
    LogPosition head;
    boolean takesProposals;

    private final Host host;
    private final Observer observer;
    private boolean steady;
    /** Whether the last tick found no timer running, and nothing but blocks has happened since. */
    private boolean calm;
    /** Whether the replica only waits for a time, and has not been stirred since it said so. */
    private boolean dozing;
    private long wakeAt;
    private boolean watched;
    private volatile long storedCommit;

    Row(Replica replica, LogPosition committed) {
        super(replica.shard, committed);
        this.replica = replica;
        host = replica.host;
        observer = replica.observer;
        head = committed;
        storedCommit = committedIndex;
    }

    /** With the log of a closed replica, and nothing else of it. */
    Row(Replica replica, Row closed) {
        super(closed);
        this.replica = replica;
        host = replica.host;
        observer = replica.observer;
        head = closed.head;
        storedCommit = committedIndex;
    }

    /** Whether {@link #propose} may be called: this replica leads, and has committed all that came before its term. */
    public boolean takesProposals() {
        return takesProposals;
    }

    /**
     * Gives a batch its place, in the next block for the shard's members. It is committed only if {@link RaftLog#holds} that
     * position once the commit passes it.
     */
    public LogPosition propose(EventsBody events) {
        Invariant.check(takesProposals, "only a ready leader proposes");
        head = members.add(this, events);
        return head;
    }

    Entry next(Body body) {
        Entry entry = new Entry(host.membership().cluster(), shard, term, head.index() + 1, head.hash(), body);
        head = entry.position();
        return entry;
    }

    /** A replica leads a term only once, and cuts nothing meanwhile. So this says that all it proposed in that term stands. */
    public boolean leadsIn(long entryTerm) {
        return leads && term == entryTerm;
    }

    /** Whether the sender is the proven leader of the term that it claims, and that is this follower's. */
    boolean follows(int from, long claimedTerm) {
        return claimedTerm == term && leader == from && !leads;
    }

    boolean distrusts(int node, long keyRank) {
        return distrusted != null && distrusted.node() == node && keyRank <= distrusted.keyRank();
    }

    /** Whether the sender and the seal may bring this follower an entry of that term. */
    boolean heeds(Peer from, long entryTerm, Seal seal) {
        return follows(from.node(), entryTerm) && !distrusts(from.node(), from.keyRank())
                && AppendRules.checkSealer(sealer, sealerKeyFloor, seal) == null;
    }

    /**
     * Takes an entry of a block that it {@link #heeds}, if {@link Follower#onAppend} would simply add it to the log's end.
     *
     * @param nodeIsAtEase whether this node takes any shard's entries
     */
    boolean takes(Peer from, Block block, int entry, BlockSeal seal, boolean nodeIsAtEase) {
        if (!isExtendedBy(block, entry)) {
            return false;
        }
        long bytes = TailBudget.bytesOfBatch(block.events(entry));
        boolean free = TailBudget.isFree(block.index(entry) - committedIndex, bytes);
        if (!(steady && free && nodeIsAtEase)) {
            return ((Follower) replica.role()).takes(from, block, entry, seal, free ? 0 : bytes);
        }
        heardAt = host.now();
        awaitCommit();
        append(block, entry, seal);
        return true;
    }

    /** Call before entries are added. The last tick that saw this replica at rest may be long past. */
    void awaitCommit() {
        if (committedIndex == lastIndex()) {
            commitSeenAt = host.now();
            commitSeen = committedIndex;
        }
    }

    /** Entries of a block have been added to the log, and stored. The block's holder sees to their sync and their ack. */
    void storedFromBlock() {
        if (!steady) {
            replica.storedFromBlock();
            settle();
        }
    }

    /** Whether a block's ack may speak for an entry: this replica could send the ack that it stands for, now. */
    boolean mayAckInBlock(long entryTerm, long index, int cutsThen) {
        return stillHolds(entryTerm, cutsThen) && syncedIndex >= index && seatedId != 0
                && configurationIndex < index;
    }

    /** Whether an ack of an entry that was taken from a block still names an entry of this log, and of this term. */
    boolean stillHolds(long entryTerm, int cutsThen) {
        return !closed && term == entryTerm && cuts == cutsThen;
    }

    /** Commits an entry that it still holds, if so many of the other members are enough whichever they are. */
    void commitIfAckedBy(int others, long index) {
        int own = seatedId != 0 && syncedIndex >= index ? 1 : 0;
        if (anyOf != 0 && others + own >= anyOf && configurationIndex < index) {
            if (!steady) {
                replica.commit(index);
            } else if (raiseCommit(index)) {
                announceCommit();
            }
        }
    }

    /**
     * Counts the ack that a block's ack stands for, of an entry that it still holds.
     *
     * @param seat the sender's in {@link #members}, or -1 if that is not known
     */
    void onBlockAck(int from, int seat, long index) {
        boolean news = index > committedIndex;
        if (news || (leads && !(steady && seat >= 0 && configurationIndex < index))) {
            replica.onBlockAck(from, index);
        } else if (leads) {
            progresses[seat].onSeatedAck(index);
        }
    }

    /** Counts this node's sync of an entry of a block. */
    void countSync(long index) {
        if (index > committedIndex) {
            replica.countSync();
        } else if (!steady && !closed) {
            replica.reviewWaiting();
        }
    }

    /** The store comes first, so that a reader finds all that {@link #storedCommit()} covers. */
    void announceCommit() {
        refundAfter(lastIndex());
        host.commit(shard, committedIndex);
        STORED_COMMIT.lazySet(this, committedIndex);
        if (watched) {
            observer.commitRose();
        }
    }

    /** Refunds what has committed, and what lies after this index. */
    void refundAfter(long index) {
        if (charged) {
            charged = host.tails().keepOnly(shard, committedIndex, index);
        }
    }

    /** The commit, through which the store's indexes are complete. From any thread. */
    public long storedCommit() {
        return storedCommit;
    }

    /** Says whether the {@link Observer} is to hear of commits. */
    public void watchCommits(boolean wanted) {
        watched = wanted;
    }

    public long term() {
        return term;
    }

    /** Has the replica hear of entries, commits and ticks again, until nothing in it waits. It is never wrong to call. */
    void stir() {
        steady = false;
        calm = false;
        dozing = false;
    }

    void dozeUntil(long time) {
        dozing = true;
        wakeAt = time;
    }

    /** Whether a replica that has asked for the next tick can still do without it. */
    public boolean isDozing() {
        return dozing && host.now() - wakeAt < 0;
    }

    /** Whether news of any node but its leader would leave it at rest. */
    public boolean restsOnItsLeader() {
        return !leads && isAtRest();
    }

    /** Call after a tick, with whether the node itself waits for nothing in this replica. */
    public void ticked(boolean nodeIsCalm) {
        calm = nodeIsCalm && replica.isCalm();
    }

    /** Whether a tick would find nothing to do, unless the node has had news of its peers or the directory. */
    public boolean isAtRest() {
        if (!calm) {
            return false;
        }
        for (Progress progress : progresses) {
            if (!progress.isAtRest()) {
                return false;
            }
        }
        boolean committed = committedIndex == lastIndex();
        return leads
                ? committed
                : (committed || host.now() - commitSeenAt < host.timing().stagger())
                        && host.peers().leads(leader, shard);
    }

    void settle() {
        steady = replica.isSettled();
    }

    public boolean isSteady() {
        return steady;
    }
}
