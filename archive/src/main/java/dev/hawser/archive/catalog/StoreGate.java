package dev.hawser.archive.catalog;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Directory;
import dev.hawser.directory.UnknownLevelException;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The only way by which a certificate or a recovery's record comes out of a store. Whoever can write there can add objects, and may
 * hold retired keys, or a node's that is no member. So each is checked against the directory that the reader trusts.
 *
 * <p>That directory may be an old copy, which knows neither the authority nor the members that signed. The gate then follows the
 * archived directory on from it. Thread-safe. Every call may wait, and throw {@link StoreException}.
 */
public final class StoreGate {
    private final Catalog catalog;
    private final Directory trusted;
    private final Proofs proofs;
    private final Consumer<StoreException> refused;
    /** Of the other histories of the directory, and of later versions. They are read when first needed. */
    private @Nullable List<Proofs> others;
    /** In words, or empty if there is none. */
    private @Nullable String successor;
    private @Nullable String restored;

    /** {@code proofs} are those of the trusted directory. {@code refused} hears of each object that a listing passes over. */
    public StoreGate(Catalog catalog, Directory trusted, Proofs proofs, Consumer<StoreException> refused) {
        this.catalog = catalog;
        this.trusted = trusted;
        this.proofs = proofs;
        this.refused = refused;
    }

    /** For a reader that has read every history of the directory, and chosen one. */
    public static StoreGate among(Catalog catalog, Directory chosen, Proofs proofs, List<Directory> others) {
        StoreGate gate = new StoreGate(catalog, chosen, proofs, _ -> {});
        gate.others = others.stream().map(Proofs::new).toList();
        return gate;
    }

    public Catalog catalog() {
        return catalog;
    }

    /** Throws unless it is what its name says, and a majority of its members sealed it. Their keys may be retired. */
    public ArchiveCertificate certificate(int shard, ObjectStore.Item item) {
        return Objects.requireNonNull(certificate(shard, item, () -> false));
    }

    /** The same, but gives null for one whose signers are unknown, if they may have been seated since the directory was read. */
    public @Nullable ArchiveCertificate certificate(int shard, ObjectStore.Item item, BooleanSupplier mayBeNew) {
        ArchiveCertificate certificate = Fetch.checked(catalog, item, bytes -> {
            ArchiveCertificate read = WireReader.whole(bytes, ArchiveCertificate::read);
            WireReader.require(read.statement().shard() == shard && read.through() == Catalog.through(item)
                    && Catalog.mark(bytes).equals(Catalog.mark(item)), "it is not the certificate that its name says");
            return read;
        });
        if (holds(each -> each.check(certificate))) {
            return certificate;
        } else if (mayBeNew.getAsBoolean()) {
            return null;
        }
        throw StoreException.wrong(item.name(),
                "no majority of members that the archived directory knows has signed it");
    }

    /** Those of a shard that pass {@link #certificate(int, ObjectStore.Item)}, newest first. Each is read as it is needed. */
    public Stream<ArchiveCertificate> certificates(int shard) {
        return certificates(shard, WireReader.MAX_NUMBER);
    }

    /** The same, from the newest that covers no more than this index. */
    public Stream<ArchiveCertificate> certificates(int shard, long through) {
        return passing(catalog.certificates(shard, through), item -> certificate(shard, item));
    }

    /** Whether a majority of a generation that is not over sealed it, with keys that are not retired. */
    public boolean isInForce(ArchiveCertificate certificate) {
        ArchiveStatement statement = certificate.statement();
        ArchiveCertificate rest = new ArchiveCertificate(statement,
                certificate.seals().stream().filter(seal -> !proofs.isRetired(seal)).toList());
        return statement.generation() >= trusted.settledGeneration(statement.shard())
                && holds(each -> each.check(rest));
    }

    /** Throws unless it is what its name says, and an authority signed it. That may be retired. */
    public RecoveryRecord recovery(RecoveryItem item) {
        RecoveryRecord record = item.read(catalog);
        if (!holds(each -> each.check(record))) {
            throw StoreException.wrong(item.item().name(),
                    "no authority that the archived directory knows has signed this recovery");
        }
        return record;
    }

    /** Those that an authority signed which is not retired, or whose histories keys in force have gone on from. */
    public List<RecoveryRecord> recoveries(Stream<RecoveryItem> items) {
        return passing(items, this::recovery).distinct().filter(record -> isInForce(record) || isBorneOut(record))
                .toList();
    }

    /** A base holds its history's record, and a shard is certified again after each rotation. */
    private boolean isBorneOut(RecoveryRecord record) {
        ShardObjects objects = new ShardObjects(catalog.store(), trusted.cluster(), record.shard());
        Set<Hash> covered = new HashSet<>();
        return certificates(record.shard()).takeWhile(each -> each.through() > record.from().index())
                .filter(this::isInForce)
                .map(ArchiveCertificate::statement).anyMatch(statement -> {
                    boolean isCovered = covered.remove(statement.base());
                    Base base = isCovered
                            ? null
                            : Fetch.unlessDamaged(() -> Fetch.patiently(() -> objects.base(statement.base())), _ -> {});
                    if (isCovered || base != null) {
                        covered.add(statement.previous());
                    }
                    return base != null && base.history().equals(record);
                });
    }

