package dev.hawser.engine.archive;

import dev.hawser.consensus.LogResets;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.OverruledLogs;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoredBase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives replicas their bases: to trim what they have, or to start past what they lack. Nothing else shortens a log. */
final class BaseInstaller {
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** Each base takes room, so on a full disk the next waits this long for the last to be written. */
    private static final int STUCK_SECONDS = 10;

    private final ShardSet set;
    private final Loop loop;
    private final Publisher publisher;
    private final LostObjects lostObjects;
    private final ReadBackIndex readBack;
    private final LastReadings lastReadings;
    private final Lanes lanes;
    final PeerBases peers;
    private final Set<Integer> trimming = new HashSet<>();
    /** The shards whose replicas wait for a base, or for its heads. */
    private final Set<Integer> fetching = new HashSet<>();
    /** The replicas that wait for a majority to confirm a base. */
    private final Set<HostedShard> confirming = new HashSet<>();
    private final Map<Integer, Long> retryAt = new HashMap<>();
    /** Whether copies of heads may have been left behind, as by the last process. */
    private boolean sweepDue = true;
    /** Not null while a sweep waits or runs, since it would delete the heads of a base that is on its way. */
    private @Nullable List<Runnable> held;
    private boolean sweeping;
    /** Since the start, and since the last drop. */
    private boolean hasSwept;
    private long mostLeafBytes;
    /** Bases and drops that a crash could still undo, which would need their old heads again. */
    private int unsynced;
    private int unsyncedSeconds;
    private long changes;
    /** By shard, how far a replica was trimmed at the last sweep, if it has taken a base since. */
    private final Map<Integer, Long> unswept = new HashMap<>();

    BaseInstaller(ShardSet set, Publisher publisher, LostObjects lostObjects, ReadBackIndex readBack,
            LastReadings lastReadings, Lanes lanes) {
        this.set = set;
        loop = set.loop;
        this.publisher = publisher;
        this.lostObjects = lostObjects;
        this.readBack = readBack;
        this.lastReadings = lastReadings;
        this.lanes = lanes;
        peers = new PeerBases(set);
        set.histories.headsBudget.review();
        // Each start checks the copies, so that an outage of the store does not find one damaged.
        IntStream.range(0, loop.directory.shardCount()).filter(shard -> loop.store.trims().base(shard) != null)
                .forEach(set.histories.damagedHeads::add);
    }

    /** {@code through} ends a stored run that is certified. If it is trimmed already, only the base is new. */
    void trim(HostedShard shard, long through) {
        trim(shard, through, through);
    }

    /** It takes a few volumes at a time, and may go on to {@code most}. */
    void trim(HostedShard shard, long wanted, long most) {
        ArchiveCertificate newest = readBack.newest(shard);
        if (newest == null || !publisher.isReady() || set.mustKeepLogs()
                || loop.now() - retryAt.getOrDefault(shard.id, loop.now()) < 0 || !trimming.add(shard.id)) {
            return;
        }
        Trim trim = new Trim(shard, newest, wanted, most);
        HeadsCopy copy = new HeadsCopy(set.histories, loop.store.trims(), trim, keptNow(shard));
        Supplier<@Nullable Base> job = lostObjects.watching(shard.id, copy, trim::place);
        start(lanes.trims, held != null, shard, copy, job, base -> {
            trimming.remove(shard.id);
            if (base == null) {
                retryAt.put(shard.id, loop.now() + RETRY_NANOS);
            } else if (trim.finish(base) && trim.reading.readThrough() < Math.min(wanted, newest.through())) {
                trim(shard, wanted, most);
            }
        });
    }

    /** Reads back what is to go, and then gives the base to trim under. It is made and finished on the loop. */
    private final class Trim implements Supplier<@Nullable Base> {
        private final HostedShard shard;
        private final @Nullable ArchiveLocation store = loop.directory.archive();
        private final @Nullable StoredBase own;
        private final @Nullable ArchiveCertificate atIndex;
        private final TrimReading reading;
        private @Nullable ArchiveCertificate certificate;

        Trim(HostedShard shard, ArchiveCertificate newest, long wanted, long most) {
            this.shard = shard;
            own = loop.store.trims().base(shard.id);
            atIndex = readBack.certificate(shard);
            reading = new TrimReading(readBack.shared, new Certified(newest, shard.committed()),
                    loop.store.trims().trimmed(shard.id), wanted, most, readBack.searched(shard));
        }

