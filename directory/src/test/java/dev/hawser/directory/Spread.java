package dev.hawser.directory;

import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Figures of a placement as it will be once its orders are carried out, worked out apart from the planner. */
record Spread(Topology topology) {
    Stream<List<Integer>> sets() {
        return topology.placements().stream().map(Placement::target);
    }

    IntSummaryStatistics replicas() {
        return perNode(sets().flatMap(List::stream));
    }

    IntSummaryStatistics leaders() {
        return perNode(sets().map(List::getFirst));
    }

    IntSummaryStatistics peers() {
        return perNode(sets().distinct()
                .flatMap(set -> set.stream()
                        .flatMap(a -> set.stream().filter(b -> !b.equals(a)).map(b -> List.of(a, b))))
                .distinct().map(List::getFirst));
    }

    long mostInOneZone() {
        return sets().flatMap(set -> set.stream()
                .collect(Collectors.groupingBy(node -> topology.node(node).spec().zone(), Collectors.counting()))
                .values().stream()).max(Long::compare).orElseThrow();
    }

    private IntSummaryStatistics perNode(Stream<Integer> mentions) {
        int[] counts = new int[topology.nodes().size() + 1];
        mentions.forEach(node -> counts[node]++);
        return topology.active().stream().mapToInt(node -> counts[node.id()]).summaryStatistics();
    }
}
