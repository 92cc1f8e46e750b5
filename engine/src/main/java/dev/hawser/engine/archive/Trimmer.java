package dev.hawser.engine.archive;

import dev.hawser.consensus.LogResets;
import dev.hawser.consensus.RaftLog;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.OverruledLogs;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoredBase;
import java.io.IOException;
import java.util.ArrayList;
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
import org.jspecify.annotations.Nullable;

/** Gives replicas their bases: to trim what they have, or to start past what they lack. Nothing else shortens a log. */
final class Trimmer {
    /** A trim that fails may have read a whole volume first. */
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ShardSet set;
    private final Loop loop;
    private final Publisher publisher;
    private final Rewriter rewriter;
    private final Lanes lanes;
    final PeerBases peers;
    private final Set<Integer> trimming = new HashSet<>();
    /** The shards whose replicas wait for a base, or for its heads. */
    private final Set<Integer> fetching = new HashSet<>();
    /** The replicas that wait for a majority to confirm a base. */
    private final Set<HostedShard> confirming = new HashSet<>();
    private final Map<Integer, Long> retryAt = new HashMap<>();
    /** A full member takes no entries, so it hears of newer certificates only from its leader's offers. */
    private final Map<Integer, ArchiveCertificate> offered = new HashMap<>();
    /** By shard, where this process found the log to begin, or has since started it. It has read back what it trimmed after that. */
    private final Map<Integer, Long> beganAfter = new HashMap<>();
    /** Whether copies of heads may have been left behind, as by the last process. */
    private boolean sweepDue = true;
    /** Not null while a sweep waits or runs, since it would delete the heads of a base that is on its way. */
    private @Nullable List<Runnable> held;
    private boolean sweeping;
    /** Bases and drops that a crash could still undo, which would need their old heads again. */
    private int unsynced;

    Trimmer(ShardSet set, Publisher publisher, Rewriter rewriter, Lanes lanes) {
        this.set = set;
        loop = set.loop;
        this.publisher = publisher;
        this.rewriter = rewriter;
        this.lanes = lanes;
        peers = new PeerBases(set);
        // Each start checks the copies, so that an outage of the store does not find one damaged.
        IntStream.range(0, loop.directory.shardCount()).filter(shard -> loop.store.trims().base(shard) != null)
                .forEach(shard -> {
                    set.histories.damagedHeads.add(shard);
                    beganAfter.put(shard, loop.store.trims().trimmed(shard));
                });
    }

    /** The last entry that a replica may neither keep nor have read back, or 0. */
    long passedOver(int shard) {
        return Math.min(beganAfter.getOrDefault(shard, 0L), loop.store.trims().trimmed(shard));
    }

    /** The newest certificate that is known to be committed, and whose entries this replica has. */
    @Nullable
    ArchiveCertificate newest(HostedShard shard) {
        ArchiveCertificate own = shard.replica.log().archived();
        ArchiveCertificate offer = offered.get(shard.id);
        if (offer != null && offer.through() > (own == null ? 0 : own.through())
                && shard.replica.log().holds(offer.statement().end())) {
            return offer;
        }
        offered.remove(shard.id);
        return own;
    }

    /** {@code through} ends a stored run, and the newest committed certificate covers it. If it is trimmed already, only the base is new. */
    void trim(HostedShard shard, long through) {
        RaftLog log = shard.replica.log();
        ArchiveCertificate certificate = newest(shard);
        if (certificate == null || through > certificate.through() || !publisher.isReady() || set.mustKeepLogs()
                || loop.now() - retryAt.getOrDefault(shard.id, loop.now()) < 0 || !trimming.add(shard.id)) {
            return;
        }
        Preparation preparation = new Preparation(shard.id, new Certified(certificate, shard.committed()), through);
        HeadsCopy copy = new HeadsCopy(set.histories, loop.store.trims(), preparation, keptNow(shard));
        Supplier<@Nullable Base> job = rewriter.watching(shard.id, copy, preparation.seen::place);
        start(lanes.trims, held != null, shard, copy, job, base -> {
            trimming.remove(shard.id);
            if (base == null) {
                retryAt.put(shard.id, loop.now() + RETRY_NANOS);
                return;
            }
            LogPosition trimmed = trimmedAfter(shard, base, preparation.through());
            if (trimmed != null
                    && base.end().index() <= shard.committed() && log.holds(base.end())) {
                rebase(new StoredBase(certificate, base, trimmed));
            }
        });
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
            offered.merge(shard.id, certificate, (one, other) -> one.through() >= other.through() ? one : other);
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
            beganAfter.put(shard.id, end.index());
            LogResets.startFrom(replica, base, () -> rebase(new StoredBase(certificate, base, end)));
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

    private void rebase(StoredBase base) {
        loop.store.rebase(base);
        sweepAfterSync();
    }

    /** A sweep waits for no other write, since a full disk takes none until the next base makes room. */
    private void sweepAfterSync() {
        unsynced++;
        set.host.afterSync(() -> {
            unsynced--;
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

    /** Reads back what must be in the archive before a trim. */
    private final class Preparation implements Supplier<@Nullable Base> {
        private final int shard;
        private final Certified newest;
        private final long wanted;
        private final LastLook.Seen seen = new LastLook.Seen();
        private @Nullable LastLook look;

        Preparation(int shard, Certified newest, long wanted) {
            this.shard = shard;
            this.newest = newest;
            this.wanted = wanted;
        }

        @Override
        public @Nullable Base get() {
            if (look != null) {
                return look.step() ? look.base() : null;
            }
            look = LastLook.beforeTrim(loop.store, set.histories.objects(shard), newest, wanted, seen);
            publisher.publish(newest.certificate());
            return null;
        }

        long through() {
            return Objects.requireNonNull(look).through();
        }
    }

    private Set<PageRef> keptNow(HostedShard shard) {
        StoredBase stored = loop.store.trims().base(shard.id);
        return stored == null ? Set.of() : Set.copyOf(stored.base().kept());
    }

    /** All that is stored must be archived in the end, as it must be indexed, so it has the same urgency. */
    private void start(Lane lane, boolean afterSweep, HostedShard shard, HeadsCopy copy, Supplier<@Nullable Base> job,
            Consumer<@Nullable Base> then) {
        Runnable begin = () -> lane.<Base>run(shard.id, Urgency.INDEX, job, () -> !shard.isDropped(), base -> {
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
        List<Runnable> waiting = held;
        if (waiting != null && !sweeping && unsynced == 0 && lanes.trims.isIdle() && lanes.offers.isIdle()
                && peers.isIdle()) {
            sweeping = true;
            loop.offload(this::sweep, swept -> {
                sweeping = false;
                sweepDue = !swept;
                held = null;
                waiting.forEach(Runnable::run);
            });
        }
    }

    void eachSecond(boolean droppedAny) {
        peers.eachSecond();
        mendHeads();
        if (droppedAny) {
            sweepAfterSync();
        }
        if (held == null && (sweepDue || droppedAny)) {
            held = new ArrayList<>();
        }
        sweepWhenIdle();
    }

    private boolean sweep() {
        try {
            loop.store.trims().sweepKept();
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
