package dev.hawser.node.http.status;

import dev.hawser.admin.NodeStatus;
import dev.hawser.admin.NodeTraffic;
import dev.hawser.admin.NodeTraffic.Work;
import dev.hawser.admin.PositionLag;
import dev.hawser.node.runtime.Latencies;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** What callers have lately asked of the nodes that answered, and how long it took. */
final class TrafficPanels {
    private static final int MOST_NODES = 5;

    private final Html html;
    private final Map<Integer, NodeTraffic> byNode = new TreeMap<>();
    private final List<PositionLag> lags;

    TrafficPanels(Html html, Collection<NodeStatus> reports) {
        this.html = html;
        lags = PositionLag.of(reports);
        for (NodeStatus report : reports) {
            NodeTraffic traffic = report.traffic();
            if (traffic != null) {
                byNode.put(report.node(), traffic);
            }
        }
    }

    void writeAll() {
        html.section("Traffic").note("In the last half minute. Times are those of the slowest node.")
                .table(List.of("Work", "A second", "Half within", "99% within"),
                        List.of(total("Appends", NodeTraffic::appends), total("Reads", NodeTraffic::reads),
                                total("Disk syncs", NodeTraffic::syncs),
                                List.of("Refused for now", rate(byNode.values(), NodeTraffic::refused), "", "")),
                        Integer.MAX_VALUE)
                .close("section");
        List<List<Object>> slowest = byNode.entrySet().stream()
                .filter(each -> each.getValue().appends().count() > 0 || each.getValue().reads().count() > 0)
                .sorted(Map.Entry.comparingByValue(Comparator.comparingLong(TrafficPanels::tail).reversed()))
                .limit(MOST_NODES).map(each -> node(each.getKey(), each.getValue())).toList();
        html.section("Slowest nodes")
                .note(slowest.isEmpty() ? "No node has lately served a call." : "The time within which 99% ended.")
                .table(List.of("Node", "Appends a second", "Appends", "Reads", "Syncs"), slowest, MOST_NODES)
                .close("section");
        html.section("Consumers")
                .note(lags.isEmpty()
                        ? "No position or group is behind."
                        : "How long an event has waited for the slowest position or group.")
                .table(List.of("Tenant", "Behind"), lags.stream().map(TrafficPanels::lag).toList(), Integer.MAX_VALUE)
                .close("section");
    }

    private static List<Object> lag(PositionLag lag) {
        return List.of(lag.tenant().isEmpty() ? "Shown to admins" : lag.tenant(),
                new Html.Figure(String.format(Locale.ROOT, lag.isSure() ? "%,d s" : "up to %,d s", lag.seconds())));
    }

    private static long tail(NodeTraffic traffic) {
        return Math.max(traffic.appends().p99Micros(), traffic.reads().p99Micros());
    }

    private List<Object> total(String name, Function<NodeTraffic, Work> kind) {
        List<Work> all = byNode.values().stream().map(kind).toList();
        return List.of(name, rate(byNode.values(), traffic -> kind.apply(traffic).count()),
                time(all.stream().mapToLong(Work::medianMicros).max().orElse(0)),
                time(all.stream().mapToLong(Work::p99Micros).max().orElse(0)));
    }

    private static List<Object> node(int id, NodeTraffic traffic) {
        return List.of(String.valueOf(id), rate(List.of(traffic), each -> each.appends().count()),
                time(traffic.appends().p99Micros()), time(traffic.reads().p99Micros()),
                time(traffic.syncs().p99Micros()));
    }

    private static Html.Figure rate(Collection<NodeTraffic> nodes, ToLongFunction<NodeTraffic> count) {
        double rate = nodes.stream().mapToDouble(each -> each.perSecond(count.applyAsLong(each))).sum();
        return new Html.Figure(String.format(Locale.ROOT, rate > 0 && rate < 10 ? "%.2f" : "%,.0f", rate));
    }

    private static Html.Figure time(long micros) {
        if (micros == Work.SLOWER) {
            return new Html.Figure("over " + time(Latencies.LONGEST_MICROS));
        }
        return new Html.Figure(
                micros == 0 ? "-" : BigDecimal.valueOf(micros, 3).stripTrailingZeros().toPlainString() + " ms");
    }
}
