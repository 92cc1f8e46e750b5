package dev.hawser.node.operations;

import dev.hawser.admin.AdminClient;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.RecoveryItem;
import dev.hawser.archive.pages.PurgeMarks;
import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.Engine;
import dev.hawser.engine.history.ArchiveHealth;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.restore.EraChoice;
import dev.hawser.restore.ForkException;
import dev.hawser.restore.HistoryChoice;
import dev.hawser.restore.RestoreException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;

/** Reads and writes the archive's recovery records for the command, whose machine may have no way to the store. */
public final class RecoveryArchiveOperations {
    public static final String ORDERS = "recovery-archived-orders";
    public static final String ENDS = "recovery-archived-ends";
    public static final String PURGES = "recovery-archived-purges";
    private static final int CALLS_AT_ONCE = 32;

    private final Engine engine;

    private RecoveryArchiveOperations(Engine engine) {
        this.engine = engine;
    }

    static void register(Engine engine, Operations operations) {
        RecoveryArchiveOperations archive = new RecoveryArchiveOperations(engine);
        operations.registerForAuthority(AdminClient.ARCHIVED_RECOVERIES,
                (_, call) -> archive.withCatalog(catalog -> read(catalog, items(call, Shards::read))));
        operations.registerForAuthority(AdminClient.ARCHIVE_RECOVERIES,
                (_, call) -> archive.withCatalog(catalog -> put(catalog, items(call, RecoveryRecord::read))));
        operations.registerForAuthority(ORDERS, (_, _) -> archive.withCatalog(archive::takeOrders));
        operations.registerForAuthority(PURGES, (_, call) -> archive
                .withCatalog(catalog -> indexes(items(call, Shards::read), shard -> archive.purgeEnd(catalog, shard))));
        operations.registerForAuthority(ENDS,
                (_, call) -> archive.withCatalog(catalog -> indexes(items(call, Shards::read),
                        shard -> catalog.certificates(shard).findFirst().map(Catalog::through).orElse(0L))));
    }

    /** Brings this node's copy of the directory as far as the archive's. Returns why it could not, or an empty text. */
    private byte[] takeOrders(Catalog catalog) {
        try {
            List<Delta> deltas = EraChoice.read(catalog.store(), engine.directory().cluster(),
                    new HistoryChoice(EraChoice.number(catalog.era()), List.of(), null)).deltas();
            return engine.recover(steps -> {
                steps.takeArchived(deltas);
                return new byte[0];
            }).join();
        } catch (RestoreException failure) {
            return String.valueOf(failure instanceof ForkException fork ? fork.fork() : failure.getMessage())
                    .getBytes(StandardCharsets.UTF_8);
        }
    }

    /** The end of the volume that the last purge cut after its sweep, which has the swept base's certificate; or 0. */
    private long purgeEnd(Catalog catalog, int shard) {
        long swept = PurgeMarks.begunThrough(engine.histories().objects(shard));
        return swept == 0
                ? 0
                : catalog.certificates(shard).mapToLong(Catalog::through).takeWhile(end -> end > swept).min()
                        .orElse(swept);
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
        try {
            Catalog catalog = new Catalog(engine.histories().objects(Shards.DIRECTORY).store(),
                    engine.directory().eras().term());
            catalog.requireListed();
            return new Reply.Result(work.apply(catalog));
        } catch (StoreException failure) {
            return Reply.Failure.ofTheArchive(String.valueOf(failure.getMessage()));
        }
    }

    private static byte[] read(Catalog catalog, List<Integer> shards) {
        return new WireWriter().list(catalog.recoveries().stream().filter(item -> shards.contains(item.shard()))
                .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, item -> unlessDamaged(item, catalog)))
                .flatMap(Optional::stream).distinct().toList(), RecoveryRecord::write).toBytes();
    }

    /** Damage to an old record must not stand in the way of a recovery. A restore reports it. */
    private static Optional<RecoveryRecord> unlessDamaged(RecoveryItem item, Catalog catalog) {
        try {
            return Optional.of(item.read(catalog));
        } catch (StoreException failure) {
            if (ArchiveHealth.isOutage(failure)) {
                throw failure;
            }
            return Optional.empty();
        }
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
