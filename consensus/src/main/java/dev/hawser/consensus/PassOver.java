package dev.hawser.consensus;

import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets a term that everyone has elected begin before everyone has caught up. Its first entry needs every voter, since
 * none may count under the old seats afterwards. One that is behind can promise just that: it <i>stands aside</i>. See
 * {@code journal/standing-aside.md} for why that is enough.
 */
final class PassOver {
    private final Replica replica;
    private final Leader leader;
    private final Host host;
    private final List<Integer> electors;
    private final long lastBeforeTerm;
    private final long electedAt;
    /** Until a majority counts, which then commits without anyone's promise. */
    private boolean needed;
    private int askedCount;
    private long askedAt;
    private long unblockedAt;

    PassOver(Replica replica, Leader leader, ElectionCertificate proof) {
        this.replica = replica;
        this.leader = leader;
        host = replica.host;
        electors = proof.votes().stream().map(vote -> vote.seal().node()).toList();
        lastBeforeTerm = proof.ballot().last().index();
        electedAt = host.now();
        unblockedAt = electedAt;
        needed = new Quorum(replica.log.configuration(), proof.lost()).isEveryoneLeft(electors::contains);
    }

    boolean isNeeded() {
        return needed;
    }

    /** It asks only once a majority holds the entry, so that a fence never waits for an entry that nobody has. */
    void review() {
        needed = needed && !replica.quorum().confirms(this::incarnation, host.peers());
        if (!needed || !(replica.log.committed().term() == replica.term()
                || replica.quorum().isMajority(replica.ackTracker()::hasAcked))) {
            return;
        }
        boolean overdue = host.now() - electedAt > host.timing().retry();
        List<Integer> behind = electors.stream().filter(node -> isUncountedAnd(node,
                progress -> progress.matched() <= lastBeforeTerm && (overdue || !progress.isStreaming()))).toList();
        if (behind.size() > askedCount || host.now() - askedAt > host.resendAfter()) {
            askedCount = behind.size();
            askedAt = host.now();
            behind.forEach(node -> host.send(node, new Message.PassOver(replica.shard, replica.term())));
        }
    }

    /**
     * Whether to seat a voter would take a copy here, which the first entry of a new term need not wait for. Nor
     * need this term's, but only the incarnation that it seats can stand aside.
     */
    boolean wouldHelpANewTerm() {
        return !replica.quorum().isEveryone(
                node -> !isUncountedAnd(node, progress -> !progress.isNear() && !(needed && isSeated(node))));
    }

    private boolean isSeated(int node) {
        return replica.log.configuration().seats(node, Objects.requireNonNull(incarnation(node)).incarnationId());
    }

    /**
     * Called on each tick. Members with full disks may be all that could seat one that has restarted, and have no room to
     * catch up. They are asked to give up their seats, after which a new term can pass over them. That term needs everyone.
     */
    void reviewFullMembers() {
        if (!waitsForFullMembers()) {
            unblockedAt = host.now();
        } else if (host.now() - unblockedAt > host.timing().failure()) {
            unblockedAt = host.now();
            replica.log.configuration().members().stream().map(Configuration.Member::node)
                    .filter(node -> isFull(node) && !holdsConfiguration(node))
                    .forEach(node -> host.send(node, new Message.PassOver(replica.shard, replica.term())));
        }
    }

    private boolean waitsForFullMembers() {
        Quorum quorum = replica.quorum();
        return !replica.log.configurationIsCommitted() && replica.lostMembers.isEveryoneLeft(host.peers()::healthy)
                && quorum.isMajority(this::holdsConfiguration)
                && !quorum.confirms(node -> isFull(node) ? null : incarnation(node), host.peers());
    }

    private boolean isFull(int node) {
        return node != host.self() && !DiskSpace.hasRoom(replica, node);
    }

    private boolean holdsConfiguration(int node) {
        Progress progress = leader.progress(node);
        return progress == null ? replica.log.lastTerm() == replica.term() : progress.isNear();
    }

    private boolean isUncountedAnd(int node, Predicate<Progress> behind) {
        Progress progress = leader.progress(node);
        Incarnation incarnation = incarnation(node);
        return progress != null && incarnation != null
                && incarnation.recoveryStatus().compareTo(RecoveryStatus.VOUCHED) < 0 && behind.test(progress);
    }

    private @Nullable Incarnation incarnation(int node) {
        Progress progress = leader.progress(node);
        return progress == null ? replica.incarnation() : progress.incarnation();
    }

    /** At any member. A promise that comes before the entry is dropped, and the leader asks again. */
    static @Nullable Rejection onStandAside(Replica replica, int from, Message.StandAside promise) {
        long term = replica.term();
        if (promise.term() != term) {
            return Terms.refuse(replica, from, promise.term());
        }
        RaftLog log = replica.log;
        if (log.lastTerm() == term && log.committed().term() < term) {
            replica.ackTracker().stoodAside(from, promise.incarnation(), firstIndexOfTerm(log));
            replica.deriveCommit();
        }
        return null;
    }

    /** The term's certificate names the entry before its first. */
    private static long firstIndexOfTerm(RaftLog log) {
        return Objects.requireNonNull(log.activeConfiguration().control()).proof().ballot().last().index() + 1;
    }
}
