package dev.hawser.protocol.quorum;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * What a voter signs for. It names the candidate's incarnation, so votes die with it, and the candidate's last entry,
 * which the term's first entry must link to.
 *
 * @param preVote a pre-vote only allows the election to start. The encoded flag is set for a real vote.
 */
public record Ballot(int shard, long term, boolean preVote, int candidate, long candidateIncarnationId,
        LogPosition last,
        Electorate electorate) {
    public Ballot asBinding() {
        return new Ballot(shard, term, false, candidate, candidateIncarnationId, last, electorate);
    }

    /** The statement that a voter seals. */
    public Hash digest(Hash cluster, Incarnation voter) {
        return Sha256.of(voter.write(write(cluster.write(Domain.VOTE.begin()))));
    }

    public WireWriter write(WireWriter out) {
        Shards.write(shard, out).number(term).bool(!preVote).number(candidate).i64(candidateIncarnationId);
        return electorate.write(last.write(out));
    }

    public static Ballot read(WireReader in) {
        Ballot ballot = new Ballot(Shards.read(in), in.number(), !in.bool(), in.smallNumber(), in.i64(),
                LogPosition.read(in), Electorate.read(in));
        WireReader.require(ballot.term > ballot.last.term(), "a term must be later than the last entry's");
        return ballot;
    }
}
