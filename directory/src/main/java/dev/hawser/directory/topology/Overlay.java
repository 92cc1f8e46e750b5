package dev.hawser.directory.topology;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The few links, beside those between shard peers, that carry the directory to every node. They are two rings, one in
 * order of id and one shuffled: the graph has a small diameter, and a node that joins or leaves changes four links.
 */
public final class Overlay {
    private static final int SEEDS = 5;
    private static final Comparator<Integer> SHUFFLE = Comparator.comparingLong(Overlay::scramble);

    private Overlay() {}

    /** The address of each of the node's neighbours, and of each node that shares a shard with it. */
    public static Map<Integer, String> peersOf(Topology now, int node) {
        Map<Integer, String> peers = new TreeMap<>();
        if (!now.hasNode(node) || !now.node(node).removed()) {
            Stream.concat(now.shardPeers(node).stream(), neighbours(now, node).stream())
                    .forEach(peer -> peers.put(peer, now.node(peer).spec().peer()));
        }
        return peers;
    }

    public static Set<Integer> neighbours(Topology topology, int node) {
        List<Integer> ring = new ArrayList<>(topology.members().stream().map(NodeEntry::id).toList());
        if (!topology.hasNode(node)) {
            // A node that has just joined has only the genesis, and has yet to learn of itself.
            return Set.copyOf(ring.subList(Math.max(0, ring.size() - SEEDS), ring.size()));
        }
        Set<Integer> neighbours = new HashSet<>();
        addAdjacent(ring, Comparator.naturalOrder(), node, neighbours);
        ring.sort(SHUFFLE);
        addAdjacent(ring, SHUFFLE, node, neighbours);
        neighbours.remove(node);
        return neighbours;
    }

    /** How many of these links lie between each member and the nearest of {@code goals}. */
    public static Map<Integer, Integer> distances(Topology topology, List<Integer> goals) {
        List<Integer> byId = topology.members().stream().map(NodeEntry::id).toList();
        List<Integer> shuffled = byId.stream().sorted(SHUFFLE).toList();
        Map<Integer, Integer> distances = new HashMap<>();
        Set<Integer> reached = new HashSet<>(goals);
        reached.retainAll(byId);
        for (int distance = 0; !reached.isEmpty(); distance++) {
            Set<Integer> next = new HashSet<>();
            for (int node : reached) {
                distances.put(node, distance);
                addAdjacent(byId, Comparator.naturalOrder(), node, next);
                addAdjacent(shuffled, SHUFFLE, node, next);
            }
            next.removeAll(distances.keySet());
            reached = next;
        }
        return distances;
    }

    private static void addAdjacent(List<Integer> ring, Comparator<Integer> order, int node, Set<Integer> into) {
        int at = Math.max(-1, Collections.binarySearch(ring, node, order));
        into.add(ring.get((at + 1) % ring.size()));
        into.add(ring.get(Math.floorMod(at - 1, ring.size())));
    }

    private static long scramble(int node) {
        long spread = node * 0x9E3779B97F4A7C15L;
        return (spread ^ (spread >>> 31)) * 0xBF58476D1CE4E5B9L;
    }
}
