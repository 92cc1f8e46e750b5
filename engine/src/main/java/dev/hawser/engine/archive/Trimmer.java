package dev.hawser.engine.archive;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.consensus.LogResets;
import dev.hawser.consensus.RaftLog;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.storage.StoredBase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives replicas their bases: to trim what they have, or to start past what they lack. Nothing else shortens a log. */
final class Trimmer {
    private final ShardSet set;
    private final Loop loop;
    private final Publisher publisher;
    private final ArchiveJobs jobs;
    private final Set<Integer> busy = new HashSet<>();
    /** Whether copies of heads may have been left behind, as by the last process. */
    private boolean sweepDue = true;
    /** Not null while a sweep waits or runs, since it would delete the heads of a base that is on its way. */
    private @Nullable List<Runnable> held;
    private boolean sweeping;
    /** Bases and drops that a crash could still undo, which would need their old heads again. */
    private int unsynced;

    Trimmer(ShardSet set, Publisher publisher) {
        this.set = set;
        loop = set.loop;
        this.publisher = publisher;
        jobs = new ArchiveJobs(set);
        // Each start checks the copies, so that an outage of the store does not find one damaged.
        IntStream.range(0, loop.directory.shardCount()).filter(shard -> loop.store.trims().base(shard) != null)
                .forEach(set.histories.damagedHeads::add);
    }

    /** {@code through} ends a stored run, and the newest committed certificate covers it. */
    void trim(HostedShard shard, long through) {
        RaftLog log = shard.replica.log();
        ArchiveCertificate certificate = log.archived();
        if (certificate == null || through > certificate.through() || !publisher.isReady()) {
            return;
        }
        fetch(shard, new Preparation(shard.id, certificate, through), base -> {
            LogPosition trimmed = log.position(through);
            if (trimmed != null && through > loop.store.trims().trimmed(shard.id)
                    && base.end().index() <= shard.committed() && log.holds(base.end())) {
                rebase(new StoredBase(certificate, base, trimmed));
            }
        });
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
        } else if (LogResets.mayStartFrom(replica, end)) {
            fetch(shard, () -> set.histories.objects(shard.id).base(certificate.statement().base()), base -> {
                if (base.end().equals(end) && LogResets.mayStartFrom(replica, end) && inForce.getAsBoolean()) {
                    rebase(new StoredBase(certificate, base, end));
                    LogResets.startFrom(replica, base);
                }
            });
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

    /** Runs {@code then} once the base has been read, and its heads are on this disk. */
    private void fetch(HostedShard shard, ArchiveJobs.Work<Base> source, Consumer<Base> then) {
        start(shard, new HeadsCopy(set.histories, loop.store.trims(), source, keptNow(shard)), then);
    }

    /** Reads back what must be in the archive before a trim. */
    private final class Preparation implements ArchiveJobs.Work<Base> {
        private final int shard;
        private final ArchiveCertificate certificate;
        private final long through;
        private @Nullable Base base;
        private @Nullable LastLook look;

        Preparation(int shard, ArchiveCertificate certificate, long through) {
            this.shard = shard;
            this.certificate = certificate;
            this.through = through;
        }

        @Override
        public @Nullable Base step() {
            if (look != null) {
                return look.step() ? base : null;
            }
            ShardObjects objects = set.histories.objects(shard);
            StoredBase stored = loop.store.trims().base(shard);
            // A node that keeps little trims many times under one certificate, and the first has read it all back.
            if (stored != null && stored.certificate().isSame(certificate)) {
                base = stored.base();
            } else {
                publisher.publish(certificate);
                base = objects.base(certificate.statement().base());
            }
            look = new LastLook(loop, objects, base, set.histories.volumePages, through);
            return null;
        }
    }

    private Set<PageRef> keptNow(HostedShard shard) {
        StoredBase stored = loop.store.trims().base(shard.id);
        return stored == null ? Set.of() : Set.copyOf(stored.base().kept());
    }

    private void start(HostedShard shard, HeadsCopy copy, Consumer<Base> then) {
        if (!busy.add(shard.id)) {
            return;
        }
        Runnable begin = () -> jobs.<Base>start(copy, () -> !shard.isDropped(), base -> {
            busy.remove(shard.id);
            sweepDue = true;
            if (base != null && !shard.isDropped()) {
                then.accept(base);
            }
            sweepWhenIdle();
        });
        if (held == null) {
            begin.run();
        } else {
            held.add(begin);
        }
    }

    private void sweepWhenIdle() {
        List<Runnable> waiting = held;
        if (waiting != null && !sweeping && unsynced == 0 && jobs.isIdle()) {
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
        mendHeads();
        if (droppedAny) {
            sweepAfterSync();
        }
        if (held == null && (sweepDue || droppedAny)) {
            held = new ArrayList<>();
        }
        jobs.tick();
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
            } else {
                start(shard, new HeadsCopy(set.histories, loop.store.trims(), stored::base, Set.of()),
                        _ -> set.histories.damagedHeads.remove(id));
            }
        }
    }
}
