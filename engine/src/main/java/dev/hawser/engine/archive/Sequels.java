package dev.hawser.engine.archive;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.RecoveryItem;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.StoreException;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.Directory;
import dev.hawser.engine.history.ArchiveHealth;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.storage.StoredBase;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Searches the archive for signed proof that a shard went on past a replica's log: certificates or deltas that follow its own, and
 * recoveries. The other side of an old fork follows nothing in this log, and so is not found. It is made on the loop, and run off it.
 */
final class Sequels {
    /** Of objects that are read. The next one is the first past this log, but for those of old forks. */
    private static final int MOST_READ = 32;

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

    /** Throws {@link StoreException} if the store is down. What is damaged proves nothing. */
    List<Sequel> find(Catalog catalog) {
        List<Sequel> found = shard == Shards.DIRECTORY ? deltas(catalog) : certificates(catalog);
        for (RecoveryItem item : catalog.recoveries(shard)) {
            if (!item.isKnownTo(history)) {
                unlessDamaged(() -> {
                    RecoveryRecord record = item.read(catalog);
                    VerifyingKey authority = directory.authority(record.authority());
                    if (record.authority() >= directory.authorityFloor() && authority != null
                            && authority.signed(record.digest(directory.cluster()), record.signature())) {
                        found.add(new Sequel(record.id(), null));
                    }
                });
            }
        }
        return found;
    }

    private List<Sequel> certificates(Catalog catalog) {
        long through = archived == null ? 0 : archived.through();
        Set<Hash> reached = new HashSet<>(Set.of(archived == null ? Hash.ZERO : archived.statement().base()));
        ShardObjects objects = new ShardObjects(catalog.store(), directory.cluster(), shard);
        List<Sequel> found = new ArrayList<>();
        catalog.certificates(shard).takeWhile(item -> Catalog.through(item) > through).toList().reversed().stream()
                .limit(MOST_READ).forEach(item -> unlessDamaged(() -> {
                    ArchiveCertificate certificate = WireReader.whole(catalog.read(item), ArchiveCertificate::read);
                    ArchiveStatement statement = certificate.statement();
                    if (reached.contains(statement.previous()) && reached.add(statement.base())
                            && isSigned(certificate)) {
                        found.add(new Sequel(objects.base(statement.base()).history().id(), statement.end()));
                    }
                }));
        return found;
    }

    /**
     * One key in force shows that no thief made it. A directory that was put back may not know the members of a later move, but it
     * knows the authority that enrolled them.
     */
    private boolean isSigned(ArchiveCertificate certificate) {
        Rejection rejection = proofs.check(certificate);
        Hash digest = certificate.statement().digest(directory.cluster());
        return (rejection == null || rejection == Rejection.UNORDERED_ROSTER)
                && certificate.seals().stream().anyMatch(seal -> proofs.verifies(seal, digest)
                        && !(directory.topology().hasNode(seal.node()) && proofs.isRetired(seal)));
    }

    private List<Sequel> deltas(Catalog catalog) {
        LogPosition own = directory.version() > committed.index() ? directory.position() : committed;
        Map<Hash, Id128> reached = new HashMap<>(Map.of(own.hash(), historyOfCommit));
        List<Sequel> found = new ArrayList<>();
        catalog.directoryAfter(own.index()).limit(MOST_READ).forEach(part -> unlessDamaged(() -> {
            for (byte[] encoded : WireReader.whole(catalog.read(part.item()),
                    in -> in.list(Integer.MAX_VALUE, WireReader::bytes))) {
                Delta delta = WireReader.whole(encoded, in -> Delta.read(directory.cluster(), in));
                for (Entry entry : delta.entries()) {
                    Id128 before = reached.get(entry.header().previous());
                    if (before != null) {
                        reached.put(entry.hash(),
                                entry.body() instanceof ControlEntry control ? control.history().id() : before);
                    }
                }
                LogPosition end = delta.checkpoint().body().position();
                Id128 ofEnd = reached.get(end.hash());
                if (ofEnd != null && proofs.check(delta.checkpoint()) == null) {
                    found.add(new Sequel(ofEnd, end));
                }
            }
        }));
        return found;
    }

    private static void unlessDamaged(Runnable read) {
        try {
            read.run();
        } catch (MalformedException _) {
            // The scrub and `archive verify` report it.
        } catch (StoreException failure) {
            if (ArchiveHealth.isOutage(failure)) {
                throw failure;
            }
        }
    }
}
