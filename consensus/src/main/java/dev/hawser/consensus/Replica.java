package dev.hawser.consensus;

import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.gate.Verified;
import dev.hawser.peer.message.Message;
import dev.hawser.peer.message.Message.Ack;
import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.Vouch;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in one shard: Raft in which no number is taken on trust. It does no I/O and has no clock, thread or
 * random source of its own. Its {@link Row} holds the term and the commit, and serves blocks. Other messages come in through
 * {@link Inbox}, and the {@link IncarnationState} and the roles do the rest.
 */
public final class Replica {
    final int shard;
    final Host host;
    final Observer observer;
    final Row row;
    final RaftLog log;
    final LostMembers lostMembers;
    /** While a vote waits for the disk it gives no pre-vote and does not stand, since a term that needs its next vote would wait too. */
    int unsyncedVotes;

    private final IncarnationState incarnationState;
    private HardState hardState;
    private Role role;
    private AckTracker ackTracker;
    /** Made when needed, so that most commits have nothing to look at here. */
    private @Nullable Checkpoints checkpoints;
    private @Nullable QuorumReads reads;
    private @Nullable SpilledTail spilled;
    private boolean flushAsked;
    private boolean ackOwed;

    /** {@code incarnationId} names this incarnation, and must never have been used for this shard on this node. */
    public Replica(int shard, Host host, Observer observer, SavedReplica saved, long incarnationId) {
        this(shard, host, observer, replica -> new Row(replica, saved.committed()),
                row -> new RaftLog(row, host, saved), saved.hardState(), incarnationId);
    }

    /** Starts a closed replica again on its log, as a restart of the node would. */
    public Replica(Replica closed, Observer observer, HardState hardState, long incarnationId) {
        this(closed.shard, closed.host, observer, replica -> new Row(replica, closed.row),
                row -> new RaftLog(row, closed.log), hardState, incarnationId);
        Invariant.check(closed.isClosed(), "a log has one replica");
        ackOnceStored();
    }

    private Replica(int shard, Host host, Observer observer, Function<Replica, Row> rows, Function<Row, RaftLog> logs,
            HardState saved, long incarnationId) {
        this.shard = shard;
        this.host = host;
        this.observer = observer;
        row = rows.apply(this);
        log = logs.apply(row);
        lostMembers = new LostMembers(this);
        hardState = Terms.recover(saved, log);
        row.term = hardState.term();
        incarnationState = new IncarnationState(this, incarnationId, saved.equals(HardState.FOUNDING));
        row.leader = hardState.leader();
        ackTracker = new AckTracker(log, host.peers());
        row.members = host.blocks().setOf(log.configuration());
        row.anyOf = quorum().anyOf();
        role = new Follower(this, null);
    }

    /** Acts on a peer's message, or returns why not, having changed nothing. */
    public @Nullable Rejection receive(Verified verified) {
        Rejection rejection = Inbox.receive(this, verified);
        if (rejection == null) {
            row.stir();
        }
        return rejection;
    }

    void adopt(ElectionCertificate proof, int votedFor) {
        if (proof.ballot().term() > row.term) {
            row.term = proof.ballot().term();
            ackTracker = new AckTracker(log, host.peers());
        }
        save(hardState.withVote(proof, votedFor));
        incarnationState.learnedOfTerm(proof.ballot());
    }

    void save(HardState changed) {
        hardState = changed;
        row.leader = changed.leader();
        host.save(shard, changed);
    }

    /** For {@link Roles}, as is {@link #adopt}. */
    void become(Role next) {
        role = next;
        row.leads = next instanceof Leader;
        row.takesProposals = false;
        row.progresses = Row.NOBODY;
        row.stir();
        observer.changed();
    }

    /** Adds a checked batch to the log. */
    void append(SealedBatch batch) {
        // A seat that was only in the entries being replaced was never another's to take.
        RaftLog.ActiveConfiguration before = log.activeConfigurationAt(batch.first().index() - 1);
        boolean replaces = batch.first().index() <= log.lastIndex();
        if (replaces) {
            row.refundAfter(batch.first().index() - 1);
        }
        log.append(batch);
        host.append(batch);
        ackOnceStored();
        if (replaces || batch.first().body() instanceof ControlEntry) {
            ackTracker = replaces ? new AckTracker(log, host.peers()) : ackTracker.reseated();
            configurationChanged();
            incarnationState.configurationChanged(before.configuration());
        }
        ackTracker.catchUp();
        deriveCommit();
    }

    private void configurationChanged() {
        row.members = host.blocks().setOf(log.configuration());
        row.anyOf = quorum().anyOf();
        noteSeat();
    }

    private void noteSeat() {
        Incarnation incarnation = incarnation();
        boolean seated = incarnation.recoveryStatus() == RecoveryStatus.RECOVERED
                && Quorum.holdsSeat(ackTracker.seatedIncarnationId(host.self()), incarnation.incarnationId());
        row.seatedId = seated ? incarnation.incarnationId() : 0;
        row.stir();
    }

    /** Adds a checked run to the log's end. */
    void append(Run run) {
        log.append(run);
        host.append(run);
        ackOnceStored();
        ackTracker.catchUp();
        deriveCommit();
    }

