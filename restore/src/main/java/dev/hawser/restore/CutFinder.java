package dev.hawser.restore;

import dev.hawser.api.Retirements;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.purge.LastPurge;
import dev.hawser.archive.purge.PurgeMarks;
import dev.hawser.archive.shard.ArchiveAudit;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Directory;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Finds how far each shard's history verifies in an archive. Thread-safe. A store that fails is never taken for damage. */
public final class CutFinder {
    private static final int REMEMBERED_SIGNATURES = 1 << 16;

    private final ArchivedDirectory archived;
    private final Directory directory;
    private final Proofs proofs;
    private final Retirements known;
    private final HistoryChoice choice;
    private final boolean readsVolumes;
    private final Set<Hash> audited;
    private final LongConsumer progress;

    /**
     * @param known from the operator's own files, since the archive may hide a retirement
     * @param readsVolumes false checks only what a replica starts from. The rest is still checked whenever it is read.
     * @param audited bases whose volumes, and all before them, need not be read again
     * @param progress gets the size of each volume that has been checked
     */
    public CutFinder(ArchivedDirectory archived, Retirements known, HistoryChoice choice, boolean readsVolumes,
            Set<Hash> audited, LongConsumer progress) {
        this.archived = archived;
        directory = archived.directory();
        proofs = new Proofs(directory, REMEMBERED_SIGNATURES);
        this.known = known;
        this.choice = choice;
        this.readsVolumes = readsVolumes;
        this.audited = audited;
        this.progress = progress;
    }

    /** One that goes on from no earlier audit. */
    public CutFinder(ArchivedDirectory archived, Retirements known, HistoryChoice choice, boolean readsVolumes,
            LongConsumer progress) {
        this(archived, known, choice, readsVolumes, Set.of(), progress);
    }

    /** Throws {@link ForkException} if the shard has two histories, and the choice does not say which. */
    public Cut find(int shard) {
        return new Search(certificates(shard)).run();
    }

    /** {@code eras} are all that the store has. */
    public ErasuresPastCut erasuresPast(Cut cut, List<Catalog> eras) {
        return ErasuresPastCut.of(cut, certificates(cut.shard()), archived, eras);
    }

    /** Whether a cut's history has this very entry. */
    public boolean holds(Cut cut, LogPosition position) {
        return position.index() == 0
                || (cut.certified() != null && certificates(cut.shard()).holds(cut.certified().base(), position));
    }

    /** What is wrong with the volumes that have some of a cut's entries, or null. It reads those that {@link #find} left out. */
    public @Nullable String damageOf(Cut cut, long first, long last) {
        Cut.Certified certified = cut.certified();
        if (certified == null || (readsVolumes && audited.isEmpty())) {
            return null;
        }
        ShardObjects objects = certificates(cut.shard()).objects;
        List<String> damage = new ArrayList<>();
        var _ = Fetch.unlessDamaged(() -> Fetch.patiently(() -> {
            for (Base base = certified.base(), before; base != null && base.end().index() >= first; base = before) {
                before = ArchiveAudit.before(objects, base);
                if (ArchiveAudit.firstAfter(before) <= last) {
                    ArchiveAudit.verify(objects, certified.base(), base.digest(), Set.of(base.previous()),
                            proofs::verifies, _ -> {});
                }
            }
            return true;
        }), damage::add);
        return damage.isEmpty() ? null : damage.getFirst();
    }

    private ShardCertificates certificates(int shard) {
        return new ShardCertificates(shard, archived, proofs, known);
    }

    /** Goes down one history's certificates, through the eras that led here, to the first that verifies. */
    private final class Search {
        private final ShardCertificates certificates;
        private final int shard;
        private final Listing listing;
        private final @Nullable LastPurge purge;
        private final List<String> forks = new ArrayList<>();
        /** Bases that were sound themselves, and rest on one that is not. */
        private final Set<Hash> undermined = new HashSet<>();
        private @Nullable String damage;
        private long damagedThrough;
        private @Nullable String damagedRecovery;
        private boolean floorIsGone;
        private boolean hasNamesake;

        Search(ShardCertificates certificates) {
            this.certificates = certificates;
            shard = certificates.shard;
            // A running cluster may purge meanwhile, and it names its own history.
            purge = choice.live() == null ? Fetch.patiently(certificates.purges()::find).orElse(null) : null;
            listing = Listing.of(archived.catalog(), shard);
        }

