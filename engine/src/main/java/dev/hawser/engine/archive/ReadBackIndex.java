package dev.hawser.engine.archive;

import dev.hawser.directory.Build;
import dev.hawser.directory.placement.KeptLogs;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.storage.StoredBase;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far each shard has been read back from the archive. Nobody trims or skips past that index, so every member keeps all that
 * follows it. It follows a minute or two behind the certificates, so that a new member has little to copy. Days may pass until a copy is
 * given up, by a trim, a skip or a move, and its volumes are then read once more. On the loop. See {@code journal/read-back-index.md}.
 */
final class ReadBackIndex {
    /** A store that loses its last writes has done so by then. */
    private static final long SETTLE_NANOS = TimeUnit.MINUTES.toNanos(1);
    /** A reading is good for a trim for between one and two of these. By then the index has also been made durable. */
    private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(30);

    private static final class State {
        /** A full member takes no entries, so it hears of newer certificates only from its leader's offers. */
        @Nullable
        ArchiveCertificate offered;
        long unknownThrough;
        /** What was certified a while ago, and when that is due to be read. */
        long settling;
        long settledAt;
        /** The index when the last period began, and when this one did. */
        long staleThrough;
        long ageingThrough;
        long periodEndsAt;
        /** The last certified entry here, once a member that is further on has trimmed past it on readings that leave no gap. */
        long overtakenThrough;
    }

    private final ShardSet set;
    private final Loop loop;
    private final ReadBackPass first;
    private final ReadBackPass second;
    private final Map<HostedShard, State> byShard = new LinkedHashMap<>();
    /** The place that the readings in memory are of. */
    private @Nullable ArchiveLocation store;

    /** @param onReached hears of a shard that has been read as far as was needed */
    ReadBackIndex(ShardSet set, LostObjects lostObjects, Lane lane, Consumer<HostedShard> onReached) {
        this.set = set;
        loop = set.loop;
        store = loop.directory.archive();
        ReadBackPass.Shared shared = new ReadBackPass.Shared(set, lostObjects, lane, this::newest, () -> store,
                onReached,
                new ConcurrentLinkedQueue<>());
        first = new ReadBackPass(shared, false, this::durableThrough);
        second = new ReadBackPass(shared, true, shard -> loop.store.trims().trimmed(shard.id));
    }

    private State state(HostedShard shard) {
        return byShard.computeIfAbsent(shard, _ -> {
            State fresh = new State();
            StoredBase stored = loop.store.trims().base(shard.id);
            fresh.unknownThrough = stored == null || isReadBack(stored.base()) ? 0 : stored.trimmed().index();
            fresh.staleThrough = durableThrough(shard);
            fresh.ageingThrough = fresh.staleThrough;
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
        return later(shard, durable(shard), first.certificate(shard));
    }

    long through(HostedShard shard) {
        return first.through(shard);
    }

    /** How far it has been read lately enough for a copy to be given up. */
    long trimmableThrough(HostedShard shard) {
        if (hasMoved()) {
            return loop.store.trims().trimmed(shard.id);
        }
        long again = second.through(shard);
        return again < state(shard).staleThrough ? again : through(shard);
    }

    /**
     * Whether the replica may give up its whole log, for a base or after a move. That takes what a trim of all its certified entries
     * would take. If not, it has them read, so ask again. Below level 4 the leader decides instead ({@link EarlierSkips}).
     *
     * @param isNeeded whether the shard waits for this replica
     */
    boolean mayGiveUpLog(HostedShard shard, boolean isNeeded) {
        long certified = TrimSchedule.certified(shard);
        if (loop.directory.level() < Build.FOURTH_LEVEL || certified <= spareThrough(shard)) {
            return true;
        }
        wantLately(shard, certified, isNeeded);
        return false;
    }

    private long spareThrough(HostedShard shard) {
        return Math.max(Math.max(loop.store.trims().trimmed(shard.id), trimmableThrough(shard)),
                hasMoved() ? 0 : state(shard).overtakenThrough);
    }

    /** For the commands that let a node go, which gives up all its logs. */
    KeptLogs kept() {
        if (loop.directory.archive() == null || loop.directory.level() < Build.FOURTH_LEVEL) {
            return KeptLogs.NONE;
        }
        return KeptLogs.of(Stream.concat(set.all().stream(), set.former.all().stream())
                .filter(shard -> shard.id != Shards.DIRECTORY).map(this::kept));
    }

    private KeptLogs.Log kept(HostedShard shard) {
        long trimmed = loop.store.trims().trimmed(shard.id);
        // It will read everything again once it has left.
        boolean isLeaving = shard.equals(set.get(shard.id))
                && !loop.directory.topology().placement(shard.id).target().contains(loop.self());
        return new KeptLogs.Log(shard.id, trimmed, isLeaving ? trimmed : spareThrough(shard),
                TrimSchedule.certified(shard), shard.committed());
    }

    /** Spares a member that is behind this replica's trim the readings that the trim took, which an outage would not allow. */
    void tellOfTrim(HostedShard shard, int node, StoredBase own) {
        second.tell(shard, node, own.trimmed());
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
        first.forget(shard::equals);
        second.forget(shard::equals);
    }

    /** Has the index brought up to a certified entry. */
    void want(HostedShard shard, long entry) {
        first.want(shard, entry, true);
    }

    /** The same for {@link #trimmableThrough}. */
    void wantToTrim(HostedShard shard, long entry) {
        wantLately(shard, entry, true);
    }

    private void wantLately(HostedShard shard, long entry, boolean isNeeded) {
        second.want(shard, Math.min(entry, state(shard).staleThrough), isNeeded);
        first.want(shard, entry, isNeeded);
    }

    void onNews(HostedShard shard, Message.ReadBack news) {
        if (!news.store().equals(store)) {
            return;
        }
        long certified = TrimSchedule.certified(shard);
        if (news.again() && news.end().index() > certified && news.after() <= trimmableThrough(shard)) {
            state(shard).overtakenThrough = certified;
        }
        (news.again() ? second : first).onNews(shard, news);
    }

    private boolean hasMoved() {
        return !Objects.equals(store, loop.directory.archive());
    }

    /** What was read in the old place says nothing of the new one. The durable index stays, since no copy is given up on that alone. */
    private void archiveMoved() {
        store = loop.directory.archive();
        first.forget(_ -> true);
        second.forget(_ -> true);
        byShard.forEach((shard, state) -> {
            state.staleThrough = durableThrough(shard);
            state.ageingThrough = state.staleThrough;
            state.overtakenThrough = 0;
        });
    }

    void eachSecond() {
        byShard.keySet().removeIf(HostedShard::isDropped);
        if (hasMoved()) {
            archiveMoved();
        }
        byShard.forEach(this::age);
        first.eachSecond();
        second.eachSecond();
    }

    private void age(HostedShard shard, State state) {
        if (loop.now() - state.settledAt >= 0) {
            // Until a shard is trimmed, its new members copy all of it anyway.
            if (loop.directory.level() >= Build.FOURTH_LEVEL && loop.store.trims().base(shard.id) != null) {
                first.want(shard, state.settling, false);
            }
            state.settling = TrimSchedule.certified(shard);
            state.settledAt = loop.now() + SETTLE_NANOS;
        }
        if (loop.now() - state.periodEndsAt >= 0) {
            state.staleThrough = state.ageingThrough;
            state.ageingThrough = through(shard);
            state.periodEndsAt = loop.now() + PERIOD_NANOS;
        }
    }
}
