package dev.hawser.consensus;

import dev.hawser.protocol.quorum.Incarnation;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader must go: it has lost its quorum, its generation is over, or it is down and a majority is not. One
 * that hears nobody at all first waits a little, and does nothing meanwhile. That holds up no successor, and a
 * pause of the network then elects nobody.
 */
final class StepDown {
    private final Replica replica;
    private final Leader leader;
    private final Host host;
    private final long electedAt;
    private long quorateAt;
    private boolean waiting;
    private long waitingSince;

    StepDown(Replica replica, Leader leader) {
        this.replica = replica;
        this.leader = leader;
        host = replica.host;
        electedAt = host.now();
        quorateAt = electedAt;
    }

    boolean isOver() {
        if (replica.isSuperseded() && replica.log.lastTerm() < replica.term()) {
            return false; // The next flush writes its members.
        }
        if (waiting == replica.reachesMajority()) {
            waiting = !waiting;
            waitingSince = host.now();
        }
        Peers peers = host.peers();
        boolean lostMajority = waiting
                ? !peers.wasCutOff() || host.now() - waitingSince > host.timing().patience()
                : !hasQuorum();
        boolean over = lostMajority || replica.isSuperseded()
                || (!peers.healthy(host.self()) && replica.quorum().isMajority(peers::healthy));
        if (over) {
            host.elections().resigned(replica.shard, lostMajority);
        }
        return over;
    }

    /** Whether no majority could be reached at the last tick. */
    boolean isWaiting() {
        return waiting;
    }

    /** Whether this turn's tick has found a majority that counts. */
    boolean isQuorate() {
        return quorateAt == host.now();
    }

    /** Check-quorum. A restarted member still counts if everyone is here, since admitting it will then commit. */
    private boolean hasQuorum() {
        Peers peers = host.peers();
        Quorum quorum = replica.quorum();
        if (quorum.confirms(this::reachableIncarnation, peers)) {
            quorateAt = host.now();
        }
        boolean hopeful = (quorum.isEveryoneLeft(peers::reachable) && !leader.passOver.wouldHelpANewTerm())
                || host.now() - electedAt < host.timing().patience();
        return host.now() - quorateAt < (hopeful ? host.timing().patience() * 4 : host.timing().failure());
    }

    private @Nullable Incarnation reachableIncarnation(int node) {
        Progress progress = leader.progress(node);
        return progress == null ? replica.incarnation() : host.peers().reachable(node) ? progress.incarnation() : null;
    }
}
