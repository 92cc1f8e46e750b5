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
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sets aside the events of a log that its shard has gone on without. They were once acknowledged, and may be nowhere else. */
public record OverruledLogs(ShardSet shards) {
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Halts the replica, keeps its events after an index, and only then gives it to {@code replace}. */
    public void setAside(HostedShard shard, long shared, Consumer<HostedShard> replace) {
        HostedShard halted = shards.restart(shard, shard.replica.hardState());
        halted.halt();
        write(halted, shared, replace);
    }

    /** For a replica that is halted. Nothing follows if it is dropped or started again meanwhile. */
    void write(HostedShard shard, long shared, Consumer<HostedShard> replace) {
        long after = shard.id == Shards.DIRECTORY ? Long.MAX_VALUE : shared;
        write(shard, "shard-", indexes -> read(shard, indexes.filter(index -> index > after)), place -> {
            shards.loop.platform
                    .log(ReplicaDiagnosis.name(shard.id) + " has gone on without this node's last entries, so "
                            + (shards.loop.directory.hosts(shard.id, shards.loop.self())
                                    ? "it is copied again"
                                    : "its copy here is deleted")
                            + (place == null ? "" : ". The events that were given up are in " + place));
            replace.accept(shard);
        });
    }

    /**
     * Writes the entries that {@code choose} reads, of the indexes that the log has now, and tries until that works. Then it says where
     * they are, or null if they hold no event, unless the replica has been dropped.
     */
    public void write(HostedShard shard, String prefix, Function<LongStream, Stream<Entry>> choose,
            Consumer<@Nullable String> then) {
        if (shard.isDropped()) {
            return;
        }
        Loop loop = shards.loop;
        LogPosition last = shard.replica.log().last();
        long trimmed = loop.store.trims().trimmed(shard.id);
        String file = prefix + shard.id + "-" + HexFormat.of().toHexDigits(last.hash().a());
        loop.<Runnable>offload(Urgency.REDUNDANCY, () -> {
            try {
                String place = loop.platform.setAside(file, Stream.concat(
                        choose.apply(LongStream.rangeClosed(trimmed + 1, last.index())), failIfDropped(shard)));
                return () -> then.accept(place);
            } catch (CancellationException dropped) {
                return () -> {};
            } catch (IOException e) {
                return () -> {
                    loop.alarm("this node cannot set aside the events that " + ReplicaDiagnosis.name(shard.id)
                            + " has given up, since " + e.getMessage()
                            + ". Make room, or stop the node and move its data folder away");
                    Runnable again = () -> write(shard, prefix, choose, then);
                    shards.waits.until(loop.now() + RETRY_NANOS, again, again);
                };
            }
        }, next -> {
            if (!shard.isDropped()) {
                next.run();
            }
        });
    }

    /** A log that went while it was read gives a short file, which must not replace a whole one of the same name. */
    private static Stream<Entry> failIfDropped(HostedShard shard) {
        return Stream.of(shard).filter(HostedShard::isDropped).map(_ -> {
            throw new CancellationException();
        });
    }

    /** It waits for the disk. */
    public Stream<Entry> read(HostedShard shard, LongStream indexes) {
        return indexes.mapToObj(index -> read(shard.id, index)).flatMap(Optional::stream);
    }

    private Optional<Entry> read(int shard, long index) {
        try {
            return Optional.ofNullable(shards.loop.store.entry(shard, index));
        } catch (DamagedException damage) {
            return Optional.empty(); // No peer has it, to mend it from.
        }
    }
}
