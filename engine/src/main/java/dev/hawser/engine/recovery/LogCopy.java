package dev.hawser.engine.recovery;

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
 * @param configuration its newest
 * @param generation the newest that it has committed
 */
public record LogCopy(int shard, RecoveryRecord history, RecoveryRecord madeIn, LogPosition last,
        Configuration configuration, int generation, boolean lostData) {
    static LogCopy of(Replica replica) {
        RaftLog log = replica.log();
        return new LogCopy(replica.shard(), replica.history(), log.history(), log.last(), log.configuration(),
                log.committedConfiguration().generation(), replica.hardState().lostData());
    }

    public void write(WireWriter out) {
        configuration.write(last.write(madeIn.writeOptional(history.writeOptional(Shards.write(shard, out)))));
        out.number(generation).bool(lostData);
    }

    public static LogCopy read(WireReader in) {
        return new LogCopy(Shards.read(in), RecoveryRecord.readOptional(in), RecoveryRecord.readOptional(in),
                LogPosition.read(in), Configuration.read(in), in.smallNumber(), in.bool());
    }
}
