package dev.hawser.consensus;

import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import org.jspecify.annotations.Nullable;

/**
 * How the members learn that their leader has given up its term. A voter backs nobody while it thinks the leader at work,
 * and one that the successor needs may be far from that leader. So the successor brings the resignation with it.
 */
final class Resignations {
    private Resignations() {}

    static void send(Replica replica, int successor) {
        Host host = replica.host;
        Message.Resign resign = new Message.Resign(replica.shard, replica.term(), successor);
        if (successor == 0 || !host.elections().sealsResignations()) {
            replica.broadcast(resign);
        } else {
            host.seal(resign.digest(host.membership().cluster()),
                    seal -> replica
                            .broadcast(new Message.SealedResign(resign.shard(), resign.term(), successor, seal)));
        }
    }

    static @Nullable Rejection onSealed(Replica replica, int from, Message.SealedResign resign) {
        int leader = resign.seal().node();
        if (resign.term() != replica.term()) {
            return Terms.refuse(replica, from, resign.term());
        } else if (leader != replica.leader()) {
            return Rejection.NOT_LEADER;
        } else if (replica.distrusts(leader, resign.seal().signer().rank())) {
            return Rejection.EQUIVOCATION;
        }
        // Only once, or a successor could keep the others from standing by showing it again and again.
        if (leader != replica.host.self() && replica.role() instanceof Follower follower
                && !follower.electionTimer.hasResigned()) {
            follower.electionTimer.leaderResigned(resign.successor());
            if (resign.successor() == replica.host.self()) {
                // In the same frame as the vote request, and after it, since that proves the term to a voter that is behind.
                replica.broadcast(resign);
            }
        }
        return null;
    }
}
