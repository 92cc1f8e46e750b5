package dev.hawser.consensus;

import dev.hawser.protocol.quorum.Configuration;
import java.util.function.IntPredicate;

/**
 * Decides when a leader takes its configuration a step towards the directory's, and reports a move that has finished.
 */
final class ConfChangeSchedule {
    private final Replica replica;
    private final Leader leader;
    private final Host host;
    private final RaftLog log;
    private boolean reviewLater;
    private long plannedAtVersion = -1;
    private long orderSeenAt;
    private long plannedWithKey;
    private long reportedAt;

    ConfChangeSchedule(Replica replica, Leader leader) {
        this.replica = replica;
        this.leader = leader;
        host = replica.host;
        log = replica.log;
        reportedAt = host.now() - host.timing().patience();
    }

    static boolean isMoving(Replica replica) {
        return replica.log.configuration().generation() != replica.host.membership().orderedGeneration(replica.shard);
    }

    /** The configuration to write now, which is the current one if there is nothing to change. */
    Configuration next() {
        ConfChangePlanner planner = new ConfChangePlanner(replica, leader::progress, mayStep());
        Configuration next = planner.next();
        Configuration seated = planner.seated();
        // A copy may wait long for its turn, and neither a key's retirement nor a member's seat waits with it.
        return startsUnhurriedCopy(next) && !seated.equals(log.configuration()) ? seated : next;
    }

    /** Called on each tick. */
    boolean isStepDue() {
        long version = host.membership().changedAt(replica.shard);
        if (version != plannedAtVersion) {
            plannedAtVersion = version;
            orderSeenAt = host.now();
            reviewLater = true;
        }
        if (plannedWithKey != host.keyRank() || !log.configurationIsCommitted() || isMoving(replica)) {
            plannedWithKey = host.keyRank();
            reviewLater = true;
        }
        if (!reviewLater || !mayStep()) {
            return false;
        }
        Configuration next = next();
        reviewLater = !next.equals(log.configuration());
        return reviewLater && (startsUnhurriedCopy(next) ? host.mayStartCopy() : host.mayStartBackgroundChange());
    }

    boolean isIdle() {
        return !reviewLater && !isMoving(replica)
                && log.configuration().generation() == host.membership().settledGeneration(replica.shard);
    }

    private boolean mayStep() {
        return leader.takesProposals() && log.configurationIsCommitted() && orderIsKnown();
    }

    /**
     * A member refuses a configuration whose order it lacks, and with it every later entry. So a step waits for a
     * majority to have stored the order, and briefly for the others. The directory's own members learn orders from its
     * commits, so without that majority a step could block its own publication for good.
     */
    private boolean orderIsKnown() {
        Peers peers = host.peers();
        long version = host.membership().changedAt(replica.shard);
        IntPredicate knows = node -> peers.hasDirectory(node, version);
        return version == plannedAtVersion && replica.quorum().isMajority(knows)
                && (host.now() - orderSeenAt > host.timing().retry()
                        || replica.quorum().isEveryone(node -> knows.test(node) || !peers.healthy(node)));
    }

    private boolean startsUnhurriedCopy(Configuration next) {
        return next.members().size() > log.configuration().members().size() && !isShortOfCopies(replica);
    }

    static boolean isShortOfCopies(Replica replica) {
        return !replica.quorum().isEveryone(replica.host.peers()::healthy);
    }

    void reportSettled() {
        if (log.committedConfiguration().generation() > host.membership().settledGeneration(replica.shard)
                && host.now() - reportedAt >= host.timing().patience() / 2) {
            reportedAt = host.now();
            replica.checkpoint(log.committed(), checkpoint -> {
                if (checkpoint != null) {
                    replica.observer.settled(checkpoint);
                }
            });
        }
    }
}
