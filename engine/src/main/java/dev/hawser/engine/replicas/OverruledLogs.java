package dev.hawser.engine.replicas;

import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.storage.DamagedException;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Sets aside the events of a log that its shard has gone on without. They were once acknowledged, and may be nowhere else. */
public record OverruledLogs(ShardSet shards) {
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Halts the replica, keeps its events after an index, and only then gives it to {@code replace}. */
    public void setAside(HostedShard shard, long shared, Consumer<HostedShard> replace) {
        HostedShard halted = shards.restart(shard, shard.replica.hardState());
        halted.halt();
        write(halted, shared, replace);
    }

    private void write(HostedShard shard, long shared, Consumer<HostedShard> replace) {
        Loop loop = shards.loop;
        LogPosition last = shard.replica.log().last();
        long after = shard.id == Shards.DIRECTORY
                ? last.index()
                : Math.clamp(shared, loop.store.trims().trimmed(shard.id), last.index());
        String file = "shard-" + shard.id + "-" + HexFormat.of().toHexDigits(last.hash().a());
        String name = ReplicaDiagnosis.name(shard.id);
        loop.<Runnable>offload(Urgency.REDUNDANCY, () -> {
            try {
                String place = loop.platform.setAside(file, LongStream.rangeClosed(after + 1, last.index())
                        .mapToObj(index -> read(shard.id, index)).flatMap(Optional::stream));
                return () -> {
                    loop.platform.log(name + " has gone on without this node's last entries, so it is copied again"
                            + (place == null ? "" : ". The events that were given up are in " + place));
                    replace.accept(shard);
                };
            } catch (IOException e) {
                return () -> {
                    loop.alarm("this node cannot set aside the events that " + name + " has given up, since "
                            + e.getMessage()
                            + ". Make room, or stop the node and move its data folder away");
                    Runnable again = whileHalted(shard, () -> write(shard, shared, replace));
                    shards.waits.until(loop.now() + RETRY_NANOS, again, again);
                };
            }
        }, next -> whileHalted(shard, next).run());
    }

    private Runnable whileHalted(HostedShard shard, Runnable task) {
        return () -> {
            if (shard.equals(shards.get(shard.id))) {
                task.run();
            } else {
                shard.resume(); // It may be kept as a former replica, and be given the shard again.
            }
        };
    }

    private Optional<Entry> read(int shard, long index) {
        try {
            return Optional.ofNullable(shards.loop.store.entry(shard, index));
        } catch (DamagedException damage) {
            return Optional.empty(); // No peer has it, to mend it from.
        }
    }
}
