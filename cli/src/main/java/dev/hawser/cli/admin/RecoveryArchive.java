package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Answers;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.NodeArchive;
import dev.hawser.admin.NodeStatus;
import dev.hawser.archive.catalog.LaterOrders;
import dev.hawser.archive.purge.ChosenLog;
import dev.hawser.archive.purge.LastPurge;
import dev.hawser.archive.purge.LaterErasures;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.engine.recovery.LogCopy;
import dev.hawser.engine.recovery.RecoveryPlan;
import dev.hawser.node.operations.RecoveryArchiveOperations;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.KeptRemoval;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The archive's recovery records, by way of the nodes with the best copy of the directory. Without an archive there are none. */
final class RecoveryArchive {
    /** A node gives up a call to the store after 30 s, and then says why. But a search may take thousands of calls. */
    private static final Duration PATIENCE = Duration.ofMinutes(10);
    private static final Duration PROMPTLY = Duration.ofSeconds(5);
    /** One node may have lost its mount or its credentials together with its disk. */
    private static final int MOST_NODES_TRIED = 3;
    /** A node takes these side by side, so a call lasts about as long as one shard's search. */
    private static final int SEARCHES_PER_CALL = RecoveryArchiveOperations.CALLS_AT_ONCE;
    private static final byte[] ONLY_READ = {1};

    private final HawserClient client;
    /** The first is asked first. */
    private final List<Integer> nodes = new ArrayList<>();

    RecoveryArchive(Admin admin, ClusterStatus status) {
        client = admin.client().withTimeout(PATIENCE);
        List<NodeStatus> aware = status.reports().values().stream()
                .filter(report -> report.archive() != null && report.archive().location() != null)
                .sorted(Comparator.comparingLong(NodeStatus::directoryVersion).reversed()).toList();
        aware.stream().filter(report -> haveOneArchive(report, aware.getFirst())).limit(MOST_NODES_TRIED)
                .forEach(report -> nodes.add(report.node()));
    }

    private static boolean haveOneArchive(NodeStatus one, NodeStatus other) {
        NodeArchive first = Objects.requireNonNull(one.archive());
        NodeArchive second = Objects.requireNonNull(other.archive());
        return Objects.equals(first.location(), second.location()) && first.era() == second.era();
    }

    /** By shard, for those that have any. An authority in force has signed each. Throws {@link CliException} if the store fails. */
    Map<Integer, List<RecoveryRecord>> known(List<Integer> shards) {
        return inBatches(AdminClient.ARCHIVED_RECOVERIES, shards, AdminClient.RECOVERIES_PER_CALL, Shards::write)
                .stream()
                .flatMap(reply -> WireReader.leading(reply, in -> in.list(Integer.MAX_VALUE, RecoveryRecord::read))
                        .stream())
                .collect(Collectors.groupingBy(RecoveryRecord::shard));
    }

    /** Whether the store answers promptly. One that only refuses writes can still show what a recovery must not do. */
    boolean answers() {
        return answers(RecoveryArchiveOperations.ENDS);
    }

    /** The same, even if the cluster has gone on elsewhere. */
    boolean canBeRead() {
        return answers(RecoveryArchiveOperations.PURGES);
    }

    private boolean answers(String operation) {
        byte[] none = new WireWriter().list(List.<Integer>of(), Shards::write).toBytes();
        return !Admin.await(Answers.of(nodes,
                node -> client.withTimeout(PROMPTLY).callAsync(node, operation, none))).given()
                .isEmpty();
    }

    /** Every node must run a release that knows the fifth level. */
    LaterOrders laterOrders() {
        return nodes.isEmpty()
                ? LaterOrders.NONE
                : WireReader.leading(call(RecoveryArchiveOperations.ORDERS, ONLY_READ), LaterOrders::read);
    }

    /** The same from each of some nodes, without those that cannot use the archive. */
    Collection<LaterOrders> laterOrders(Collection<Integer> asked) {
        return Admin.await(Answers.of(asked, node -> client.callAsync(node, RecoveryArchiveOperations.ORDERS, ONLY_READ)
                .thenApply(reply -> WireReader.leading(reply, LaterOrders::read)))).given().values();
    }

    /** Has a node apply the orders that only the archive has. Returns why it could not, or an empty text. */
    String takeOrders() {
        return nodes.isEmpty()
                ? ""
                : new String(call(RecoveryArchiveOperations.ORDERS, new byte[0]), StandardCharsets.UTF_8);
    }

    /** By shard, the last entry that a certificate covers, and that no recovery has given up. */
    Map<Integer, Long> ends(List<Integer> shards) {
        return indexes(RecoveryArchiveOperations.ENDS, shards);
    }

