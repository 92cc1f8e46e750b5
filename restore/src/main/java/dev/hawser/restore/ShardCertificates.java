package dev.hawser.restore;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Retirements;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.purge.ChosenLog;
import dev.hawser.archive.purge.LastPurge;
import dev.hawser.archive.shard.ArchivedLog;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.ChainPage;
import dev.hawser.archive.volume.Volume;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.MalformedException;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one shard's certificates and bases, and checks them against an archived directory. */
final class ShardCertificates {
    final int shard;
    final ShardObjects objects;
    final StoreGate gate;
    private final ArchivedDirectory archived;
    private final Directory directory;
    private final Proofs proofs;
    private final Retirements known;

    ShardCertificates(int shard, ArchivedDirectory archived, Proofs proofs, Retirements known) {
        this.shard = shard;
        this.archived = archived;
        this.proofs = proofs;
        this.known = known;
        directory = archived.directory();
        gate = StoreGate.among(archived.catalog(), directory, proofs, archived.others());
        objects = new ShardObjects(archived.catalog().store(), directory.cluster(), shard);
    }

    /** Through which the last restore kept the shard. */
    long floor() {
        return directory.eras().all().isEmpty() ? 0 : directory.eras().all().getLast().cut(shard).index();
    }

    /**
     * Null for one that a restore has lost, since an old node that hears of the era may publish once more. Null too for
     * one whose signers a running cluster has seated since the directory was read, or that only another history of the directory has.
     */
    @Nullable
    ArchiveCertificate read(ObjectStore.Item item) {
        ArchiveCertificate certificate = gate.certificate(shard, item, archived::hasGrown);
        if (certificate == null || proofs.check(certificate) != null) {
            return null;
        }
        LogPosition end = certificate.statement().end();
        return directory.eras().loser(shard, end.term(), end.index()) == null ? certificate : null;
    }

    Recoveries recoveries(Catalog era, List<RecoveryRecord> proven) {
        return Recoveries.read(gate, era, shard, proven, this::isInForce);
    }

    boolean isInForce(RecoveryRecord record) {
        return !record.equals(RecoveryRecord.NONE) && gate.isInForce(record) && proofs.check(record) == null
                && record.authority() >= known.authorityFloor();
    }

    LastPurge.Search purges() {
        return new LastPurge.Search(objects, gate, directory.eras());
    }

    boolean isInForce(ArchiveCertificate certificate) {
        return proofs.checkCurrent(certificate) == null
                && certificate.seals().stream().allMatch(seal -> seal.signer().rank() >= known.keyFloor(seal.node()));
    }

    /** Whether the archived directory has every retirement of this shard's keys that the operator's files show. */
    boolean knowsNoMoreRetirements() {
        return known.authorityFloor() <= directory.authorityFloor() && directory.topology().placement(shard).hosts()
                .stream().allMatch(node -> known.keyFloor(node) <= directory.keyFloor(node));
    }

    Base base(ArchiveCertificate certificate) {
        Base base = Fetch.patiently(() -> objects.base(certificate.statement().base()));
        if (base.shard() != shard || !base.end().equals(certificate.statement().end())
                || !(base.control().body() instanceof ControlEntry)) {
            throw StoreException.wrong(objects.baseName(base.digest()), "it is not what its certificate says");
        }
        return base;
    }

    @Nullable
    Base soundBase(ArchiveCertificate certificate) {
        return Fetch.unlessDamaged(() -> base(certificate), _ -> {});
    }

    /**
     * For an era that lists no certificate of the shard: what shows that it may have lost them, or null. One volume may also be an upload
     * that was under way, so that counts only if it has events.
     *
     * @param kept of the earlier eras
     */
    @Nullable
    String uncertified(Base.Totals kept) {
        return Fetch.patiently(() -> Stream.concat(
                objects.bases().map(digest -> unproven(() -> objects.base(digest))).filter(Objects::nonNull)
                        .filter(base -> base.totals().events() > kept.events()
                                || base.totals().volumes() > kept.volumes() + 1)
                        .map(Base::end),
                eventsInChains()).filter(this::isOfThisEra).findFirst())
                .map(end -> "it has volumes through entry " + end.index() + " or later, and no certificate of any")
                .orElse(null);
    }

