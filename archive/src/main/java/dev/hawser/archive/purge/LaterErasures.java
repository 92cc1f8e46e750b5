package dev.hawser.archive.purge;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedRemovals;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the erasures that the archive has and a copy of a shard may lack, which a recovery from that copy must keep.
 *
 * @param atOnce how many objects it reads side by side, since each erasure has a volume of its own. With 1 it starts no thread.
 */
public record LaterErasures(ShardObjects objects, StoreGate gate, int atOnce) {
    public static final String RETIRED = "it has erasures, and keys that are now retired signed it";

    private record Listed(@Nullable ArchiveCertificate certificate, boolean isInForce, String damage) {}

    /** {@code damage} says why there may be more, or is empty. */
    public record Found(List<Removal> erasures, String damage) {}

    /**
     * Of every branch that may have left the copy's log, but for those that its history has replaced: their streams may have been
     * written since. It waits for the store, and throws {@link StoreException} if that fails.
     */
    public Found after(RecoveryRecord history, long commit) {
        int shard = objects.shard();
        // A recovery from an older copy may have a shorter log.
        long shared = gate
                .recoveries(gate.catalog().recoveries(shard).stream().filter(item -> !item.isKnownTo(history)))
                .stream().mapToLong(history::sharesThrough).reduce(commit, Math::min);
        PageReader pages = new PageReader(shard, objects, PageReader.cacheForScans(1));
        Set<Hash> covered = new HashSet<>();
        // Apart, so that a thief's certificate hides no true one.
        Set<Hash> doubted = new HashSet<>();
        Set<Removal> found = new LinkedHashSet<>();
        // A copy that no sound certificate held back has had an election since, and may have passed that index.
        String damage = gate.catalog().certificates(shard).limit(1).filter(item -> Catalog.through(item) <= shared)
                .map(item -> read(item).damage).findFirst().orElse("");
        for (Listed listed : each(gate.catalog().certificates(shard).takeWhile(item -> Catalog.through(item) > shared),
                this::read)) {
            if (listed.certificate == null) {
                damage = covered.isEmpty() && damage.isEmpty() ? listed.damage : damage;
                continue;
            }
            ArchiveStatement statement = listed.certificate.statement();
            if (!listed.isInForce) {
                boolean isTip = !covered.contains(statement.base()) && doubted.add(statement.base());
                doubted.add(statement.previous());
                damage = isTip && damage.isEmpty() && hasErasures(statement, history, commit, pages)
                        ? RETIRED
                        : damage;
                continue;
            }
            Base tip = covered.add(statement.base()) ? base(statement, history) : null;
            covered.add(statement.previous());
            if (tip != null && !history.replaces(tip.history().id())) {
                ArchivedRemovals removals = new ArchivedRemovals(tip, pages);
                found.addAll(
                        each(removals.erasuresAfter(Math.min(commit, history.sharesThrough(tip.history()))).stream(),
                                index -> removals.erasureAt(objects.cluster(), index)));
            }
        }
        return new Found(List.copyOf(found), damage);
    }

    /** A thief may have made that base, so none of them can be kept. */
    private boolean hasErasures(ArchiveStatement statement, RecoveryRecord history, long commit, PageReader pages) {
        return Boolean.TRUE.equals(Fetch.unlessDamaged(() -> {
            Base tip = Fetch.patiently(() -> objects.base(statement.base()));
            return !history.replaces(tip.history().id()) && !new ArchivedRemovals(tip, pages)
                    .erasuresAfter(Math.min(commit, history.sharesThrough(tip.history()))).isEmpty();
        }, _ -> {}));
    }

    private <T, R> List<R> each(Stream<T> items, Function<T, R> read) {
        return (atOnce == 1 ? items.map(read) : items.gather(Gatherers.mapConcurrent(atOnce, read))).toList();
    }

    private Listed read(ObjectStore.Item item) {
        StringBuilder damage = new StringBuilder();
        ArchiveCertificate certificate = Fetch.unlessDamaged(() -> gate.certificate(objects.shard(), item),
                damage::append);
        return new Listed(certificate, certificate != null && gate.isInForce(certificate), damage.toString());
    }

    /** Null if it is of a lost history that a purge has dropped. */
    private @Nullable Base base(ArchiveStatement statement, RecoveryRecord history) {
        try {
            return Fetch.patiently(() -> objects.base(statement.base()));
        } catch (StoreException failure) {
            // Its certificates stay.
            if (failure.kind() == StoreException.Kind.MISSING && !history.equals(RecoveryRecord.NONE)
                    && PurgeMarks.begun(objects).findAny().isPresent() && !followsAKeptBase(statement, history)) {
                return null;
            }
            throw failure;
        }
    }

    /** A dropped history's bases go back to one of a history that was replaced. */
    private boolean followsAKeptBase(ArchiveStatement statement, RecoveryRecord history) {
        Base before = Fetch.unlessDamaged(() -> Fetch.patiently(() -> objects.base(statement.previous())), _ -> {});
        return before != null && before.history().equals(history);
    }
}
