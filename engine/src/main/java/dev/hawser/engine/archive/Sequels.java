package dev.hawser.engine.archive;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.Directory;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.storage.StoredBase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches the archive for signed proof that a shard went on past a replica's log: certificates or deltas that follow its own, and
 * recoveries. The other side of an old fork follows nothing in this log, and so is not found. It is made on the loop, and run off it.
 */
final class Sequels {
    /** A log that holds so many of them is not behind, since the later ones cover the entries that record the earlier. */
    private static final int MOST_FOUND = 32;

    /** An entry that a history has committed, or with no entry, the start of that history. */
    record Sequel(Id128 history, @Nullable LogPosition entry) {}

    private final Directory directory;
    private final Proofs proofs;
    private final int shard;
    private final RecoveryRecord history;
    private final Id128 historyOfCommit;
    private final LogPosition committed;
    private final @Nullable ArchiveCertificate archived;

    Sequels(Loop loop, Proofs proofs, Replica replica) {
        directory = loop.directory;
        this.proofs = proofs;
        shard = replica.shard();
        history = replica.hardState().history();
        historyOfCommit = replica.log().committedHistory().id();
        committed = replica.log().committed();
        StoredBase base = loop.store.trims().base(shard);
        ArchiveCertificate inLog = replica.log().archived();
        archived = base != null && (inLog == null || base.certificate().through() > inLog.through())
                ? base.certificate()
                : inLog;
    }

    /** For the node's copy of the directory, which is in this history. */
    Sequels(Loop loop, Proofs proofs, RecoveryRecord history) {
        directory = loop.directory;
        this.proofs = proofs;
        shard = Shards.DIRECTORY;
        this.history = history;
        historyOfCommit = history.id();
        committed = directory.position();
        archived = null;
    }

    /** Throws {@link StoreException} unless the store has answered. What fails the gate proves nothing, and hides nothing. */
    List<Sequel> find(StoreGate gate) {
        Catalog catalog = gate.catalog();
        ShardObjects objects = new ShardObjects(catalog.store(), directory.cluster(), shard);
        requireContents(catalog, objects);
        gate.requireCurrent();
        List<Sequel> found = new ArrayList<>(shard == Shards.DIRECTORY ? deltas(gate) : certificates(gate, objects));
        gate.recoveries(catalog.recoveries(shard).stream().filter(item -> !item.isKnownTo(history)))
                .forEach(record -> found.add(new Sequel(record.id(), null)));
        return found;
    }

    /**
     * An empty bucket has nothing later either. So the store must show something of a shard that it must have: a certificate, or
     * the newest base, which is stored first. If nothing is archived yet, it has the probe that made it an archive.
     */
    private void requireContents(Catalog catalog, ShardObjects objects) {
        if (archived == null && catalog.store().list("", "").isEmpty()) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE,
                    "the archive's store holds nothing of this cluster");
        } else if (archived != null && catalog.certificates(shard).findAny().isEmpty()) {
            var _ = objects.base(archived.statement().base());
        }
    }

    private List<Sequel> certificates(StoreGate gate, ShardObjects objects) {
        long through = archived == null ? 0 : archived.through();
        List<ObjectStore.Item> listed = gate.catalog().certificates(shard)
                .takeWhile(item -> Catalog.through(item) > through).toList();
        Map<Hash, Boolean> follow = new HashMap<>(Map.of(Hash.ZERO, false));
        follow.put(archived == null ? Hash.ZERO : archived.statement().base(), true);
        return gate.passing(listed.reversed().stream(), item -> gate.certificate(shard, item))
                .<Sequel>mapMulti((certificate, found) -> {
                    ArchiveStatement statement = certificate.statement();
                    boolean follows = mayFollow(statement, through, follow, objects);
                    if (follows && (hasWitness(certificate) || gate.isInForce(certificate))) {
                        // The original history replaces none, so it need not know which this is.
                        found.accept(new Sequel(history.equals(RecoveryRecord.NONE)
                                ? history.id()
                                : objects.base(statement.base()).history().id(), statement.end()));
                    }
                }).filter(sequel -> !history.replaces(sequel.history())).distinct().limit(MOST_FOUND).toList();
    }

    /**
     * Whether a certified base comes after this log's newest. Where certificates are lost, the bases link to each other. Where a base is
     * lost too, nothing shows that it does not, unless its own is gone as well, as those of a history that a purge has dropped are.
     */
    private static boolean mayFollow(ArchiveStatement statement, long through, Map<Hash, Boolean> known,
            ShardObjects objects) {
        Hash next = statement.previous();
        while (!known.containsKey(next)) {
            Base base = baseOrNull(objects, next);
            if (base == null || base.end().index() <= through) {
                return known.merge(statement.base(), base == null && baseOrNull(objects, statement.base()) != null,
                        Boolean::logicalOr);
            }
            next = base.previous();
        }
        return known.merge(statement.base(), known.get(next), Boolean::logicalOr);
    }

    private static @Nullable Base baseOrNull(ShardObjects objects, Hash digest) {
        return Fetch.unlessDamaged(() -> Fetch.patiently(() -> objects.base(digest)), _ -> {});
    }

    /** Keys may have been retired just after they sealed it. One member's key in force shows that no thief made it. */
    private boolean hasWitness(ArchiveCertificate certificate) {
        return proofs.check(certificate) == null
                && certificate.seals().stream()
                        .anyMatch(seal -> directory.hosts(shard, seal.node()) && !proofs.isRetired(seal));
    }

    private List<Sequel> deltas(StoreGate gate) {
        LogPosition own = directory.version() > committed.index() ? directory.position() : committed;
        LaterDeltas later = new LaterDeltas(own, historyOfCommit, history);
        Catalog catalog = gate.catalog();
        List<Sequel> found = gate
                .passing(catalog.directoryAfter(own.index()), part -> catalog.deltas(part, directory.cluster()))
                .flatMap(List::stream).flatMap(delta -> Stream.ofNullable(later.take(delta, proofs))).distinct()
                .limit(MOST_FOUND).toList();
        if (found.isEmpty()) {
            later.requireNoDoubt();
        }
        return found;
    }
}
