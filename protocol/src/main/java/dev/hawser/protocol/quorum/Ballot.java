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
 * @param history the one in which the term is counted. Terms of two histories are never compared.
 */
public record Ballot(int shard, long term, boolean preVote, int candidate, long candidateIncarnationId,
        LogPosition last,
        Electorate electorate, RecoveryRecord history) {
    private static final int BINDING = 1;
    private static final int AFTER_RECOVERY = 2;

    /** In a shard that has had no recovery. */
    public Ballot(int shard, long term, boolean preVote, int candidate, long candidateIncarnationId, LogPosition last,
            Electorate electorate) {
        this(shard, term, preVote, candidate, candidateIncarnationId, last, electorate, RecoveryRecord.NONE);
    }

    public Ballot asBinding() {
        return new Ballot(shard, term, false, candidate, candidateIncarnationId, last, electorate, history);
    }

    /** The statement that a voter seals. */
    public Hash digest(Hash cluster, Incarnation voter) {
        return Sha256.of(voter.write(write(cluster.write(Domain.VOTE.begin()))));
    }

    public WireWriter write(WireWriter out) {
        boolean named = !history.equals(RecoveryRecord.NONE);
        Shards.write(shard, out).number(term).u8((preVote ? 0 : BINDING) | (named ? AFTER_RECOVERY : 0))
                .number(candidate).i64(candidateIncarnationId);
        electorate.write(last.write(out));
        return named ? history.write(out) : out;
    }

    public static Ballot read(WireReader in) {
        int shard = Shards.read(in);
        long term = in.number();
        int flags = in.u8();
        WireReader.require(flags <= (BINDING | AFTER_RECOVERY), "unknown kind of ballot");
        boolean named = (flags & AFTER_RECOVERY) != 0;
        Ballot ballot = new Ballot(shard, term, (flags & BINDING) == 0, in.smallNumber(), in.i64(),
                LogPosition.read(in), Electorate.read(in), named ? RecoveryRecord.read(in) : RecoveryRecord.NONE);
        WireReader.require(!named || ballot.history.shard() == shard, "the recovery is another shard's");
        WireReader.require(ballot.term > ballot.last.term(), "a term must be later than the last entry's");
        return ballot;
    }
}
