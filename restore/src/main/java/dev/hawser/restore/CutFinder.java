package dev.hawser.restore;

import dev.hawser.api.Retirements;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchiveAudit;
import dev.hawser.archive.shard.ArchivedLog;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Era;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.wire.WireReader;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Finds each shard's longest verified chain in an archive. Thread-safe. A store that fails is never taken for damage. */
public final class CutFinder {
    private static final int REMEMBERED_SIGNATURES = 1 << 16;
    /** How far below a certificate by retired keys one by keys in force is sought. */
    private static final int ANCHOR_SEARCH = 256;

    private final Catalog catalog;
    private final Directory directory;
    private final Proofs proofs;
    private final Retirements known;
    private final boolean readsVolumes;
    private final LongConsumer progress;

    /**
     * @param known from the operator's own files, since the archive may hide a retirement
     * @param readsVolumes false checks only what a replica starts from. The rest is still checked whenever it is read.
     * @param progress gets the size of each volume that has been checked
     */
    public CutFinder(ArchivedDirectory archived, Retirements known, boolean readsVolumes, LongConsumer progress) {
        catalog = archived.catalog();
        directory = archived.directory();
        proofs = new Proofs(directory, REMEMBERED_SIGNATURES);
        this.known = known;
        this.readsVolumes = readsVolumes;
        this.progress = progress;
    }

    /** Throws {@link RestoreException} if the shard lacks what an earlier restore had. */
    public Cut find(int shard) {
        String damage = null;
        long damagedThrough = 0;
        // Bases that were sound themselves, and rest on one that is not.
        Set<Hash> undermined = new HashSet<>();
        for (Iterator<ObjectStore.Item> items = catalog.certificates(shard).iterator(); items.hasNext();) {
            ObjectStore.Item item = items.next();
            try {
                ArchiveCertificate certificate = certificate(shard, item);
                if (!undermined.contains(certificate.statement().base()) && isOfThisEra(certificate)) {
                    Cut.Certified certified = verified(certificate, undermined);
                    return new Cut(shard, certified.base().end(), certified,
                            damagedThrough > certificate.through() ? damage : null,
                            !isInForce(certificate) && certificate.through() > floor(shard));
                }
            } catch (StoreException failure) {
                if (!Fetch.isDamage(failure)) {
                    throw failure;
                }
                damage = damage == null ? failure.getMessage() : damage;
                damagedThrough = Math.max(damagedThrough, Catalog.through(item));
            }
        }
        if (floor(shard) > 0) {
            throw new RestoreException("shard " + shard + " was restored through entry " + floor(shard)
                    + ", and the archive no longer proves that much" + (damage == null ? "" : ": " + damage));
        }
        return new Cut(shard, LogPosition.origin(directory.cluster(), shard), null, damage, false);
    }

    /** Whether a cut's history has this very entry. */
    public boolean holds(Cut cut, LogPosition position) {
        return position.index() == 0 || (cut.certified() != null && holds(cut.certified().base(), position));
    }

    private boolean holds(Base base, LogPosition position) {
        return position.index() <= base.end().index() && positionAt(base, position.index()).equals(position);
    }

    private LogPosition positionAt(Base base, long index) {
        PageReader pages = new PageReader(base.shard(), objects(base.shard()), PageReader.cacheForScans(1));
        return Fetch.patiently(() -> new ArchivedLog(directory.cluster(), base, pages, pages).slot(index).position());
    }

    private ShardObjects objects(int shard) {
        return new ShardObjects(catalog.store(), directory.cluster(), shard);
    }

    private long floor(int shard) {
        List<Era> eras = directory.eras().all();
        return eras.isEmpty() ? 0 : eras.getLast().cut(shard).index();
    }

    private ArchiveCertificate certificate(int shard, ObjectStore.Item item) {
        return Fetch.checked(catalog.store(), item, bytes -> {
            ArchiveCertificate certificate = WireReader.whole(bytes, ArchiveCertificate::read);
            WireReader.require(
                    certificate.statement().shard() == shard && certificate.through() == Catalog.through(item),
                    "it is not the certificate that its name says");
            WireReader.require(proofs.check(certificate) == null,
                    "no majority of members that the archived directory knows has signed it");
            return certificate;
        });
    }

