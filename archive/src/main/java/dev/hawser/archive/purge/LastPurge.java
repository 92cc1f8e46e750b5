package dev.hawser.archive.purge;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.Eras;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The newest purge that has begun to delete a shard's objects. Nothing may go on from before it, which would bring removed events back.
 *
 * @param swept the last entry of its swept base
 * @param end of a later volume, which has that base's certificate; or of that base, if the store does not give the later one
 * @param history the one that {@code end} was made in
 */
public record LastPurge(long swept, LogPosition end, RecoveryRecord history) {
    /** Whether a log of this history, committed so far, descends from it. A longer log of another history does not. */
    public boolean isIn(RecoveryRecord other, LogPosition last, long commit) {
        return commit >= end.index() && (isBeforeEraOf(last) || history.sharesThrough(other) >= end.index());
    }

    /** Whether a restore to this base would undo it. A later recovery has been judged by {@link #isIn}, or had the operator's word. */
    public boolean isAfter(Base base) {
        return !isBeforeEraOf(base.end()) && (base.history().id().equals(history.id())
                ? base.sweptThrough() < swept
                : history.replaces(base.history().id()));
    }

    /** The restore has kept it, so every log of that era has it. */
    private boolean isBeforeEraOf(LogPosition position) {
        return end.term() >>> Era.TERM_BITS < position.term() >>> Era.TERM_BITS;
    }

    public void write(WireWriter out) {
        history.writeOptional(end.write(out.number(swept)));
    }

    public static LastPurge read(WireReader in) {
        return new LastPurge(in.number(), LogPosition.read(in), RecoveryRecord.readOptional(in));
    }

    /**
     * Finds a {@link PurgeRecord} in the newest certified base, or in one that a mark points at, since a lost history may be longer. A
     * purge from before level 5 left only its mark. That counts if it names a certified swept base from before the shard's first record.
     * Every call may wait, and throw {@link StoreException}.
     */
    public record Search(ShardObjects objects, StoreGate gate, Eras eras) {
        /** Other histories' volumes may lie between a swept base and the next. */
        private static final int MOST_CERTIFICATES = 64;

        /** @param purge null if the store gives none of its bases */
        private record Proved(long through, @Nullable LastPurge purge) {}

        /** Passes over a purge whose bases are gone, as they are once its history has been dropped. */
        public Optional<LastPurge> find() {
            return Stream.concat(marked().flatMap(each -> Stream.ofNullable(each.purge)).limit(1), inNewest())
                    .max(Comparator.comparingLong(LastPurge::swept));
        }

        /** Objects of the volumes through this entry may have been deleted on purpose. */
        public long mayHaveReached() {
            return Stream.concat(marked().map(Proved::through).limit(1), inNewest().map(LastPurge::swept))
                    .max(Comparator.naturalOrder()).orElse(0L);
        }

        /** The store may have lost the mark. */
        private Stream<LastPurge> inNewest() {
            List<Base> newest = Strays.unlessDamaged(() -> gate.certificates(objects.shard()).limit(1)
                    .filter(gate::isInForce).map(ArchiveCertificate::statement).filter(this::isKept)
                    .map(each -> objects.base(each.base())).toList());
            return newest == null ? Stream.empty() : newest.stream().flatMap(this::recordedIn);
        }

        private Stream<Proved> marked() {
            return PurgeMarks.begun(objects).flatMap(mark -> {
                List<ArchiveStatement> certified = certified(mark);
                List<Base> bases = certified.stream().map(each -> Strays.unlessDamaged(() -> objects.base(each.base())))
                        .filter(Objects::nonNull).toList();
                if (bases.isEmpty()) {
                    return certified.stream().limit(1).map(_ -> new Proved(mark.through(), null));
                } else if (bases.getFirst().rulings().hasPurges()) {
                    return recordedIn(bases.getFirst()).map(purge -> new Proved(purge.swept, purge));
                }
                return bases.getFirst().sweptThrough() < mark.through()
                        ? Stream.empty()
                        : Stream.of(new Proved(mark.through(),
                                new LastPurge(mark.through(), bases.getLast().end(), bases.getLast().history())));
            });
        }

        private Stream<LastPurge> recordedIn(Base base) {
            return Stream.ofNullable(base.rulings().purge(PurgeRecord.Stage.BEGUN)).filter(begun -> begun.swept() > 0)
                    .map(begun -> {
                        Base planned = Objects
                                .requireNonNullElse(Strays.unlessDamaged(() -> objects.base(begun.base())), base);
                        return new LastPurge(begun.swept(), planned.end(), planned.history());
                    });
        }

        private boolean isKept(ArchiveStatement statement) {
            return eras.loser(objects.shard(), statement.end().term(), statement.end().index()) == null;
        }

        /** Either certificate proves the base, so the loss of one object undoes no purge. */
        private List<ArchiveStatement> certified(PurgeMarks.Mark mark) {
            int shard = objects.shard();
            Iterator<ArchiveStatement> candidates = gate.passing(
                    Catalog.all(objects.store()).stream().filter(era -> era.era() <= eras.term())
                            .flatMap(era -> era.certificates(shard)
                                    .takeWhile(item -> Catalog.through(item) >= mark.through()))
                            .sorted(Comparator.comparingLong(Catalog::through)),
                    item -> gate.certificate(shard, item).statement())
                    .filter(this::isKept)
                    .distinct().limit(MOST_CERTIFICATES).iterator();
            List<ArchiveStatement> found = new ArrayList<>();
            while (candidates.hasNext()) {
                ArchiveStatement each = candidates.next();
                if (each.base().equals(mark.base())) {
                    if (each.end().index() != mark.through()) {
                        return List.of();
                    }
                    found.add(each);
                } else if (each.previous().equals(mark.base()) && !mark.base().equals(Hash.ZERO)) {
                    found.add(each);
                    break;
                }
            }
            return found;
        }
    }
}
