package dev.hawser.node.admin;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What one node says of itself.
 *
 * @param boot the nonce of this start, which an operator vouches for
 * @param process the same for nodes that share a process, and so share {@code cpuNanos}
 * @param unreachable the shard peers that it has no working link to
 * @param rejected frames and connections refused, by reason
 * @param rejectedFrom frames refused, by the node that sent them
 */
public record NodeStatus(int node, long boot, long keyRank, long directoryVersion, long process, long cpuNanos,
        long electionsWon, List<Integer> unreachable,
        Map<String, Long> rejected, Map<Integer, Long> rejectedFrom, List<String> alarms,
        List<ReplicaStatus> replicas) {
    private static final int MANY = 1 << 20;

    byte[] encode() {
        return new WireWriter().number(node).i64(boot).number(keyRank).number(directoryVersion).i64(process)
                .number(cpuNanos).number(electionsWon).numbers(unreachable)
                .list(List.copyOf(rejected.entrySet()), (each, to) -> to.string(each.getKey()).number(each.getValue()))
                .list(List.copyOf(rejectedFrom.entrySet()),
                        (each, to) -> to.number(each.getKey()).number(each.getValue()))
                .list(alarms, (alarm, to) -> to.string(alarm)).list(replicas, ReplicaStatus::write).toBytes();
    }

    static NodeStatus read(WireReader in) {
        return new NodeStatus(in.smallNumber(), in.i64(), in.number(), in.number(), in.i64(), in.number(),
                in.number(), in.numbers(MANY),
                counts(in, WireReader::string), counts(in, WireReader::smallNumber), in.list(MANY, WireReader::string),
                in.list(MANY, ReplicaStatus::read));
    }

    private static <K> Map<K, Long> counts(WireReader in, Function<WireReader, K> readKey) {
        return in.list(MANY, from -> Map.entry(readKey.apply(from), from.number())).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new));
    }
}
