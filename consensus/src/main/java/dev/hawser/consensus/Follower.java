package dev.hawser.consensus;

import dev.hawser.consensus.RaftLog.ActiveConfiguration;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes entries from the term's leader, and asks for what is missing. Its {@link ElectionTimer} acts when there is
 * none.
 */
final class Follower implements Role {
    /** An uncommitted tail this long is worth a checkpoint, without waiting for the acks ahead of it to match. */
    private static final int LONG_TAIL = 2048;
    private static final int COPIED_TAIL = 8;

    private final Replica replica;
    private final Host host;
    private final RaftLog log;
    final ElectionTimer electionTimer;

    /** How far this log is known to match the leader's, while it does not yet reach the leader's term. */
    private long agreed;
    private boolean resendAsked;
    /** Whether it has left entries of the leader's for later, and has yet to ask for them. */
    private boolean declined;
    private long proofAskedAt;
    /** All that one turn of the loop takes needs only one question. */
    private long acksAskedAt;
    private long remindedAt;

    Follower(Replica replica, @Nullable Candidate campaign) {
        this.replica = replica;
        host = replica.host;
        log = replica.log;
        remindedAt = host.now();
        replica.row.commitSeen = -1;
        electionTimer = new ElectionTimer(replica, campaign);
    }

    @Nullable
    Rejection onAppend(Peer from, List<SealedBatch> batches) {
        if (batches.getFirst().first().index() > log.lastIndex() + 1) {
            askResend(agreed());
            return null;
        }
        List<SealedBatch> fresh = withoutHeld(batches);
        RunSplit split = fresh.isEmpty() ? null : RunSplit.of(log, batches, fresh);
        Rejection rejection = fresh.isEmpty() ? null : check(from, fresh, split);
        if (rejection != null) {
            return rejection;
        }
        boolean free = fresh.isEmpty() || TailBudget.isFree(log, fresh);
        if (!admits(fresh.stream().anyMatch(batch -> batch.first().body() instanceof EventsBody)
                || (DiskSpace.leavesCertificates(replica) && onlyCertify(fresh)), free)) {
            return null;
        } else if (fresh.isEmpty()) {
            replica.ackSoon();
        }
        if (!fresh.isEmpty() && fresh.getFirst().firstIndex() <= log.lastIndex()
                && fresh.getLast().last().term() <= log.lastTerm()) {
            // One of two histories of a term is forged, and only the leader says which.
            LogResets.stopCounting(replica);
        }
        agreed = Math.max(agreed, batches.getLast().last().index());
        long stillSynced = split == null ? 0 : Math.min(log.syncedIndex(), fresh.getFirst().firstIndex() - 1);
        for (SealedBatch batch : split == null ? fresh : split.batches()) {
            replica.append(batch);
            // Entries that are written again are on the disk throughout, and a fresh read may count on them.
            log.markSynced(stillSynced, log.cuts());
            if (!free) {
                replica.charge(from.node(), batch.last().index(), TailBudget.bytes(batch));
            }
        }
        askProofIfLong();
        if (!fresh.isEmpty() && fresh.getLast().last().body() instanceof EventsBody) {
            askAcks();
        }
        return null;
    }

    /** Whether these change neither the term nor the members, so that only the archive needs them. */
    private boolean onlyCertify(List<SealedBatch> batches) {
        return !batches.isEmpty() && batches.stream()
                .allMatch(batch -> batch.first().body() instanceof ControlEntry control
                        && batch.first().term() == log.lastTerm()
                        && control.configuration().equals(log.configuration()));
    }

    /** The sender may hold in one batch what this replica took one by one, and so start inside what it has. */
    private List<SealedBatch> withoutHeld(List<SealedBatch> batches) {
        int known = 0;
        while (known < batches.size() && has(batches.get(known).end())) {
            known++;
        }
        List<SealedBatch> fresh = batches.subList(known, batches.size());
        if (fresh.isEmpty() || !has(fresh.getFirst().first().position())) {
            return fresh;
        }
        SealedBatch first = fresh.getFirst();
        long held = first.entries().stream().takeWhile(entry -> has(entry.position())).count();
        List<SealedBatch> rest = new ArrayList<>(fresh);
        rest.set(0, first.from(first.firstIndex() + held));
        return rest;
    }