    /** See {@link Row#storedFromBlock}. */
    void storedFromBlock() {
        if (ackTracker.catchUp()) {
            deriveCommit();
        }
    }

    /** See {@link Row#onBlockAck}. */
    void onBlockAck(int from, long index) {
        boolean news = index > log.committedIndex();
        long incarnationId = incarnationIdAt(index, from);
        if (incarnationId == 0) {
            return;
        }
        if (role instanceof Leader leading) {
            leading.onRecoveredAck(from, index, incarnationId);
        }
        if (news) {
            countAck(from, index, new Incarnation(incarnationId, RecoveryStatus.RECOVERED));
        }
    }

    /** Every ack of this term ends here, once it is known to name an entry that this replica holds. */
    void countAck(int node, long index, Incarnation incarnation) {
        ackTracker.matched(node, index, incarnation);
        deriveCommit();
    }

    /**
     * The incarnation id that the configuration at an entry seats for a node; 0 if there is none, or that configuration is
     * forgotten.
     */
    private long incarnationIdAt(long index, int node) {
        if (log.configurationIndex() < index) {
            return ackTracker.seatedIncarnationId(node);
        }
        Configuration.Member member = log.committedActive().index() < index
                ? log.activeConfigurationAt(index).configuration().member(node)
                : null;
        return member == null ? 0 : member.incarnationId();
    }

    /** Charges what was just appended, through {@code index}, to the node that sent it. */
    void charge(int sender, long index, long bytes) {
        if (index > log.committedIndex()) {
            row.charged = true;
            host.tails().charge(shard, sender, index, bytes);
        }
    }

    private void ackOnceStored() {
        host.afterSync(new Stored(this, log.lastIndex(), log.cuts()));
    }

    private record Stored(Replica replica, long index, int cuts) implements Runnable {
        @Override
        public void run() {
            if (replica.log.markSynced(index, cuts)) {
                replica.synced();
            }
        }
    }

    /** For {@link LogResets}: the log has lost its tail, or begins anew. */
    void logWasReset() {
        row.refundAfter(log.lastIndex());
        ackTracker = new AckTracker(log, host.peers());
        configurationChanged();
    }

    void forgetSpilled() {
        spilled = null;
    }

    void synced() {
        if (!row.closed) {
            ackSoon();
            countSync();
        }
    }

    void countSync() {
        if (!row.closed) {
            countOwnAck();
            reviewWaiting();
        }
    }

    private void countOwnAck() {
        if (log.syncedIndex() > log.committedIndex() && log.syncedTerm() == row.term) {
            countAck(host.self(), log.syncedIndex(),
                    row.seatedId == 0 ? incarnation() : new Incarnation(row.seatedId, RecoveryStatus.RECOVERED));
        }
    }

    void deriveCommit() {
        commit(ackTracker.committable());
    }

    void commit(long index) {
        if (log.commit(row.hasRuns() ? spilled().limit(index) : index)) {
            row.announceCommit();
            reviewWaiting();
            if (row.leads) {
                ((Leader) role).onCommit();
            }
        }
    }

    private SpilledTail spilled() {
        if (spilled == null) {
            spilled = new SpilledTail(this);
        }
        return spilled;
    }