    /** Of a record that has passed. */
    public boolean isInForce(RecoveryRecord record) {
        return record.authority() >= trusted.authorityFloor();
    }

    /**
     * What some listed objects hold, without those that fail their check. One that the store lists and does not give may be
     * true, so that throws as an outage does.
     */
    public <I, T> Stream<T> passing(Stream<I> items, Function<I, T> read) {
        return items.flatMap(item -> {
            try {
                return Stream.of(read.apply(item));
            } catch (StoreException failure) {
                if (failure.kind() != StoreException.Kind.WRONG) {
                    throw failure;
                }
                refused.accept(failure);
                return Stream.empty();
            }
        });
    }

    /**
     * Throws if the cluster has gone on where this catalog does not show it: at another place, or in a later era that has run. All
     * that the store then says of this one is no answer. It looks once.
     */
    public synchronized void requireCurrent() {
        if (successor == null) {
            requireSameStart();
            successor = move().orElseGet(() -> isReplaced() ? Objects.requireNonNull(restored) : "");
        }
        if (!successor.isEmpty()) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, successor);
        }
    }

    /** Throws if the catalog has this cluster's directory from another first entry alone, as when every node has been rebuilt. */
    public void requireSameStart() {
        if (isOfAnotherStart()) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE,
                    "this cluster has begun again from its first bundles,"
                            + " and the archive has all that it held before. Stop it, and run `hawser cluster restore`");
        }
    }

    public boolean isOfAnotherStart() {
        LogPosition own = trusted.position(1);
        if (own == null || catalog.era() != 0) {
            return false;
        }
        List<Delta> others = new ArrayList<>();
        boolean hasOwn = passing(catalog.directoryAfter(0).takeWhile(part -> part.first() <= 1),
                part -> catalog.deltas(part, trusted.cluster())).flatMap(deltas -> deltas.stream().limit(1))
                .anyMatch(first -> others.add(first) && first.entries().getFirst().position().equals(own));
        return !hasOwn && others.stream().anyMatch(new Directory(trusted.genesis())::isNext);
    }

    /** Throws if it {@link #isReplaced}. */
    public synchronized void requireNotReplaced() {
        if (isReplaced()) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, Objects.requireNonNull(restored));
        }
    }

    /** Whether a cluster that was restored from this archive has run. It looks once. */
    public synchronized boolean isReplaced() {
        if (restored == null) {
            restored = laterEra().orElse("");
        }
        return !restored.isEmpty();
    }

    private Optional<String> move() {
        ArchiveLocation place = trusted.archive();
        LogPosition known = trusted.position();
        if (place == null || !catalog.mayHaveBeenLeftAfter(known.index())) {
            return Optional.empty();
        }
        return beyond(catalog)
                .filter(later -> later.hasApplied(Shards.DIRECTORY, known) && !place.isSamePlaceAs(later.archive())
                        && catalog.endsAtAFarewell(later))
                .findFirst()
                .map(later -> "the archive has moved to " + later.archive() + " since this disk was written; make "
                        + place + " a copy of that");
    }

    /** One that has never elected a leader may be of a restore that was given up. */
    private Optional<String> laterEra() {
        return Catalog.all(catalog.store()).stream().filter(era -> era.era() > catalog.era())
                .filter(era -> beyond(era)
                        .anyMatch(later -> later.eras().term() == era.era() && later.position().term() > era.era()
                                && later.topology().drillAuthorities().isEmpty()))
                .findFirst()
                .map(era -> "a restore has replaced this cluster, so stop its nodes. If you have deleted the restored one for"
                        + " good, move genesis/" + era.name() + "-* and eras/" + era.name() + " out of the archive");
    }

    private boolean holds(Function<Proofs, @Nullable Rejection> check) {
        return check.apply(proofs) == null || others().stream().anyMatch(other -> check.apply(other) == null);
    }

    private synchronized List<Proofs> others() {
        if (others == null) {
            others = beyond(catalog).map(Proofs::new).toList();
        }
        return others;
    }

    private Stream<Directory> beyond(Catalog era) {
        try {
            return new DirectoryTree(era, trusted.genesis(), this::mayFollow).branches().stream()
                    .map(DirectoryTree.Branch::directory).filter(this::isBeyond);
        } catch (UnknownLevelException later) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE,
                    "the archive is of a later release: " + later.getMessage(), later);
        }
    }

    /** Retired keys can sign a history from before their retirement. So one may leave the trusted one only under keys in force. */
    private boolean mayFollow(Directory before, Delta delta) {
        return isBeyond(before) || trusted.holds(delta) || proofs.check(delta.checkpoint()) == null;
    }

    private boolean isBeyond(Directory other) {
        return !trusted.hasApplied(Shards.DIRECTORY, other.position());
    }
}