    private boolean isInForce(ArchiveCertificate certificate) {
        return proofs.checkCurrent(certificate) == null
                && certificate.seals().stream().allMatch(seal -> seal.signer().rank() >= known.keyFloor(seal.node()));
    }

    /** An old node that hears of the era may publish once more before it stops. */
    private boolean isOfThisEra(ArchiveCertificate certificate) {
        int shard = certificate.statement().shard();
        LogPosition end = certificate.statement().end();
        return end.index() >= floor(shard) && directory.eras().loser(shard, end.term(), end.index()) == null;
    }

    private Cut.Certified verified(ArchiveCertificate certificate, Set<Hash> checked) {
        int shard = certificate.statement().shard();
        ShardObjects objects = objects(shard);
        Base base = base(certificate);
        String name = objects.baseName(base.digest());
        if (base.end().index() > floor(shard) && catalog.era() != 0
                && !directory.opensEra(shard, positionAt(base, floor(shard) + 1))) {
            throw StoreException.wrong(name, "it is of another restore");
        }
        if (control(base).directoryVersion() > directory.version()) {
            throw StoreException.wrong(name, "it needs version " + control(base).directoryVersion()
                    + " of the directory, and the archive has only " + directory.version());
        }
        if (!isInForce(certificate) && contradictsKeysInForce(certificate, base)) {
            throw StoreException.wrong(name, "retired keys signed it, and keys in force have signed otherwise");
        }
        base.kept().forEach(page -> Fetch.patiently(() -> objects.page(page)));
        if (readsVolumes) {
            audit(objects, base.digest(), checked);
        }
        return new Cut.Certified(certificate, base);
    }

    /** After a stumble it goes on from the last base that held. */
    private void audit(ShardObjects objects, Hash newest, Set<Hash> checked) {
        Hash[] next = {newest};
        while (!next[0].equals(Hash.ZERO)) {
            Hash from = next[0];
            Fetch.patiently(() -> {
                try {
                    ArchiveAudit.verify(objects, from, proofs::verifies, base -> {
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

    private Base base(ArchiveCertificate certificate) {
        ShardObjects objects = objects(certificate.statement().shard());
        Base base = Fetch.patiently(() -> objects.base(certificate.statement().base()));
        if (base.shard() != objects.shard() || !base.end().equals(certificate.statement().end())
                || !(base.control().body() instanceof ControlEntry)) {
            throw StoreException.wrong(objects.baseName(base.digest()), "it is not what its certificate says");
        }
        return base;
    }

    private static ControlEntry control(Base base) {
        return (ControlEntry) base.control().body();
    }

    /**
     * An honest certificate can rest on keys that were retired just after it, and so can a thief's. But a thief's cannot
     * follow one whose log already shows the retirement.
     */
    private boolean contradictsKeysInForce(ArchiveCertificate doubted, Base base) {
        int shard = base.shard();
        ArchiveCertificate inForce = catalog.certificates(shard).limit(ANCHOR_SEARCH)
                .map(item -> soundOrNull(shard, item)).filter(Objects::nonNull)
                .filter(each -> each.through() <= doubted.through() && isInForce(each)).findFirst()
                .orElse(null);
        if (inForce == null) {
            return false;
        }
        Configuration members = control(base(inForce)).configuration();
        return !holds(base, inForce.statement().end()) || doubted.statement().generation() < members.generation()
                || doubted.seals().stream()
                        .anyMatch(seal -> members.member(seal.node()) != null && !members.honours(seal));
    }

    private @Nullable ArchiveCertificate soundOrNull(int shard, ObjectStore.Item item) {
        try {
            return certificate(shard, item);
        } catch (StoreException failure) {
            if (!Fetch.isDamage(failure)) {
                throw failure;
            }
            return null;
        }
    }
}
