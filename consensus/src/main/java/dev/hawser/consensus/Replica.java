package dev.hawser.consensus;

import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.gate.Verified;
import dev.hawser.peer.message.Message;
import dev.hawser.peer.message.Message.Ack;
import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Batch;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.Tip;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.Promise;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.Standing;
import dev.hawser.protocol.quorum.TermProof;
import dev.hawser.protocol.quorum.Voice;
import dev.hawser.protocol.quorum.Vouch;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in one shard: Raft in which no number is taken on trust. It does no I/O and has no clock, thread or
 * random source of its own. This class holds the term and the commit. Messages come in through {@link Inbox}, and the
 * seat and the roles do the rest.
 */
public final class Replica {
    final int shard;
    final Host host;
    final Observer observer;
    final Chain chain;

    private final Seat seat;
    private Promise promise;
    private long term;
    private Role role;
    private Tally tally;
    private int leader;
    /** Made when needed, so that most commits have nothing to look at here. */
    private @Nullable Checkpoints checkpoints;
    private @Nullable ReadRounds reads;
    /** The key, and all older ones of that node, caught signing two entries for one place. */
    private @Nullable Peer distrusted;
    private boolean flushAsked;
    private boolean ackOwed;
    /** Whether some of the tail is charged to the node's {@link TailBudget}. */
    private boolean charged;
    private boolean closed;

    /** {@code nonce} names this incarnation, and must never have been used for this shard on this node. */
    public Replica(int shard, Host host, Observer observer, SavedReplica saved, long nonce) {
        this.shard = shard;
        this.host = host;
        this.observer = observer;
        chain = new Chain(shard, host, saved);
        promise = Terms.recover(saved.promise(), chain);
        term = promise.term();
        seat = new Seat(this, nonce);
        leader = promise.leader();
        tally = new Tally(chain, host.peers());
        role = new Follower(this, null);
    }

    /** Acts on a peer's message, or returns why not, having changed nothing. */
    public @Nullable Rejection receive(Verified verified) {
        return Inbox.receive(this, verified);
    }

    void adopt(TermProof proof, int votedFor) {
        if (proof.ballot().term() > term) {
            term = proof.ballot().term();
            tally = new Tally(chain, host.peers());
        }
        save(new Promise(proof, votedFor, promise.blank()));
    }

    void save(Promise changed) {
        promise = changed;
        leader = changed.leader();
        host.save(shard, changed);
    }

    void become(Role next) {
        role = next;
        observer.changed();
    }

    /** Adds a checked run to the log. */
    void append(Run run) {
        // A seat that was only in the entries being replaced was never another's to take.
        Chain.Reign before = chain.reignAt(run.first().index() - 1);
        boolean replaces = run.first().index() <= chain.lastIndex();
        if (replaces) {
            refundAfter(run.first().index() - 1);
        }
        chain.append(run);
        store(run);
        if (replaces || run.first().body() instanceof Control) {
            tally = replaces ? new Tally(chain, host.peers()) : tally.reseated();
            seat.rosterChanged(before.roster());
        }
        tally.catchUp();
        deriveCommit();
    }

    /** Charges a run that was just appended to the node that sent it. */
    void charge(int sender, Run run) {
        if (run.last().index() > chain.committedIndex()) {
            charged = true;
            host.tails().charge(shard, sender, run);
        }
    }

    /** Refunds what has committed, and what lies after this index. */
    private void refundAfter(long index) {
        if (charged) {
            charged = host.tails().keepOnly(shard, chain.committedIndex(), index);
        }
    }

    private void store(Run run) {
        host.append(run);
        host.afterSync(shard, new Stored(this, chain.lastIndex(), chain.cuts()));
    }

    private record Stored(Replica replica, long index, int cuts) implements Runnable {
        @Override
        public void run() {
            if (replica.chain.markSynced(index, cuts)) {
                replica.synced();
            }
        }
    }

    /**
     * Gives up an uncommitted tail that the disk has damaged, and with it the standing to count in a majority.
     *
     * @param tip of the entry at {@code index}, which ends a run
     */
    public void loseEntriesAfter(long index, @Nullable Tip tip) {
        if (index < chain.last().index() && chain.canCutAfter(index)) {
            become(new Follower(this, null));
            chain.loseAfter(index, tip);
            refundAfter(index);
            tally = new Tally(chain, host.peers());
            save(promise.withBlank(true));
            seat.startOver();
        }
    }

    void synced() {
        if (closed) {
            return;
        }
        ackSoon();
        countOwnAck();
        reviewWaiting();
    }

    private void countOwnAck() {
        if (chain.synced().term() == term) {
            tally.matched(host.self(), chain.synced().index(), voice());
            deriveCommit();
        }
    }

    void deriveCommit() {
        commit(tally.committable());
    }

    void commit(long index) {
        if (chain.commit(index)) {
            refundAfter(chain.lastIndex());
            observer.committed(chain.committedIndex());
            reviewWaiting();
            if (role instanceof Leader leading) {
                leading.onCommit();
            }
        }
    }

    private void reviewWaiting() {
        seat.review();
        if (reads != null) {
            reads.review();
        }
        if (checkpoints != null) {
            checkpoints.answerDeferred();
        }
    }

