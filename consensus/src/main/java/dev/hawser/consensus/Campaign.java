package dev.hawser.consensus;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.Standing;
import dev.hawser.protocol.quorum.TermProof;
import dev.hawser.protocol.quorum.Vote;
import dev.hawser.wire.WireReader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One attempt to become leader: pre-votes, which change nobody's term, and then votes. */
final class Campaign {
    private final Replica replica;
    private final Host host;
    private final Map<Integer, Vote> votes = new TreeMap<>();
    private Ballot ballot;

    Campaign(Replica replica) {
        this.replica = replica;
        host = replica.host;
        ballot = preBallot();
    }

    private Ballot preBallot() {
        return new Ballot(replica.shard, replica.term() + 1, false, host.self(), replica.voice().nonce(),
                replica.chain.last(), replica.chain.roster().electorate());
    }

    /** Whether this is still asking for pre-votes as a new campaign would, so that those on their way can count. */
    boolean canGoOn() {
        return ballot.equals(preBallot());
    }

    void start() {
        canvass(replica.term() > ballot.last().term() ? replica.promise().proof() : null);
        voteForSelf();
    }

    void count(Ballot voted, Vote vote) {
        if (!voted.equals(ballot) || !(replica.role() instanceof Follower follower && follower.watch.runs(this))) {
            return;
        }
        votes.put(vote.seal().node(), vote);
        List<Vote> electing = replica.quorum().electing(votes.values(), host.peers());
        if (electing == null) {
            return;
        }
        TermProof proof = new TermProof(ballot, electing);
        replica.adopt(proof, host.self());
        if (ballot.binding()) {
            Leader leader = new Leader(replica, proof);
            replica.become(leader);
            leader.announce();
        } else {
            ballot = ballot.asBinding();
            votes.clear();
            replica.become(new Follower(replica, this));
            canvass(proof);
            host.afterSync(this::voteForSelf);
        }
    }

    private void canvass(@Nullable TermProof basis) {
        Control newest = replica.chain.reign().control();
        Roster roster = replica.chain.roster();
        Message canvass = new Message.Canvass(replica.shard, ballot, replica.chain.tip(),
                newest == null ? null : newest.proof(), basis,
                replica.voice().standing() == Standing.SURE ? WireReader.MAX_NUMBER : host.membership().version());
        for (Roster.Member member : roster.members()) {
            if (member.node() != host.self() && roster.isVoter(member.node())) {
                host.send(member.node(), canvass);
            }
        }
    }

    private void voteForSelf() {
        Ballot voted = ballot;
        Voter.sign(replica, voted, replica.voice(), vote -> count(voted, vote));
    }
}