    /** For each shard that has been purged, whether a copy is from before that. A node of the release before gives only an index. */
    Map<Integer, Predicate<LogCopy>> purges(List<Integer> all) {
        List<Integer> shards = all.stream().filter(shard -> shard != Shards.DIRECTORY).toList();
        Iterator<Integer> next = shards.iterator();
        Map<Integer, Predicate<LogCopy>> isEarlier = new TreeMap<>();
        for (byte[] reply : inBatches(RecoveryArchiveOperations.PURGES, shards, SEARCHES_PER_CALL, Shards::write)) {
            WireReader in = new WireReader(reply);
            List<Long> ends = in.list(shards.size(), WireReader::number);
            Iterator<Optional<LastPurge>> purges = (in.hasMore()
                    ? in.list(shards.size(), from -> Optional.ofNullable(from.optional(LastPurge::read)))
                    : Collections.nCopies(ends.size(), Optional.<LastPurge>empty())).iterator();
            for (long end : ends) {
                int shard = next.next();
                LastPurge purge = purges.next().orElse(null);
                if (end > 0) {
                    isEarlier.put(shard,
                            copy -> purge == null
                                    ? copy.commit() < end
                                    : copy.isBefore(purge));
                }
            }
        }
        return isEarlier;
    }

    /** Those that a copy may lack, as one node finds them. */
    LaterErasures.Found laterErasures(LogCopy copy, long served) {
        return erasures(copy, served, body -> call(RecoveryArchiveOperations.ERASURES, body));
    }

    /** The same from these nodes and the usual ones, without those that cannot use the archive. */
    List<Set<KeptRemoval>> laterErasures(LogCopy copy, long served, Collection<Integer> asked) {
        return Stream.concat(asked.stream(), nodes.stream()).distinct()
                .gather(Gatherers.mapConcurrent(Shards.MAX_MEMBERS, node -> {
                    try {
                        return Optional
                                .of(erasures(copy, served,
                                        body -> client.call(node, RecoveryArchiveOperations.ERASURES, body)));
                    } catch (HawserException _) {
                        return Optional.<LaterErasures.Found>empty();
                    }
                })).flatMap(Optional::stream).<Set<KeptRemoval>>map(found -> new LinkedHashSet<>(found.removals()))
                .toList();
    }

    /** See {@link ChosenLog#served}. */
    long served(RecoveryPlan plan) {
        return WireReader.leading(askHolder(plan, RecoveryArchiveOperations.SERVED), WireReader::number);
    }

    /** In words, the erasures that the recovery would undo, or why that is not known. Otherwise empty. */
    String unkeptErasures(RecoveryPlan plan) {
        try {
            return new String(askHolder(plan, RecoveryArchiveOperations.UNKEPT), StandardCharsets.UTF_8);
        } catch (CliException failure) {
            return String.valueOf(failure.getMessage());
        }
    }

    private byte[] askHolder(RecoveryPlan plan, String operation) {
        WireWriter body = new WireWriter();
        plan.chosen().write(body);
        try {
            return client.call(plan.source(), operation, body.toBytes());
        } catch (HawserException failure) {
            throw CliException.failed(cannotUse(plan.source(), failure));
        }
    }

    private static String cannotUse(int node, HawserException failure) {
        return "node " + node + " cannot use the archive: " + failure.failure().message();
    }

    private static LaterErasures.Found erasures(LogCopy copy, long served, UnaryOperator<byte[]> call) {
        int most = RecoveryArchiveOperations.ERASURES_PER_CALL;
        Set<KeptRemoval> found = new LinkedHashSet<>();
        String damage = "";
        for (int skipped = 0; found.size() == skipped; skipped += most) {
            WireWriter body = new WireWriter();
            copy.write(body);
            WireReader reply = new WireReader(call.apply(body.number(served).number(skipped).toBytes()));
            found.addAll(reply.list(most, KeptRemoval::read));
            damage = reply.string();
        }
        return new LaterErasures.Found(List.copyOf(found), damage);
    }

    private Map<Integer, Long> indexes(String operation, List<Integer> shards) {
        List<Long> ends = inBatches(operation, shards, SEARCHES_PER_CALL, Shards::write).stream()
                .flatMap(reply -> WireReader.leading(reply, in -> in.list(shards.size(), WireReader::number)).stream())
                .toList();
        return IntStream.range(0, Math.min(ends.size(), shards.size())).boxed()
                .collect(Collectors.toMap(shards::get, ends::get));
    }

    /** Returns once the store has given each back. Throws {@link CliException} if it fails. */
    void put(List<RecoveryRecord> records) {
        inBatches(AdminClient.ARCHIVE_RECOVERIES, records, AdminClient.RECOVERIES_PER_CALL, RecoveryRecord::write);
    }

    private <T> List<byte[]> inBatches(String operation, List<T> items, int perCall, BiConsumer<T, WireWriter> write) {
        return nodes.isEmpty()
                ? List.of()
                : items.stream().gather(Gatherers.windowFixed(perCall))
                        .map(batch -> call(operation, new WireWriter().list(batch, write).toBytes())).toList();
    }

    private byte[] call(String operation, byte[] body) {
        for (int tried = 1;; tried++) {
            try {
                return client.call(nodes.getFirst(), operation, body);
            } catch (HawserException failure) {
                if (tried == nodes.size()) {
                    throw CliException.failed(cannotUse(nodes.getFirst(), failure));
                }
                Collections.rotate(nodes, -1);
            }
        }
    }
}