    void reviewWaiting() {
        if (row.seatedId == 0) {
            incarnationState.review();
        }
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

    void incarnationChanged() {
        noteSeat();
        ackSoon();
        countOwnAck();
        observer.changed();
    }

    /** Applies an operator's checked statement about this boot, never seen before. Returns whether it applied. */
    public boolean vouch(Vouch vouch) {
        return incarnationState.vouch(vouch);
    }

    /** For a replica that the command has just put in a new history, in which it can have lost nothing. */
    public void found() {
        incarnationState.found();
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

    /** Says all that has gathered since the last flush. */
    public void flush() {
        if (row.closed) {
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
            // Nobody else has a use for the ack of a learner that is still copying.
            boolean copying = MemberSet.isCopying(log.configuration(), host.self());
            if (!copying) {
                broadcast(ack);
            }
            // A replica far behind has yet to read the configuration that names its leader.
            if (row.leader != 0 && (copying || !ackTracker.isMember(row.leader))) {
                host.send(row.leader, ack);
            }
        }
    }

    Ack ack(long resendAfter, boolean wantsProof, long echo) {
        return new Ack(shard, row.term, log.synced(), incarnationState.offered(), resendAfter, wantsProof, echo);
    }

    void broadcast(Message message) {
        for (int i = 0; i < ackTracker.members(); i++) {
            if (ackTracker.member(i) != host.self()) {
                host.send(ackTracker.member(i), message);
            }
        }
    }

    /** Runs the timers, and returns whether they need to run again soon. */
    public boolean tick() {
        log.tick();
        lostMembers.forgetEnded();
        incarnationState.review();
        if (reads != null) {
            reads.tick();
        }
        if (checkpoints != null) {
            checkpoints.tick();
            checkpoints = checkpoints.isIdle() ? null : checkpoints;
        }
        if (spilled != null) {
            spilled.resume();
        }
        return role.tick();
    }

    /** Whether its row may be steady: an entry, a sync or a commit would concern nothing outside the row. */
    public boolean isSettled() {
        return !row.closed && row.seatedId != 0 && log.configurationIsCommitted() && !row.hasRuns() && role.isSettled()
                && !ackTracker.hasAhead() && (reads == null || reads.isIdle())
                && (checkpoints == null || !checkpoints.hasDeferred());
    }

    /** Whether it is settled, and none of its timers runs. */
    boolean isCalm() {
        return isSettled() && checkpoints == null && lostMembers.isEmpty() && role.isCalm();
    }

    /** Ends this replica. Syncs, seals and reads that are still under way for it then change nothing. */
    public void close() {
        row.closed = true;
        row.refundAfter(0);
        Roles.withdrew(this);
        checkpoints().abandon();
    }

    boolean isClosed() {
        return row.closed;
    }

    /** See {@link Row#takesProposals()}. */
    public boolean takesProposals() {
        return row.takesProposals;
    }

    /** Has a leader give a ruling its place. Returns null unless its approvals are enough at that place. */
    public @Nullable LogPosition propose(RulingEntry ruling) {
        return role instanceof Leader leading ? leading.propose(ruling) : null;
    }

    /** Has a leader commit the certificate, if it still follows the newest and its signers are still in force. */
    public void certify(ArchiveCertificate certificate) {
        if (role instanceof Leader leading) {
            leading.certify(certificate);
        }
    }

    /** Has a leader write a control entry, if only one that changes nothing, unless it has one from this index on. */
    public void mark(long index) {
        if (role instanceof Leader leading) {
            leading.mark(index);
        }
    }

    /** Runs the task once this replica has committed everything committed anywhere before this call, or never. */
    public void afterQuorumRead(Runnable task) {
        if (reads == null) {
            reads = new QuorumReads(this);
        }
        reads.add(task);
    }

    /** Gathers a checkpoint on a position that is committed here. The result is null if no majority signed in time. */
    public void checkpoint(LogPosition position, Consumer<@Nullable Checkpoint> then) {
        checkpoints().gather(position, log.committedConfiguration().generation(), then);
    }

    /** The same for any position, from the members that the directory names, for a replica that doubts its own log. */
    public void askMajority(LogPosition position, Consumer<@Nullable Checkpoint> then) {
        checkpoints().gather(position, host.membership().settledGeneration(shard), then);
    }

    /** The same, but with the seal of every healthy member. Running the result makes a majority enough. */
    public Runnable checkpointByAll(LogPosition position, Consumer<@Nullable Checkpoint> then) {
        return checkpoints().gatherFromAll(position, then);
    }

    void distrust(Seal seal) {
        row.distrusted = new Peer(seal.node(), seal.signer().rank());
    }

    boolean distrusts(int node, long keyRank) {
        return row.distrusts(node, keyRank);
    }

    /** The proven leader of the current term, which may since have died, or 0. */
    public int leader() {
        return row.leader;
    }

    public boolean leads() {
        return row.leads;
    }

    /** Whether {@link #leader()} seems to be at work. */
    public boolean isLed() {
        return role.isLed();
    }

    /** Whether this replica may answer clients: it is recovered, not superseded, and not on its way out of the shard. */
    public boolean answers() {
        Configuration configuration = log.committedConfiguration();
        return incarnation().recoveryStatus() == RecoveryStatus.RECOVERED && !isSuperseded()
                && (!configuration.joint() || configuration.incoming().contains(host.self()) || leads());
    }

    /** Whether the directory shows that later members than any in this log have taken over. Its quorums then prove nothing. */
    public boolean isSuperseded() {
        return log.configuration().generation() < host.membership().settledGeneration(shard);
    }

    /** Those who would elect this replica. */
    public Configuration electors() {
        return AppendRules.electors(log.configuration(), shard, host.membership().settledGeneration(shard),
                host.membership());
    }

    Quorum electionQuorum() {
        return isSuperseded() ? new Quorum(electors(), List.of()) : quorum();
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

    /** Call when the directory has advanced. */
    public void reviewRecord() {
        if (role instanceof Leader leader && takesProposals() && host.awaitsRecord(shard)) {
            leader.waitForRecord();
        }
    }

    /** Whether it takes its shard for new or newly restored, having had no word of a term. */
    public boolean isFounding() {
        return incarnationState.isFounding();
    }

    public long term() {
        return row.term;
    }

    public Incarnation incarnation() {
        return incarnationState.incarnation();
    }

    public RaftLog log() {
        return log;
    }

    public Row row() {
        return row;
    }

    public HardState hardState() {
        return hardState;
    }

    /** The history that this replica is in. Its log may have yet to reach the first entry of that. */
    public RecoveryRecord history() {
        return hardState.history();
    }

    IncarnationState incarnationState() {
        return incarnationState;
    }

    MemberSet members() {
        return row.members;
    }

    Role role() {
        return role;
    }

    AckTracker ackTracker() {
        return ackTracker;
    }

    @Nullable
    QuorumReads reads() {
        return reads;
    }

    Quorum quorum() {
        return ackTracker.quorum();
    }
}
