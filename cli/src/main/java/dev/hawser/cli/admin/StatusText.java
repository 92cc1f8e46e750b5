package dev.hawser.cli.admin;

import dev.hawser.admin.Names;
import dev.hawser.admin.NodeStatus;
import dev.hawser.cli.admin.StatusReport.NodeRow;
import dev.hawser.cli.admin.StatusReport.ShardRow;
import dev.hawser.cli.support.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The status for people. It fits one screen at any size: a large cluster shows only the nodes in trouble. */
final class StatusText {
    private static final int MOST_NODES = 20;

    private StatusText() {}

    static List<String> lines(StatusReport report, boolean allNodes, boolean allShards) {
        List<NodeRow> members = report.nodes().stream().filter(node -> !node.state().equals("removed")).toList();
        List<String> lines = new ArrayList<>();
        lines.add("Cluster " + report.cluster().substring(0, 12) + " is " + report.health() + ": "
                + members.stream().filter(node -> node.error() == null).count() + " of " + members.size()
                + " nodes answer, " + report.shards().stream().filter(ShardRow::serving).count() + " of "
                + report.shards().size() + " shards take writes, " + Names.count(report.tenants(), "tenant") + ".");
        lines.add(report.archive().text());
        if (!report.preferLeaders().isEmpty()) {
            lines.add(preference(report, members));
        }
        if (report.positionPossibleLagSeconds() > report.positionLagSeconds()) {
            lines.add("The slowest position or group is " + report.positionLagSeconds() + " to "
                    + report.positionPossibleLagSeconds() + " s behind.");
        } else if (report.positionLagSeconds() > 0) {
            lines.add("The slowest position or group is " + report.positionLagSeconds() + " s behind.");
        }
        for (StatusReport.Advice finding : report.findings()) {
            lines.add("");
            lines.add("%-8s %s".formatted(finding.level().toUpperCase(Locale.ROOT), finding.what()));
            if (!finding.advice().isEmpty()) {
                lines.add("%-8s %s".formatted("", finding.advice()));
            }
        }
        if (members.stream().allMatch(node -> node.newestLevel() != null && node.newestLevel() > report.level())) {
            lines.add("");
            lines.add("The cluster is at level " + report.level()
                    + ", and every node knows a higher one. `hawser cluster upgrade` raises it.");
        }
        // Two builds may have one version's name, and a large cluster's table shows few nodes.
        int newest = members.stream().map(NodeRow::newestLevel).filter(Objects::nonNull).reduce(0, Math::max);
        List<Integer> older = members.stream().filter(node -> node.newestLevel() != null && node.newestLevel() < newest)
                .map(NodeRow::id).toList();
        if (!older.isEmpty()) {
            lines.add("");
            lines.add("Still on a release from before level " + newest + ": " + Names.nodes(older) + ".");
        }

        List<NodeRow> shown = allNodes || members.size() <= MOST_NODES
                ? members
                : members.stream().filter(StatusText::isInTrouble).limit(MOST_NODES).toList();
        if (!shown.isEmpty()) {
            lines.addAll(nodeTable(shown));
            lines.addAll(reasons(shown));
        }
        if (shown.size() < members.size()) {
            String rejected = rejections(members);
            lines.add("");
            lines.add((rejected.isEmpty() ? "" : "Rejected by all nodes: " + rejected + ". ")
                    + "--nodes lists every node.");
        }
        if (allShards) {
            lines.addAll(Table.of("SHARD LEADER TERM COMMIT MEMBERS",
                    Stream.concat(Stream.of(report.directory()), report.shards().stream())
                            .map(shard -> List.<Object>of(shard.id() < 0 ? "directory" : shard.id(),
                                    Objects.toString(shard.leader(), "-"), shard.term(), shard.commit(),
                                    shard.members() + (shard.movingTo() == null ? "" : " -> " + shard.movingTo())))
                            .toList()));
        }
        return lines;
    }

    private static String preference(StatusReport report, List<NodeRow> members) {
        return report.preferLeaders().stream().map(zone -> {
            List<NodeRow> there = members.stream().filter(node -> node.zone().equals(zone)).toList();
            return zone + (there.isEmpty()
                    ? " (has no nodes)"
                    : " (leads " + there.stream().mapToInt(NodeRow::leads).sum() + ")");
        }).collect(Collectors.joining(", then ", "Leaders are preferred in ", "."));
    }

    private static boolean isInTrouble(NodeRow node) {
        return !node.state().equals("up") || (node.health() != null && !node.health().mayLead());
    }

    /** Why each node that is not preferred is not. */
    private static List<String> reasons(List<NodeRow> nodes) {
        List<String> lines = new ArrayList<>();
        for (NodeRow node : nodes) {
            if (node.health() != null && !node.health().reason().isEmpty()) {
                lines.add("Node " + node.id() + ": " + node.health().reason() + ".");
            }
        }
        return lines.isEmpty() ? lines : Stream.concat(Stream.of(""), lines.stream()).toList();
    }

    private static List<String> nodeTable(List<NodeRow> nodes) {
        return Table.of(
                "NODE ZONE STATE ADDRESS KEY SHARDS LEADS HEALTH ROOM VERSION"
                        + (rejections(nodes).isEmpty() ? "" : " REJECTED"),
                nodes.stream().map(node -> List.<Object>of(node.id(), node.zone(), node.state(), node.address(),
                        node.keyEpoch(), node.replicas(), node.leads(),
                        node.health() == null ? "-" : node.health().grade(),
                        node.health() == null ? "-" : node.health().roomPercent() + "%",
                        Objects.toString(node.version(), "-"),
                        rejections(List.of(node)))).toList());
    }

    /** Empty if there are none that need attention. */
    private static String rejections(List<NodeRow> nodes) {
        Map<String, Long> counts = new TreeMap<>();
        nodes.forEach(node -> node.rejected().forEach((reason, count) -> counts.merge(reason, count, Long::sum)));
        return NodeStatus.withoutRoutine(counts).entrySet().stream().map(each -> each.getValue() + " " + each.getKey())
                .collect(Collectors.joining(", "));
    }

}
