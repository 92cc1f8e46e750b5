package dev.hawser.directory.topology;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the authority has signed that adds, drains or removes a node. It is stored before the order is sent, and apart from the
 * nodes, so it still bounds where a shard can be once the directory has lost that order. See {@code journal/authority-roster.md}.
 */
public record Roster(Set<Integer> nodes, NodeOrders orders) {
    public static final Roster EMPTY = ofNodes(Set.of());

    public static Roster ofNodes(Set<Integer> nodes) {
        return new Roster(nodes, NodeOrders.NONE);
    }

    /** Covers every order that a copy of the directory has applied. */
    public static Roster of(Topology topology, NodeOrders applied) {
        return new Roster(topology.nodes().stream().map(NodeEntry::id).collect(Collectors.toSet()),
                applied);
    }

    public Roster plus(Roster other) {
        return new Roster(NodeOrders.union(nodes, other.nodes), orders.plus(other.orders));
    }

    /** The members that were admitted without this roster. If there are any, it may have missed other orders too. */
    public List<Integer> lacks(Topology topology) {
        return topology.members().stream().map(NodeEntry::id).filter(node -> !nodes.contains(node)).toList();
    }

    /** The roster to store before the directory is recovered from a copy that has applied these orders. */
    public Roster recoveringFrom(NodeOrders applied) {
        return new Roster(nodes, orders.givingUpAllBut(applied));
    }

    /** If so, nodes that those orders removed may have served since, and other machines may have the numbers that they gave out. */
    public boolean hasGivenUp(NodeOrders applied) {
        return orders.gaveUpAnyOf(applied);
    }
}
