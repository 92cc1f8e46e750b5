package dev.hawser.consensus;

import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Promise;
import dev.hawser.protocol.quorum.TermProof;
import dev.hawser.protocol.quorum.Voice;
import dev.hawser.protocol.quorum.Vote;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers candidates. The gate has already checked a candidate's last position and the proof behind its term. */
final class Voter {
    private Voter() {}

    static @Nullable Rejection onCanvass(Replica replica, Message.Canvass canvass) {
        Ballot ballot = canvass.ballot();
        // A node that has left a shard and come back has deleted what it promised to the generations before.
        if (ballot.electorate().generation() < replica.host.membership().settledGeneration(replica.shard)) {
            return Rejection.NOT_MEMBER;
        }
        long provenTerm = ballot.binding() ? ballot.term() : ballot.term() - 1;
        if (provenTerm < replica.term()) {
            return Terms.refuse(replica, ballot.candidate(), provenTerm);
        }
        TermProof basis = canvass.basis() != null ? canvass.basis() : canvass.tipTerm();
        Rejection rejection = basis == null ? null : Terms.learn(replica, basis);
        if (rejection != null || !(replica.role() instanceof Follower follower) || !deserves(replica, canvass)) {
            return rejection;
        }
        Host host = replica.host;
        Voice voice = replica.voice();
        Consumer<Vote> grant = vote -> host.send(ballot.candidate(), new Message.Grant(replica.shard, ballot, vote));
        if (ballot.binding()) {
            // Never twice, even for the same node: it may have restarted from an old disk and forgotten that it won.
            if (replica.promise().votedFor() == 0 && replica.leader() == 0) {
                replica.save(new Promise(replica.promise().proof(), ballot.candidate(), replica.promise().blank()));
                host.afterSync(() -> sign(replica, ballot, voice, grant));
            }
        } else if (follower.isLed()) {
            follower.watch.defer(canvass);
        } else {
            follower.watch.backed();
            sign(replica, ballot, voice, grant);
        }
        return null;
    }

    /** An unsure winner names the directory version that all must reach, so it must not know less than a voter. */
    private static boolean deserves(Replica replica, Message.Canvass canvass) {
        return canvass.ballot().last().isAtLeast(replica.chain.last())
                && (canvass.ballot().binding() || canvass.directoryVersion() >= replica.host.membership().version());
    }

    static void sign(Replica replica, Ballot ballot, Voice voice, Consumer<Vote> then) {
        replica.host.seal(ballot.digest(replica.host.membership().cluster(), voice),
                seal -> then.accept(new Vote(voice, seal)));
    }
}
