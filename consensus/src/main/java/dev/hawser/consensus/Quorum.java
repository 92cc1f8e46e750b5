package dev.hawser.consensus;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.LostDisk;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.Vote;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for enough voices, used for commits, elections, reads and a leader's own check. Either a majority of
 * the voters are recovered or vouched for, or every voter is present and only a minority have lost their disks. During a
 * joint change each set must satisfy the same one of these by itself. For a term's first entry a minority may be present
 * without holding it: see {@link PassOver}. Each of the {@link LostMembers} is always present, and has lost its disk.
 */
final class Quorum {
    private final Configuration configuration;
    /** Sets of members, as bits in the order of the configuration's list. */
    private final int voters;
    private final int incoming;
    private final int lost;

    Quorum(Configuration configuration, List<LostDisk> lostMembers) {
        this.configuration = configuration;
        voters = seatsOf(configuration.voters());
        incoming = configuration.joint() ? seatsOf(configuration.incoming()) : voters;
        lost = seatsOf(lostMembers.stream().map(LostDisk::node).toList());
    }

    /** Whether a voice counts towards a majority. {@code peers} may be null to accept a vouch that is on record. */
    static boolean counts(Configuration.Member member, Incarnation incarnation, @Nullable Peers peers) {
        return counts(provenRecoveryStatus(member.node(), incarnation, peers),
                holdsSeat(member.incarnationId(), incarnation.incarnationId()));
    }

    static boolean counts(RecoveryStatus proven, boolean holdsSeat) {
        return (proven == RecoveryStatus.RECOVERED && holdsSeat) || proven == RecoveryStatus.VOUCHED;
    }

    /** An unproven vouch says no more than that the replica is unverified. */
    static RecoveryStatus provenRecoveryStatus(int node, Incarnation incarnation, @Nullable Peers peers) {
        boolean unproven = incarnation.recoveryStatus() == RecoveryStatus.VOUCHED && peers != null
                && !peers.vouched(node, incarnation.incarnationId());
        return unproven ? RecoveryStatus.UNVERIFIED : incarnation.recoveryStatus();
    }

    static boolean holdsSeat(long seatedIncarnationId, long incarnationId) {
        return incarnationId == seatedIncarnationId && incarnationId != 0;
    }

    /** For reads: only a majority of voices that count will do. */
    boolean confirms(IntFunction<@Nullable Incarnation> incarnationOf, Peers peers) {
        return isMajority(seats(member -> {
            Incarnation incarnation = incarnationOf.apply(member.node());
            return incarnation != null && counts(member, incarnation, peers);
        }));
    }

    /** The votes that elect, or null if these do not. Any incarnation may vote when everyone does. */
    @Nullable
    List<Vote> electing(Collection<Vote> votes, @Nullable Peers peers) {
        List<Vote> valid = votes.stream().filter(vote -> configuration.honours(vote.seal())
                && configuration.isVoter(vote.seal().node())).toList();
        List<Vote> counted = valid.stream().filter(
                vote -> counts(Objects.requireNonNull(configuration.member(vote.seal().node())), vote.incarnation(),
                        peers))
                .toList();
        List<Vote> lostData = valid.stream().filter(vote -> vote.incarnation().recoveryStatus() == RecoveryStatus.EMPTY)
                .toList();
        if (!isMet(seatsOfVotes(counted), seatsOfVotes(valid), seatsOfVotes(lostData))) {
            return null;
        }
        return isMajority(seatsOfVotes(counted)) ? counted : valid;
    }

    /**
     * How many recovered members meet the rule whichever they are, or 0 if it matters which: some member has no vote, or no
     * seat.
     */
    int anyOf() {
        boolean alike = !configuration.joint() && configuration.members().size() == Integer.bitCount(voters)
                && configuration.members().stream().allMatch(member -> member.incarnationId() != 0);
        return alike ? Shards.majority(Integer.bitCount(voters)) : 0;
    }

    /** The rule itself, for sets of seats. */
    boolean isMet(int counted, int present, int lostData) {
        return isMajority(counted) || (isEveryone(present | lost) && isMajority(~(lostData | lost)));
    }

    /**
     * For a term's first entry, when some have stood aside in place of holding it. After an accepted loss those may have
     * commits that the leader lacks, and an emptied disk, which copies whatever leads, is no witness against them.
     */
    boolean isMetPassingOver(int holding, int aside, int lostData) {
        return isMajority(holding & ~lostData) && isMet(0, holding | aside, lostData);
    }

    boolean isMajority(IntPredicate nodes) {
        return isMajority(seats(member -> nodes.test(member.node())));
    }

    boolean isEveryone(IntPredicate nodes) {
        return isEveryone(seats(member -> nodes.test(member.node())));
    }

    /** Whether these are all the voters but the lost ones. */
    boolean isEveryoneLeft(IntPredicate nodes) {
        return isEveryone(lost | seats(member -> nodes.test(member.node())));
    }

    private boolean isMajority(int seats) {
        return Integer.bitCount(seats & voters) >= Shards.majority(Integer.bitCount(voters))
                && Integer.bitCount(seats & incoming) >= Shards.majority(Integer.bitCount(incoming));
    }

    private boolean isEveryone(int seats) {
        return ((voters | incoming) & ~seats) == 0;
    }

    private int seatsOfVotes(List<Vote> votes) {
        return seatsOf(votes.stream().map(vote -> vote.seal().node()).toList());
    }

    private int seatsOf(List<Integer> nodes) {
        return seats(member -> nodes.contains(member.node()));
    }

    private int seats(Predicate<Configuration.Member> included) {
        int seats = 0;
        for (int seat = 0; seat < configuration.members().size(); seat++) {
            seats |= included.test(configuration.members().get(seat)) ? 1 << seat : 0;
        }
        return seats;
    }

}
