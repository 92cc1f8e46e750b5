package dev.hawser.admin;

import dev.hawser.directory.placement.KeptLogs;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.protocol.Shards;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one node says of itself.
 *
 * @param boot the incarnation id of this start, which an operator vouches for
 * @param process the same for nodes that share a process, and so share {@code cpuNanos}
 * @param unreachable the shard peers that it has no working link to
 * @param rejected frames and connections refused, by reason
 * @param rejectedFrom frames refused, by the node that sent them and then by reason
 * @param damaged whether some of its log is damaged, and not yet mended
 * @param fitness null if its release does not say
 * @param copiedPerSecond by how many entries a second the members that it copies to have lately come nearer, or 0
 * @param archive null if its release does not say
 * @param backfilling whether it has yet to find some of the directory's history from before its base
 * @param formerReplicas what it still keeps of shards that have moved away
 * @param traffic null if its release does not say
 * @param awaitingArchive the shards for which it has restarted, and waits for an answer from the archive's store
 * @param cutOffFromDirectory whether it has long had no way to the directory's leader
 * @param scanningDeltas whether it is backfilling from its own disk, and so may well have all of that history
 */
public record NodeStatus(int node, long boot, long keyRank, long directoryVersion, long process, long cpuNanos,
        long electionsWon, boolean diskFull, List<Integer> unreachable,
        Map<String, Long> rejected, Map<Integer, Map<String, Long>> rejectedFrom, List<String> alarms,
        List<ReplicaStatus> replicas, NodeVersion version, boolean damaged, @Nullable NodeFitness fitness,
        long copiedPerSecond, @Nullable NodeArchive archive, boolean backfilling,
        List<ReplicaStatus> formerReplicas, @Nullable NodeTraffic traffic, NodeHistories histories,
        List<PositionLag> lags, KeptLogs kept, List<Integer> awaitingArchive, boolean cutOffFromDirectory,
        boolean scanningDeltas) {
    private static final int MANY = 1 << 20;

    /** Leaves out of some counts by reason those that any healthy cluster has. */
    public static Map<String, Long> withoutRoutine(Map<String, Long> rejected) {
        Map<String, Long> rest = new TreeMap<>(rejected);
        Stream.of(Rejection.values()).filter(Rejection::isRoutine).map(Rejection::code).forEach(rest::remove);
        return rest;
    }

    public byte[] encode() {
        WireWriter out = new WireWriter().number(node).i64(boot).number(keyRank).number(directoryVersion).i64(process)
                .number(cpuNanos).number(electionsWon).bool(diskFull).numbers(unreachable)
                .list(List.copyOf(rejected.entrySet()), NodeStatus::writeCount)
                .list(List.copyOf(rejectedFrom.entrySet()),
                        (each, to) -> to.number(each.getKey()).list(List.copyOf(each.getValue().entrySet()),
                                NodeStatus::writeCount))
                .list(alarms, (alarm, to) -> to.string(alarm)).list(replicas, ReplicaStatus::write);
        version.write(out);
        out.bool(damaged).bool(fitness != null);
        if (fitness != null) {
            fitness.write(out);
        }
        out.number(copiedPerSecond).optional(archive, NodeArchive::write).bool(backfilling)
                .list(formerReplicas, ReplicaStatus::write).optional(traffic, NodeTraffic::write);
        return kept.write(histories.write(out).list(PositionLag.only(lags, true), PositionLag::write))
                .list(awaitingArchive, Shards::write).bool(cutOffFromDirectory).bool(scanningDeltas)
                .list(PositionLag.only(lags, false), PositionLag::write).toBytes();
    }

    public static NodeStatus read(WireReader in) {
        List<PositionLag> lags = new ArrayList<>();
        NodeStatus status = new NodeStatus(in.smallNumber(), in.i64(), in.number(), in.number(), in.i64(), in.number(),
                in.number(), in.bool(), in.numbers(MANY),
                counts(in), map(in, WireReader::smallNumber, NodeStatus::counts), in.list(MANY, WireReader::string),
                in.list(MANY, ReplicaStatus::read), NodeVersion.read(in), in.hasMore() && in.bool(),
                in.hasMore() && in.bool() ? NodeFitness.read(in) : null, in.hasMore() ? in.number() : 0,
                in.hasMore() ? in.optional(NodeArchive::read) : null, in.hasMore() && in.bool(),
                in.hasMore() ? in.list(MANY, ReplicaStatus::read) : List.of(),
                in.hasMore() ? in.optional(NodeTraffic::read) : null,
                in.hasMore() ? NodeHistories.read(in) : NodeHistories.NONE, addLags(in, true, lags),
                in.hasMore() ? KeptLogs.read(in) : KeptLogs.NONE,
                in.hasMore() ? in.list(MANY, Shards::read) : List.of(), in.hasMore() && in.bool(),
                in.hasMore() && in.bool());
        addLags(in, false, lags);
        return status;
    }

    /** Those that are not sure come last, where an earlier release does not look. */
    private static List<PositionLag> addLags(WireReader in, boolean isSure, List<PositionLag> lags) {
        if (in.hasMore()) {
            lags.addAll(in.list(MANY, from -> PositionLag.read(from, isSure)));
        }
        return lags;
    }

    private static void writeCount(Map.Entry<String, Long> count, WireWriter out) {
        out.string(count.getKey()).number(count.getValue());
    }

    private static Map<String, Long> counts(WireReader in) {
        return map(in, WireReader::string, WireReader::number);
    }

    static <K, V> Map<K, V> map(WireReader in, Function<WireReader, K> readKey,
            Function<WireReader, V> readValue) {
        return in.list(MANY, from -> Map.entry(readKey.apply(from), readValue.apply(from))).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first, TreeMap::new));
    }
}
