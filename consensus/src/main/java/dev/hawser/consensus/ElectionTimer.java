package dev.hawser.consensus;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.wire.WireReader;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the term's leader is still at work, and when to stand in its place. Members stand in turn, but each
 * notices the leader's end at its own time, so none of this counts on the turns: journal/split-votes.md.
 */
final class ElectionTimer {
    private static final int MAX_BACKOFF_STEPS = 3;
    private static final int MAX_TERM_BACKOFF_STEPS = 5;
    private static final int MAX_INTERRUPTION_STEPS = 8;

    private record Deferred(Message.VoteRequest voteRequest, long at) {}

    private final Replica replica;
    private final Host host;
    private final long beganAt;

    private @Nullable Candidate campaign;
    private boolean dismissed;
    private boolean resigned;
    private long resignedAt;
    private boolean namedSuccessor;
    private boolean led;
    /** Whether {@code standAt} is set: there is no leader, and an election could be won. */
    private boolean waiting;
    private long standAt;
    private boolean yielded;
    private boolean gaveWay;
    private boolean hurried;
    /** It has turned down a restarted candidate, which stood because it needed none of the silent members. */
    private boolean isNeeded;
    private int failures;
    private int interruptions;
    /** By candidate: pre-vote requests that came just before this replica noticed the leader's end for itself. */
    private @Nullable Map<Integer, Deferred> deferred;
    /** Only while there is no leader. */
    private @Nullable DirectoryBar directoryBar;

    ElectionTimer(Replica replica, @Nullable Candidate campaign) {
        this.replica = replica;
        this.campaign = campaign;
        host = replica.host;
        beganAt = host.now();
        replica.row.heardAt = beganAt;
        if (replica.term() > 0) {
            // An election may be under way, and its winner not yet in anyone's heartbeat.
            long wait = Math.max(host.timing().failure(), round());
            holdUntil(host.now() + withJitter(wait) + Math.max(0, host.resendAfter() - wait));
        }
    }

    boolean isLed() {
        int leader = replica.leader();
        Peers peers = host.peers();
        // A leader whose heartbeats still claim the shard long after it resigned did not mean it.
        if (resigned && (host.now() - resignedAt < host.timing().patience() || !peers.leads(leader, replica.shard))) {
            return false;
        }
        // A slow leader's resignation waits behind its entries, so those are no sign that it still leads.
        long signAt = peers.isSlow(leader) ? beganAt : replica.row.heardAt;
        return leader != 0 && leader != host.self() && !dismissed && peers.healthy(leader)
                && (host.now() - signAt < host.timing().failure() || peers.leads(leader, replica.shard));
    }

    /**
     * Whether it backs no candidate. A candidate has waited its whole time, so a voter needs only half of that to agree.
     * Otherwise an election would wait for the slowest of a majority to notice.
     */
    boolean standsByLeader() {
        return (isLed() && !host.peers().isLate(replica.leader())) || awaitsLeader();
    }

    /** Whether the leader may be as well as ever, since this node could hear nobody. */
    private boolean awaitsLeader() {
        return host.peers().wasCutOff() && replica.leader() != 0 && replica.leader() != host.self() && !resigned
                && !dismissed;
    }

    void heardLeader() {
        replica.row.heardAt = host.now();
        if (campaign != null) {
            // A dead leader's last frames can come after the news of its death. Those who backed this replica are waiting.
            campaign = null;
            failures--;
            holdUntil(host.now()
                    + (host.timing().shortStagger() << Math.min(interruptions++, MAX_INTERRUPTION_STEPS)) / 2);
        }
        // A key that is distrusted is not heard, so the leader has been given a new one.
        dismissed = false;
    }

    /** Whether {@link #heardLeader} would only note the time. */
    boolean isSettled() {
        return campaign == null && !dismissed;
    }

    void dismissLeader() {
        dismissed = true;
        replica.row.stir();
    }

    boolean hasResigned() {
        return resigned;
    }

    void leaderResigned(int successor) {
        resigned = true;
        resignedAt = host.now();
        namedSuccessor = successor == host.self();
        noteLed(false);
        if (namedSuccessor) {
            stand();
        } else if (successor != 0) {
            holdUntil(host.now() + host.timing().retry() + rank() * host.timing().stagger());
        }
    }

    void defer(Message.VoteRequest voteRequest) {
        if (deferred == null) {
            deferred = new TreeMap<>();
        }
        deferred.put(voteRequest.ballot().candidate(), new Deferred(voteRequest, host.now()));
    }

    DirectoryBar directoryBar() {
        if (directoryBar == null) {
            directoryBar = new DirectoryBar(replica);
        }
        return directoryBar;
    }

    /** Gives a candidate that this replica has backed time to win, once, so that a hopeless one cannot starve it. */
    void backed(Ballot ballot) {
        if (!gaveWay && campaign != null && campaign.givesWayTo(ballot)) {
            gaveWay = true;
            campaign = null;
            // Were it to stand again too soon, the pre-votes on their way would have it begin the term beside that rival.
            holdAtLeast(Math.max(round(), host.resendAfter()) + rank() * stagger());
        }
        if (!yielded) {
            yielded = true;
            holdAtLeast(host.timing().retry() + rank() * stagger());
        }
    }

