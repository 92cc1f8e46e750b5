package dev.hawser.engine.archive;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.consensus.RaftLog;
import dev.hawser.directory.Build;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.RequestRefusedException;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes each shard that this node leads round one cycle: cut a volume, gather a majority's seals on its base, commit
 * the certificate, and publish that. Only a backlog delays appends, and any step can be lost and done again. On the loop.
 */
public final class Archiver {
    private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** What an entry counts for in the lag until it has been measured: about that of one small event. */
    private static final long UNMEASURED_BYTES = 256;

    /** What a flush waits for. */
    public enum Depth {
        /** Every event, removal and hold is archived. */
        EVENTS,
        /** A volume has been cut since it began, even if that holds none. */
        VOLUME,
        /** And the heads have been {@link Base#sweptThrough swept} since the last removal. */
        SWEEP
    }

    public final LocalWipe wipe;
    private final Loop loop;
    private final ShardSet shards;
    private final Proofs proofs;
    private final Publisher publisher;
    private final Lanes lanes;
    private final VolumeBuffer buffer = new VolumeBuffer();
    private final LostObjects lostObjects;
    private final DirectoryArchiver directory;
    private final Scrubber scrubber;
    private final Cosigner cosigner;
    private final TrimSchedule trimming;
    private final OutdatedLogs outdated;
    private final Map<Integer, Unarchived> led = new TreeMap<>();
    private final CutQueue queue;
    private final Certifier certifier;
    private final AppendPacer pacer;
    private final StoreTrials trials;
    private @Nullable ObjectStore lastStore;

    public Archiver(ShardSet shards, Proofs proofs, Publisher publisher) {
        loop = shards.loop;
        this.shards = shards;
        this.proofs = proofs;
        this.publisher = publisher;
        lanes = new Lanes(shards);
        lostObjects = new LostObjects(shards, proofs, publisher, lanes.rebuilds);
        directory = new DirectoryArchiver(shards, publisher, lanes.directory);
        scrubber = new Scrubber(shards, publisher, lostObjects, lanes.scrubs);
        trimming = new TrimSchedule(shards, proofs, publisher, lostObjects, scrubber, lanes);
        wipe = new LocalWipe(shards, trimming, lanes.readBacks);
        cosigner = new Cosigner(shards, proofs, lanes, trimming);
        outdated = new OutdatedLogs(shards, proofs, publisher, lanes);
        queue = new CutQueue(lanes);
        certifier = new Certifier(shards, proofs, trimming, this::takeTurnAfterNextEntry);
        pacer = new AppendPacer(shards, trimming);
        trials = new StoreTrials(shards);
    }

    public @Nullable Rejection receive(int from, Message.ForArchive message) {
        HostedShard shard = shards.get(message.shard());
        if (shard == null || shard.id == Shards.DIRECTORY) {
            return Rejection.MISROUTED;
        }
        switch (message) {
            case Message.CertifyRequest request -> {
                if (from == shard.replica.leader()) {
                    cosigner.onRequest(request.statement());
                }
            }
            case Message.CertifySeal sealed -> {
                Unarchived backlog = led.get(shard.id);
                if (backlog != null) {
                    certifier.onSeal(shard, backlog, from, sealed);
                }
            }
            case Message.BaseOffer offer -> trimming.onOffer(shard, from, offer);
            case Message.LinkedBaseOffer offer -> trimming.onOffer(shard, from, offer);
            case Message.BaseRequest request -> trimming.offers.onRequest(shard, from, request);
            case Message.BasePart part -> trimming.installer.peers.onPart(shard, from, part.bytes());
            case Message.KeptRequest request -> trimming.earlierSkips.onRequest(shard, from, request.readThrough());
            case Message.Kept answer -> trimming.earlierSkips.onAnswer(shard, from, answer);
            case Message.ReadBack news -> trimming.readBack.onNews(shard, news);
        }
        return null;
    }

    public void onRoom(int from, Message.DiskRoom room) {
        trimming.filling.onRoom(from, room.bytes());
    }

    public void onTrial(int from, Message.StoreTrial trial) {
        trials.onTrial(from, trial);
    }

    /** Completes once the archive has all that the shard had committed anywhere before now. Only a leader can. */
    public void flush(HostedShard shard, Depth depth, CompletableFuture<Void> done) {
        CompletableFuture<LogPosition> fresh = new CompletableFuture<>();
        fresh.whenComplete((position, refusal) -> loop.later(() -> {
            if (position == null || !leads(shard) || loop.platform.archive() == null) {
                refuse(done);
            } else if (shard.id == Shards.DIRECTORY) {
                directory.flush(new Unarchived.Flush(position.index(), depth, done));
            } else {
                backlog(shard).flushes.add(new Unarchived.Flush(position.index(), depth, done));
                backlog(shard).readsAgain = true;
                takeTurn(shard.id);
            }
        }));
        shard.freshCommit(fresh);
    }

