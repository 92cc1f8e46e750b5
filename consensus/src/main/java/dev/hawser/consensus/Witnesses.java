package dev.hawser.consensus;

import dev.hawser.api.KeyRank;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.trust.Membership;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * An election by everyone takes for granted that some voter's disk is current. Where the voters are {@linkplain Host#areFew
 * few}, each may be an old copy from before the shard grew, or have missed that. So a voter that does not count first listens
 * for news of the directory, and a candidate then needs a pre-vote from each node of every generation that has been ordered
 * since: its <i>witnesses</i>.
 * A vouch takes the place of both.
 */
public final class Witnesses {
    private Witnesses() {}

    private static boolean mayBeOld(Replica replica) {
        return replica.incarnation().recoveryStatus().compareTo(RecoveryStatus.VOUCHED) < 0
                && !replica.incarnationState().isHeirToVouch();
    }

    private static boolean areNeeded(Replica replica) {
        return mayBeOld(replica) && replica.host.areFew(replica.electors());
    }

    /** Whether the replica may not stand yet, since its node is still listening. */
    public static boolean areListenedFor(Replica replica) {
        return mayBeOld(replica) && !replica.host.hasListened(replica);
    }

    /** Whether it may give no pre-vote yet either. A member that missed the growth has nothing of its own to wait for. */
    static boolean withholdsVote(Replica replica) {
        return areNeeded(replica) && areListenedFor(replica);
    }

    /** The nodes, besides the voters, whose pre-votes the replica needs. */
    public static List<Integer> of(Replica replica) {
        if (!areNeeded(replica)) {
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
    static boolean isAsked(Replica replica, Ballot ballot) {
        Membership membership = replica.host.membership();
        return ballot.preVote() && IntStream.of(ballot.electorate().generation(), ballot.electorate().next())
                .mapToObj(generation -> Objects.requireNonNull(membership.voters(replica.shard, generation)))
                .noneMatch(voters -> voters.contains(replica.host.self()));
    }

    /** A learner may have entries that its leader never synced, so a longer log is no objection unless it has later voters. */
    static boolean objects(Replica replica, Ballot ballot) {
        return replica.log.configuration().electorate().next() > ballot.electorate().next()
                && !ballot.last().isAtLeast(replica.log.last());
    }
}