    /** Whatever comes after a trimmed entry must still link to this log. */
    private boolean has(LogPosition position) {
        return log.holds(position) || position.index() < host.trimmed(replica.shard);
    }

    /** The leader's log is known to have this entry, and so does this one. */
    void goOnFrom(long index) {
        agreed = Math.max(agreed, index);
        askResend(agreed());
    }

    /** Takes a run as it is if it goes at the log's end, and otherwise as the batch that it stands for. */
    @Nullable
    Rejection onCopy(Peer from, Run run) {
        if (run.firstIndex() > log.lastIndex() + 1) {
            askResend(agreed());
            return null;
        } else if (!log.isExtendedBy(run.entries(), 0)) {
            return onAppend(from, List.of(run.batch()));
        }
        Rejection rejection = AppendRules.checkSealer(log.activeConfiguration(), run.seal());
        if (rejection != null && !needsNoSealer(run.end())) {
            return rejection;
        }
        if (admits(true, false)) {
            agreed = Math.max(agreed, run.end().index());
            replica.append(run);
            replica.charge(from.node(), log.lastIndex(), TailBudget.RUN_BYTES);
            askProofIfLong();
            askAcks();
        }
        return null;
    }

    /** The others may have acked the newest entries as a block, which means nothing to a replica that missed it. */
    private void askAcks() {
        if (log.lastTerm() == replica.term() && replica.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED
                && log.lastIndex() > log.committedIndex() && acksAskedAt != host.now()) {
            acksAskedAt = host.now();
            replica.broadcast(new Message.Probe(replica.shard, 0));
        }
    }

    /** For an entry that has passed {@link Row#takes}. It costs {@code charge} bytes of the {@link TailBudget}, or none. */
    boolean takes(Peer from, Block block, int entry, BlockSeal seal, long charge) {
        if (!admits(true, charge == 0)) {
            return false;
        }
        replica.row.append(block, entry, seal);
        if (charge != 0) {
            replica.charge(from.node(), block.index(entry), charge);
            askProofIfLong();
        }
        return true;
    }

    /**
     * Whether entries that have passed their checks are added now, however they came. Those that are {@code free} need no
     * room in the {@link TailBudget}.
     */
    private boolean admits(boolean haveEvents, boolean free) {
        electionTimer.heardLeader();
        boolean admitted = (!haveEvents || takesEntries()) && (free || hasRoom());
        declined |= !admitted;
        if (admitted) {
            replica.row.awaitCommit();
        }
        return admitted;
    }

    private void askProofIfLong() {
        if (log.lastIndex() - Math.max(log.committedIndex(), proofAskedAt) > LONG_TAIL) {
            askProof();
        }
    }

    /** A swamped node leaves for later what the other members can commit without it. */
    private boolean takesEntries() {
        return DiskSpace.takesEntries(replica) && !(host.isSwamped()
                && replica.quorum().isMajority(node -> node != host.self() && host.peers().keepsUp(node)));
    }

    /** Whether {@link #takesEntries} holds for every shard. */
    static boolean takesAnyEntries(Host host) {
        return host.canAppend() && !host.isSwamped();
    }

    /** Without room the way on is a commit, which frees some. */
    private boolean hasRoom() {
        commitTheChoiceForRoom();
        boolean room = host.tails().hasRoom(replica, replica.leader());
        if (!room && proofAskedAt < log.lastIndex()) {
            askProof();
        }
        return room;
    }

    /**
     * Founders that are still copying may be the majority, and then nobody can prove a commit to them. But the authority has signed
     * the end of what they copy, and they answer nobody until their chain has reached it.
     */
    private void commitTheChoiceForRoom() {
        RecoveryRecord history = replica.history();
        if (!log.history().equals(history) && history.founders().contains(host.self())
                && !replica.hardState().lostData()
                && !host.tails().hasRoom(replica, replica.leader())) {
            replica.commit(Math.min(agreed(), history.from().index()));
        }
    }