    Checkpoints checkpoints() {
        if (checkpoints == null) {
            checkpoints = new Checkpoints(this);
        }
        return checkpoints;
    }

    void voiceChanged() {
        ackSoon();
        countOwnAck();
        observer.changed();
    }

    /** Applies an operator's checked statement about this boot, never seen before. Returns whether it applied. */
    public boolean vouch(Vouch vouch) {
        return seat.vouch(vouch);
    }

    /** Tells every member, with the next flush, how far this replica has synced. */
    void ackSoon() {
        ackOwed = true;
        flushSoon();
    }

    void flushSoon() {
        if (!flushAsked) {
            flushAsked = true;
            host.flushSoon(this);
        }
    }

    /** Adds the objects that an entry or an ack touches, so that a host can load them into the cache beforehand. */
    public void listParts(List<Object> parts) {
        Collections.addAll(parts, this, seat, seat.voice());
        chain.listParts(parts);
        tally.listParts(parts);
        role.listParts(parts);
    }

    /** Says all that has gathered since the last flush. */
    public void flush() {
        if (closed) {
            return;
        }
        flushAsked = false;
        if (role instanceof Leader leading) {
            leading.flush();
        }
        if (reads != null) {
            reads.flush();
        }
        if (ackOwed) {
            ackOwed = false;
            Ack ack = ack(-1, false, 0);
            broadcast(ack);
            // A replica far behind has yet to read the roster that names its leader.
            if (leader != 0 && !tally.isMember(leader)) {
                host.send(leader, ack);
            }
        }
    }

    Ack ack(long resendAfter, boolean wantsProof, long echo) {
        return new Ack(shard, term, chain.synced(), seat.offered(), resendAfter, wantsProof, echo);
    }

    void broadcast(Message message) {
        for (int i = 0; i < tally.members(); i++) {
            if (tally.member(i) != host.self()) {
                host.send(tally.member(i), message);
            }
        }
    }

    /** Runs the timers, and returns whether they need to run again soon. */
    public boolean tick() {
        chain.tick();
        seat.review();
        if (reads != null) {
            reads.tick();
        }
        if (checkpoints != null) {
            checkpoints.tick();
            checkpoints = checkpoints.isIdle() ? null : checkpoints;
        }
        return role.tick();
    }

    /** Ends this replica. Syncs, seals and reads that are still under way for it then change nothing. */
    public void close() {
        closed = true;
        refundAfter(0);
        role = new Follower(this, null);
        checkpoints().abandon();
    }

    boolean isClosed() {
        return closed;
    }

    /** Whether {@link #propose} may be called: this replica leads, and has committed all that came before its term. */
    public boolean takesProposals() {
        return role instanceof Leader leading && leading.takesProposals();
    }

    /** Gives a batch its place. It is committed only if {@link Chain#holds} that position once the commit passes it. */
    public Position propose(Batch batch) {
        Invariant.check(takesProposals(), "only a ready leader proposes");
        return ((Leader) role).propose(batch);
    }

    /** Runs the task once this replica has committed everything committed anywhere before this call, or never. */
    public void whenFresh(Runnable task) {
        if (reads == null) {
            reads = new ReadRounds(this);
        }
        reads.add(task);
    }

    /** Gathers a checkpoint on a position that is committed here. The result is null if no majority signed in time. */
    public void checkpoint(Position position, Consumer<@Nullable Checkpoint> then) {
        checkpoints().gather(position, then);
    }

    /** The same, but with the seal of every healthy member. Running the result makes a majority enough. */
    public Runnable checkpointByAll(Position position, Consumer<@Nullable Checkpoint> then) {
        return checkpoints().gatherFromAll(position, then);
    }

    void distrust(Seal seal) {
        distrusted = new Peer(seal.node(), seal.signer().rank());
    }

    boolean distrusts(int node, long keyRank) {
        return distrusted != null && distrusted.node() == node && keyRank <= distrusted.keyRank();
    }

    /** The proven leader of the current term, which may since have died, or 0. */
    public int leader() {
        return leader;
    }

    public boolean leads() {
        return role instanceof Leader;
    }

    /** Whether {@link #leader()} seems to be at work. */
    public boolean isLed() {
        return role.isLed();
    }

    /** Whether this replica may answer clients: it is sure, and not on its way out of the shard. */
    public boolean answers() {
        Roster roster = chain.committedRoster();
        return voice().standing() == Standing.SURE
                && (!roster.joint() || roster.incoming().contains(host.self()) || leads());
    }

    public int shard() {
        return shard;
    }

    /** Whether enough members can be reached for the shard to have a leader on this side of any partition. */
    public boolean reachesMajority() {
        return isMajority(host.peers()::reachable);
    }

    public boolean isMajority(IntPredicate nodes) {
        return quorum().isMajority(nodes);
    }

    public long term() {
        return term;
    }

    public Voice voice() {
        return seat.voice();
    }

    public Chain chain() {
        return chain;
    }

    public Promise promise() {
        return promise;
    }

    Role role() {
        return role;
    }

    Tally tally() {
        return tally;
    }

    @Nullable
    ReadRounds reads() {
        return reads;
    }

    Quorum quorum() {
        return tally.quorum();
    }
}
