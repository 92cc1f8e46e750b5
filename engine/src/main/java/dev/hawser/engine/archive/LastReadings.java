package dev.hawser.engine.archive;

import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.shard.ReadBack;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.engine.directory.Publisher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.ArchiveEvidence;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.storage.DamagedException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says when a replica may give up its whole log: just after this node has read back every volume with an entry of that log. The volumes
 * are found from a certificate that covers the log's last event, since a replica that was away does not know what has been archived.
 * On the loop. See {@code docs/internals/giving-up-copies.md}.
 */
final class LastReadings implements ArchiveEvidence {
    /** A reading that has not been acted on by then is made again. */
    private static final long GOOD_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** One that was held up for longer begins again, once it is past the trouble. */
    private static final long LONGEST_BREAK_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long LEAST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MOST_REST_NANOS = TimeUnit.SECONDS.toNanos(8);
    /** Of one job. A log of days must not keep the lane from a member that its shard needs. */
    private static final int STEPS = 64;

    private enum Outcome {
        UNARCHIVED, PARTLY_READ, READ
    }

    /**
     * @param cover gives the certificate to read under, from the position of the last event. It runs off the loop.
     * @param uncovered the outcome if it gives none
     */
    private record Question(Urgency urgency, Outcome uncovered,
            Function<LogPosition, @Nullable ArchiveCertificate> cover, Runnable onRead) {}

    /** A reading holds only for this. */
    private record Subject(@Nullable ArchiveLocation place, long trimmed, long through) {}

    private static final class Reading {
        final Subject subject;
        /** The base that it goes on from, or null before it has begun. */
        volatile @Nullable Hash reached;
        /** No event through this index is beyond the certificate that it reads under. */
        volatile long covered = Long.MAX_VALUE;
        boolean isRunning;
        boolean isRead;
        boolean mustRepeat;
        long advancedAt;
        long restNanos;
        long endedAt;

        Reading(Subject subject, long now) {
            this.subject = subject;
            endedAt = now;
        }
    }

    private final ShardSet set;
    private final Loop loop;
    private final Proofs proofs;
    private final Publisher publisher;
    private final ReadBackPass.Shared shared;
    private final Map<HostedShard, Reading> readings = new HashMap<>();

    LastReadings(Proofs proofs, Publisher publisher, ReadBackPass.Shared shared) {
        set = shared.set();
        loop = set.loop;
        this.proofs = proofs;
        this.publisher = publisher;
        this.shared = shared;
    }

    @Override
    public boolean hasAll(HostedShard shard, long through, Id128 history) {
        ArchiveCertificate inLog = shard.replica.log().archived();
        ArchiveCertificate own = inLog != null && inLog.through() <= through ? inLog : null;
        long known = own == null ? loop.store.trims().trimmed(shard.id) : own.through();
        return isRead(shard, through, new Question(Urgency.MOVE, Outcome.UNARCHIVED, last -> inForceAfter(shard, known)
                .filter(each -> covers(each, last) && isOf(history, each.statement()))
                .findFirst().orElse(own != null && covers(own, last) ? own : null), () -> {}));
    }

    @Override
    public @Nullable Finding ofCertified(HostedShard shard, long through) {
        ArchiveCertificate own = shard.replica.log().archived();
        long known = Math.max(TrimSchedule.certified(shard), loop.store.trims().trimmed(shard.id));
        if (isRead(shard, through, new Question(Urgency.ARCHIVE, Outcome.READ,
                _ -> inForceAfter(shard, known).findFirst().orElse(own), () -> {}))) {
            Reading reading = readings.get(shard);
            return new Finding(reading == null || !reading.isRead ? through : Math.min(through, reading.covered));
        }
        return Objects.requireNonNull(readings.get(shard)).restNanos > 0 ? Finding.FAILED : null;
    }

    /** A purge that drops a lost history leaves its certificates. Off the loop. */
    private boolean isOf(Id128 history, ArchiveStatement certified) {
        try {
            return set.histories.objects(certified.shard()).base(certified.base()).history().id().equals(history);
        } catch (StoreException failure) {
            if (failure.kind() == StoreException.Kind.MISSING && !history.equals(Id128.ZERO)) {
                return false;
            }
            throw failure;
        }
    }

    /** The newest first, since that also proves what purges have taken. Off the loop. */
    private Stream<ArchiveCertificate> inForceAfter(HostedShard shard, long index) {
        StoreGate gate = new StoreGate(publisher.catalog(), loop.directory, proofs, set.histories.health::failed);
        return gate.certificates(shard.id).takeWhile(each -> each.through() > index).filter(gate::isInForce);
    }

