package dev.hawser.consensus;

import dev.hawser.protocol.quorum.Incarnation;
import org.jspecify.annotations.Nullable;

/** Decides when a leader must go at once: it has lost its quorum, or it is down and a majority is not. */
final class StepDown {
    private final Replica replica;
    private final Leader leader;
    private final Host host;
    private final long electedAt;
    private long quorateAt;

    StepDown(Replica replica, Leader leader) {
        this.replica = replica;
        this.leader = leader;
        host = replica.host;
        electedAt = host.now();
        quorateAt = electedAt;
    }

    boolean isOver() {
        boolean lostMajority = !hasQuorum();
        Peers peers = host.peers();
        boolean over = lostMajority || (!peers.healthy(host.self()) && replica.quorum().isMajority(peers::healthy));
        if (over) {
            host.elections().resigned(replica.shard, lostMajority);
        }
        return over;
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
        boolean hopeful = (quorum.isEveryone(peers::reachable) && !leader.passOver.wouldHelpANewTerm())
                || host.now() - electedAt < host.timing().patience();
        return host.now() - quorateAt < (hopeful ? host.timing().patience() * 4 : host.timing().failure());
    }

    private @Nullable Incarnation reachableIncarnation(int node) {
        Progress progress = leader.progress(node);
        return progress == null ? replica.incarnation() : host.peers().reachable(node) ? progress.incarnation() : null;
    }
}