    /** Each term without a leader doubles this wait, so a round of votes fits in it however slow the nodes are. */
    private long round() {
        return host.timing().retry() << Math.clamp(replica.term() - replica.log.last().term(), 0,
                MAX_TERM_BACKOFF_STEPS);
    }

    void turnedDown(Message.VoteRequest voteRequest) {
        // Only a candidate that does not count gives its directory's version.
        isNeeded |= host.mayLoseMembers() && voteRequest.directoryVersion() != WireReader.MAX_NUMBER;
        hurry();
    }

    /** The candidate that this replica would wait for may not win: its log is older than this one's, or it is down. */
    private void hurry() {
        if (!hurried && !yielded && failures == 0) {
            hurried = true;
            long time = host.now() + rank() * host.timing().shortStagger();
            holdUntil(waiting && time - standAt > 0 ? standAt : time);
        }
    }

    void onVoteRefusal(int voter, int votedFor) {
        if (campaign != null) {
            campaign.refused(voter, votedFor);
        }
    }

    void onVoteResponse(Message.VoteResponse voteResponse) {
        if (campaign != null) {
            campaign.count(voteResponse.ballot(), voteResponse.vote(), voteResponse.lost());
        }
    }

    boolean runs(Candidate running) {
        return running.equals(campaign);
    }

    boolean tick() {
        noteLed(isLed());
        if (led) {
            return false;
        }
        if (awaitsLeader() || !Eligibility.couldWin(replica, isNeeded)) {
            waiting = false;
            return false;
        }
        if (!waiting) {
            holdUntil(host.now() + rank() * stagger());
        }
        ElectionCertificate proof = replica.hardState().proof();
        if (proof != null && proof.ballot().preVote() && !host.peers().healthy(proof.ballot().candidate())) {
            hurry();
        }
        boolean deadlocked = campaign != null && campaign.isDeadlocked();
        if ((deadlocked || host.now() - standAt >= 0)
                && host.elections().mayStand(replica.shard, deadlocked || hurried || rank() == 0)) {
            stand();
        }
        if (!deadlocked) {
            // In a failover hundreds wait together, and looking at each every few milliseconds took half of a core.
            replica.row.dozeUntil(host.now() + Math.min(standAt - host.now(), 2 * host.timing().stagger()));
        }
        return failures < MAX_BACKOFF_STEPS;
    }

    private void noteLed(boolean now) {
        if (now) {
            campaign = null;
            waiting = false;
            yielded = false;
            gaveWay = false;
            hurried = false;
            isNeeded = false;
            failures = 0;
            interruptions = 0;
            directoryBar = null;
        }
        if (now != led) {
            led = now;
            replica.observer.changed();
        }
        Map<Integer, Deferred> requests = deferred;
        if (requests != null && !standsByLeader()) {
            deferred = null;
            requests.values().stream().filter(each -> host.now() - each.at < host.timing().retry())
                    .forEach(each -> Voter.onVoteRequest(replica, each.voteRequest));
        }
    }

    private void stand() {
        if (!Eligibility.mayStand(replica) || replica.unsyncedVotes > 0) {
            return;
        }
        long wait = host.timing().retry() << Math.min(failures++, MAX_BACKOFF_STEPS);
        holdUntil(host.now() + withJitter(wait));
        if (campaign == null || !campaign.canGoOn()) {
            campaign = new Candidate(replica);
        }
        replica.row.stir();
        campaign.start();
    }

    Elections.Cause cause() {
        int leader = replica.leader();
        if (resigned) {
            return namedSuccessor ? Elections.Cause.HAND_OVER : Elections.Cause.RESIGNED;
        } else if (leader == 0) {
            return Elections.Cause.NO_WINNER;
        } else if (dismissed) {
            return Elections.Cause.DISTRUSTED;
        }
        return host.peers().healthy(leader) ? Elections.Cause.NOT_LEADING : Elections.Cause.DOWN;
    }

    private boolean isRecovered() {
        return replica.incarnation().recoveryStatus().compareTo(RecoveryStatus.VOUCHED) >= 0;
    }

    /** Successors stand in turn, so that votes do not split. A former leader is waited for only after a restart. */
    private int rank() {
        return host.elections().rank(replica, isRecovered() ? replica.leader() : 0);
    }

    private void holdUntil(long time) {
        waiting = true;
        standAt = time;
    }

    private void holdAtLeast(long nanos) {
        long time = host.now() + nanos;
        holdUntil(waiting && standAt - time > 0 ? standAt : time);
    }

    /** Without a majority that counts, everyone must vote, which after a restart is slow, so the gaps are wider. */
    private long stagger() {
        return isRecovered() ? host.timing().stagger() : host.timing().failure();
    }

    private long withJitter(long wait) {
        return wait + Math.floorMod(host.random(), wait);
    }
}
