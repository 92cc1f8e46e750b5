package dev.hawser.engine.replicas;

import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Coverage;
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

/**
 * Gives up a log that its shard has gone on without. Its events were once acknowledged, and may be nowhere else. So each is first set
 * aside, unless the shard has kept it and the archive has not lost it. See {@code docs/internals/giving-up-copies.md}.
 */
public record OverruledLogs(ShardSet shards) {
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Halts the replica, and gives it to {@code replace} once nothing can be lost. The shard has kept its entries through {@code shared}. */
    public void setAside(HostedShard shard, long shared, Consumer<HostedShard> replace) {
        giveUp(shard, "shard-", shared, replace);
    }

    /** The same for a log that retired keys may have added to. They may also have been retired after a put-back that lost its events. */
    void dropMisled(HostedShard shard, Consumer<HostedShard> replace) {
        giveUp(shard, "misled-shard-", 0, replace);
    }

    private void giveUp(HostedShard shard, String prefix, long shared, Consumer<HostedShard> replace) {
        if (shared == Long.MAX_VALUE && needsNoEvidence(shard)) {
            replace.accept(shard);
            return;
        }
        HostedShard halted = shards.restart(shard, shard.replica.hardState());
        halted.halt();
        awaitEvidence(halted, shared, shards.loop.now(),
                found -> write(halted, prefix, found.through(), replace));
    }

    private boolean needsNoEvidence(HostedShard shard) {
        return shard.id == Shards.DIRECTORY || (shards.loop.directory.archive() == null && !shards.mustKeepLogs());
    }

    /** The shard may need this member, so a doubt is not waited out. */
    private void awaitEvidence(HostedShard shard, long shared, long since, Consumer<ArchiveEvidence.Finding> then) {
        if (shard.isDropped()) {
            return;
        }
        Runnable again = () -> awaitEvidence(shard, shared, since, then);
        ArchiveEvidence.Finding found = finding(shard, shared, since);
        if (found == null) {
            shards.waits.until(shards.loop.now() + POLL_NANOS, again, again);
        } else {
            then.accept(found);
        }
    }

    private ArchiveEvidence.@Nullable Finding finding(HostedShard shard, long shared, long since) {
        if (shared == 0 || needsNoEvidence(shard)) {
            return new ArchiveEvidence.Finding(shared);
        } else if (shards.mustKeepLogs()) {
            return shards.loop.now() - since > shards.loop.timeouts.stragglers()
                    ? ArchiveEvidence.Finding.FAILED
                    : null;
        }
        return shards.archive().ofCertified(shard, shared);
    }

    /** For a replica that is halted. Nothing follows if it is dropped or started again meanwhile. */
    void write(HostedShard shard, long shared, Consumer<HostedShard> replace) {
        write(shard, "shard-", shared, replace);
    }

    private void write(HostedShard shard, String prefix, long shared, Consumer<HostedShard> replace) {
        long after = shard.id == Shards.DIRECTORY ? Long.MAX_VALUE : shared;
        write(shard, prefix, indexes -> read(shard, indexes.filter(index -> index > after)), place -> {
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
     * they are, or null if they hold nothing to keep, unless the replica has been dropped.
     */
    public void write(HostedShard shard, String prefix, Function<LongStream, Stream<Entry>> choose,
            Consumer<@Nullable String> then) {
        if (shard.isDropped()) {
            return;
        }
        Loop loop = shards.loop;
        LogPosition last = shard.replica.log().last();
        long trimmed = loop.store.trims().trimmed(shard.id);
        long committed = shard.committed();
        long lastRemoval = loop.store.rulings(shard.id).lastRemoval();
        Coverage removals = new LaterRemovals(first -> read(shard,
                LongStream.rangeClosed(first, last.index())
                        .filter(index -> index <= lastRemoval || index > committed)));
        String file = prefix + shard.id + "-" + HexFormat.of().toHexDigits(last.hash().a());
        loop.<Runnable>offload(Urgency.REDUNDANCY, () -> {
            try {
                String place = loop.platform.setAside(file, Stream.concat(
                        choose.apply(LongStream.rangeClosed(trimmed + 1, last.index())), failIfDropped(shard)),
                        removals);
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
            // No peer has it, to mend it from.
            shards.loop.post(() -> shards.loop.alarm("damaged entries of " + ReplicaDiagnosis.name(shard)
                    + " could not be read, so what this node has set aside may lack events"));
            return Optional.empty();
        }
    }
}