        @Override
        public @Nullable Base get() {
            if (!reading.step()) {
                return null;
            }
            Certified read = reading.read();
            // An earlier release took the newest base, which may still be ahead.
            ArchiveCertificate latest = Stream
                    .of(own == null ? null : own.certificate(), atIndex, read == null ? null : read.certificate())
                    .filter(Objects::nonNull).max(Comparator.comparingLong(ArchiveCertificate::through)).orElseThrow();
            certificate = latest;
            if (own != null && own.certificate().through() == latest.through()) {
                return own.base();
            }
            Base base = set.histories.objects(shard.id).base(latest.statement().base());
            publisher.publish(latest);
            return base;
        }

        /** An entry of the volume that it is at. */
        long place() {
            return certificate == null ? reading.readThrough() + 1 : certificate.through();
        }

        boolean finish(Base base) {
            LogPosition trimmed = trimmedAfter(shard, base, reading.through());
            if (trimmed == null || set.mustKeepLogs() || !Objects.equals(store, loop.directory.archive())
                    || base.end().index() > shard.committed() || !shard.replica.log().holds(base.end())) {
                return false;
            }
            Certified read = reading.read();
            if (read != null) {
                readBack.onRead(shard, read);
            }
            rebase(new StoredBase(Objects.requireNonNull(certificate), base, trimmed));
            return true;
        }
    }

    /** Null if the replica is already as far on. */
    private @Nullable LogPosition trimmedAfter(HostedShard shard, Base next, long through) {
        StoredBase last = loop.store.trims().base(shard.id);
        if (last == null || through > last.trimmed().index()) {
            return shard.replica.log().position(through);
        }
        return through == last.trimmed().index() && next.end().index() > last.base().end().index()
                ? last.trimmed()
                : null;
    }

    /**
     * The leader has trimmed what this replica lacks.
     *
     * @param inForce whether the members whose seals prove the certificate still are
     */
    void onOffer(HostedShard shard, ArchiveCertificate certificate, BooleanSupplier inForce) {
        Replica replica = shard.replica;
        LogPosition end = certificate.statement().end();
        if (replica.log().holds(end) && inForce.getAsBoolean()) {
            LogResets.goOnFrom(replica, end);
            readBack.onOffer(shard, certificate);
        } else {
            startFrom(shard, certificate, inForce, false);
        }
    }

    /**
     * A replica gives up its log only for a base that goes on from its commit, or whose end a majority of the members hold now.
     * With neither proof it waits for the next offer.
     */
    private void startFrom(HostedShard shard, ArchiveCertificate certificate, BooleanSupplier inForce,
            boolean confirmed) {
        Replica replica = shard.replica;
        LogPosition end = certificate.statement().end();
        if (!LogResets.mayStartFrom(replica, end) || confirming.contains(shard)) {
            return;
        }
        BooleanSupplier isSpare = () -> lastReadings.mayStartFrom(shard, certificate,
                () -> startFrom(shard, certificate, inForce, confirmed));
        // The heads may take longer to come than a reading is good for.
        LogPosition spareAt = isSpare.getAsBoolean() ? replica.log().last() : null;
        BaseDescent descent = new BaseDescent(replica.log());
        Consumer<Base> start = base -> {
            if (shard.isDropped() || !base.end().equals(end) || !LogResets.mayStartFrom(replica, end)
                    || !inForce.getAsBoolean()
                    || !descent.isCurrent()) {
                return;
            }
            if (!confirmed && !descent.isProved(base)) {
                confirm(shard, end, () -> startFrom(shard, certificate, inForce, true));
                return;
            }
            if (descent.isRefuted()) {
                loop.alarm(
                        "a majority has overruled entries that this node had committed, as after a put-back, so it copies those shards again");
                new OverruledLogs(set).setAside(shard, 0, set::replaceWithEmpty);
                return;
            }
            boolean isEmpty = replica.log().last().index() == loop.store.trims().trimmed(shard.id);
            if ((isEmpty || !set.mustKeepLogs()) && (replica.log().last().equals(spareAt) || isSpare.getAsBoolean())) {
                LogResets.startFrom(replica, base, () -> rebase(new StoredBase(certificate, base, end)));
                readBack.onStartFrom(shard);
            }
        };
        Hash digest = certificate.statement().base();
        fetch(shard, () -> descent.read(loop.cluster(), set.histories.objects(shard.id), digest), keptNow(shard),
                start);
        if (set.histories.health.hasOutage() && !sweeping) {
            peers.fetch(shard, digest, start);
        }
    }

