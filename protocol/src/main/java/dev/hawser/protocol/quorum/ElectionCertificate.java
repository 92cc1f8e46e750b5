package dev.hawser.protocol.quorum;

import dev.hawser.protocol.Shards;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/** Why a term exists: a majority's pre-votes prove that its election began, and their votes prove who leads it. */
public record ElectionCertificate(Ballot ballot, List<Vote> votes) {
    public void write(WireWriter out) {
        ballot.write(out).list(votes, Vote::write);
    }

    public static ElectionCertificate read(WireReader in) {
        return new ElectionCertificate(Ballot.read(in), in.list(2 * Shards.MAX_MEMBERS, Vote::read));
    }
}
