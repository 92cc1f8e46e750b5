package dev.hawser.restore;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.purge.ChosenLog;
import dev.hawser.archive.purge.LaterErasures;
import dev.hawser.archive.purge.UnkeptErasures;
import dev.hawser.archive.shard.ArchivedRemovals;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Eras;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.KeptRemoval;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The erasures that the archive has past a shard's cut, as after damage. The restored shard makes them again, as a recovered one does.
 *
 * @param unkept in words, those that only the operator can judge, or empty
 */
public record ErasuresPastCut(int shard, List<KeptRemoval> kept, String unkept) {
    private static final int AT_ONCE = 8;

    /** {@code eras} are all that the store has. */
    static ErasuresPastCut of(Cut cut, ShardCertificates certificates, ArchivedDirectory archived, List<Catalog> eras) {
        Cut.Certified certified = cut.certified();
        long end = cut.end().index();
        // An earlier recovery or restore may have been lost before the erasures that it kept were archived.
        LogPosition served = certified == null ? cut.end() : certificates.served(certified.base());
        ChosenLog chosen = new ChosenLog(certified == null ? RecoveryRecord.NONE : certified.base().history(), end, end,
                served.index());
        if (cut.damage() == null && cut.forks().isEmpty()
                && chosen.history().forks().stream().allMatch(fork -> fork.from().index() < served.index())
                && eras.stream().noneMatch(era -> mayGoPast(cut.shard(), served, era, archived))) {
            return new ErasuresPastCut(cut.shard(), List.of(), "");
        }
        LaterErasures later = new LaterErasures(certificates.objects, certificates.gate, new Eras(archived.directory()
                .eras().all().stream().filter(era -> era.term() <= served.term()).toList()), AT_ONCE);
        // Another cluster's branch, or a thief's, must erase nothing here.
        boolean isBelieved = !cut.hasNamesake() && certificates.knowsNoMoreRetirements();
        List<String> damage = new ArrayList<>();
        // Another branch may have had other retentions and holds.
        Predicate<RecoveryRecord> isOwn = history -> cut.forks().isEmpty()
                || history.id().equals(chosen.history().id());
        LaterErasures.Found found = isBelieved
                ? Fetch.unlessDamaged(() -> Fetch.patiently(() -> later.after(chosen, isOwn)), damage::add)
                : null;
        List<KeptRemoval> kept = found == null ? List.of() : found.removals();
        String unkept = Fetch.unlessDamaged(() -> Fetch.patiently(() -> new UnkeptErasures(later, chosen,
                new Copy(cut, certificates, archived.directory())).find(kept)), damage::add);
        return new ErasuresPastCut(cut.shard(), kept,
                unkept == null ? "its later erasures cannot be read: " + damage.getFirst() : unkept);
    }

    private static boolean mayGoPast(int shard, LogPosition served, Catalog era, ArchivedDirectory archived) {
        long own = archived.catalog().era();
        return era.era() > own || (era.era() < own && served.term() < own
                && archived.directory().eras().loser(shard, era.era(), Listing.of(era, shard).newest()) != null);
    }

    private record Copy(Cut cut, ShardCertificates certificates, Directory directory) implements UnkeptErasures.Copy {
        @Override
        public boolean has(LogPosition entry) {
            Cut.Certified certified = cut.certified();
            return certified != null && certificates.holds(certified.base(), entry);
        }

        @Override
        public boolean hides(Removal erasure) {
            Cut.Certified certified = cut.certified();
            return certified == null || directory.rules().isDeleted(erasure.tenant())
                    || new ArchivedRemovals(certified.base(),
                            new PageReader(cut.shard(), certificates.objects, PageReader.cacheForScans(1)))
                            .isErased(erasure);
        }
    }
}