    /** A certificate that ends earlier, but in a later term, shows that the rest was never committed. */
    private static boolean covers(ArchiveCertificate certificate, LogPosition last) {
        return certificate.statement().end().isAtLeast(last);
    }

    /** The same for a member that has been offered a base. {@code onRead} runs once the answer is yes. */
    boolean mayStartFrom(HostedShard shard, ArchiveCertificate offered, Runnable onRead) {
        return isRead(shard, offered.through(),
                new Question(Urgency.ARCHIVE, Outcome.UNARCHIVED, _ -> offered, onRead));
    }

    private boolean isRead(HostedShard shard, long through, Question question) {
        Subject subject = new Subject(loop.directory.archive(), loop.store.trims().trimmed(shard.id),
                Math.min(through, shard.replica.log().last().index()));
        if (subject.through <= subject.trimmed) {
            return true;
        }
        Reading reading = readings.compute(shard,
                (_, old) -> old == null || !old.subject.equals(subject)
                        || (old.isRead && loop.now() - old.endedAt >= GOOD_NANOS)
                                ? new Reading(subject, loop.now())
                                : old);
        if (!reading.isRead && !reading.isRunning && loop.now() - reading.endedAt >= reading.restNanos) {
            new Job(shard, reading, question).start();
        }
        return reading.isRead;
    }

    /** Takes a reading on until it ends or fails. */
    private final class Job implements Supplier<@Nullable Outcome> {
        private final HostedShard shard;
        private final Reading reading;
        private final Question question;
        private final VolumeBuffer buffer = new VolumeBuffer();
        private @Nullable ReadBack volumes;
        private int steps;

        Job(HostedShard shard, Reading reading, Question question) {
            this.shard = shard;
            this.reading = reading;
            this.question = question;
        }

        void start() {
            reading.isRunning = true;
            if (reading.reached == null) {
                reading.advancedAt = loop.now();
            }
            reading.mustRepeat |= loop.now() - reading.advancedAt > LONGEST_BREAK_NANOS;
            shared.lane().<Outcome>run(shard.id, question.urgency,
                    shared.lostObjects().<Outcome>watchingVolume(shard.id, this,
                            () -> volumes == null ? null : volumes.reached()),
                    () -> !shard.isDropped() && reading.equals(readings.get(shard)), this::onEnd);
        }

        @Override
        public @Nullable Outcome get() {
            return volumes == null ? begin() : step(volumes);
        }

        private @Nullable Outcome begin() {
            LogPosition last = lastEvent();
            ArchiveCertificate certificate = last == null ? null : question.cover.apply(last);
            if (last != null && (certificate == null || certificate.through() < last.index())) {
                reading.covered = Math.min(reading.covered,
                        certificate == null ? reading.subject.trimmed : certificate.through());
            }
            if (certificate == null) {
                return last == null ? Outcome.READ : question.uncovered;
            }
            Hash newest = certificate.statement().base();
            volumes = new ReadBack(set.histories.objects(shard.id), Objects.requireNonNullElse(reading.reached, newest),
                    reading.subject.trimmed, reading.subject.through, newest, buffer);
            return null;
        }

        private @Nullable LogPosition lastEvent() {
            for (long index = reading.subject.through; index > reading.subject.trimmed; index--) {
                try {
                    Entry entry = loop.store.entry(shard.id, index);
                    if (entry != null && entry.body() instanceof EventsBody) {
                        return entry.position();
                    }
                } catch (DamagedException _) {
                    // It is no copy of anything.
                }
            }
            return null;
        }

        private @Nullable Outcome step(ReadBack begun) {
            boolean isOver = begun.step();
            reading.reached = begun.reached();
            return isOver ? Outcome.READ : ++steps < STEPS || !begun.isBetweenVolumes() ? null : Outcome.PARTLY_READ;
        }

        private void onEnd(@Nullable Outcome outcome) {
            reading.isRunning = false;
            reading.endedAt = loop.now();
            if (outcome == null || outcome == Outcome.UNARCHIVED) {
                reading.restNanos = Math.clamp(2 * reading.restNanos, LEAST_REST_NANOS, MOST_REST_NANOS);
            } else if (outcome == Outcome.READ && !reading.mustRepeat) {
                reading.isRead = true;
                question.onRead.run();
            } else {
                if (outcome == Outcome.READ) {
                    reading.reached = null;
                    reading.mustRepeat = false;
                }
                reading.advancedAt = loop.now();
                new Job(shard, reading, question).start();
            }
        }
    }

    void eachSecond() {
        readings.keySet().removeIf(HostedShard::isDropped);
    }
}