    static void refuse(CompletableFuture<Void> flush) {
        flush.completeExceptionally(new RequestRefusedException(
                Reply.Failure.of(ErrorCode.UNAVAILABLE, "this node does not lead that shard, or has no archive")));
    }

    static boolean leads(@Nullable HostedShard shard) {
        return shard != null && shard.replica.takesProposals() && shard.isAnswering();
    }

    private Unarchived backlog(HostedShard shard) {
        return led.computeIfAbsent(shard.id, _ -> new Unarchived(loop.now()));
    }

    public void eachSecond() {
        ObjectStore store = loop.platform.archive();
        if (store == null) {
            pacer.eachSecond(Map.of());
            return;
        }
        boolean moved = lastStore != null && !store.equals(lastStore);
        lastStore = store;
        if (moved) {
            shards.histories.health.archiveMoved();
            directory.startOver();
            scrubber.archiveMoved();
            outdated.archiveMoved();
        }
        shards.histories.health.eachSecond();
        trials.eachSecond(store);
        lanes.eachSecond();
        trimming.eachSecond();
        wipe.eachSecond();
        outdated.eachSecond();
        directory.proceed();
        led.entrySet().removeIf(each -> {
            boolean lost = moved || !leads(shards.get(each.getKey()));
            if (lost) {
                each.getValue().flushes.forEach(flush -> refuse(flush.done()));
            }
            return lost;
        });
        List<HostedShard> leading = shards.all().stream().filter(shard -> shard.id != Shards.DIRECTORY && leads(shard))
                .toList();
        leading.forEach(shard -> certifier.pursue(shard, backlog(shard)));
        leading.forEach(shard -> lookOn(shard, backlog(shard)));
        scrubber.eachSecond(leading);
        pacer.eachSecond(led);
        queue.eachSecond(leading, (int) led.values().stream().filter(backlog -> backlog.proposal != null).count());
        proceed();
    }

    private void takeTurn(int shard) {
        queue.add(shard, led.size());
        proceed();
    }

    private void proceed() {
        ObjectStore store = loop.platform.archive();
        while (store != null && publisher.isReady() && queue.hasNext()) {
            HostedShard shard = shards.get(queue.next());
            if (shard != null && leads(shard) && !backlog(shard).isWorking
                    && loop.now() - backlog(shard).retryAt >= 0) {
                work(shard, backlog(shard), new ShardObjects(store, loop.cluster(), shard.id));
            }
        }
    }

    /** Starts the shard's next job, if it has one. */
    private void work(HostedShard shard, Unarchived backlog, ShardObjects objects) {
        ArchiveCertificate newest = shard.replica.log().archived();
        if (backlog.proposal != null && !Certifier.isNext(backlog.proposal, newest)) {
            pacer.onArchived(backlog.proposal.weight);
            backlog.proposal = null;
            backlog.abandoned = 0;
            backlog.nameIsSpoilt = false;
            queue.onCertified();
        }
        if (newest != null && (!isPublished(backlog, newest) || backlog.readsAgain)) {
            boolean forFlush = backlog.readsAgain;
            boolean mayReplace = loop.directory.level() >= Build.FIFTH_LEVEL;
            run(lanes.smallCuts, shard, backlog, () -> {
                Base base = objects.base(newest.statement().base());
                if (forFlush) {
                    backlog.lostHeads.check(objects, base, mayReplace);
                }
                publisher.publish(newest);
                return base;
            }, () -> {}, base -> {
                backlog.published = base;
                backlog.readsAgain &= !forFlush;
            });
        } else if (!backlog.hasListed) {
            long archived = through(newest);
            run(lanes.smallCuts, shard, backlog, () -> publisher.listsPast(shard.id, archived), () -> {}, overtaken -> {
                backlog.hasListed = true;
                backlog.overtakenAt = overtaken ? archived : -1;
            });
        } else if (!hasLooked(shard, backlog, newest)) {
            lookOn(shard, backlog);
        } else if (isDue(shard, backlog, newest) && backlog.proposal == null && trimming.hasRoomForCertificate(shard)) {
            cutOrMark(shard, backlog, objects, newest);
        }
    }

