package dev.hawser.engine.archive;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves, or disks that fill or are lost in turn, could take every copy of entries that nobody has trimmed, and so nobody has read back.
 * This takes a {@link LastLook} at what a replica keeps: for the {@link Keepers}, or before it offers a full member a base. On the loop.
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
        /** How far a look has passed, and whether the last covered all that was certified. */
        long through;
        boolean whole;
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
        long certified = Trimming.certified(shard);
        if (certified <= loop.store.trims().trimmed(shard.id)) {
            return true;
        }
        Progress progress = ask(shard, certified, last -> !last.whole);
        return isGood(progress) && progress.whole;
    }

    /** How far the replica has trimmed, or lately read back what it keeps. It starts a look if that is short of {@code wanted}. */
    long readThrough(HostedShard shard, long wanted) {
        long trimmed = loop.store.trims().trimmed(shard.id);
        long through = Math.min(wanted, Trimming.certified(shard));
        Progress progress = through > trimmed
                ? ask(shard, through, last -> last.through < through)
                : byShard.get(shard.id);
        return progress != null && isGood(progress) ? Math.max(trimmed, progress.through) : trimmed;
    }

    private boolean isGood(Progress progress) {
        return progress.sound && loop.now() - progress.endedAt < GOOD_NANOS;
    }

    private Progress ask(HostedShard shard, long through, Predicate<Progress> fallsShort) {
        Progress progress = byShard.computeIfAbsent(shard.id, _ -> {
            Progress none = new Progress();
            none.endedAt = loop.now() - RETRY_NANOS;
            return none;
        });
        progress.askedAt = loop.now();
        long age = loop.now() - progress.endedAt;
        if (!progress.running
                && (progress.sound ? fallsShort.test(progress) || age >= GOOD_NANOS / 2 : age >= RETRY_NANOS)) {
            start(shard, through, progress);
        }
        return progress;
    }

    private void start(HostedShard shard, long through, Progress progress) {
        progress.running = true;
        ArchiveCertificate newest = Objects.requireNonNull(shard.replica.log().archived());
        Look look = new Look(new Certified(newest, shard.committed()), through, progress.seen);
        lane.<Boolean>run(shard.id, Urgency.REDUNDANCY,
                rewriter.<Boolean>watching(shard.id, look, progress.seen::place),
                () -> !shard.isDropped() && progress.equals(byShard.get(shard.id)), done -> {
                    progress.running = false;
                    progress.sound = done != null;
                    progress.whole = progress.sound && through == newest.through();
                    progress.through = progress.sound ? Math.max(progress.through, through) : progress.through;
                    progress.endedAt = loop.now();
                });
    }

    private final class Look implements Supplier<@Nullable Boolean> {
        private final Certified newest;
        private final long through;
        private final LastLook.Seen seen;
        private @Nullable LastLook look;

        Look(Certified newest, long through, LastLook.Seen seen) {
            this.newest = newest;
            this.through = through;
            this.seen = seen;
        }

        @Override
        public @Nullable Boolean get() {
            if (look == null) {
                ShardObjects objects = set.histories.objects(newest.certificate().statement().shard());
                look = LastLook.ofKept(loop.store, objects, newest, through, seen);
            }
            return look.step() ? true : null;
        }
    }

    void eachSecond() {
        byShard.values().removeIf(progress -> loop.now() - progress.askedAt >= KEPT_NANOS);
    }
}
