package dev.hawser.node.operations;

import dev.hawser.admin.AdminClient;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.catalog.LaterOrders;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.purge.LastPurge;
import dev.hawser.archive.purge.LaterErasures;
import dev.hawser.archive.purge.UnkeptErasures;
import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.Engine;
import dev.hawser.engine.recovery.HeldCopy;
import dev.hawser.engine.recovery.LogCopy;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.KeptRemoval;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.restore.EraChoice;
import dev.hawser.restore.ForkException;
import dev.hawser.restore.RestoreException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Reads and writes the archive's recovery records for the command, whose machine may have no way to the store. */
public final class RecoveryArchiveOperations {
    public static final String ORDERS = "recovery-archived-orders";
    public static final String ENDS = "recovery-archived-ends";
    public static final String PURGES = "recovery-archived-purges";
    public static final String ERASURES = "recovery-archived-erasures";
    public static final String SERVED = "recovery-served-through";
    public static final String UNKEPT = "recovery-unkept-erasures";
    public static final int ERASURES_PER_CALL = 1000;
    public static final int CALLS_AT_ONCE = 32;

    private final Engine engine;

    private RecoveryArchiveOperations(Engine engine) {
        this.engine = engine;
    }

    static void register(Engine engine, Operations operations) {
        RecoveryArchiveOperations archive = new RecoveryArchiveOperations(engine);
        operations.registerForAuthority(AdminClient.ARCHIVED_RECOVERIES,
                (_, call) -> archive.withCatalog(catalog -> read(archive.gate(catalog), items(call, Shards::read))));
        operations.registerForAuthority(AdminClient.ARCHIVE_RECOVERIES,
                (_, call) -> archive.withCatalog(catalog -> put(catalog, items(call, RecoveryRecord::read))));
        // With a body, it applies none, and says what they hold.
        operations.registerForAuthority(ORDERS,
                (_, call) -> call.body().length == 0
                        ? archive.withCatalog(archive::takeOrders)
                        : archive.evenIfLeft(archive::laterOrders));
        operations.registerForAuthority(PURGES, (_, call) -> archive
                .evenIfLeft(catalog -> archive.purges(archive.gate(catalog), items(call, Shards::read))));
        operations.registerForAuthority(ERASURES, (_, call) -> archive
                .evenIfLeft(catalog -> archive.erasures(archive.gate(catalog), new WireReader(call.body()))));
        operations.registerForAuthority(SERVED, (_, call) -> result(() -> {
            LogCopy copy = WireReader.whole(call.body(), LogCopy::read);
            return new WireWriter().number(archive.held(copy).served(copy)).toBytes();
        }));
        operations.registerForAuthority(UNKEPT, (_, call) -> archive.evenIfLeft(
                catalog -> archive.unkept(archive.gate(catalog), WireReader.whole(call.body(), LogCopy::read))));
        operations.registerForAuthority(ENDS,
                (_, call) -> archive
                        .withCatalog(catalog -> archive.ends(archive.gate(catalog), items(call, Shards::read))));
    }

    private StoreGate gate(Catalog catalog) {
        return new StoreGate(catalog, engine.directory(), new Proofs(engine.directory()),
                engine.histories().health::failed);
    }

    /** A restore follows the recoveries, so what those gave up does not count. */
    private byte[] ends(StoreGate gate, List<Integer> shards) {
        return indexes(shards, shard -> {
            List<RecoveryRecord> recoveries = gate.recoveries(gate.catalog().recoveries(shard).stream());
            return gate.certificates(shard).map(ArchiveCertificate::statement)
                    .filter(each -> recoveries.isEmpty() || !isGivenUp(each, recoveries)).findFirst()
                    .map(each -> each.end().index()).orElse(0L);
        });
    }

    private boolean isGivenUp(ArchiveStatement certified, List<RecoveryRecord> recoveries) {
        Base base = Fetch.unlessDamaged(() -> engine.histories().objects(certified.shard()).base(certified.base()),
                _ -> {});
        return base == null || recoveries.stream().anyMatch(recovery -> {
            LogPosition kept = recovery.keptOf(base.history().id());
            return recovery.replaces(base.history().id()) && (kept == null || base.end().index() > kept.index());
        });
    }

    private byte[] laterOrders(Catalog catalog) {
        return LaterOrders.of(catalog, engine.directory()).write(new WireWriter()).toBytes();
    }