    private void confirm(HostedShard shard, LogPosition end, Runnable signed) {
        if (confirming.add(shard)) {
            shard.replica.askMajority(end, checkpoint -> loop.later(() -> {
                confirming.remove(shard);
                if (checkpoint != null && !shard.isDropped()) {
                    signed.run();
                }
            }));
        }
    }

    /** No copy of heads is left of a base that was given up, and that ends before this index. */
    long sweptThrough(int shard) {
        return hasSwept ? unswept.getOrDefault(shard, Long.MAX_VALUE) : 0;
    }

    private void rebase(StoredBase base) {
        unswept.putIfAbsent(base.base().shard(), loop.store.trims().trimmed(base.base().shard()));
        loop.store.rebase(base);
        sweepAfterSync();
    }

    /** A sweep waits for no other write, since a full disk takes none until the next base makes room. */
    private void sweepAfterSync() {
        unsynced++;
        changes++;
        set.host.afterSync(() -> {
            unsynced--;
            unsyncedSeconds = 0;
            sweepWhenIdle();
        });
    }

    /** Runs {@code then} once the base has been read, and its heads are on this disk. It waits for no trim. */
    private void fetch(HostedShard shard, Supplier<@Nullable Base> source, Set<PageRef> kept, Consumer<Base> then) {
        if (fetching.add(shard.id)) {
            HeadsCopy copy = new HeadsCopy(set.histories, loop.store.trims(), source, kept);
            // Once no trim keeps a sweep waiting, fetches that follow one another must not do so.
            start(lanes.offers, held != null && lanes.trims.isIdle(), shard, copy, copy, base -> {
                fetching.remove(shard.id);
                if (base != null) {
                    then.accept(base);
                }
            });
        }
    }

    private Set<PageRef> keptNow(HostedShard shard) {
        StoredBase stored = loop.store.trims().base(shard.id);
        return stored == null ? Set.of() : Set.copyOf(stored.base().kept(set.histories.headsBudget.mostLeafBytes()));
    }

    /** Not with the urgency of the index, whose steps pay for their waits too, and can use up its whole share. */
    private void start(Lane lane, boolean afterSweep, HostedShard shard, HeadsCopy copy, Supplier<@Nullable Base> job,
            Consumer<@Nullable Base> then) {
        Runnable begin = () -> lane.<Base>run(shard.id, Urgency.ARCHIVE, job, () -> !shard.isDropped(), base -> {
            sweepDue = true;
            then.accept(base);
            if (!copy.isWhole()) {
                set.histories.damagedHeads.add(shard.id);
            }
            sweepWhenIdle();
        });
        if (held != null && afterSweep) {
            held.add(begin);
        } else {
            begin.run();
        }
    }

    private void sweepWhenIdle() {
        if (held != null && !sweeping && unsynced == 0 && lanes.trims.isIdle() && lanes.offers.isIdle()
                && peers.isIdle()) {
            sweeping = true;
            long changesBefore = changes;
            loop.offload(this::sweep, swept -> {
                sweeping = false;
                sweepDue = !swept || changes != changesBefore;
                if (!sweepDue) {
                    hasSwept = true;
                    unswept.clear();
                }
                release();
            });
        }
    }

    private void release() {
        List<Runnable> waiting = held == null ? List.of() : held;
        held = null;
        waiting.forEach(Runnable::run);
    }

    void eachSecond(boolean droppedAny) {
        peers.eachSecond();
        mendHeads();
        long most = set.histories.headsBudget.mostLeafBytes();
        sweepDue |= most < mostLeafBytes;
        mostLeafBytes = most;
        if (droppedAny) {
            hasSwept = false;
            sweepAfterSync();
        }
        sweepDue |= droppedAny;
        if (unsynced > 0 && !sweeping && ++unsyncedSeconds >= STUCK_SECONDS) {
            // A full disk may write nothing until a later base frees a segment.
            unsyncedSeconds = 0;
            release();
        } else if (held == null && sweepDue) {
            held = new ArrayList<>();
        }
        sweepWhenIdle();
    }

    private boolean sweep() {
        try {
            loop.store.trims().sweepKept(set.histories.headsBudget.mostLeafBytes());
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private void mendHeads() {
        for (int id : new TreeSet<>(set.histories.damagedHeads)) {
            HostedShard shard = set.get(id);
            StoredBase stored = loop.store.trims().base(id);
            if (shard == null || stored == null) {
                set.histories.damagedHeads.remove(id);
            } else if (loop.store.health() == Store.Health.OK) {
                fetch(shard, stored::base, Set.of(),
                        _ -> set.histories.damagedHeads.remove(id));
            }
        }
    }
}
