package dev.hawser.consensus;

import dev.hawser.api.KeyRank;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.trust.Membership;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The one place that decides who may stand, and whose pre-votes it needs besides a {@link Quorum}, which decides who counts.
 *
 * <p>An election by everyone takes for granted that some voter's disk is current. Where the voters are {@linkplain Host#areFew
 * few}, each may be an old copy from before the shard grew, or have missed that. So a voter that does not count first listens
 * for news of the directory, and a candidate then needs a pre-vote from each node of every generation that has been ordered
 * since: its <i>witnesses</i>. A vouch takes the place of both.
 */
public final class Eligibility {
    private Eligibility() {}

    /** A voter whose key the log has retired could win, and then seal nothing that the others accept. */
    static boolean mayStand(Replica replica) {
        Host host = replica.host;
        Configuration configuration = replica.electors();
        return !isOutdated(replica) && configuration.isVoter(host.self()) && !isListening(replica)
                && host.keyRank() >= Objects.requireNonNull(configuration.member(host.self())).keyFloor();
    }

    /**
     * Whether it may stand, and enough of those whose votes it needs are in reach.
     *
     * @param othersMayBeTold whether its voters may have been told that the silent members are lost
     */
    static boolean couldWin(Replica replica, boolean othersMayBeTold) {
        Host host = replica.host;
        Peers peers = host.peers();
        Quorum quorum = replica.electionQuorum();
        return mayStand(replica) && peers.healthy(host.self()) && quorum.isMajority(peers::healthy)
                && (!mayBeOld(replica) || replica.lostMembers.isEveryoneLeft(peers::reachable)
                        || othersMayBeTold || anyIsVouchedFor(replica))
                && witnesses(replica).stream().allMatch(peers::reachable)
                && (opensHistory(replica) || host.mayGoOnFrom(replica));
    }

    /**
     * Whether the shard cannot go on from this log, which lacks its last move or the position that its recovery chose. Only the
     * chosen log may be from before a move. Nor can it go on from one with a move that the directory lacks.
     */
    public static boolean isOutdated(Replica replica) {
        return !holdsTheChoice(replica.history(), replica.log.history(), replica.log.last())
                || (replica.isSuperseded() && !opensHistory(replica))
                || replica.log.configuration().target() > replica.host.membership().orderedGeneration(replica.shard);
    }

    /** Whether a log that ends with an entry of {@code madeIn} has all that a history began with. */
    static boolean holdsTheChoice(RecoveryRecord history, RecoveryRecord madeIn, LogPosition last) {
        return madeIn.equals(history) || (!history.equals(RecoveryRecord.NONE) && last.equals(history.from()));
    }

    private static boolean opensHistory(Replica replica) {
        return !replica.log.history().equals(replica.history());
    }

    /** Their votes may then elect this replica, and none but it if its log is the best. */
    static boolean anyIsVouchedFor(Replica replica) {
        return replica.electors().members().stream()
                .anyMatch(member -> replica.host.peers().isVouchedFor(member.node()));
    }

    private static boolean mayBeOld(Replica replica) {
        return replica.incarnation().recoveryStatus().compareTo(RecoveryStatus.VOUCHED) < 0;
    }

    private static boolean needsWitnesses(Replica replica) {
        return mayBeOld(replica) && replica.host.areFew(replica.electors());
    }

    /** Whether the replica may not stand yet, since its node is still listening. */
    public static boolean isListening(Replica replica) {
        return mayBeOld(replica) && !replica.host.hasListened(replica);
    }

    /** Whether it may give no pre-vote yet either. A member that missed the growth has nothing of its own to wait for. */
    static boolean withholdsVote(Replica replica) {
        return needsWitnesses(replica) && isListening(replica);
    }

    /** The nodes, besides the voters, whose pre-votes the replica needs. */
    public static List<Integer> witnesses(Replica replica) {
        if (!needsWitnesses(replica)) {
            return List.of();
        }
        Membership membership = replica.host.membership();
        Configuration configuration = replica.electors();
        return IntStream.rangeClosed(configuration.generation() + 1, membership.orderedGeneration(replica.shard))
                .boxed().flatMap(later -> Objects.requireNonNull(membership.voters(replica.shard, later)).stream())
                .distinct()
                .filter(node -> !configuration.isVoter(node) && membership.keyFloor(node) != KeyRank.NONE_VALID)
                .toList();
    }

    /** Whether the replica has no vote in this ballot, and is asked as a witness. */
    static boolean isWitness(Replica replica, Ballot ballot) {
        Membership membership = replica.host.membership();
        return ballot.preVote() && IntStream.of(ballot.electorate().generation(), ballot.electorate().next())
                .mapToObj(generation -> Objects.requireNonNull(membership.voters(replica.shard, generation)))
                .noneMatch(voters -> voters.contains(replica.host.self()));
    }

    /** A learner may have entries that its leader never synced, so a longer log is no objection unless it has later voters. */
    static boolean witnessObjects(Replica replica, Ballot ballot) {
        return replica.log.configuration().electorate().next() > ballot.electorate().next()
                && !ballot.last().isAtLeast(replica.log.last());
    }
}
