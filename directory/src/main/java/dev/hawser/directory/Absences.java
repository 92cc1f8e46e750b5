package dev.hawser.directory;

import dev.hawser.directory.records.DirectoryRecord;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Who has reported whom away. A node is repaired only on the word of most of its peers, given at about one time. */
final class Absences {
    /** How long a report counts, by the times in the directory's log, which are the same for every node. */
    static final long FRESH_MILLIS = 10 * 60 * 1000;

    private record Pair(int absent, int reporter) {}

    private record Stamp(long index, long timeMillis) {}

    private final Map<Pair, Stamp> reports = new ConcurrentHashMap<>();

    /** Whether the report is new, comes from a peer, and could lead to a repair. Its seal is not checked here. */
    boolean counts(Topology topology, DirectoryRecord.Absence report) {
        int absent = report.node();
        int reporter = report.reporter().node();
        if (!topology.hasNode(absent) || topology.node(absent).state() != NodeState.ACTIVE) {
            return false;
        }
        Stamp last = reports.get(new Pair(absent, reporter));
        return report.version() >= Math.max(topology.node(absent).since(), last == null ? 0 : last.index())
                && topology.active().size() > topology.replicas() && witnesses(topology, absent).contains(reporter);
    }

    /** Records a report that counts, and returns whether a majority now agrees. */
    boolean add(Topology topology, DirectoryRecord.Absence report, long index, long timeMillis) {
        reports.put(new Pair(report.node(), report.reporter().node()), new Stamp(index, timeMillis));
        List<Integer> witnesses = witnesses(topology, report.node());
        long since = topology.node(report.node()).since();
        return witnesses.stream().filter(witness -> {
            Stamp stamp = reports.get(new Pair(report.node(), witness));
            return stamp != null && stamp.index() > since && timeMillis - stamp.timeMillis() <= FRESH_MILLIS;
        }).count() > witnesses.size() / 2;
    }

    private static List<Integer> witnesses(Topology topology, int absent) {
        return topology.shardPeers(absent).stream().filter(peer -> topology.node(peer).state() != NodeState.ABSENT)
                .toList();
    }
}
