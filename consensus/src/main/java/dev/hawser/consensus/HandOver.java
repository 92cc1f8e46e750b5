package dev.hawser.consensus;

import dev.hawser.protocol.quorum.Configuration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Carries out a leader's transfer to another member. The node decides when and to whom. The leader takes no proposals
 * until all that it has proposed is committed and at the successor, so no outcome is unknown and that log can win.
 */
public final class HandOver {
    private static final int MAX_DOUBLINGS = 4;
    private static final int USUAL_COMMITS = 4;

    private final Replica replica;
    private final Leader leader;
    private final Host host;
    /** Of the election, or the last attempt. */
    private long triedAt;
    private boolean urgent;
    private long allowance;
    /** Of the wait. A move cannot end without this hand-over, however long the acks take. */
    private int doublings;

    HandOver(Replica replica, Leader leader) {
        this.replica = replica;
        this.leader = leader;
        host = replica.host;
        triedAt = host.now();
    }

    /** Null unless the replica leads, takes proposals, and has no change of configuration in flight. */
    public static @Nullable HandOver of(Replica replica) {
        return replica.role() instanceof Leader leader && leader.takesProposals()
                && replica.log.configurationIsCommitted() ? leader.handOver : null;
    }

    /**
     * Whether a member is fit to take over, and the shard has been still for long enough.
     *
     * @param mustGo whether this node should not be leading. Otherwise the transfer has to be nearly free: the member
     *     gets entries as they are sealed, so that the shard does not wait for its turn in a catch-up.
     */
    public boolean isOpenTo(int node, boolean mustGo) {
        Progress progress = leader.progress(node);
        if (progress == null || !progress.isFit() || !progress.isNear()) {
            return false;
        }
        long still = host.now() - triedAt;
        return mustGo
                ? still >= host.timing().failure()
                : still >= host.timing().patience() && progress.isStreaming()
                        && (!ConfChangeSchedule.isMoving(replica) || waitsForACopy());
    }

    /** The next step of such a move is far off, and the next leader goes on with the copy from where it is. */
    private boolean waitsForACopy() {
        return Arrays.stream(replica.members().others).mapToObj(leader::progress)
                .anyMatch(progress -> progress != null && progress.isLearner() && progress.matched() > 0
                        && !progress.isNear());
    }

    /** With {@code insist}, the leader resigns even if what is in flight does not commit soon. */
    public void start(int successor, boolean insist) {
        start(successor, insist, 0);
    }

    /** The same where even the successor's commits take {@code usualNanos}, so that "soon" must be longer. */
    public void start(int successor, boolean insist, long usualNanos) {
        allowance = Math.min(USUAL_COMMITS * usualNanos, host.timing().patience());
        triedAt = host.now();
        urgent = insist;
        leader.startHandOver(successor);
    }

    /** Call at each tick while it waits for the successor. */
    void tick(int successor) {
        // A leader that is behind learns late of its own commits, and by giving up would keep the load that holds it back.
        boolean behind = !urgent && !host.peers().keepsUp(host.self()) && host.peers().keepsUp(successor);
        if (host.now() - triedAt - allowance <= Math.max(behind ? 2 * host.timing().failure() : 0,
                host.timing().retry() << doublings)) {
            return;
        }
        if (urgent) {
            // A leader whose vote is needed would refuse it to a shorter log, and be elected again.
            if (replica.isMajority(node -> node != host.self() && host.peers().healthy(node))
                    || host.now() - triedAt > 2 * host.timing().patience()) {
                leader.resign(successor);
            }
            return;
        }
        Configuration configuration = replica.log.configuration();
        if (configuration.joint() && !configuration.incoming().contains(host.self())) {
            doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
            triedAt = host.now();
        }
        leader.giveUpHandOver();
    }
}
