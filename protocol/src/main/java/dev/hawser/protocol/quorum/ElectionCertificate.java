package dev.hawser.protocol.quorum;

import dev.hawser.protocol.Shards;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Why a term exists: a majority's pre-votes prove that its election began, and their votes prove who leads it.
 *
 * @param lost the members that the election went without. From level 4.
 */
public record ElectionCertificate(Ballot ballot, List<Vote> votes, List<LostDisk> lost) {
    private static final int MAX_VOICES = 2 * Shards.MAX_MEMBERS;

    public ElectionCertificate(Ballot ballot, List<Vote> votes) {
        this(ballot, votes, List.of());
    }

    public void write(WireWriter out) {
        ballot.write(out).list(Stream.concat(votes.stream(), lost.stream().map(LostDisk::asBlankVote)).toList(),
                Vote::write);
    }

    public static ElectionCertificate read(WireReader in) {
        Ballot ballot = Ballot.read(in);
        List<Vote> votes = new ArrayList<>();
        List<LostDisk> lost = new ArrayList<>(0);
        for (Vote vote : in.list(MAX_VOICES, Vote::read)) {
            LostDisk blank = LostDisk.ofBlankVote(vote);
            if (blank == null) {
                WireReader.require(lost.isEmpty(), "blank votes come last");
                votes.add(vote);
            } else {
                lost.add(blank);
            }
        }
        return new ElectionCertificate(ballot, List.copyOf(votes), List.copyOf(lost));
    }
}
