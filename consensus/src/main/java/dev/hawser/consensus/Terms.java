package dev.hawser.consensus;

import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.HardState;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How a replica comes to its term: only ever by a proof. */
final class Terms {
    private Terms() {}

    /** The promise to start with. After damage the saved one may be older than the log, which has the better proof. */
    static HardState recover(HardState saved, RaftLog log) {
        ControlEntry newest = log.activeConfiguration().control();
        if (newest == null || log.lastTerm() < saved.term()) {
            return saved;
        }
        return saved.withVote(newest.proof(), log.lastTerm() == saved.term() ? saved.votedFor() : 0);
    }

    /** Moves to a proof's term, or learns who leads this one. */
    static @Nullable Rejection learn(Replica replica, ElectionCertificate proof) {
        Ballot ballot = proof.ballot();
        long term = replica.term();
        if (ballot.term() < term || (ballot.term() == term && (replica.leader() != 0 || ballot.preVote()))) {
            return null;
        }
        // Pre-votes for the next term can be cast before the newest configuration reaches the voters. Those who took
        // them can never come back, so this replica must follow.
        boolean mayBeOlder = ballot.preVote() && ballot.term() == replica.log.committed().term() + 1;
        Rejection rejection = mayBeOlder
                ? null
                : AppendRules.checkElectors(replica.log.committedConfiguration(), proof);
        if (rejection == null) {
            Roles.learnedOfTerm(replica, proof);
        }
        return rejection;
    }

    /** Whether a candidate may ask for its term though it is not the next: see {@link Host#recoveryTerm}. */
    static boolean mayLeapTo(Replica replica, Ballot ballot) {
        Host host = replica.host;
        // The ballot's voters, since an emptied member's own log may name none of them.
        return ballot.term() <= host.lastRecoveryTerm()
                && (replica.isSuperseded() || IntStream.of(ballot.electorate().generation(), ballot.electorate().next())
                        .mapToObj(generation -> Objects
                                .requireNonNull(host.membership().voters(replica.shard, generation)))
                        .flatMap(List::stream).anyMatch(host.peers()::isVouchedFor));
    }

    /** Refuses a message of another term, and shows a sender that is behind the proof that it lacks. */
    static Rejection refuse(Replica replica, int from, long claimedTerm) {
        ElectionCertificate proof = replica.hardState().proof();
        if (claimedTerm > replica.term() || proof == null) {
            return Rejection.UNPROVEN_TERM;
        }
        replica.host.send(from, new Message.AnnounceTerm(replica.shard, 0, proof));
        return Rejection.STALE_TERM;
    }
}
