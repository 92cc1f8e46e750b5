package dev.hawser.consensus;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.Standing;
import dev.hawser.protocol.quorum.Voice;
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
 * the voters are sure of their past, or every voter is present and only a minority have lost their disks. During a
 * joint change each set must satisfy the same one of these by itself.
 */
final class Quorum {
    private final Roster roster;
    /** Sets of members, as bits in the order of the roster's list. */
    private final int voters;
    private final int incoming;

    Quorum(Roster roster) {
        this.roster = roster;
        voters = seatsOf(roster.voters());
        incoming = roster.joint() ? seatsOf(roster.incoming()) : voters;
    }

    /** Whether a voice counts towards a majority. {@code peers} may be null to accept a vouch that is on record. */
    static boolean counts(Roster.Member member, Voice voice, @Nullable Peers peers) {
        return counts(provenStanding(member.node(), voice, peers), holdsSeat(member.nonce(), voice.nonce()));
    }

    static boolean counts(Standing proven, boolean holdsSeat) {
        return (proven == Standing.SURE && holdsSeat) || proven == Standing.VOUCHED;
    }

    /** An unproven vouch says no more than that the replica is unsure. */
    static Standing provenStanding(int node, Voice voice, @Nullable Peers peers) {
        boolean unproven = voice.standing() == Standing.VOUCHED && peers != null && !peers.vouched(node, voice.nonce());
        return unproven ? Standing.UNSURE : voice.standing();
    }

    static boolean holdsSeat(long seatedNonce, long nonce) {
        return nonce == seatedNonce && nonce != 0;
    }

    /** For reads: only a sure majority will do. */
    boolean confirms(IntFunction<@Nullable Voice> voiceOf, Peers peers) {
        return isMajority(seats(member -> {
            Voice voice = voiceOf.apply(member.node());
            return voice != null && counts(member, voice, peers);
        }));
    }

    /** The votes that elect, or null if these do not. Any incarnation may vote when everyone does. */
    @Nullable
    List<Vote> electing(Collection<Vote> votes, @Nullable Peers peers) {
        List<Vote> valid = votes.stream().filter(vote -> roster.honours(vote.seal())
                && roster.isVoter(vote.seal().node())).toList();
        List<Vote> sure = valid.stream().filter(
                vote -> counts(Objects.requireNonNull(roster.member(vote.seal().node())), vote.voice(), peers))
                .toList();
        List<Vote> blank = valid.stream().filter(vote -> vote.voice().standing() == Standing.BLANK).toList();
        if (!isMet(seatsOfVotes(sure), seatsOfVotes(valid), seatsOfVotes(blank))) {
            return null;
        }
        return isMajority(seatsOfVotes(sure)) ? sure : valid;
    }

    /** The rule itself, for sets of seats. */
    boolean isMet(int sure, int present, int blank) {
        return isMajority(sure) || (isEveryone(present) && isMajority(~blank));
    }

    boolean isMajority(IntPredicate nodes) {
        return isMajority(seats(member -> nodes.test(member.node())));
    }

    boolean isEveryone(IntPredicate nodes) {
        return isEveryone(seats(member -> nodes.test(member.node())));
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

    private int seats(Predicate<Roster.Member> included) {
        int seats = 0;
        for (int seat = 0; seat < roster.members().size(); seat++) {
            seats |= included.test(roster.members().get(seat)) ? 1 << seat : 0;
        }
        return seats;
    }
}
