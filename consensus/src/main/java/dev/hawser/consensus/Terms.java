package dev.hawser.consensus;

import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.HardState;
import org.jspecify.annotations.Nullable;

/** How a replica comes to its term: only ever by a proof. */
final class Terms {
    private static final int LEAP_BITS = 31;

    private Terms() {}

    /** The promise to start with. After damage the saved one may be older than the log, which has the better proof. */
    static HardState recover(HardState saved, RaftLog log) {
        ControlEntry newest = log.activeConfiguration().control();
        if (newest == null || (log.lastTerm() < saved.term() && !log.history().replaces(saved.history().id()))) {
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
        if (!ballot.history().equals(replica.history())) {
            return Rejection.OTHER_HISTORY;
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

    /** After a vouch, a candidate of the release before asks for a term far past the next. It stays within the era. */
    static boolean mayLeapTo(Replica replica, Ballot ballot) {
        return replica.host.peersMayLeap() && ballot.term() >>> LEAP_BITS == replica.term() >>> LEAP_BITS
                && Eligibility.anyIsVouchedFor(replica);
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
