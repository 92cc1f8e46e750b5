package dev.hawser.engine.recovery;

import dev.hawser.consensus.RaftLog;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ReplicaDiagnosis;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.storage.DamagedException;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Takes a replica into another history. It keeps a log that the new history keeps, and first sets any other aside. */
final class HistoryChange {
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final ShardSet shards;
    private final Loop loop;

    HistoryChange(ShardSet shards) {
        this.shards = shards;
        loop = shards.loop;
    }

    /** For a replica that the command has handed the record to. */
    void found(HostedShard shard, RecoveryRecord history) {
        shards.host.remember(history);
        enter(shard, HardState.entering(history, false), Replica::found);
    }

    /** For any other. If it may have been in that history before, it has forgotten what it promised there. */
    void join(HostedShard shard, RecoveryRecord history) {
        Replica replica = shard.replica;
        boolean wasAway = !replica.hardState().lostData() && replica.log().last().index() > 0
                && history.replaces(replica.history().id()) && !history.founders().contains(loop.self());
        enter(shard, HardState.entering(history, !wasAway), _ -> {});
    }

    private void enter(HostedShard shard, HardState state, Consumer<Replica> then) {
        loop.store.expectRecoveries();
        if (keeps(state.history(), shard.replica.log())) {
            begin(shards.restart(shard, state), then);
            return;
        }
        HostedShard halted = shards.restart(shard, shard.replica.hardState());
        halted.halt();
        setAside(halted, state.history(), () -> begin(shards.replaceLog(halted, state), then));
    }

    private static void begin(HostedShard shard, Consumer<Replica> then) {
        then.accept(shard.replica);
        shard.changed();
    }

    /** An uncommitted tail of an earlier term may stay, since the leader's entries replace it as usual. */
    private static boolean keeps(RecoveryRecord history, RaftLog log) {
        if (log.last().index() == 0 || log.history().equals(history)) {
            return true;
        }
        LogPosition kept = history.keptOf(log.history().id());
        return kept != null && kept.isAtLeast(log.last())
                && (log.committed().index() < kept.index() || log.committed().equals(kept));
    }

    /** These may be the only copies of events that were once acknowledged. The directory's entries hold none. */
    private void setAside(HostedShard shard, RecoveryRecord history, Runnable then) {
        RaftLog log = shard.replica.log();
        LogPosition last = log.last();
        long after = shard.id == Shards.DIRECTORY
                ? last.index()
                : Math.max(surelyShared(history, log.history()), loop.store.trims().trimmed(shard.id));
        String file = "shard-" + shard.id + "-" + HexFormat.of().toHexDigits(last.hash().a());
        String name = ReplicaDiagnosis.name(shard.id);
        loop.<Runnable>offload(Urgency.REDUNDANCY, () -> {
            try {
                String place = loop.platform.setAside(file, LongStream.rangeClosed(after + 1, last.index())
                        .mapToObj(index -> read(shard.id, index)).flatMap(Optional::stream));
                return () -> {
                    loop.platform.log(name + " has gone on as history " + RecoveryRecord.name(history.id())
                            + ", without this node's last entries, so it is copied again"
                            + (place == null ? "" : ". The events that it gave up are in " + place));
                    then.run();
                };
            } catch (IOException e) {
                return () -> {
                    loop.alarm("this node cannot rejoin " + name + " until it has set aside the events that a recovery"
                            + " gave up: " + e.getMessage());
                    Runnable again = unlessDropped(shard, () -> setAside(shard, history, then));
                    shards.waits.until(loop.now() + RETRY_NANOS, again, again);
                };
            }
        }, next -> unlessDropped(shard, next).run());
    }

    private Runnable unlessDropped(HostedShard shard, Runnable task) {
        return () -> {
            if (shard.equals(shards.get(shard.id))) {
                task.run();
            }
        };
    }

    private Optional<Entry> read(int shard, long index) {
        try {
            return Optional.ofNullable(loop.store.entry(shard, index));
        } catch (DamagedException damage) {
            return Optional.empty(); // No peer has it, to mend it from.
        }
    }

    private static long surelyShared(RecoveryRecord one, RecoveryRecord other) {
        boolean exact = Stream.concat(one.forks().stream(), other.forks().stream())
                .allMatch(RecoveryRecord.Fork::exact);
        return exact ? one.sharesThrough(other) : 0;
    }
}