    /** A volume ends by its size, or at a control entry. Every replica keeps the seal there, and so can cut it again. */
    private void cutOrMark(HostedShard shard, Unarchived backlog, ShardObjects objects,
            @Nullable ArchiveCertificate newest) {
        long smallBytes = Lanes.smallVolumeBytes(loop.settings);
        // More may have come since the last look. A sweep reads all the heads.
        boolean small = !backlog.flushes.isEmpty() && backlog.look.size().bytes() < smallBytes / 4
                && backlog.sweepsFrom() == Long.MAX_VALUE && !backlog.hasLostHeads();
        Lane lane = small ? lanes.smallCuts : lanes.cuts;
        if (!queue.admits(shard.id, lane, isBehind(backlog))) {
            return;
        }
        backlog.dueThrough = backlog.dueThrough > through(newest)
                ? backlog.dueThrough
                : Math.max(shard.committed(), backlog.wantedEnd());
        long control = shard.replica.log().committedControlIndex();
        if (control >= backlog.dueThrough) {
            cut(lane, shard, backlog,
                    new VolumeCutter(loop, lane.newPause(), small ? new VolumeBuffer() : buffer, proofs, objects,
                            newest, control,
                            small ? smallBytes : volumeBytes(), backlog.nameIsSpoilt, backlog.sweepsFrom(),
                            backlog.damagedTables, backlog.lostHeads));
        } else {
            shard.replica.mark(backlog.dueThrough);
            takeTurnAfterNextEntry(shard);
        }
    }

    private void takeTurnAfterNextEntry(HostedShard shard) {
        shard.awaitCommit(shard.replica.log().last().index() + 1, loop.now() + RETRY_NANOS, () -> takeTurn(shard.id),
                () -> {});
    }

    private static long through(@Nullable ArchiveCertificate certificate) {
        return certificate == null ? 0 : certificate.through();
    }

    private static boolean isPublished(Unarchived backlog, ArchiveCertificate newest) {
        return backlog.published != null && backlog.published.end().index() == newest.through();
    }

    private void cut(Lane lane, HostedShard shard, Unarchived backlog, VolumeCutter cutter) {
        queue.onCutBegun();
        run(lane, shard, backlog, () -> {
            try {
                return cutter.get();
            } catch (StoreException failure) {
                if (failure.kind() == StoreException.Kind.WRONG) {
                    loop.post(() -> backlog.nameIsSpoilt = true);
                }
                if (failure.isDamage()) {
                    loop.post(() -> backlog.readsAgain = true);
                }
                throw failure;
            }
        }, queue::onCutEnded, base -> {
            queue.onProposed();
            trimming.onCut(shard.id);
            backlog.proposal = new Unarchived.Proposal(base, cutter.weight(), loop.now());
            certifier.pursue(shard, backlog);
        });
    }

    private <T> void run(Lane lane, HostedShard shard, Unarchived backlog, Supplier<@Nullable T> job, Runnable ended,
            Consumer<T> then) {
        backlog.isWorking = true;
        lane.<T>run(shard.id, urgency(shard, backlog), lostObjects.<T>watching(shard.id, job, () -> 0),
                () -> isCurrent(shard, backlog), result -> {
                    ended.run();
                    backlog.isWorking = false;
                    backlog.isFailing = result == null;
                    if (result == null) {
                        backlog.retryAt = loop.now() + RETRY_NANOS;
                    } else {
                        then.accept(result);
                        takeTurn(shard.id);
                    }
                    proceed();
                });
    }

    private boolean isCurrent(HostedShard shard, Unarchived backlog) {
        return backlog.equals(led.get(shard.id)) && leads(shard);
    }

    private Urgency urgency(HostedShard shard, Unarchived backlog) {
        Urgency usual = backlog.flushes.isEmpty() ? Urgency.MOVE : Urgency.REDUNDANCY;
        return isBehind(backlog) || trimming.isPressed(shard) ? Urgency.ARCHIVE : usual;
    }

    private boolean isBehind(Unarchived backlog) {
        return backlog.look.size().bytes() >= 2 * volumeBytes();
    }

    /** Whether it is known if an event follows the newest certificate. */
    private static boolean hasLooked(HostedShard shard, Unarchived backlog, @Nullable ArchiveCertificate newest) {
        Unarchived.Look look = backlog.look;
        return look.after() == through(newest)
                && (look.hasEvent() || look.through() >= shard.committed());
    }

