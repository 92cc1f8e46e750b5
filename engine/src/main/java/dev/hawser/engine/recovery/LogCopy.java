package dev.hawser.engine.recovery;

import dev.hawser.archive.purge.ChosenLog;
import dev.hawser.archive.purge.LastPurge;
import dev.hawser.consensus.RaftLog;
import dev.hawser.consensus.Replica;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * What one node has of a shard, for choosing where a recovery goes on.
 *
 * @param history the one that the replica is in
 * @param madeIn that of its last entry
 * @param commit through which it is known to be committed in that history
 * @param configuration its newest
 * @param generation the newest that it has committed
 */
public record LogCopy(int shard, RecoveryRecord history, RecoveryRecord madeIn, LogPosition last, long commit,
        Configuration configuration, int generation, boolean lostData) {
    static LogCopy of(Replica replica) {
        RaftLog log = replica.log();
        // A founder may commit the chosen log's tail before it has an entry of the new history.
        long commit = Math.min(log.committed().index(), replica.history().sharesThrough(log.history()));
        return new LogCopy(replica.shard(), replica.history(), log.history(), log.last(), commit, log.configuration(),
                log.committedConfiguration().generation(), replica.hardState().lostData());
    }

    public boolean isBefore(LastPurge purge) {
        return !purge.isIn(history, last, commit);
    }

    /** {@code served} is from {@link HeldCopy#served}. */
    public ChosenLog asChosen(long served) {
        return new ChosenLog(madeIn, commit, last.index(), served);
    }

    public void write(WireWriter out) {
        configuration.write(
                last.write(madeIn.writeOptional(history.writeOptional(Shards.write(shard, out)))).number(commit));
        out.number(generation).bool(lostData);
    }

    public static LogCopy read(WireReader in) {
        return new LogCopy(Shards.read(in), RecoveryRecord.readOptional(in), RecoveryRecord.readOptional(in),
                LogPosition.read(in), in.number(), Configuration.read(in), in.smallNumber(), in.bool());
    }
}
