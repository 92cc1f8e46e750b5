package dev.hawser.archive.purge;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.pages.PurgeMarks;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.Eras;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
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

/**
 * The newest purge that has begun to delete a shard's objects. Nothing may go on from before it, which would bring removed events back.
 *
 * @param swept the last entry of its swept base
 * @param end of the next volume, which has that base's certificate; or of that base, if the store does not give the next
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
     * Anyone who can write to the store can add a mark. So one counts only if it names a swept base that a majority certified, and that no
     * restore gave up. Every call may wait, and throw {@link StoreException}.
     */
    public record Search(ShardObjects objects, StoreGate gate, Eras eras) {
        /** Other histories' volumes may lie between a swept base and the next. */
        private static final int MOST_CERTIFICATES = 64;

        /** @param bases those that the store gives of the swept one and the next, in that order */
        private record Proved(long through, List<Base> bases) {}

        /** Passes over a purge whose bases are gone, as they are once its history has been dropped. */
        public Optional<LastPurge> find() {
            return proved().filter(each -> !each.bases.isEmpty()).findFirst()
                    .map(each -> new LastPurge(each.through, each.bases.getLast().end(),
                            each.bases.getLast().history()));
        }

        /** Objects of the volumes through this entry may have been deleted on purpose. */
        public long mayHaveReached() {
            return proved().findFirst().map(Proved::through).orElse(0L);
        }

        private Stream<Proved> proved() {
            return PurgeMarks.begun(objects).flatMap(mark -> {
                List<ArchiveStatement> certified = certified(mark);
                List<Base> bases = certified.stream().map(each -> Strays.unlessDamaged(() -> objects.base(each.base())))
                        .filter(Objects::nonNull).toList();
                return !certified.isEmpty() && bases.stream().limit(1).allMatch(
                        base -> base.sweptThrough() >= mark.through())
                                ? Stream.of(new Proved(mark.through(), bases))
                                : Stream.empty();
            });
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
                    .filter(each -> eras.loser(shard, each.end().term(), each.end().index()) == null)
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
