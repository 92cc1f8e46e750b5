package dev.hawser.archive.purge;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedRemovals;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the erasures that the archive has and a copy of a shard may lack, which a recovery from that copy must keep. */
public record LaterErasures(ShardObjects objects, StoreGate gate) {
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
        Set<Removal> found = new LinkedHashSet<>();
        List<String> damage = new ArrayList<>();
        gate.catalog().certificates(shard).takeWhile(item -> Catalog.through(item) > shared).forEachOrdered(item -> {
            boolean isNewest = covered.isEmpty();
            ArchiveCertificate certificate = Fetch.unlessDamaged(() -> gate.certificate(shard, item),
                    isNewest ? damage::add : _ -> {});
            if (certificate == null || !gate.isInForce(certificate)) {
                return;
            }
            ArchiveStatement statement = certificate.statement();
            Base tip = covered.add(statement.base()) ? base(statement, history) : null;
            covered.add(statement.previous());
            if (tip != null && !history.replaces(tip.history().id())) {
                found.addAll(new ArchivedRemovals(tip, pages).erasuresAfter(objects.cluster(),
                        Math.min(commit, history.sharesThrough(tip.history()))));
            }
        });
        return new Found(List.copyOf(found), damage.isEmpty() ? "" : damage.getFirst());
    }

    /** Null if it is of a lost history that a purge has dropped. */
    private @Nullable Base base(ArchiveStatement statement, RecoveryRecord history) {
        try {
            return Fetch.patiently(() -> objects.base(statement.base()));
        } catch (StoreException failure) {
            // Its certificates stay.
            if (failure.kind() == StoreException.Kind.MISSING && !history.equals(RecoveryRecord.NONE)
                    && PurgeMarks.begun(objects).findAny().isPresent()) {
                return null;
            }
            throw failure;
        }
    }
}
