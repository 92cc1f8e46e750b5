package dev.hawser.directory.placement;

import dev.hawser.directory.topology.Topology;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one node keeps of archived shards, as a member or a former one. New members skip what is archived, so a node may be the last
 * that could write a damaged volume again.
 */
public record KeptLogs(Map<Integer, Log> byShard) {
    public static final KeptLogs NONE = new KeptLogs(Map.of());

    /**
     * The node has the entries after {@code trimmed}, through {@code committed}.
     *
     * @param readBack how far the archive has been read lately enough for this copy to be given up
     * @param certified how far this replica knows the shard to be archived
     */
    public record Log(int shard, long trimmed, long readBack, long certified, long committed) {}

    public static KeptLogs of(Stream<Log> logs) {
        return new KeptLogs(logs.collect(Collectors.toMap(Log::shard, log -> log, (first, _) -> first, TreeMap::new)));
    }

    /**
     * The shards of which this node keeps archived entries that have not been read back lately, and that no member who stays has.
     *
     * @param keptBy gives what another node can be counted on to keep
     */
    public List<Integer> lastCopies(int node, Topology topology, IntFunction<KeptLogs> keptBy) {
        return byShard.values().stream().filter(own -> own.shard < topology.shardCount())
                .filter(own -> !isCovered(own,
                        topology.placement(own.shard).target().stream().filter(member -> member != node)
                                .map(member -> keptBy.apply(member).byShard.get(own.shard)).filter(Objects::nonNull)))
                .map(Log::shard).toList();
    }

    private static boolean isCovered(Log own, Stream<Log> others) {
        long through = own.readBack;
        long archived = own.certified;
        for (Log other : others.sorted(Comparator.comparingLong(Log::trimmed)).toList()) {
            if (other.trimmed <= through) {
                through = Math.max(through, other.committed);
            }
            // A node that has restarted, or is cut off, may not know of the last certificates.
            archived = Math.max(archived, Math.min(other.certified, own.committed));
        }
        return through >= archived;
    }

    public WireWriter write(WireWriter out) {
        return out.list(List.copyOf(byShard.values()), (log, to) -> to.number(log.shard).number(log.trimmed)
                .number(log.readBack).number(log.certified).number(log.committed));
    }

    public static KeptLogs read(WireReader in) {
        return of(in.list(Integer.MAX_VALUE,
                from -> new Log(from.smallNumber(), from.number(), from.number(), from.number(), from.number()))
                .stream());
    }
}