    /** Brings this node's copy of the directory as far as the archive's. Returns why it could not, or an empty text. */
    private byte[] takeOrders(Catalog catalog) {
        try {
            List<Delta> deltas = EraChoice.deltas(catalog, engine.directory().cluster());
            return engine.recover(steps -> {
                steps.takeArchived(deltas);
                return new byte[0];
            }).join();
        } catch (RestoreException failure) {
            return String.valueOf(failure instanceof ForkException fork ? fork.fork() : failure.getMessage())
                    .getBytes(StandardCharsets.UTF_8);
        }
    }

    /** The entry that a copy of each shard must have, or 0. Then each shard's last purge, if it has one. */
    private byte[] purges(StoreGate gate, List<Integer> shards) {
        List<Optional<LastPurge>> purges = shards.stream().gather(Gatherers.mapConcurrent(CALLS_AT_ONCE,
                shard -> new LastPurge.Search(engine.histories().objects(shard), gate, engine.directory().eras())
                        .find()))
                .toList();
        return new WireWriter()
                .list(purges, (purge, out) -> out.number(purge.map(each -> each.end().index()).orElse(0L)))
                .list(purges, (purge, out) -> out.optional(purge.orElse(null), LastPurge::write)).toBytes();
    }

    /** One page of those that a copy may lack, and why there may be more. */
    private byte[] erasures(StoreGate gate, WireReader in) {
        LogCopy copy = LogCopy.read(in);
        LaterErasures.Found found = later(gate, copy).after(copy.asChosen(in.number()));
        return new WireWriter()
                .list(found.removals().stream().skip(in.number()).limit(ERASURES_PER_CALL).toList(), KeptRemoval::write)
                .string(found.damage()).toBytes();
    }

    /** For the node that has the copy. */
    private byte[] unkept(StoreGate gate, LogCopy copy) {
        HeldCopy held = held(copy);
        return new UnkeptErasures(later(gate, copy), copy.asChosen(held.served(copy)), held).find()
                .getBytes(StandardCharsets.UTF_8);
    }

    private HeldCopy held(LogCopy copy) {
        return new HeldCopy(engine.histories(), engine.directory(), copy.shard(), CompletableFuture::join);
    }

    private LaterErasures later(StoreGate gate, LogCopy copy) {
        return new LaterErasures(engine.histories().objects(copy.shard()), gate, engine.directory().eras(),
                CALLS_AT_ONCE);
    }

    private static byte[] indexes(List<Integer> shards, Function<Integer, Long> ofShard) {
        return new WireWriter().list(shards.stream()
                .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, ofShard))
                .toList(), (end, out) -> out.number(end)).toBytes();
    }

    private static <T> List<T> items(Request.Call call, Function<WireReader, T> read) {
        return WireReader.whole(call.body(), in -> in.list(AdminClient.RECOVERIES_PER_CALL, read));
    }

    private Reply withCatalog(Function<Catalog, byte[]> work) {
        return evenIfLeft(catalog -> {
            gate(catalog).requireCurrent();
            return work.apply(catalog);
        });
    }

    /** For what a recovery must keep or respect. A place that the archive has left may lack some, but what it has still holds. */
    private Reply evenIfLeft(Function<Catalog, byte[]> work) {
        return result(() -> {
            Catalog catalog = new Catalog(engine.histories().objects(Shards.DIRECTORY).store(),
                    engine.directory().eras().term());
            catalog.requireListed();
            gate(catalog).requireSameStart();
            return work.apply(catalog);
        });
    }

    private static Reply result(Supplier<byte[]> work) {
        try {
            return new Reply.Result(work.get());
        } catch (StoreException failure) {
            return Reply.Failure.ofTheArchive(String.valueOf(failure.getMessage()));
        }
    }

    /** A record that is damaged or forged must neither stand in the way of a recovery, nor get into it. */
    private static byte[] read(StoreGate gate, List<Integer> shards) {
        return new WireWriter().list(gate.catalog().recoveries().stream().filter(item -> shards.contains(item.shard()))
                .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, item -> gate.recoveries(Stream.of(item))))
                .flatMap(List::stream).distinct().toList(), RecoveryRecord::write).toBytes();
    }

    private static byte[] put(Catalog catalog, List<RecoveryRecord> records) {
        RandomGenerator random = new SecureRandom();
        records.stream().gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, record -> {
            catalog.put(record, random);
            return record;
        })).forEach(_ -> {});
        return new byte[0];
    }
}
