package dev.hawser.engine.archive;

import dev.hawser.archive.shard.ReadBack;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.consensus.RaftLog;
import dev.hawser.directory.Build;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoredBase;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How far each shard has been read back from the archive. Nobody trims or skips past that index, so every member keeps all that
 * follows it. Days may have passed since a volume was certified, so it is read when the first member wants to give it up. That member
 * tells the others. On the loop. See {@code journal/read-back-index.md}.
 */
final class ReadBackIndex {
    /** Members often want the same volume at once, so each waits this much longer than the one before it. */
    private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** A reading that fails may have fetched a whole volume first. */
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final class Progress {
        /** Of the last volume that this process knows to have been read back. */
        @Nullable
        Certified read;
        /** A full member takes no entries, so it hears of newer certificates only from its leader's offers. */
        @Nullable
        ArchiveCertificate offered;
        long unknownThrough;
        long wanted;
        long startAt;
        boolean running;
    }

    private final ShardSet set;
    private final Loop loop;
    private final LostObjects lostObjects;
    private final Lane lane;
    private final Consumer<HostedShard> onReached;
    private final Map<HostedShard, Progress> byShard = new LinkedHashMap<>();
    /** Of readings that have ended well. There are no more than the lane runs at once. */
    private final Queue<VolumeBuffer> buffers = new ConcurrentLinkedQueue<>();

    /** @param onReached hears of a shard whose index has come as far as was wanted */
    ReadBackIndex(ShardSet set, LostObjects lostObjects, Lane lane, Consumer<HostedShard> onReached) {
        this.set = set;
        loop = set.loop;
        this.lostObjects = lostObjects;
        this.lane = lane;
        this.onReached = onReached;
    }

    private Progress progress(HostedShard shard) {
        return byShard.computeIfAbsent(shard, _ -> {
            Progress fresh = new Progress();
            StoredBase stored = loop.store.trims().base(shard.id);
            fresh.unknownThrough = stored == null || isReadBack(stored.base()) ? 0 : stored.trimmed().index();
            return fresh;
        });
    }

    /** Of a replica's own base, which so makes the index durable. Earlier releases took the newest base, read or not. */
    static boolean isReadBack(Base own) {
        return own.isByTenant();
    }

    /** The certificate that ends at the index, or null if there is none to trim under or to offer. */
    @Nullable
    ArchiveCertificate certificate(HostedShard shard) {
        StoredBase stored = loop.store.trims().base(shard.id);
        Certified read = progress(shard).read;
        return later(shard, stored != null && isReadBack(stored.base()) ? stored.certificate() : null,
                read == null ? null : read.certificate());
    }

    long through(HostedShard shard) {
        ArchiveCertificate certificate = certificate(shard);
        return Math.max(loop.store.trims().trimmed(shard.id), certificate == null ? 0 : certificate.through());
    }

    /** The last entry that an earlier release may have let this replica skip unread, or 0. The index says nothing of those. */
    long unknownThrough(HostedShard shard) {
        return progress(shard).unknownThrough;
    }

    /** The newest certificate that is known to be committed, and whose entries this replica has. */
    @Nullable
    ArchiveCertificate newest(HostedShard shard) {
        return later(shard, shard.replica.log().archived(), progress(shard).offered);
    }

    /** The log may have been replaced since a certificate was remembered. */
    private static @Nullable ArchiveCertificate later(HostedShard shard, @Nullable ArchiveCertificate own,
            @Nullable ArchiveCertificate remembered) {
        return remembered != null && (own == null || remembered.through() > own.through())
                && shard.replica.log().holds(remembered.statement().end()) ? remembered : own;
    }

    void onOffer(HostedShard shard, ArchiveCertificate certificate) {
        progress(shard).offered = later(shard, newest(shard), certificate);
    }

    void onStartFrom(HostedShard shard, Base base) {
        progress(shard).unknownThrough = isReadBack(base) ? 0 : base.end().index();
    }

