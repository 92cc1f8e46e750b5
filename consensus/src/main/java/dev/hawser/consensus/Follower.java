package dev.hawser.consensus;

import dev.hawser.consensus.Chain.Reign;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Batch;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.Tip;
import dev.hawser.protocol.quorum.Standing;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes entries from the term's leader, and asks for what is missing. Its {@link Watch} acts when there is none. */
final class Follower implements Role {
    /** An uncommitted tail this long is worth a checkpoint, without waiting for the acks ahead of it to match. */
    private static final int LONG_TAIL = 2048;
    private static final int COPIED_TAIL = 8;

    private final Replica replica;
    private final Host host;
    private final Chain chain;
    final Watch watch;

    /** How far this log is known to match the leader's, while it does not yet reach the leader's term. */
    private long agreed;
    private boolean resendAsked;
    private long proofAskedAt;
    private long commitSeen = -1;
    private long commitSeenAt;
    private long remindedAt;

    Follower(Replica replica, @Nullable Campaign campaign) {
        this.replica = replica;
        host = replica.host;
        chain = replica.chain;
        remindedAt = host.now();
        watch = new Watch(replica, campaign);
    }

    @Nullable
    Rejection onAppend(Peer from, Message.Append append) {
        List<Run> runs = append.runs();
        if (runs.getFirst().first().index() > chain.lastIndex() + 1) {
            askResend(agreed());
            return null;
        }
        int known = 0;
        while (known < runs.size() && chain.holds(runs.get(known).last().position())) {
            known++;
        }
        List<Run> fresh = runs.subList(known, runs.size());
        Rejection rejection = fresh.isEmpty() ? null : check(from, fresh);
        if (rejection != null) {
            return rejection;
        }
        watch.heardLeader();
        if (fresh.isEmpty()) {
            replica.ackSoon();
        } else if (!takesEntries() && fresh.stream().anyMatch(run -> run.first().body() instanceof Batch)) {
            return null;
        }
        boolean free = fresh.isEmpty() || TailBudget.isFree(chain, fresh);
        if (!free && !hasRoom()) {
            return null;
        }
        agreed = Math.max(agreed, runs.getLast().last().index());
        for (Run run : fresh) {
            replica.append(run);
            if (!free) {
                replica.charge(from.node(), run);
            }
        }
        if (chain.lastIndex() - Math.max(chain.committedIndex(), proofAskedAt) > LONG_TAIL) {
            askProof();
        }
        return null;
    }

    /** A swamped node leaves for later what the other members can commit without it. */
    private boolean takesEntries() {
        return DiskSpace.takesEntries(replica) && !(host.isSwamped()
                && replica.quorum().isMajority(node -> node != host.self() && host.peers().keepsUp(node)));
    }

    /** Without room the way on is a commit, which frees some. */
    private boolean hasRoom() {
        boolean room = host.tails().hasRoom(replica, replica.leader());
        if (!room && proofAskedAt < chain.lastIndex()) {
            askProof();
        }
        return room;
    }

    private @Nullable Rejection check(Peer from, List<Run> runs) {
        Entry first = runs.getFirst().first();
        Position before = chain.position(first.index() - 1);
        if (before == null || !first.follows(before)) {
            askResend(agreed() < first.index() - 1 ? agreed() : chain.committedIndex());
            return Rejection.BROKEN_CHAIN;
        }
        if (first.index() <= chain.lastIndex()) {
            Rejection conflict = checkReplacement(from, runs);
            if (conflict != null) {
                return conflict;
            }
        }
        Reign reign = chain.reignAt(before.index());
        for (Run run : runs) {
            if (run.first().term() == replica.term() && run.seal().node() != from.node()) {
                return Rejection.NOT_LEADER;
            }
            Rejection rejection = Succession.check(reign, before, run, host.membership());
            if (rejection != null) {
                return rejection;
            }
            if (run.first().body() instanceof Control control) {
                reign = Reign.of(run.first(), control);
            }
            before = run.last().position();
        }
        return null;
    }

