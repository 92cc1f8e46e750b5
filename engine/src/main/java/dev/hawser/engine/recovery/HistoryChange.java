package dev.hawser.engine.recovery;

import dev.hawser.consensus.RaftLog;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.OverruledLogs;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.function.Consumer;

/** Takes a replica into another history. It keeps a log that the new history keeps, and first sets any other aside. */
final class HistoryChange {

    private final ShardSet shards;
    private final Loop loop;

    HistoryChange(ShardSet shards) {
        this.shards = shards;
        loop = shards.loop;
    }

    /** For a replica that the command has handed the record to. */
    void found(HostedShard shard, RecoveryRecord history) {
        shards.host.remember(history);
        enter(shard, HardState.entering(history, false), true, Replica::found);
    }

    /** For any other. If it may have been in that history before, it has forgotten what it promised there. */
    void join(HostedShard shard, RecoveryRecord history) {
        Replica replica = shard.replica;
        boolean wasAway = !replica.hardState().lostData() && replica.log().last().index() > 0
                && history.replaces(replica.history().id()) && !history.founders().contains(loop.self());
        enter(shard, HardState.entering(history, !wasAway), false, _ -> {});
    }

    private void enter(HostedShard shard, HardState state, boolean founds, Consumer<Replica> then) {
        loop.store.expectRecoveries();
        if (keeps(state.history(), shard.replica.log(), founds)) {
            begin(shards.restart(shard, state), then);
        } else {
            new OverruledLogs(shards).setAside(shard, state.history().surelyShares(shard.replica.log().history()),
                    halted -> begin(shards.replaceLog(halted, state), then));
        }
    }

    private static void begin(HostedShard shard, Consumer<Replica> then) {
        then.accept(shard.replica);
        shard.changed();
    }

    /**
     * An uncommitted tail of an earlier term may stay, since the leader's entries replace it as usual. But disks that were put back win terms
     * without what was acknowledged, so after a put-back only a hash shows that nothing is lost. Only the founders' logs were compared then.
     */
    private static boolean keeps(RecoveryRecord history, RaftLog log, boolean founds) {
        if (log.last().index() == 0 || log.history().equals(history)) {
            return true;
        }
        LogPosition kept = history.keptOf(log.history().id());
        if (kept == null || !kept.isAtLeast(log.last())
                || (log.committed().index() >= kept.index() && !log.committed().equals(kept))) {
            return false;
        }
        return kept.equals(log.last())
                || history.forks().stream().allMatch(fork -> fork.exact() || log.history().forks().contains(fork))
                || (founds && (log.last().equals(log.committed()) || log.last().term() == kept.term()));
    }
}
