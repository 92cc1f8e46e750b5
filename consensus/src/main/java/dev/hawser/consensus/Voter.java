package dev.hawser.consensus;

import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.ToldLoss;
import dev.hawser.protocol.quorum.Vote;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers candidates. The gate has already checked a candidate's last position and the proof behind its term. */
final class Voter {
    private Voter() {}

    static @Nullable Rejection onVoteRequest(Replica replica, Message.VoteRequest voteRequest) {
        Ballot ballot = voteRequest.ballot();
        // A node that has left a shard and come back has deleted what it promised to the generations before.
        if (ballot.electorate().generation() < replica.host.membership().settledGeneration(replica.shard)) {
            return Rejection.NOT_MEMBER;
        }
        if (!ballot.history().equals(replica.history())) {
            return Rejection.OTHER_HISTORY;
        }
        ElectionCertificate headTerm = voteRequest.headTerm();
        if (!Eligibility.holdsTheChoice(ballot.history(),
                headTerm == null ? RecoveryRecord.NONE : headTerm.ballot().history(), ballot.last())) {
            return Rejection.UNPROVEN_POSITION;
        }
        long claimedTerm = ballot.preVote() ? ballot.term() - 1 : ballot.term();
        if (claimedTerm > voteRequest.provenTerm() && !Terms.mayLeapTo(replica, ballot)) {
            return Rejection.UNPROVEN_TERM;
        }
        if (claimedTerm < replica.term()) {
            return Terms.refuse(replica, ballot.candidate(), claimedTerm);
        }
        ElectionCertificate basis = voteRequest.basis() != null ? voteRequest.basis() : voteRequest.headTerm();
        Rejection rejection = basis == null ? null : Terms.learn(replica, basis);
        if (rejection != null || !(replica.role() instanceof Follower follower)) {
            return rejection;
        }
        Host host = replica.host;
        Incarnation incarnation = replica.incarnationState().voiceFor(ballot);
        List<ToldLoss> lost = replica.lostMembers.inForce();
        Consumer<Vote> grant = vote -> host.send(ballot.candidate(),
                new Message.VoteResponse(replica.shard, ballot, vote, lost));
        if (!ballot.preVote()) {
            // Never twice, even for the same node: it may have restarted from an old disk and forgotten that it won.
            if (replica.hardState().votedFor() == 0 && replica.leader() == 0 && isUpToDate(voteRequest, replica.log)) {
                replica.save(
                        replica.hardState().withVote(replica.hardState().proof(), ballot.candidate()));
                replica.unsyncedVotes++;
                host.afterSync(() -> {
                    replica.unsyncedVotes--;
                    sign(replica, ballot, incarnation, grant);
                });
            } else if (replica.leader() == 0 && replica.hardState().votedFor() != ballot.candidate()) {
                host.send(ballot.candidate(),
                        new Message.VoteRefusal(replica.shard, ballot.term(), replica.hardState().votedFor()));
            }
        } else if (Eligibility.isWitness(replica, ballot)) {
            if (!Eligibility.witnessObjects(replica, ballot)) {
                sign(replica, ballot, incarnation, grant);
            }
        } else if (follower.electionTimer.standsByLeader() || Eligibility.withholdsVote(replica)
                || replica.unsyncedVotes > 0) {
            follower.electionTimer.defer(voteRequest);
        } else if (isUpToDate(voteRequest, replica.log) && follower.electionTimer.directoryBar().isMetBy(voteRequest)) {
            follower.electionTimer.backed(ballot);
            sign(replica, ballot, incarnation, grant);
        } else if (follower.isLed()) {
            follower.electionTimer.defer(voteRequest);
        } else {
            follower.electionTimer.turnedDown(voteRequest);
            if (ballot.last().index() > 0 && replica.log.holds(ballot.last())) {
                host.standsOnPartOf(replica, voteRequest.directoryVersion());
            }
        }
        return null;
    }

    /**
     * A leader never goes back to an older key, so within a term a later key means a later entry. Length alone would let
     * a retired key make a member that had not heard of it look the most up to date.
     */
    private static boolean isUpToDate(Message.VoteRequest voteRequest, RaftLog log) {
        LogPosition last = voteRequest.ballot().last();
        SignedHead theirs = voteRequest.tip();
        Seal mine = log.tipSealer();
        int byKey = theirs == null || mine == null || last.term() != log.lastTerm()
                || theirs.seal().node() != mine.node()
                        ? 0
                        : Long.compare(theirs.seal().signer().rank(), mine.signer().rank());
        return byKey == 0 ? last.isAtLeast(log.last()) : byKey > 0;
    }

    static void sign(Replica replica, Ballot ballot, Incarnation incarnation, Consumer<Vote> then) {
        replica.host.seal(ballot.digest(replica.host.membership().cluster(), incarnation),
                seal -> then.accept(new Vote(incarnation, seal)));
    }
}
