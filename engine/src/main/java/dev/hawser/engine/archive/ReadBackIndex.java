package dev.hawser.engine.archive;

import dev.hawser.directory.Build;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.storage.StoredBase;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How far each shard has been read back from the archive, by any member. Nobody skips past that index, so every member keeps all that
 * follows it. It follows a minute or two behind the certificates, so that a new member has little to copy. No copy is given up on it: that takes
 * a {@link TrimReading} or one of the {@link LastReadings}. On the loop. See {@code journal/read-back-index.md}.
 */
final class ReadBackIndex {
    /** A store that loses its last writes has done so by then. */
    private static final long SETTLE_NANOS = TimeUnit.MINUTES.toNanos(1);
    /** The index is made durable this often. */
    private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(30);

    private static final class State {
        /** A full member takes no entries, so it hears of newer certificates only from its leader's offers. */
        @Nullable
        ArchiveCertificate offered;
        long unknownThrough;
        long searched;
        /** What was certified a while ago, and when that is due to be read. */
        long settling;
        long settledAt;
        /** The index when this period began. */
        long ageingThrough;
        long periodEndsAt;
    }

    private final Loop loop;
    final ReadBackPass.Shared shared;
    private final ReadBackPass pass;
    private final Map<HostedShard, State> byShard = new LinkedHashMap<>();
    /** The place that the readings in memory are of. */
    private @Nullable ArchiveLocation store;

    ReadBackIndex(ShardSet set, LostObjects lostObjects, Lane lane) {
        loop = set.loop;
        store = loop.directory.archive();
        shared = new ReadBackPass.Shared(set, lostObjects, lane, this::newest, () -> store,
                new ConcurrentLinkedQueue<>());
        pass = new ReadBackPass(shared, this::durableThrough);
    }

    private State state(HostedShard shard) {
        return byShard.computeIfAbsent(shard, _ -> {
            State fresh = new State();
            StoredBase stored = loop.store.trims().base(shard.id);
            fresh.unknownThrough = stored == null || isReadBack(stored.base()) ? 0 : stored.trimmed().index();
            fresh.ageingThrough = durableThrough(shard);
            fresh.settledAt = loop.now();
            // Spread out, since each shard then writes a base.
            fresh.periodEndsAt = loop.now() + PERIOD_NANOS - TimeUnit.SECONDS.toNanos(shard.id % 1000);
            return fresh;
        });
    }

    /** Of a replica's own base, which so makes the index durable. Earlier releases took the newest base, read or not. */
    static boolean isReadBack(Base own) {
        return own.isByTenant();
    }

    private @Nullable ArchiveCertificate durable(HostedShard shard) {
        StoredBase stored = loop.store.trims().base(shard.id);
        return stored != null && isReadBack(stored.base()) ? stored.certificate() : null;
    }

    private long durableThrough(HostedShard shard) {
        ArchiveCertificate certificate = durable(shard);
        return certificate == null ? loop.store.trims().trimmed(shard.id) : certificate.through();
    }

    /** The certificate that ends at the index, or null if there is none to trim under or to offer. */
    @Nullable
    ArchiveCertificate certificate(HostedShard shard) {
        return later(shard, durable(shard), pass.certificate(shard));
    }

    long through(HostedShard shard) {
        return pass.through(shard);
    }

    /** Whether a restart would lose over a period's reading, unless the replica takes the base at the index. */
    boolean isDueToBeStored(HostedShard shard) {
        StoredBase stored = loop.store.trims().base(shard.id);
        return stored != null && state(shard).ageingThrough > stored.certificate().through();
    }

    /** The last entry that an earlier release may have let this replica skip unread, or 0. The index says nothing of those. */
    long unknownThrough(HostedShard shard) {
        return state(shard).unknownThrough;
    }

    /** The newest certificate that is known to be committed, and whose entries this replica has. */
    @Nullable
    ArchiveCertificate newest(HostedShard shard) {
        return later(shard, shard.replica.log().archived(), state(shard).offered);
    }

    /** The log may have been replaced since a certificate was remembered. */
    private static @Nullable ArchiveCertificate later(HostedShard shard, @Nullable ArchiveCertificate own,
            @Nullable ArchiveCertificate remembered) {
        return remembered != null && (own == null || remembered.through() > own.through())
                && shard.replica.log().holds(remembered.statement().end()) ? remembered : own;
    }

    void onOffer(HostedShard shard, ArchiveCertificate certificate) {
        state(shard).offered = later(shard, newest(shard), certificate);
    }

    /** Once the replica has given its log up for a base. */
    void onStartFrom(HostedShard shard) {
        byShard.remove(shard);
        pass.forget(shard::equals);
    }

    /** Has the index brought up to a certified entry. */
    void want(HostedShard shard, long entry) {
        pass.want(shard, entry, true);
    }

    /** This node has read all from its trim through that volume. */
    void onRead(HostedShard shard, Certified read) {
        pass.onRead(shard, read);
        // The trim may have left a part of that volume.
        state(shard).searched = read.at() - 1;
    }

    /** Where the next trim's search for a certificate begins. Otherwise each would go through the archive's whole backlog again. */
    long searched(HostedShard shard) {
        return state(shard).searched;
    }

    void onNews(HostedShard shard, Message.ReadBack news) {
        if (news.store().equals(store)) {
            pass.onNews(shard, news);
        }
    }

    private boolean hasMoved() {
        return !Objects.equals(store, loop.directory.archive());
    }

    /** What was read in the old place says nothing of the new one. The durable index stays, since no copy is given up on that alone. */
    private void archiveMoved() {
        store = loop.directory.archive();
        pass.forget(_ -> true);
        byShard.forEach((shard, state) -> state.ageingThrough = durableThrough(shard));
    }

    void eachSecond() {
        byShard.keySet().removeIf(HostedShard::isDropped);
        if (hasMoved()) {
            archiveMoved();
        }
        byShard.forEach(this::age);
        pass.eachSecond();
    }

    private void age(HostedShard shard, State state) {
        if (loop.now() - state.settledAt >= 0) {
            // Until a shard is trimmed, its new members copy all of it anyway.
            if (loop.directory.level() >= Build.FOURTH_LEVEL && loop.store.trims().base(shard.id) != null) {
                pass.want(shard, state.settling, false);
            }
            state.settling = TrimSchedule.certified(shard);
            state.settledAt = loop.now() + SETTLE_NANOS;
        }
        if (loop.now() - state.periodEndsAt >= 0) {
            state.ageingThrough = through(shard);
            state.periodEndsAt = loop.now() + PERIOD_NANOS;
        }
    }
}