    /** Measures what a restore would lose, if that has changed. A restore has only what a published certificate covers. */
    private void lookOn(HostedShard shard, Unarchived backlog) {
        ArchiveCertificate newest = shard.replica.log().archived();
        long committed = shard.committed();
        Unarchived.Look last = backlog.look;
        long known = backlog.published != null ? backlog.published.end().index() : newest == null ? 0 : last.after();
        long now = loop.now();
        if (backlog.isLooking || (known < 0 && now - backlog.ledSince < RETRY_NANOS)) {
            return;
        }
        if (known >= 0 && last.after() == known && last.size().through() >= committed) {
            backlog.lookedAt = now;
            return;
        }
        backlog.isLooking = true;
        LagMeter meter = new LagMeter(loop.store, shard.id, last,
                () -> newest != null && known < 0 ? surelyPublished(new Certified(newest, committed)) : known,
                committed, 2 * volumeBytes());
        lanes.lags.run(shard.id, urgency(shard, backlog), meter, () -> isCurrent(shard, backlog), look -> {
            backlog.isLooking = false;
            if (look != null) {
                if (!last.hasEvent() || last.through() != look.through()) {
                    backlog.eventSeenAt = now;
                }
                backlog.look = look;
                backlog.lookedAt = now;
                takeTurn(shard.id);
            }
        });
    }

    /** For a new leader whose store does not answer. Each certificate is published before the next volume is cut. */
    private long surelyPublished(Certified newest) {
        Certified before = newest.before(loop.store);
        return before == null ? 0 : before.certificate().through();
    }

    /** Also ends the flushes that wait for nothing. */
    private boolean isDue(HostedShard shard, Unarchived backlog, @Nullable ArchiveCertificate newest) {
        // A restore can tell a thief's certificate from ours only by a later one whose keys are in force.
        boolean retired = newest != null
                && (newest.statement().generation() < loop.directory.settledGeneration(shard.id)
                        || newest.seals().stream().anyMatch(proofs::isRetired));
        // Nor can it tell that a recovery gave up what the store has, until there is a volume of the log that went on.
        boolean stale = retired || backlog.hasLostHeads() || backlog.overtakenAt == through(newest)
                || !shard.replica.log().committedHistory()
                        .equals(backlog.published == null ? RecoveryRecord.NONE : backlog.published.history());
        // Without the mark that follows them, a restore would count the age of the last events from the start again.
        long mark = loop.store.rulings(shard.id).lastMark();
        boolean lacksMark = mark > through(newest);
        backlog.flushes.removeIf(flush -> !stale && !(lacksMark && mark <= flush.index())
                && flush.isMet(backlog.look, backlog.published) && flush.done().complete(null));
        if (!stale && !lacksMark && !backlog.look.hasEvent() && backlog.wantedEnd() == 0) {
            backlog.waitingSince = null;
            return false;
        }
        long since = Objects.requireNonNullElse(backlog.waitingSince, loop.now());
        backlog.waitingSince = since;
        return stale || !backlog.flushes.isEmpty() || backlog.look.size().bytes() >= volumeBytes()
                || trimming.isPressed(shard)
                || loop.now() - since >= HOUR_NANOS
                || TimeUnit.MILLISECONDS.toNanos(waitingMillis(backlog)) >= HOUR_NANOS;
    }

    private long volumeBytes() {
        return Lanes.volumeBytes(loop.settings);
    }

    /** The event's own time survives a change of leader, and this node's clock a leader whose time was wrong. */
    private long waitingMillis(Unarchived backlog) {
        long seen = Math.max(1, TimeUnit.NANOSECONDS.toMillis(loop.now() - backlog.eventSeenAt));
        return backlog.look.hasEvent()
                ? Math.max(seen, loop.platform.wallMillis() - backlog.look.firstEventMillis())
                : 0;
    }

    public ArchiveReport report() {
        // A new leader does not know the lag until it has looked.
        return new ArchiveReport(shards.histories.health.trouble(), publisher.version(),
                shards.all().stream().filter(shard -> led.containsKey(shard.id) && backlog(shard).look.after() >= 0)
                        .map(shard -> report(shard, backlog(shard))).toList(),
                trimming.kept());
    }

    private ArchiveReport.Shard report(HostedShard shard, Unarchived backlog) {
        RaftLog log = shard.replica.log();
        ArchiveCertificate newest = log.archived();
        Unarchived.Size size = backlog.look.size();
        // Any entry since the last look may be an event, but for the newest control entry.
        long unmeasured = Math.max(0,
                shard.committed() - size.through() - (log.committedControlIndex() > size.through() ? 1 : 0));
        return new ArchiveReport.Shard(shard.id, newest == null ? null : newest.statement(),
                loop.store.trims().trimmed(shard.id),
                backlog.published == null ? 0 : backlog.published.totals().bytes(),
                size.bytes() + unmeasured * UNMEASURED_BYTES,
                unmeasured == 0 || backlog.look.hasEvent()
                        ? waitingMillis(backlog)
                        : Math.max(1, TimeUnit.NANOSECONDS.toMillis(loop.now() - backlog.lookedAt)));
    }
}