    private boolean isOfThisEra(LogPosition entry) {
        long era = archived.catalog().era();
        return entry.term() >= era && EraChoice.number(entry.term()) == EraChoice.number(era);
    }

    /** The last of each volume. The store may have lost the bases too. */
    private Stream<LogPosition> eventsInChains() {
        return objects.store().stream(objects.folder(), "").map(ObjectStore.Item::name)
                .filter(name -> name.endsWith("-0")).flatMap(name -> Stream.ofNullable(objects.parse(name)))
                .flatMap(chain -> Objects
                        .requireNonNullElse(unproven(() -> ChainPage.links(directory.cluster(),
                                objects.read(chain, 0, 2 * Volume.MAX_BYTES))), List.<ChainPage.Link>of())
                        .reversed().stream().filter(link -> link.body() == null).limit(1))
                .map(ChainPage.Link::position);
    }

    private static <T> @Nullable T unproven(Supplier<T> read) {
        try {
            return Fetch.unlessDamaged(() -> Fetch.patiently(read), _ -> {});
        } catch (MalformedException madeUp) {
            return null;
        }
    }

    static ControlEntry control(Base base) {
        return (ControlEntry) base.control().body();
    }

    boolean holds(Base base, LogPosition position) {
        return position.index() <= base.end().index() && positionAt(base, position.index()).equals(position);
    }

    /**
     * Whether a base past the floor has the entry that opened the era. If damage hides that entry, keys in force are as good a proof, provided
     * that the era has an authority of its own. Without one, another restore's nodes could have the same keys' ranks.
     */
    boolean followsOpening(ArchiveCertificate certificate, Base base) {
        try {
            return directory.opensEra(shard, positionAt(base, floor() + 1));
        } catch (StoreException failure) {
            if (failure.isDamage() && hasOwnAuthority() && isInForce(certificate)) {
                return true;
            }
            throw failure;
        }
    }

    private boolean hasOwnAuthority() {
        List<AuthorityKey> authorities = directory.topology().authorities();
        int mark = KeyRank.authority(directory.eras().keyFloor()) + 1;
        return authorities.size() > mark + 1 && authorities.get(mark + 1).isOfEraAfter(authorities.get(mark).key());
    }

    private LogPosition positionAt(Base base, long index) {
        return Fetch.patiently(() -> log(base).slot(index).position());
    }

    /** Null if it has none, or if damage hides it. */
    @Nullable
    LogPosition lastEvent(Base base) {
        return Fetch.unlessDamaged(() -> Fetch.<@Nullable LogPosition>patiently(
                () -> LongStream.iterate(base.end().index(), index -> index > 0, index -> index - 1)
                        .mapToObj(log(base)::entry).filter(entry -> entry.body() instanceof EventsBody).findFirst()
                        .map(Entry::position).orElse(null)),
                _ -> {});
    }

    /** See {@link ChosenLog#served}. It looks no further back than the first recovery or restore, nor past damage. */
    LogPosition served(Base base) {
        long first = LongStream.concat(base.history().forks().stream().mapToLong(fork -> fork.from().index()),
                directory.eras().all().stream().mapToLong(era -> era.cut(shard).index())).min().orElse(Long.MAX_VALUE);
        ArchivedLog log = log(base);
        LogPosition served = base.end();
        while (served.index() > first) {
            long index = served.index();
            LogPosition before = Fetch.unlessDamaged(() -> Fetch.<@Nullable LogPosition>patiently(
                    () -> !ChosenLog.needsNoService(log.entry(index))
                            ? null
                            : index == 1
                                    ? LogPosition.origin(directory.cluster(), shard)
                                    : log.slot(index - 1).position()),
                    _ -> {});
            if (before == null) {
                break;
            }
            served = before;
        }
        return served;
    }

    private ArchivedLog log(Base base) {
        PageReader pages = new PageReader(shard, objects, PageReader.cacheForScans(1));
        return new ArchivedLog(directory.cluster(), base, pages, pages);
    }

    /** Where damage hides whether the tip's log has an entry, that entry is taken to be of another history. */
    Chain chain(ArchiveCertificate tip) {
        return new Chain(tip,
                position -> Boolean.TRUE.equals(Fetch.unlessDamaged(() -> holds(base(tip), position), _ -> {})));
    }
}