        Cut run() {
            long floor = certificates.floor();
            Catalog own = archived.catalog();
            Chain chain = chain(own, listing);
            // The operator gave their word for the floor at the last restore, whose order retired its signers.
            boolean tipStands = chain != null && (certificates.isInForce(chain.tip) || chain.tip.through() == floor);
            floorIsGone = chain == null && floor > 0;
            for (Catalog era : floor == 0 ? List.of(own) : EraChoice.line(archived)) {
                chain = chain == null && !era.equals(own) ? chain(era, Listing.of(era, shard)) : chain;
                Cut.Certified found = firstSound(
                        era.certificates(shard, era.equals(own) ? listing.newest() : floor).iterator(), chain);
                if (found != null && chain != null) {
                    return cut(found.base().end(), found, !certificates.isInForce(found.certificate())
                            && !(tipStands && chain.isUnderTip(found.certificate())));
                }
            }
            return cut(LogPosition.origin(directory.cluster(), shard), null, false);
        }

        private @Nullable Chain chain(Catalog era, Listing listed) {
            ShardBranches.End end = new ShardBranches(certificates, era, listed, choice, readsVolumes).end(forks::add);
            hasNamesake |= end.hasNamesake();
            damagedRecovery = damagedRecovery == null ? end.damage() : damagedRecovery;
            ArchiveCertificate tip = end.tip();
            return tip == null ? null : certificates.chain(tip);
        }

        private Cut.@Nullable Certified firstSound(Iterator<ObjectStore.Item> items, @Nullable Chain chain) {
            Cut.Certified found = null;
            while (found == null && items.hasNext()) {
                ObjectStore.Item item = items.next();
                found = Fetch.unlessDamaged(() -> {
                    ArchiveCertificate certificate = certificates.read(item);
                    return certificate != null && chain != null && chain.takes(certificate)
                            && !undermined.contains(certificate.statement().base()) ? verified(certificate) : null;
                }, problem -> {
                    damage = damage == null ? problem : damage;
                    damagedThrough = Math.max(damagedThrough, Catalog.through(item));
                });
            }
            return found;
        }

        private Cut cut(LogPosition end, Cut.@Nullable Certified certified, boolean signersRetired) {
            String problem = damagedThrough > end.index() ? damage : damagedRecovery;
            if (problem == null && listing.count() == 0 && choice.live() == null) {
                problem = certificates.uncertified(certified == null ? Base.Totals.NONE : certified.base().totals());
            }
            boolean isEmptied = problem != null && end.index() == 0 && mayBePurged();
            if (isEmptied) {
                problem += "; no cut before its last purge can be restored, so a cut here keeps nothing of the shard";
            }
            if (floorIsGone || end.index() < certificates.floor()) {
                problem = "it was restored through entry " + certificates.floor()
                        + ", and the archive no longer proves that much" + (problem == null ? "" : ": " + problem);
            }
            return new Cut(shard, end, certified, problem, signersRetired, List.copyOf(forks), hasNamesake, listing,
                    isEmptied);
        }

        /** A later era's purge rewrites this one's volumes too. */
        private boolean mayBePurged() {
            return Fetch.patiently(() -> certificates.purges().mayHaveReached() > 0
                    || (PurgeMarks.hasAny(certificates.objects) && Catalog.all(archived.catalog().store()).stream()
                            .anyMatch(era -> era.era() > archived.catalog().era())));
        }

        /** Null for one that a running cluster has added since the directory was read. */
        private Cut.@Nullable Certified verified(ArchiveCertificate certificate) {
            ShardObjects objects = certificates.objects;
            Base base = certificates.base(certificate);
            String name = objects.baseName(base.digest());
            if (base.end().index() > certificates.floor() && archived.catalog().era() != 0
                    && !certificates.followsOpening(certificate, base)) {
                throw StoreException.wrong(name, "it is of another restore");
            }
            if (purge != null && purge.isAfter(base)) {
                throw StoreException.wrong(name, "it is from before the shard's last purge");
            }
            long needed = ShardCertificates.control(base).directoryVersion();
            if (needed > directory.version()) {
                if (archived.hasGrown()) {
                    return null;
                }
                throw StoreException.wrong(name, "it needs version " + needed
                        + " of the directory, and the archive has only " + directory.version());
            }
            base.kept().forEach(page -> Fetch.patiently(() -> objects.page(page)));
            if (readsVolumes) {
                audit(objects, base, undermined);
            }
            return new Cut.Certified(certificate, base);
        }
    }

    /** After a stumble it goes on from the last base that held. */
    private void audit(ShardObjects objects, Base newest, Set<Hash> checked) {
        Hash[] next = {newest.digest()};
        while (!next[0].equals(Hash.ZERO) && !audited.contains(next[0])) {
            Hash from = next[0];
            Fetch.patiently(() -> {
                try {
                    ArchiveAudit.verify(objects, newest, from, audited, proofs::verifies, base -> {
                        checked.add(base.digest());
                        next[0] = base.previous();
                        progress.accept(base.volumeBytes());
                    });
                } catch (StoreException failure) {
                    if (next[0].equals(from)) {
                        throw failure;
                    }
                }
                return true;
            });
        }
    }
}
