package dev.hawser.protocol.quorum;

import dev.hawser.protocol.Shards;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/** Why a term exists: a majority's pre-votes prove that its election began, and their votes prove who leads it. */
public record TermProof(Ballot ballot, List<Vote> votes) {
    public void write(WireWriter out) {
        ballot.write(out).list(votes, Vote::write);
    }

    public static TermProof read(WireReader in) {
        return new TermProof(Ballot.read(in), in.list(2 * Shards.MAX_MEMBERS, Vote::read));
    }
}
