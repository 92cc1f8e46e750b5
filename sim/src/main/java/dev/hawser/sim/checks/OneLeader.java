package dev.hawser.sim.checks;

import dev.hawser.consensus.Replica;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Words;
import dev.hawser.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Raft's own rules: one leader a term, who holds all earlier commits; one entry for each term and index; one vote. */
final class OneLeader extends Check {
    private record Term(int shard, long term) {}

    private record Place(Term term, long index) {}

    private record Voter(Term term, Boot boot, long incarnationId) {}

    private final Map<Term, Boot> leaders = new HashMap<>();
    private final Map<Place, History.Fact> entries = new HashMap<>();
    private final Map<Voter, Ballot> votes = new HashMap<>();
    /** For each committed entry, the term of the replica that committed it first. */
    private final Map<History.Fact, Long> committedIn = new HashMap<>();

    OneLeader(World world) {
        super(world, "one leader");
    }

    @Override
    public void sent(Boot from, int to, Message message) {
        if (message instanceof Message.VoteResponse voteResponse && !voteResponse.ballot().preVote()) {
            Ballot ballot = voteResponse.ballot();
            Ballot earlier = votes.put(new Voter(new Term(voteResponse.shard(), ballot.term()), from,
                    voteResponse.vote().incarnation().incarnationId()), ballot);
            require(earlier == null || earlier.equals(ballot), () -> from + " votes twice: " + Words.of(voteResponse));
            HardState saved = from.store().shadow(voteResponse.shard()).syncedHardState;
            require(saved.term() > ballot.term() || (saved.term() == ballot.term() && saved.votedFor() == to)
                    || !isCurrent(from, voteResponse),
                    () -> from + " sends a vote that it has not synced: " + Words.of(voteResponse));
            world.reach(Landmark.VOTE, from);
        }
    }

    /** False if the replica that voted has since been dropped, and its record with it. */
    private static boolean isCurrent(Boot from, Message.VoteResponse voteResponse) {
        Replica replica = from.engine().replica(voteResponse.shard());
        return replica != null
                && replica.incarnation().incarnationId() == voteResponse.vote().incarnation().incarnationId();
    }

    @Override
    public void made(History.Fact fact) {
        Term term = new Term(fact.entry.shard(), fact.entry.term());
        History.Fact other = entries.put(new Place(term, fact.entry.index()), fact);
        require(other == null, () -> "both " + other + " and " + fact + " are signed");
        Boot leader = leaders.putIfAbsent(term, fact.maker);
        require(leader == null || leader.equals(fact.maker),
                () -> leader + " and " + fact.maker + " both lead " + term);
        if (leader == null) {
            requireComplete(fact);
            world.reach(fact.configuration.joint() ? Landmark.JOINT_ELECTION : Landmark.ELECTION, fact.maker);
        }
    }

    private void requireComplete(History.Fact opening) {
        List<History.Fact> held = opening.maker.store().shadow(opening.entry.shard()).log;
        for (History.Fact fact : history.log(opening.entry.shard()).reversed()) {
            if (committedIn.getOrDefault(fact, 0L) < opening.entry.term()) {
                require(held.size() >= fact.entry.index() && held.get((int) fact.entry.index() - 1).equals(fact),
                        () -> opening.maker + " opens term " + opening.entry.term() + " without " + fact);
                return;
            }
        }
    }

    @Override
    public void committed(Boot boot, History.Fact fact) {
        committedIn.put(fact, Objects.requireNonNull(boot.engine().replica(fact.entry.shard())).term());
    }
}
