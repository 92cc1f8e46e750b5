package dev.hawser.cli.admin;

import dev.hawser.admin.Answers;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserClient;
import dev.hawser.directory.topology.NodeOrders;
import dev.hawser.engine.recovery.DirectoryCopy;
import dev.hawser.engine.recovery.LogCopy;
import dev.hawser.node.operations.RecoveryArchiveOperations;
import dev.hawser.node.operations.RecoveryOperations;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.KeptRemoval;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;

/** The command's side of {@link RecoveryOperations}. */
record RecoveryCalls(Admin admin) {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private static final long MOST_BACKOFF_MILLIS = 1000;

    void acceptLoss(Collection<Integer> nodes) {
        var _ = fromAll(nodes, RecoveryOperations.ACCEPT_LOSS, _ -> new WireWriter(), _ -> true);
    }

    void goOnWithoutArchive(Collection<Integer> nodes) {
        var _ = fromAll(nodes, RecoveryOperations.WITHOUT_ARCHIVE, _ -> new WireWriter(), _ -> true);
    }

    /** Halts no shard, but has the nodes serve nobody until the directory has these signed orders, which its next leader appends. */
    void requireOrders(Collection<Integer> nodes, List<byte[]> orders) {
        var _ = fromAll(nodes, RecoveryOperations.HALT,
                _ -> new WireWriter().i64(0).list(List.<Integer>of(), Shards::write).list(orders,
                        (order, out) -> out.bytes(order)),
                _ -> true);
    }

    /** Has the nodes' halted replicas answer nobody until the shard has these erasures, which its next leader makes. */
    void requireErasures(Collection<Integer> nodes, int shard, List<KeptRemoval> erasures) {
        erasures.stream().gather(Gatherers.windowFixed(RecoveryArchiveOperations.ERASURES_PER_CALL))
                .forEach(some -> fromAll(nodes, RecoveryOperations.KEEP_ERASURES,
                        _ -> Shards.write(shard, new WireWriter()).list(some, KeptRemoval::write), _ -> true));
    }

    /** The shards for which any of these nodes still waits for those. One that does not answer serves nobody either. */
    List<Integer> lackingErasures(Collection<Integer> nodes) {
        return Admin
                .await(Answers.of(nodes,
                        node -> admin.client().callAsync(node, RecoveryOperations.LACKING_ERASURES, new byte[0])
                                .thenApply(reply -> WireReader.leading(reply,
                                        in -> in.list(Integer.MAX_VALUE, Shards::read)))))
                .given().values().stream().flatMap(List::stream).distinct().sorted().toList();
    }

    Map<Integer, DirectoryCopy> directoryCopies(Collection<Integer> nodes) {
        return fromAll(nodes, RecoveryOperations.DIRECTORY_COPY, _ -> new WireWriter(), DirectoryCopy::read);
    }

    /** Those of the positions that a node's copy of the directory does not hold. */
    List<LogPosition> lackedBy(int node, List<LogPosition> positions) {
        return fromAll(List.of(node), RecoveryOperations.DIRECTORY_LACKS,
                _ -> new WireWriter().list(positions, LogPosition::write),
                in -> in.list(positions.size(), LogPosition::read)).getOrDefault(node, positions);
    }

    NodeOrders nodeOrders(int node) {
        return Objects.requireNonNull(
                fromAll(List.of(node), RecoveryOperations.NODE_ORDERS, _ -> new WireWriter(), NodeOrders::read)
                        .get(node));
    }

    /** By shard, and then by node. */
    Map<Integer, Map<Integer, LogCopy>> copies(Collection<Integer> nodes, List<Integer> shards) {
        return copies(nodes, RecoveryOperations.COPIES, new WireWriter().list(shards, Shards::write));
    }

    /** The same, of replicas that then stay as they are until {@link #found}. Two commands take turns. */
    Map<Integer, Map<Integer, LogCopy>> halt(long command, Collection<Integer> nodes, List<Integer> shards)
            throws InterruptedException {
        Deadline deadline = new Deadline(PATIENCE);
        while (true) {
            try {
                return copies(nodes, RecoveryOperations.HALT,
                        new WireWriter().i64(command).list(shards, Shards::write));
            } catch (CliException failure) {
                if (!String.valueOf(failure.getMessage()).contains(RecoveryOperations.BUSY) || !deadline.pause()) {
                    throw failure;
                }
                // Each may have halted some of the nodes.
                found(command, nodes, List.of());
                Thread.sleep(ThreadLocalRandom.current().nextLong(MOST_BACKOFF_MILLIS));
            }
        }
    }

    private Map<Integer, Map<Integer, LogCopy>> copies(Collection<Integer> nodes, String operation, WireWriter body) {
        Map<Integer, Map<Integer, LogCopy>> byShard = new TreeMap<>();
        fromAll(nodes, operation, _ -> body, in -> in.list(Integer.MAX_VALUE, LogCopy::read))
                .forEach((node, copies) -> copies
                        .forEach(copy -> byShard.computeIfAbsent(copy.shard(), _ -> new TreeMap<>()).put(node, copy)));
        return byShard;
    }

    /** Hands each record to its founders, and lets every other replica that the command halted go on. */
    void found(long command, Collection<Integer> nodes, List<RecoveryRecord> records) {
        fromAll(nodes, RecoveryOperations.FOUND,
                node -> new WireWriter().i64(command).list(
                        records.stream().filter(record -> record.founders().contains(node)).toList(),
                        RecoveryRecord::write),
                in -> in.list(records.size(), Shards::read)).forEach((node, refused) -> {
                    if (!refused.isEmpty()) {
                        throw CliException.failed("node " + node + " did not take the recovery of "
                                + Names.shards(refused)
                                + ", as when it has restarted or another command has run meanwhile; run this again");
                    }
                });
    }

    private <T> Map<Integer, T> fromAll(Collection<Integer> nodes, String operation, IntFunction<WireWriter> body,
            Function<WireReader, T> read) {
        HawserClient client = admin.client().withTimeout(PATIENCE);
        Answers<T> answers = Admin
                .await(Answers.of(nodes, node -> client.callAsync(node, operation, body.apply(node).toBytes())
                        .thenApply(bytes -> WireReader.leading(bytes, read))));
        answers.failed().forEach((node, why) -> {
            throw CliException.failed("node " + node + " failed a step of the recovery: " + why + "; run this again");
        });
        return answers.given();
    }
}
