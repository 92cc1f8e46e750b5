package dev.hawser.node.http.status;

import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.ReplicaStatus;
import dev.hawser.admin.ShardStatus;
import dev.hawser.api.KeyRank;
import dev.hawser.protocol.Shards;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The overview's small tables. Each shows the few rows that matter most, and counts the rest. */
final class Panels {
    private static final int MOST_ROWS = 8;

    private final Html html;
    private final ClusterStatus status;
    private final List<NodeRow> nodes;

    Panels(Html html, ClusterStatus status, List<NodeRow> nodes) {
        this.html = html;
        this.status = status;
        this.nodes = nodes;
    }

    void writeAll() {
        leadership();
        lag();
        moves();
        keys();
        rejectedByReason();
        rejectedBySender();
    }

    private void leadership() {
        List<Integer> leaderless = shards(shard -> shard.leader() == 0);
        List<Integer> displaced = shards(
                shard -> shard.leader() != 0 && shard.leader() != shard.placement().current().getFirst());
        html.section("Leadership");
        if (!leaderless.isEmpty()) {
            html.element("p", "No leader: " + Names.shards(leaderless) + ".", "class", "bad");
        }
        html.note("Shards led by other than their first choice: " + Html.number(displaced.size()) + ".");
        Map<Integer, List<Integer>> byCount = new TreeMap<>(Comparator.reverseOrder());
        nodes.stream().filter(node -> node.report() != null)
                .forEach(node -> byCount.computeIfAbsent(node.leads(), _ -> new ArrayList<>()).add(node.id()));
        html.table(List.of("Shards led", "Nodes", "Which"), byCount.entrySet().stream()
                .map(each -> row(each.getKey(), each.getValue().size(), Names.nodes(each.getValue()))).toList(),
                MOST_ROWS).close("section");
    }

    private void lag() {
        List<NodeRow> behind = nodes.stream().filter(node -> node.lag() > 0)
                .sorted(Comparator.comparingLong(NodeRow::lag).reversed()).toList();
        html.section("Lag").note(behind.isEmpty()
                ? "Every replica that answered has all its shard's commits."
                : "Nodes answer a moment apart, so a busy cluster always shows a little.");
        html.table(List.of("Node", "Zone", "State", "Entries behind"),
                behind.stream()
                        .map(node -> row(String.valueOf(node.id()), node.zone(), node.stateInWords(), node.lag()))
                        .toList(),
                MOST_ROWS).close("section");
    }

    private void moves() {
        List<Integer> moving = shards(shard -> shard.placement().moving());
        html.section("Moves")
                .note(moving.isEmpty() ? "None under way." : Names.count(moving.size(), "shard") + " moving.")
                .table(List.of("Shard", "Leaving", "Joining", "Step", "Entries to copy"),
                        moving.stream().map(status::shard).map(Panels::move).toList(), MOST_ROWS)
                .close("section");
    }

    private static List<Object> move(ShardStatus shard) {
        List<Integer> from = shard.placement().current();
        List<Integer> to = shard.placement().target();
        List<Integer> leaving = from.stream().filter(node -> !to.contains(node)).toList();
        List<Integer> joining = to.stream().filter(node -> !from.contains(node)).toList();
        long left = 0;
        for (int node : joining) {
            ReplicaStatus replica = shard.replicas().get(node);
            left += Math.max(0, shard.commit() - (replica == null ? 0 : replica.last()));
        }
        String step = shard.configuration().joint()
                ? "handing over"
                : shard.members().equals(to) ? "settling" : joining.isEmpty() ? "ordered" : "copying";
        return row(shard.id() == Shards.DIRECTORY ? "directory" : String.valueOf(shard.id()), Names.arguments(leaving),
                Names.arguments(joining), step, left);
    }

    private void keys() {
        Map<Long, List<Integer>> byRank = new TreeMap<>(Comparator.reverseOrder());
        status.reports()
                .forEach((node, report) -> byRank.computeIfAbsent(report.keyRank(), _ -> new ArrayList<>()).add(node));
        html.section("Key epochs").table(List.of("Authority", "Key epoch", "Nodes", "Which"),
                byRank.entrySet().stream()
                        .map(each -> row(KeyRank.authority(each.getKey()), KeyRank.epoch(each.getKey()),
                                each.getValue().size(), Names.nodes(each.getValue())))
                        .toList(),
                MOST_ROWS).close("section");
    }

    private void rejectedByReason() {
        Map<String, Tally> tallies = new TreeMap<>();
        for (NodeStatus report : status.reports().values()) {
            NodeStatus.withoutRoutine(report.rejected())
                    .forEach((reason, count) -> tallies.computeIfAbsent(reason, _ -> new Tally(row(reason)))
                            .add(report.node(), count));
        }
        html.section("Rejected, by reason").note(
                tallies.isEmpty() ? "None that needs attention." : "Frames and connections, since each node started.");
        rejections(List.of("Reason", "Count", "Rejected by"), tallies.values(), Integer.MAX_VALUE);
    }

    private void rejectedBySender() {
        Map<List<Object>, Tally> tallies = new LinkedHashMap<>();
        for (NodeStatus report : status.reports().values()) {
            report.rejectedFrom()
                    .forEach((sender, reasons) -> NodeStatus.withoutRoutine(reasons).forEach((reason, count) -> tallies
                            .computeIfAbsent(row("node " + sender, reason), Tally::new).add(report.node(), count)));
        }
        html.section("Rejected, by sender").note(tallies.isEmpty()
                ? "None that needs attention."
                : "Frames only, without those that follow any election or move.");
        rejections(List.of("Sender", "Reason", "Count", "Rejected by"), tallies.values(), MOST_ROWS);
    }

    private void rejections(List<String> heads, Collection<Tally> tallies, int most) {
        html.table(heads,
                tallies.stream().sorted(Comparator.comparingLong(tally -> -tally.count)).map(Tally::cells).toList(),
                most).close("section");
    }

    private List<Integer> shards(Predicate<ShardStatus> wanted) {
        return status.allShards().stream().filter(wanted).map(ShardStatus::id).toList();
    }

    private static List<Object> row(Object... cells) {
        return List.of(cells);
    }

    /** One kind of rejection, summed over the nodes that saw it. */
    private static final class Tally {
        private final List<Object> kind;
        private final List<Integer> receivers = new ArrayList<>();
        private long count;

        Tally(List<Object> kind) {
            this.kind = kind;
        }

        void add(int receiver, long more) {
            receivers.add(receiver);
            count += more;
        }

        List<Object> cells() {
            return Stream.concat(kind.stream(), Stream.of(count, Names.nodes(receivers))).toList();
        }
    }
}
