package dev.hawser.archive.purge;

import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedRemovals;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the erasures that the archive has and a copy of a shard may lack, which a recovery from that copy must keep. */
public record LaterErasures(ShardObjects objects, StoreGate gate) {
    /**
     * Of every branch that ends past the copy's commit, but for those that its history has replaced: their streams may have been
     * written since. It waits for the store, and throws {@link StoreException} if there may be more.
     */
    public List<Removal> after(RecoveryRecord history, long commit) {
        PageReader pages = new PageReader(objects.shard(), objects, PageReader.cacheForScans(1));
        Set<Hash> covered = new HashSet<>();
        Set<Removal> found = new LinkedHashSet<>();
        gate.certificates(objects.shard()).takeWhile(each -> each.through() > commit).filter(gate::isInForce)
                .forEachOrdered(certificate -> {
                    ArchiveStatement statement = certificate.statement();
                    Base newest = covered.add(statement.base()) ? base(statement, history) : null;
                    covered.add(statement.previous());
                    if (newest != null && !history.replaces(newest.history().id())) {
                        found.addAll(new ArchivedRemovals(newest, pages).erasuresAfter(objects.cluster(),
                                Math.min(commit, history.sharesThrough(newest.history()))));
                    }
                });
        return List.copyOf(found);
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
