package dev.hawser.consensus;

import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.quorum.ElectionCertificate;

/**
 * Every change of a replica's role. It starts as a follower, and only a proof changes its term.
 *
 * <pre>
 * Event             From      To                         Term and vote
 * learnedOfTerm     any       follower                   the proof's term; a vote cast in it stands
 * wonPreVotes       follower  follower that asks votes   the next term, and its own vote
 * wonVotes          follower  leader                     unchanged
 * withdrew          any       follower                   unchanged
 * </pre>
 */
final class Roles {
    private Roles() {}

    /** Of a later term, or of who leads this one. */
    static void learnedOfTerm(Replica replica, ElectionCertificate proof) {
        replica.adopt(proof, proof.ballot().term() == replica.term() ? replica.hardState().votedFor() : 0);
        replica.become(new Follower(replica, null));
    }

    static void wonPreVotes(Replica replica, ElectionCertificate proof, Candidate campaign) {
        Invariant.check(!replica.leads() && proof.ballot().preVote(), "a follower's pre-votes begin a term");
        replica.adopt(proof, replica.host.self());
        replica.become(new Follower(replica, campaign));
    }

    static void wonVotes(Replica replica, ElectionCertificate proof) {
        Invariant.check(!replica.leads() && !proof.ballot().preVote(), "a follower's votes make it the leader");
        replica.adopt(proof, replica.host.self());
        Leader leader = new Leader(replica, proof);
        replica.become(leader);
        leader.announce();
    }

    /** It has resigned, lost entries to damage, started from a base, or been closed. */
    static void withdrew(Replica replica) {
        replica.become(new Follower(replica, null));
    }
}
