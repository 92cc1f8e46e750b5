package dev.hawser.consensus;

import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.Incarnation;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Decides when a leader goes: at once if it has lost its quorum, or by a hand-over if another would lead better. */
final class StepDown {
    private final Replica replica;
    private final Leader leader;
    private final Host host;
    private final long electedAt;
    private long quorateAt;
    private long handOverAt;

    StepDown(Replica replica, Leader leader) {
        this.replica = replica;
        this.leader = leader;
        host = replica.host;
        electedAt = host.now();
        quorateAt = electedAt;
        handOverAt = electedAt;
    }

    boolean isOver() {
        return !hasQuorum() || isOutdone(host.peers()::healthy);
    }

    /** Check-quorum. A restarted member still counts if everyone is here, since admitting it will then commit. */
    private boolean hasQuorum() {
        Peers peers = host.peers();
        Quorum quorum = replica.quorum();
        if (!quorum.isMajority(peers::reachable)) {
            return false;
        }
        if (quorum.confirms(this::reachableIncarnation, peers)) {
            quorateAt = host.now();
        }
        boolean hopeful = quorum.isEveryone(peers::reachable) || host.now() - electedAt < host.timing().patience();
        return host.now() - quorateAt < (hopeful ? host.timing().patience() * 4 : host.timing().failure());
    }

    private @Nullable Incarnation reachableIncarnation(int node) {
        Progress progress = leader.progress(node);
        return progress == null ? replica.incarnation() : host.peers().reachable(node) ? progress.incarnation() : null;
    }

    private boolean isOutdone(IntPredicate fit) {
        return !fit.test(host.self()) && replica.quorum().isMajority(fit);
    }

    /**
     * Leadership returns to the preferred member when that one is fit, and leaves one that is slow, moving out or
     * unable to serve. A leader with nobody better to go to stays.
     *
     * @param successor the member that a hand-over is already waiting for, or 0
     */
    void considerHandOver(int successor) {
        boolean slow = isOutdone(host.peers()::prompt) || cannotServe();
        if (successor == 0) {
            int chosen = chooseSuccessor(slow);
            if (chosen != 0 && host.mayStartBackgroundChange()) {
                handOverAt = host.now();
                leader.startHandOver(chosen);
            }
        } else if (host.now() - handOverAt > host.timing().retry()) {
            if (slow) {
                leader.resign(successor);
            } else {
                leader.giveUpHandOver();
            }
        }
    }

    /** Without disk space on a majority, another leader would do no better, and its election would use some. */
    private boolean cannotServe() {
        Peers peers = host.peers();
        return peers.healthy(host.self()) && !peers.serving(host.self()) && !DiskSpace.isExhausted(replica);
    }

    /** Returns 0 to stay. */
    private int chooseSuccessor(boolean slow) {
        Configuration configuration = replica.log.configuration();
        List<Integer> preferred = LeaderOrder.of(replica.shard,
                configuration.joint() ? configuration.incoming() : configuration.voters(), host.peers());
        if ((preferred.getFirst() == host.self() && !slow) || !leader.isReady()
                || !replica.log.configurationIsCommitted()) {
            return 0;
        }
        boolean leaving = slow || !preferred.contains(host.self());
        if (host.now() - handOverAt < (leaving ? host.timing().failure() : host.timing().patience())
                || (ConfChangeSchedule.isMoving(replica) && !leaving)) {
            return 0;
        }
        Peers peers = host.peers();
        if (!leaving && !canTakeOverAtOnce(preferred.getFirst())) {
            return 0;
        }
        int chosen = firstFit(leaving ? preferred : preferred.subList(0, 1), peers::prompt);
        if (chosen != 0 || !leaving) {
            return chosen;
        }
        if (!preferred.contains(host.self()) && preferred.stream().noneMatch(peers::prompt)) {
            return firstFit(preferred, _ -> true);
        }
        return cannotServe() ? firstFit(preferred, peers::serving) : 0;
    }

    /**
     * A node that has just come back is catching up, perhaps on cold code. The work of leading would swamp it, and the
     * shard's appends would wait for its turn in the catch-up.
     */
    private boolean canTakeOverAtOnce(int node) {
        Peers peers = host.peers();
        Progress progress = leader.progress(node);
        return progress != null && progress.isStreaming() && peers.keepsUp(node) && peers.hasTimeToSpare(node)
                && !peers.probePending(node);
    }

    private int firstFit(List<Integer> nodes, IntPredicate wanted) {
        for (int node : nodes) {
            Progress progress = leader.progress(node);
            if (progress != null && progress.isFit() && wanted.test(node)) {
                return node;
            }
        }
        return 0;
    }
}
