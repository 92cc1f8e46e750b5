package dev.hawser.directory.topology;

import dev.hawser.protocol.Shards;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What the authority has signed that adds a node or may shrink a replica set. It is stored before the order is sent, and apart from the
 * nodes, so it still bounds where a shard can be once the directory has lost that order. See {@code journal/authority-roster.md}.
 *
 * @param departures for each node that was told to leave, its {@link NodeEntry#since} before the last such order
 * @param fewestMembers the size of the smallest set that was ordered in place of a larger one
 */
public record Roster(Set<Integer> nodes, Map<Integer, Long> departures, int fewestMembers) {
    public static final Roster EMPTY = ofNodes(Set.of());

    public static Roster ofNodes(Set<Integer> nodes) {
        return new Roster(nodes, Map.of(), Shards.MAX_MEMBERS);
    }

    /** Covers every order behind this topology. Any change of a node's state may have been a departure, or followed one. */
    public static Roster of(Topology topology) {
        return new Roster(topology.nodes().stream().map(NodeEntry::id).collect(Collectors.toSet()),
                topology.nodes().stream().filter(node -> node.since() > 0)
                        .collect(Collectors.toMap(NodeEntry::id, node -> node.since() - 1)),
                topology.placements().stream().map(Placement::generations).flatMapToInt(Roster::shrunkenSizes).min()
                        .orElse(Shards.MAX_MEMBERS));
    }

    private static IntStream shrunkenSizes(List<Placement.Generation> generations) {
        int[] sizes = generations.stream().mapToInt(each -> each.voters().size()).toArray();
        return IntStream.range(1, sizes.length).filter(at -> sizes[at] < sizes[at - 1]).map(at -> sizes[at]);
    }

    public Roster plus(Roster other) {
        Set<Integer> allNodes = new TreeSet<>(nodes);
        allNodes.addAll(other.nodes);
        Map<Integer, Long> latest = new TreeMap<>(departures);
        other.departures.forEach((node, since) -> latest.merge(node, since, Math::max));
        return new Roster(allNodes, latest, Math.min(fewestMembers, other.fewestMembers));
    }

    /** The members that were admitted without this roster. If there are any, it may have missed other orders too. */
    public List<Integer> lacks(Topology topology) {
        return topology.members().stream().map(NodeEntry::id).filter(node -> !nodes.contains(node)).toList();
    }

    boolean hasDepartureAfter(Topology topology) {
        return departures.entrySet().stream().anyMatch(
                each -> !topology.hasNode(each.getKey()) || topology.node(each.getKey()).since() <= each.getValue());
    }
}
