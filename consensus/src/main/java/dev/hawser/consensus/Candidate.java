package dev.hawser.consensus;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.LostDisk;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.ToldLoss;
import dev.hawser.protocol.quorum.Vote;
import dev.hawser.wire.WireReader;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One attempt to become leader: pre-votes, which change nobody's term, and then votes. */
final class Candidate {
    private final Replica replica;
    private final Host host;
    private final Map<Integer, Vote> votes = new TreeMap<>();
    /** For each voter that has kept its disk, the members that it has been told are lost. */
    private final Map<Integer, List<ToldLoss>> told = new TreeMap<>();
    /** For each member that has refused its vote, whom it has voted for, or 0. */
    private final Map<Integer, Integer> refusals = new TreeMap<>();
    /** Those whose pre-votes showed that their votes count in no majority. One that is catching up is slow to send it. */
    private final Set<Integer> uncounted = new HashSet<>();
    private Elections.Cause cause = Elections.Cause.NO_WINNER;
    private Ballot ballot;

    Candidate(Replica replica) {
        this.replica = replica;
        host = replica.host;
        ballot = preBallot();
    }

    private Ballot preBallot() {
        return new Ballot(replica.shard, replica.term() + 1, true, host.self(),
                replica.incarnation().incarnationId(),
                replica.log.last(), replica.electors().electorate(), replica.history());
    }

    /** Whether this is still asking for pre-votes as a new campaign would, so that those on their way can count. */
    boolean canGoOn() {
        return ballot.equals(preBallot());
    }

    void start() {
        voteRequest(replica.term() > ballot.last().term() ? replica.hardState().proof() : null);
        voteForSelf();
    }

    void count(Ballot voted, Vote vote, List<ToldLoss> toldLost) {
        if (voted.asBinding().equals(ballot.asBinding()) && !counts(vote)) {
            uncounted.add(vote.seal().node());
        }
        if (!voted.equals(ballot) || !ballot.electorate().equals(replica.electors().electorate())
                || !(replica.role() instanceof Follower follower && follower.electionTimer.runs(this))) {
            return;
        }
        votes.put(vote.seal().node(), vote);
        told.put(vote.seal().node(),
                vote.incarnation().recoveryStatus() == RecoveryStatus.EMPTY ? List.of() : toldLost);
        List<LostDisk> lost = told.values().stream().flatMap(List::stream).map(ToldLoss::node).distinct()
                .filter(node -> replica.electors().isVoter(node) && node != host.self() && !votes.containsKey(node))
                .flatMap(node -> statementOn(node).stream()).toList();
        List<Vote> electing = new Quorum(replica.electors(), lost).electing(votes.values(), host.peers());
        if (electing == null || !votes.keySet().containsAll(witnesses())) {
            return;
        }
        ElectionCertificate proof = new ElectionCertificate(ballot, electing, lost);
        if (ballot.preVote()) {
            // Not before, since a heartbeat can overtake the resignation that names this replica.
            cause = follower.electionTimer.cause();
            host.elections().began(replica.shard, cause, replica.leader());
            ballot = ballot.asBinding();
            votes.clear();
            told.clear();
            Roles.wonPreVotes(replica, proof, this);
            voteRequest(proof);
            host.afterSync(this::voteForSelf);
        } else {
            host.elections().won(cause);
            Roles.wonVotes(replica, proof);
        }
    }

    /**
     * The statement on which to go without a member, if a majority was told: a recovery since would have restarted one of them.
     * A candidate that was not told itself counts only those that it would still hold, had it been handed them.
     */
    private Optional<LostDisk> statementOn(int member) {
        boolean wasTold = replica.lostMembers.nodes().contains(member);
        Map<Integer, LostDisk> byVoter = new TreeMap<>();
        told.forEach((voter, losses) -> losses.stream()
                .filter(each -> each.node() == member && (wasTold || !replica.lostMembers.hasEnded(each)))
                .forEach(each -> byVoter.put(voter, each.statement())));
        return replica.electionQuorum().isMajority(byVoter::containsKey)
                ? byVoter.values().stream().findFirst()
                : Optional.empty();
    }

    /**
     * Whether this has yet to begin its term, and should leave it to a rival whose log is at least as new. Two with the
     * same log have the same configuration, so they agree on which goes on, whatever each thinks of the other's health.
     */
    boolean givesWayTo(Ballot rival) {
        Configuration configuration = replica.electors();
        List<Integer> order = Configuration.nodesOf(configuration.voters(), configuration.incoming());
        return ballot.preVote() && (!rival.last().equals(ballot.last())
                || order.indexOf(rival.candidate()) < order.indexOf(host.self()));
    }

    void refused(int voter, int votedFor) {
        if (!ballot.preVote()) {
            refusals.put(voter, votedFor);
        }
    }

    /** Whether the answers so far show that this term will have no leader: neither this replica, nor a rival. */
    boolean isDeadlocked() {
        if (refusals.isEmpty()) {
            return false;
        }
        Peers peers = host.peers();
        IntPredicate undecided = node -> !votes.containsKey(node) && !refusals.containsKey(node) && peers.healthy(node)
                && !uncounted.contains(node);
        return !replica.electionQuorum().isMajority(undecided.or(this::hasVoteThatCounts))
                && refusals.values().stream().filter(rival -> rival != 0 && peers.healthy(rival)).noneMatch(
                        rival -> replica.electionQuorum()
                                .isMajority(undecided.or(node -> rival.equals(refusals.get(node)))));
    }

    private boolean hasVoteThatCounts(int node) {
        Vote vote = votes.get(node);
        return vote != null && counts(vote);
    }

    private boolean counts(Vote vote) {
        Configuration.Member member = replica.electors().member(vote.seal().node());
        return member != null && Quorum.counts(member, vote.incarnation(), host.peers());
    }

    private void voteRequest(@Nullable ElectionCertificate basis) {
        ControlEntry newest = replica.log.activeConfiguration().control();
        Configuration configuration = replica.electors();
        Message voteRequest = new Message.VoteRequest(replica.shard, ballot, replica.log.tip(),
                newest == null ? null : newest.proof(), basis,
                replica.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED
                        ? WireReader.MAX_NUMBER
                        : host.membership().version());
        for (Configuration.Member member : configuration.members()) {
            if (member.node() != host.self() && configuration.isVoter(member.node())) {
                host.send(member.node(), voteRequest);
            }
        }
        witnesses().forEach(node -> host.send(node, voteRequest));
    }

    private List<Integer> witnesses() {
        return ballot.preVote() ? Eligibility.witnesses(replica) : List.of();
    }

    private void voteForSelf() {
        Ballot voted = ballot;
        Voter.sign(replica, voted, replica.incarnationState().voiceFor(voted),
                vote -> count(voted, vote, replica.lostMembers.inForce()));
    }
}
