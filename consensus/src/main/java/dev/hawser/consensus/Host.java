package dev.hawser.consensus;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.protocol.trust.Membership;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The node around a replica. Everything is called on the event loop, callbacks included, and nothing blocks. */
public interface Host {
    int self();

    /** The rank of the key that {@link #seal} uses. It never falls. */
    long keyRank();

    Membership membership();

    Peers peers();

    Timing timing();

    /** Nanoseconds on a monotonic clock. It drives timers; no safety rule reads it. */
    long now();

    /** How long to wait for an answer before asking again. Longer while nodes are congested, as asking adds load. */
    long resendAfter();

    long random();

    /** Sends with the next flush. Messages to one node keep their order, and may be lost. */
    void send(int node, Message message);

    /** Seals a statement with the next flush's one signature. */
    void seal(Hash statement, Consumer<Seal> then);

    /** Asks for one call of {@link Replica#flush()} at the start of the next flush. */
    void flushSoon(Replica replica);

    /** Stores a sealed batch, dropping the shard's entries from its first index on. */
    void append(SealedBatch batch);

    /** Stores a run at the end of its shard's log. Of a long tail, the store may keep only the runs' ends in memory. */
    void append(Run run);

    /** The index itself, unless committing it takes a run that the store has spilled: then the index before that run. */
    long committableNow(int shard, long index);

    /** Has the store read back the shard's first few spilled runs, and then says whether it could. */
    void readBack(int shard, Consumer<Boolean> then);

    /** Stores some entries of a block, each at the end of its shard's log. */
    void append(Block block, BitSet entries, BlockSeal seal);

    /** Tells the store that everything through this index, the end of a sealed batch, is committed. */
    void commit(int shard, long index);

    Blocks blocks();

    /** Whether the cluster is below level 4, so that a peer may still take a term from its clock. */
    boolean peersMayLeap();

    /** Whether the cluster has reached level 4, from which a shard may have {@link LostMembers}. */
    boolean mayLoseMembers();

    /** False for a restarted replica while the archive has, or may have, more than its log. */
    boolean mayGoOnFrom(Replica replica);

    /** Another member stands, with a log that this replica holds whole, and by this version of the directory. */
    void standsOnPartOf(Replica replica, long directoryVersion);

    /** Whether a new shard must take no entry yet, since the directory could not tell rebuilt members that it has begun. */
    boolean awaitsRecord(int shard);

    /** {@link Configuration#hasFewVoters}, by the cluster's setting. */
    boolean areFew(Configuration configuration);

    /** Whether this node has listened, as long as this replica needs, for a sign that its disk is old, and has heard none. */
    boolean hasListened(Replica replica);

    /** Whether there is disk space for entries. */
    boolean canAppend();

    /** Whether a full disk could take more entries, and still leave the room that the directory and elections need. */
    boolean hasSpareRoom();

    /** Whether writes are piling up here, so that the shards which this node leads would soon stall. */
    boolean isSwamped();

    TailBudget tails();

    void save(int shard, HardState hardState);

    /** Runs the task once everything appended or saved so far is durable. */
    void afterSync(Runnable task);

    /** The position of a stored entry, or null if it cannot be read. */
    @Nullable
    LogPosition storedPosition(int shard, long index);

    /** The last index that the store has given up for the archive's copy, or 0. */
    long trimmed(int shard);

    /** Tells a member that lacks trimmed entries of a base to start from. It may come to nothing, or to a {@link Backlog#send}. */
    void offerBase(Backlog backlog);

    /** Whether a move may go on without the archived entries that only its leaving members keep. If not, ask again. */
    boolean mayGiveUpCopies(int shard);

    /** Calls {@link Backlog#send} once, when its turn has come. */
    void catchUp(Backlog backlog);

    /** A shard that this node leads has stopped committing. It is said on each tick, for as long as that lasts. */
    void stalled(int shard, Supplier<String> details);

    /** A backlog that is waiting may have become more urgent, or less. */
    void reconsider(Backlog backlog);

    Elections elections();

    /**
     * Whether a leader may start an unhurried configuration change now. These are rationed, so that
     * thousands of shards do not do so together and hold up appends.
     */
    boolean mayStartBackgroundChange();

    /** The same for copying a healthy shard to new members, which costs far more, and so waits for the time to do it in. */
    boolean mayStartCopy();
}