    private @Nullable Rejection check(Peer from, List<SealedBatch> batches, @Nullable RunSplit split) {
        Entry first = batches.getFirst().first();
        LogPosition before = log.position(first.index() - 1);
        if (before == null || !first.follows(before)) {
            askResend(agreed() < first.index() - 1 ? agreed() : log.committedIndex());
            return Rejection.BROKEN_CHAIN;
        }
        if (first.index() <= log.lastIndex()) {
            Rejection conflict = checkReplacement(from, batches, split == null ? before.index() : split.cutAfter());
            conflict = conflict == null && split != null && !needsNoSealer(split.batches().getFirst().end())
                    ? split.checkSealer(log)
                    : conflict;
            if (conflict != null) {
                return conflict;
            }
        }
        ActiveConfiguration activeConfiguration = log.activeConfigurationAt(before.index());
        for (SealedBatch batch : batches) {
            if (batch.first().term() == replica.term() && batch.seal().node() != from.node()) {
                return Rejection.NOT_LEADER;
            }
            Rejection rejection = AppendRules.check(activeConfiguration, before, batch, host.membership());
            if (rejection != null && !needsNoSealer(batch.end())) {
                return rejection;
            }
            if (batch.first().body() instanceof ControlEntry controlEntry) {
                activeConfiguration = ActiveConfiguration.of(batch.first(), controlEntry);
            }
            before = batch.last().position();
        }
        return null;
    }

    /** See {@link LogResets#refill}. */
    private boolean needsNoSealer(LogPosition end) {
        return end.term() < replica.term() && host.membership().hasApplied(replica.shard, end);
    }

    /** Entries give way only to a chain that reaches a later term than theirs: its election proves them uncommitted. */
    private @Nullable Rejection checkReplacement(Peer from, List<SealedBatch> batches, long before) {
        SealedBatch batch = batches.getFirst();
        LogPosition elected = Objects.requireNonNull(replica.hardState().proof()).ballot().last();
        if (batch.firstIndex() <= elected.index() && log.holds(elected)) {
            return Rejection.CONFLICT; // The leader was elected on these very entries.
        }
        for (Entry theirs : batch.entries()) {
            LogPosition mine = log.position(theirs.index());
            if (mine != null && !mine.equals(theirs.position()) && mine.term() == theirs.term()
                    && mine.term() == replica.term() && batch.seal().node() == from.node()) {
                SignedHead signedHead = log.tip();
                if (signedHead != null && signedHead.seal().signer().rank() < from.keyRank()) {
                    // A retired key's holder may have fed this replica before it knew. The leader's newer key is not
                    // to blame, and overrules an uncommitted tail once the directory shows the retirement.
                    return host.membership().keyFloor(from.node()) > signedHead.seal().signer().rank()
                            && cutsAfter(before)
                                    ? null
                                    : Rejection.CONFLICT;
                }
                replica.distrust(batch.seal());
                if (replica.distrusts(from.node(), from.keyRank())) {
                    electionTimer.dismissLeader();
                }
                replica.observer.equivocated(batch, theirs.index());
                return Rejection.EQUIVOCATION;
            }
        }
        if (!cutsAfter(before)) {
            return Rejection.CONFLICT;
        }
        if (batches.getLast().last().term() <= log.lastTerm() && !isForged(batch.first())) {
            askResend(before);
            return Rejection.CONFLICT;
        }
        return null;
    }

    /** A cut inside a run needs that run's entries again, under another seal. */
    private boolean cutsAfter(long index) {
        boolean can = log.canCutAfter(index);
        if (!can && index > log.committedIndex()) {
            askResend(log.beforeRunOf(index));
        }
        return can;
    }