    /** Entries give way only to a chain that reaches a later term than theirs: its election proves them uncommitted. */
    private @Nullable Rejection checkReplacement(Peer from, List<Run> runs) {
        Run run = runs.getFirst();
        long before = run.first().index() - 1;
        for (Entry theirs : run.entries()) {
            Position mine = chain.position(theirs.index());
            if (mine != null && !mine.equals(theirs.position()) && mine.term() == theirs.term()
                    && mine.term() == replica.term() && run.seal().node() == from.node()) {
                Tip tip = chain.tip();
                if (tip != null && tip.seal().signer().rank() < from.keyRank() && chain.canCutAfter(before)) {
                    // A retired key's holder may have fed this replica before it knew. The leader's newer key is not
                    // to blame, and overrules that once the directory shows the retirement.
                    return host.membership().keyFloor(from.node()) > tip.seal().signer().rank()
                            ? null
                            : Rejection.CONFLICT;
                }
                replica.distrust(run.seal());
                if (replica.distrusts(from.node(), from.keyRank())) {
                    watch.dismissLeader();
                }
                replica.observer.equivocated(run, theirs.index());
                return Rejection.EQUIVOCATION;
            }
        }
        if (!chain.canCutAfter(before) || chain.holds(run.first().position())) {
            return Rejection.CONFLICT;
        }
        if (runs.getLast().last().term() <= chain.lastTerm()) {
            askResend(before);
            return Rejection.CONFLICT;
        }
        return null;
    }

    /** The leader asks where this log ends, having sent everything through {@code sent}. */
    void onProbe(long sent) {
        watch.heardLeader();
        // A leader that gets no answer gives up its term, so a replica that must wait for room still acks.
        if (agreed() < sent && host.tails().hasRoom(replica, replica.leader())) {
            askResend(agreed());
        } else {
            replica.ackSoon();
        }
    }

    private long agreed() {
        return chain.lastTerm() == replica.term()
                ? chain.lastIndex()
                : Math.max(agreed, chain.committedIndex());
    }

    private void askResend(long after) {
        if (!resendAsked && takesEntries() && host.tails().hasRoom(replica, replica.leader())) {
            resendAsked = true;
            int leader = replica.leader();
            host.afterSync(() -> {
                resendAsked = false;
                host.send(leader, replica.ack(after, false, 0));
            });
        }
    }

    private void askProof() {
        proofAskedAt = chain.lastIndex();
        host.send(replica.leader(), replica.ack(-1, true, 0));
    }

    @Nullable
    Rejection onResign(Message.Resign resign) {
        watch.leaderResigned(resign.successor());
        return null;
    }

    @Nullable
    Rejection onGrant(Message.Grant grant) {
        watch.onGrant(grant);
        return null;
    }

    @Override
    public void listParts(List<Object> parts) {
        Collections.addAll(parts, this, watch);
    }

    @Override
    public boolean isLed() {
        return watch.isLed();
    }

    @Override
    public boolean tick() {
        long commit = chain.committedIndex();
        boolean atRest = commit == chain.lastIndex();
        if (commit != commitSeen || (atRest && replica.voice().standing() == Standing.SURE)) {
            commitSeen = commit;
            commitSeenAt = host.now();
        } else if (host.now() - commitSeenAt > commitPatience() && isLed()) {
            commitSeenAt = host.now();
            if (atRest) {
                // A late ack from this node's last boot may have told the leader that there is nothing to do.
                host.send(replica.leader(), replica.ack(-1, false, 0));
            } else {
                // Acks were lost, or only the leader can be reached.
                replica.broadcast(new Message.Probe(replica.shard, 0));
                askProof();
            }
        }
        if (replica.voice().standing() != Standing.SURE && host.now() - remindedAt > host.timing().patience()) {
            // A late ack from this node's last boot can leave the leader thinking that all is well here.
            remindedAt = host.now();
            replica.ackSoon();
        }
        return watch.tick();
    }

    /** Old entries bring no acks. Thousands of replicas may be copying them, and none answers anybody yet. */
    private long commitPatience() {
        boolean copying = chain.lastIndex() - chain.committedIndex() >= COPIED_TAIL
                && replica.voice().standing() != Standing.SURE;
        return copying ? host.timing().patience() : host.resendAfter();
    }
}
