package dev.hawser.engine.archive;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves, or disks that fill in turn, could take every copy of entries that nobody has trimmed, and so nobody has read back. This takes
 * a {@link LastLook} at all that a replica keeps: before it leaves, or before it offers a full member a base. On the loop.
 */
final class WholeLooks {
    /** The volumes that are certified this soon after a look have just been read by their signers. */
    private static final long GOOD_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** A look that nobody has asked about for this long is no longer near the time of its use. */
    private static final long KEPT_NANOS = TimeUnit.MINUTES.toNanos(10);

    private static final class Progress {
        /** Only the running job uses it. */
        final LastLook.Seen seen = new LastLook.Seen();
        boolean running;
        boolean sound;
        long endedAt;
        long askedAt;
    }

    private final ShardSet set;
    private final Loop loop;
    private final Rewriter rewriter;
    private final Lane lane;
    private final Map<Integer, Progress> byShard = new HashMap<>();

    WholeLooks(ShardSet set, Rewriter rewriter, Lane lane) {
        this.set = set;
        loop = set.loop;
        this.rewriter = rewriter;
        this.lane = lane;
    }

    /** Whether all that is certified has lately been read back. It starts a look if not, so ask again. */
    boolean hasPassed(HostedShard shard) {
        ArchiveCertificate newest = shard.replica.log().archived();
        if (newest == null || newest.through() <= loop.store.trims().trimmed(shard.id)) {
            return true;
        }
        Progress progress = byShard.computeIfAbsent(shard.id, _ -> {
            Progress none = new Progress();
            none.endedAt = loop.now() - RETRY_NANOS;
            return none;
        });
        progress.askedAt = loop.now();
        long age = loop.now() - progress.endedAt;
        if (!progress.running && age >= (progress.sound ? GOOD_NANOS / 2 : RETRY_NANOS)) {
            start(shard, newest, progress);
        }
        return progress.sound && age < GOOD_NANOS;
    }

    private void start(HostedShard shard, ArchiveCertificate newest, Progress progress) {
        progress.running = true;
        Look look = new Look(new Certified(newest, shard.committed()), progress.seen);
        lane.<Boolean>run(shard.id, Urgency.REDUNDANCY,
                rewriter.<Boolean>watching(shard.id, look, progress.seen::place),
                () -> !shard.isDropped() && progress.equals(byShard.get(shard.id)), done -> {
                    progress.running = false;
                    progress.sound = done != null;
                    progress.endedAt = loop.now();
                });
    }

    private final class Look implements Supplier<@Nullable Boolean> {
        private final Certified newest;
        private final LastLook.Seen seen;
        private @Nullable LastLook look;

        Look(Certified newest, LastLook.Seen seen) {
            this.newest = newest;
            this.seen = seen;
        }

        @Override
        public @Nullable Boolean get() {
            if (look == null) {
                ShardObjects objects = set.histories.objects(newest.certificate().statement().shard());
                look = LastLook.ofAllKept(loop.store, objects, newest, seen);
            }
            return look.step() ? true : null;
        }
    }

    void eachSecond() {
        byShard.values().removeIf(progress -> loop.now() - progress.askedAt >= KEPT_NANOS);
    }
}
