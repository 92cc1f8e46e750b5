package dev.hawser.engine.archive;

import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.directory.Build;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.storage.Store;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Reads each shard's volumes back in order, as far as it is asked to. A member that has read one tells the others. On the loop. */
final class ReadBackPass {
    /** Members often want the same volume at once, so each waits this much longer than the one before it. */
    private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** A reading that fails may have fetched a whole volume first. */
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /**
     * What a node's readings have in common.
     *
     * @param newest gives the certificate past which a shard cannot be read
     * @param store gives the place that the readings are of
     * @param buffers of readings that have ended well, so no more than run at once
     */
    record Shared(ShardSet set, LostObjects lostObjects, Lane lane,
            Function<HostedShard, @Nullable ArchiveCertificate> newest,
            Supplier<@Nullable ArchiveLocation> store, Queue<VolumeBuffer> buffers) {}

    private static final class Progress {
        /** This process knows that all after this entry has been read, through the end of {@link #read}. */
        final long after;
        @Nullable
        Certified read;
        long wanted;
        /** The part of that which a purge or a member waits for. */
        long needed;
        long startAt;
        boolean running;

        Progress(long after) {
            this.after = after;
        }
    }

    private final Shared shared;
    private final ShardSet set;
    private final Loop loop;
    private final ToLongFunction<HostedShard> floor;
    private final Map<HostedShard, Progress> byShard = new LinkedHashMap<>();

    /** @param floor gives the last entry that needs no reading */
    ReadBackPass(Shared shared, ToLongFunction<HostedShard> floor) {
        this.shared = shared;
        set = shared.set;
        loop = set.loop;
        this.floor = floor;
    }

    private Progress progress(HostedShard shard) {
        return byShard.computeIfAbsent(shard, _ -> new Progress(floor.applyAsLong(shard)));
    }

    /** Of the last volume that has been read, unless the log has been replaced since. */
    @Nullable
    ArchiveCertificate certificate(HostedShard shard) {
        Certified read = progress(shard).read;
        return read != null && shard.replica.log().holds(read.certificate().statement().end())
                ? read.certificate()
                : null;
    }

    long through(HostedShard shard) {
        ArchiveCertificate certificate = certificate(shard);
        return Math.max(floor.applyAsLong(shard), certificate == null ? 0 : certificate.through());
    }

    /** Has it read through a certified entry, by this node unless another member is quicker. */
    void want(HostedShard shard, long entry, boolean isNeeded) {
        Progress progress = progress(shard);
        if (progress.wanted <= through(shard)) {
            progress.startAt = loop.now() + turn(shard) * TURN_NANOS;
        }
        progress.wanted = Math.max(progress.wanted, entry);
        progress.needed = Math.max(progress.needed, isNeeded ? entry : 0);
        proceed(shard, progress);
    }

    private int turn(HostedShard shard) {
        return !isShared() || shard.replica.leads() || loop.store.health() != Store.Health.OK
                ? 0
                : 1 + shard.replica.log().configuration().voters().indexOf(loop.self());
    }

    private boolean isShared() {
        return loop.directory.level() >= Build.FOURTH_LEVEL;
    }

    private void proceed(HostedShard shard, Progress progress) {
        long after = through(shard);
        ArchiveCertificate newest = progress.wanted > after ? shared.newest.apply(shard) : null;
        if (newest == null || newest.through() <= after || progress.running || loop.now() - progress.startAt < 0) {
            return;
        }
        progress.running = true;
        NextVolume reading = new NextVolume(shared, new Certified(newest, shard.committed()), after,
                progress.read == null ? 0 : progress.read.at());
        shared.lane.<Certified>run(shard.id, progress.needed > after ? Urgency.ARCHIVE : Urgency.MOVE,
                shared.lostObjects.<Certified>watching(shard.id, reading, () -> after + 1),
                () -> !shard.isDropped() && progress.equals(byShard.get(shard)), read -> {
                    progress.running = false;
                    if (progress.equals(byShard.get(shard))) {
                        onRead(shard, progress, read, after);
                    }
                });
    }

    private void onRead(HostedShard shard, Progress progress, @Nullable Certified read, long after) {
        if (read != null) {
            onRead(shard, read);
        }
        if (through(shard) == after) {
            progress.startAt = loop.now() + RETRY_NANOS;
        }
        proceed(shard, progress);
    }

    /** This node has read a volume, and none before it is unread. */
    void onRead(HostedShard shard, Certified read) {
        if (advance(shard, progress(shard), read)) {
            shard.replica.log().configuration().members()
                    .forEach(member -> tell(shard, member.node(), read.certificate().statement().end()));
        }
    }

    /** Says that all has been read from where this process began, through {@code end}. */
    private void tell(HostedShard shard, int node, LogPosition end) {
        ArchiveLocation store = shared.store.get();
        long after = progress(shard).after;
        if (store != null && isShared() && node != loop.self() && after < end.index()
                && shard.equals(set.get(shard.id))) {
            set.host.send(node, new Message.ReadBack(shard.id, store, false, after, end));
        }
    }

    /** News that leaves a gap, or that is lost, only makes this node read for itself. */
    void onNews(HostedShard shard, Message.ReadBack news) {
        ArchiveCertificate newest = shard.replica.log().archived();
        long known = through(shard);
        long end = news.end().index();
        if (newest == null || news.after() > known || end <= known
                || end > newest.through()) {
            return;
        }
        Progress progress = progress(shard);
        Certified latest = new Certified(newest, shard.committed());
        long searched = searchAfter(progress);
        loop.offload(Urgency.ARCHIVE, () -> latest.firstSoundThrough(loop.store, end, searched), found -> {
            if (!progress.equals(byShard.get(shard))) {
                return;
            }
            if (found.certificate().statement().end().equals(news.end()) && advance(shard, progress, found)) {
                // Its sender is probably reading the next volume already.
                progress.startAt = loop.now() + turn(shard) * TURN_NANOS;
            }
        });
    }

    /** After a backlog, a certificate lies far past its volume, but never before the last one. */
    private static long searchAfter(Progress progress) {
        return progress.read == null ? 0 : progress.read.at();
    }

    private boolean advance(HostedShard shard, Progress progress, Certified read) {
        long before = through(shard);
        LogPosition end = read.certificate().statement().end();
        if (shard.isDropped() || end.index() <= before || !shard.replica.log().holds(end)) {
            return false;
        }
        progress.read = read;
        return true;
    }

    void forget(Predicate<HostedShard> shards) {
        byShard.keySet().removeIf(shards);
    }

    void eachSecond() {
        forget(HostedShard::isDropped);
        byShard.forEach(this::proceed);
    }
}