    /**
     * Whether the tail that this entry would replace is a retired key's second history of one term. The true one may go on
     * in that term for longer than any message can hold.
     */
    private boolean isForged(Entry replacement) {
        LogPosition mine = log.position(replacement.index());
        return mine != null && mine.term() == replacement.term() && endsInARetiredKey();
    }

    /** The leader asks where this log ends, having sent everything through {@code sent}. */
    void onProbe(long sent) {
        electionTimer.heardLeader();
        // A leader that gets no answer gives up its term, so a replica that must wait for room still acks.
        if (agreed() < sent && host.tails().hasRoom(replica, replica.leader())) {
            askResend(agreed());
        } else if (log.lastIndex() > Math.max(sent, log.committedIndex()) && endsInARetiredKey()) {
            // The leader may never have made these entries, and would not send its own until its log was as long.
            askResend(log.committedIndex());
        } else {
            replica.ackSoon();
        }
    }

    private boolean endsInARetiredKey() {
        SignedHead tip = log.tip();
        return tip != null && host.membership().isRetired(tip.seal().node(), tip.seal().signer().rank());
    }

    private long agreed() {
        return log.lastTerm() == replica.term()
                ? log.lastIndex()
                : Math.max(agreed, log.committedIndex());
    }

    private void askResend(long after) {
        if (!resendAsked && takesEntries() && host.tails().hasRoom(replica, replica.leader())) {
            resendAsked = true;
            declined = false;
            int leader = replica.leader();
            host.afterSync(() -> {
                resendAsked = false;
                host.send(leader, replica.ack(after, false, 0));
            });
        }
    }

    private void askProof() {
        proofAskedAt = log.lastIndex();
        int leader = replica.leader();
        // The proof covers only what the ack does.
        host.afterSync(() -> host.send(leader, replica.ack(-1, true, 0)));
    }

    @Nullable
    Rejection onResign(Message.Resign resign) {
        electionTimer.leaderResigned(resign.successor());
        return null;
    }

    @Nullable
    Rejection onVoteResponse(Message.VoteResponse voteResponse) {
        electionTimer.onVoteResponse(voteResponse);
        return null;
    }

    @Override
    public boolean isLed() {
        return electionTimer.isLed();
    }

    @Override
    public boolean tick() {
        commitTheChoiceForRoom();
        if (declined && isLed()) {
            // Commits may be waiting for this member, and the leader would not ask for seconds.
            askResend(agreed());
        }
        long commit = log.committedIndex();
        boolean atRest = commit == log.lastIndex();
        if (commit != replica.row.commitSeen
                || (atRest && replica.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED)) {
            replica.row.commitSeen = commit;
            replica.row.commitSeenAt = host.now();
        } else if (host.now() - replica.row.commitSeenAt > commitPatience() && isLed()) {
            replica.row.commitSeenAt = host.now();
            if (atRest) {
                // A late ack from this node's last boot may have told the leader that there is nothing to do.
                host.send(replica.leader(), replica.ack(-1, false, 0));
            } else {
                // Acks were lost, or only the leader can be reached.
                replica.broadcast(new Message.Probe(replica.shard, 0));
                askProof();
            }
        }
        if (replica.incarnation().recoveryStatus() != RecoveryStatus.RECOVERED
                && host.now() - remindedAt > host.timing().patience()) {
            // A late ack from this node's last boot can leave the leader thinking that all is well here.
            remindedAt = host.now();
            replica.ackSoon();
        }
        return electionTimer.tick();
    }

    /** Old entries bring no acks. Thousands of replicas may be copying them, and none answers anybody yet. */
    private long commitPatience() {
        boolean copying = log.lastIndex() - log.committedIndex() >= COPIED_TAIL
                && replica.incarnation().recoveryStatus() != RecoveryStatus.RECOVERED;
        return copying ? host.timing().patience() : host.resendAfter();
    }

    @Override
    public boolean isSettled() {
        return electionTimer.isSettled();
    }

    @Override
    public boolean isCalm() {
        return !declined && !electionTimer.hasResigned() && isLed();
    }
}