    /** Has the index brought up to a certified entry, by this node unless another member is quicker. */
    void want(HostedShard shard, long entry) {
        Progress progress = progress(shard);
        if (progress.wanted <= through(shard)) {
            progress.startAt = loop.now() + turn(shard) * TURN_NANOS;
        }
        progress.wanted = Math.max(progress.wanted, entry);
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
        ArchiveCertificate newest = newest(shard);
        if (newest == null || Math.min(progress.wanted, newest.through()) <= after || progress.running
                || loop.now() - progress.startAt < 0) {
            return;
        }
        progress.running = true;
        Reading reading = new Reading(new Certified(newest, shard.committed()), after, searchAfter(progress));
        lane.<Certified>run(shard.id, Urgency.INDEX,
                lostObjects.<Certified>watching(shard.id, reading, () -> after + 1),
                () -> !shard.isDropped(), read -> {
                    progress.running = false;
                    if (read != null && advance(shard, read)) {
                        tellMembers(shard, read.certificate().statement().end());
                    } else if (through(shard) == after) {
                        progress.startAt = loop.now() + RETRY_NANOS;
                    }
                    proceed(shard, progress);
                });
    }

    private void tellMembers(HostedShard shard, LogPosition end) {
        if (isShared()) {
            Message.ReadBack news = new Message.ReadBack(shard.id, unknownThrough(shard), end);
            shard.replica.log().configuration().members().stream().filter(member -> member.node() != loop.self())
                    .forEach(member -> set.host.send(member.node(), news));
        }
    }

    /** News that leaves a gap, or that is lost, only makes this node read for itself. */
    void onNews(HostedShard shard, int from, Message.ReadBack news) {
        RaftLog log = shard.replica.log();
        ArchiveCertificate newest = log.archived();
        long known = through(shard);
        long end = news.end().index();
        if (newest == null || log.configuration().member(from) == null || news.after() > known || end <= known
                || end > newest.through()) {
            return;
        }
        Certified latest = new Certified(newest, shard.committed());
        long searched = searchAfter(progress(shard));
        loop.offload(Urgency.INDEX, () -> latest.firstSoundThrough(loop.store, end, searched), found -> {
            if (found.certificate().statement().end().equals(news.end())) {
                advance(shard, found);
            }
        });
    }

    /** After a backlog, a certificate lies far past its volume, but never before the last one. */
    private static long searchAfter(Progress progress) {
        return progress.read == null ? 0 : progress.read.at();
    }

    private boolean advance(HostedShard shard, Certified read) {
        long before = through(shard);
        LogPosition end = read.certificate().statement().end();
        if (shard.isDropped() || end.index() <= before || !shard.replica.log().holds(end)) {
            return false;
        }
        Progress progress = progress(shard);
        progress.read = read;
        if (before < progress.wanted && progress.wanted <= end.index()) {
            onReached.accept(shard);
        }
        return true;
    }

    /** Reads the next volume, or the next few if this log does not give the next one's certificate. */
    private final class Reading implements Supplier<@Nullable Certified> {
        private final Certified newest;
        private final long after;
        private final long searched;
        private @Nullable Certified target;
        private @Nullable ReadBack volumes;
        private VolumeBuffer buffer = new VolumeBuffer();

        Reading(Certified newest, long after, long searched) {
            this.newest = newest;
            this.after = after;
            this.searched = searched;
        }

        @Override
        public @Nullable Certified get() {
            if (volumes == null) {
                target = newest.firstSoundThrough(loop.store, after + 1, searched);
                ArchiveStatement statement = target.certificate().statement();
                buffer = Objects.requireNonNullElse(buffers.poll(), buffer);
                volumes = new ReadBack(set.histories.objects(statement.shard()), statement.base(), after, buffer);
            }
            if (!volumes.step()) {
                return null;
            }
            buffers.add(buffer);
            return target;
        }
    }

    /** What was read in the old place says nothing of the new one. */
    void archiveMoved() {
        byShard.values().forEach(progress -> progress.read = null);
    }

    void eachSecond() {
        byShard.keySet().removeIf(HostedShard::isDropped);
        byShard.forEach(this::proceed);
    }
}
