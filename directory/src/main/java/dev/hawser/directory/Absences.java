package dev.hawser.directory;

import dev.hawser.directory.records.DirectoryRecord;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Overlay;
import dev.hawser.directory.topology.Topology;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Who has reported whom away. A node is repaired only on the word of most of its peers, given at about one time. A spare
 * is only chosen last while it is away, so one neighbour's word will do for that.
 */
final class Absences {
    /** How long a report counts, by the times in the directory's log, which are the same for every node. */
    static final long FRESH_MILLIS = 10 * 60 * 1000;

    /** The time of a report that has been withdrawn. Its index stays, so that no copy of it counts again. */
    private static final long WITHDRAWN = 0;

    private record Pair(int absent, int reporter) {}

    private record Stamp(long index, long timeMillis) {}

    private final Map<Pair, Stamp> reports = new ConcurrentHashMap<>();

    /** Whether the report is new, comes from a peer, and could lead to a repair. Its seal is not checked here. */
    boolean counts(Topology topology, DirectoryRecord.Absence report, boolean thirdLevel) {
        int absent = report.node();
        int reporter = report.reporter().node();
        if (!topology.hasNode(absent) || topology.node(absent).state() != NodeState.ACTIVE) {
            return false;
        }
        Stamp last = reports.get(new Pair(absent, reporter));
        return report.version() >= Math.max(topology.node(absent).since(), last == null ? 0 : last.index())
                && (topology.active().size() > topology.replicas() || (thirdLevel && topology.active().size() > 1
                        && topology.shards().anyMatch(shard -> topology.departureAwaits(shard, absent))))
                && (witnesses(topology, absent).contains(reporter) || (thirdLevel && topology.isSpare(absent)
                        && Overlay.neighbours(topology, absent).contains(reporter)));
    }

    /** Records a report that counts, and returns whether a majority now agrees. */
    boolean add(Topology topology, DirectoryRecord.Absence report, long index, long timeMillis) {
        reports.put(new Pair(report.node(), report.reporter().node()), new Stamp(index, timeMillis));
        List<Integer> witnesses = witnesses(topology, report.node());
        return witnesses.stream().filter(witness -> isFresh(topology, new Pair(report.node(), witness), timeMillis))
                .count() > witnesses.size() / 2;
    }

    /** The nodes that this one has reported away, and not since back. */
    List<Integer> reportedBy(int reporter) {
        return reports.entrySet().stream()
                .filter(each -> each.getKey().reporter == reporter && each.getValue().timeMillis != WITHDRAWN)
                .map(each -> each.getKey().absent).sorted().toList();
    }

    /** Whether it was made in knowledge of a report that stands. Its seal is not checked here. */
    boolean counts(DirectoryRecord.Presence report) {
        Stamp last = reports.get(new Pair(report.node(), report.reporter().node()));
        return last != null && last.timeMillis != WITHDRAWN && report.version() >= last.index;
    }

    void withdraw(DirectoryRecord.Presence report, long index) {
        reports.put(new Pair(report.node(), report.reporter().node()), new Stamp(index, WITHDRAWN));
    }

    Set<Integer> sparesAway(Topology topology, long timeMillis) {
        return reports.keySet().stream().filter(pair -> isFresh(topology, pair, timeMillis)).map(Pair::absent)
                .distinct()
                .filter(topology::isSpare).collect(Collectors.toSet());
    }

    private boolean isFresh(Topology topology, Pair pair, long timeMillis) {
        Stamp stamp = reports.get(pair);
        return stamp != null && stamp.timeMillis != WITHDRAWN && stamp.index() > topology.node(pair.absent()).since()
                && timeMillis - stamp.timeMillis() <= FRESH_MILLIS;
    }

    Consumer<WireWriter> capture() {
        List<Map.Entry<Pair, Stamp>> all = Map.copyOf(reports).entrySet().stream()
                .sorted(Map.Entry
                        .comparingByKey(Comparator.comparingInt(Pair::absent).thenComparingInt(Pair::reporter)))
                .toList();
        return out -> out.list(all, (each, to) -> to.number(each.getKey().absent).number(each.getKey().reporter)
                .number(each.getValue().index).number(each.getValue().timeMillis));
    }

    void load(WireReader in) {
        for (int left = in.smallNumber(); left > 0; left--) {
            reports.put(new Pair(in.smallNumber(), in.smallNumber()), new Stamp(in.number(), in.number()));
        }
    }

    private static List<Integer> witnesses(Topology topology, int absent) {
        return topology.shardPeers(absent).stream().filter(peer -> topology.node(peer).state() != NodeState.ABSENT)
                .toList();
    }
}
