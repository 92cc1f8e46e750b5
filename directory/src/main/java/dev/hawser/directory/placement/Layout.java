package dev.hawser.directory.placement;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.directory.topology.ZoneRule;
import dev.hawser.protocol.Shards;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;

/** A placement being planned: each shard's members, with the load and the peers that they add up to for each node. */
final class Layout {
    /** What one more link costs, as a share of a node's mean load. It trades batching against balance. */
    private static final double LINK_COST = 0.03;

    final Topology topology;
    /** The nodes that may be given more: active, and not known to be down. */
    final Set<Integer> active;
    final ZoneRule zones;
    /** How many members a shard should have. */
    final int size;
    private final int fairShare;
    private final int peerLimit;
    private final double[] weights;
    private final double[] load;
    private final double[] leading;
    private final double meanLoad;
    private final List<List<Integer>> voters = new ArrayList<>();
    /** For each node, how many shards it shares with each peer. */
    private final List<Map<Integer, Integer>> links = new ArrayList<>();

    Layout(Topology topology, IntToDoubleFunction weight, Set<Integer> down) {
        this(topology, weight, down, true);
    }

    /** Unless it is {@code fair}, as below the third level, every seat is filled even if a zone gets a majority. */
    Layout(Topology topology, IntToDoubleFunction weight, Set<Integer> down, boolean fair) {
        this.topology = topology;
        active = topology.active().stream().map(NodeSpec::id).filter(node -> !down.contains(node))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        zones = new ZoneRule(topology.active(), topology.replicas());
        fairShare = fair ? zones.fairShare() : Integer.MAX_VALUE;
        size = Math.min(topology.replicas(), topology.active().size());
        peerLimit = Math.max(16, (topology.replicas() - 1) * (topology.setsPerNode() + 1));
        weights = topology.shards().mapToDouble(weight).toArray();
        load = new double[topology.nodes().size() + 1];
        leading = new double[load.length];
        meanLoad = Arrays.stream(weights).sum() * size / Math.max(1, active.size());
        for (int node = 0; node < load.length; node++) {
            links.add(new HashMap<>());
        }
        topology.shards().forEach(shard -> {
            voters.add(topology.placement(shard).target());
            count(shard, 1);
        });
    }

    List<Integer> voters(int shard) {
        return voters.get(Shards.ordinal(shard));
    }

    double weight(int shard) {
        return weights[Shards.ordinal(shard)];
    }

    double load(int node) {
        return load[node];
    }

    double leading(int node) {
        return leading[node];
    }

    double meanLoad() {
        return meanLoad;
    }

    void set(int shard, List<Integer> members) {
        count(shard, -1);
        voters.set(Shards.ordinal(shard), List.copyOf(members));
        count(shard, 1);
    }

    /** Whether the node may join the others. A zone that has more than its fair share may keep that, and get no more. */
    boolean admits(int shard, List<Integer> others, int node) {
        if (!zones.admits(others, node)) {
            return false;
        }
        int beside = inZoneOf(node, others);
        return beside < fairShare || beside < inZoneOf(node, topology.placement(shard).target());
    }

    private int inZoneOf(int node, List<Integer> members) {
        String zone = topology.node(node).spec().zone();
        int count = 0;
        for (int member : members) {
            count += topology.node(member).spec().zone().equals(zone) ? 1 : 0;
        }
        return count;
    }

    /** The price, in load, of the links that seating the node would open. Past the limit on peers it is infinite. */
    double linkCost(List<Integer> others, int node) {
        int opened = 0;
        for (int other : others) {
            if (!links.get(node).containsKey(other)) {
                opened++;
                if (links.get(other).size() >= peerLimit || links.get(node).size() + opened > peerLimit) {
                    return Double.POSITIVE_INFINITY;
                }
            }
        }
        return opened * LINK_COST * meanLoad;
    }

    /** How many of {@code others} are already the node's peers. */
    long sharedWith(List<Integer> others, int node) {
        return others.stream().filter(links.get(node)::containsKey).count();
    }

    /** A new generation for each shard that the plan has changed. */
    List<Change.Place> changes() {
        return topology.shards().filter(shard -> !voters(shard).equals(topology.placement(shard).target()))
                .mapToObj(shard -> new Change.Place(shard, topology.placement(shard).ordered(), voters(shard)))
                .toList();
    }

    static List<Integer> without(List<Integer> members, int node) {
        List<Integer> others = new ArrayList<>(members);
        others.remove(Integer.valueOf(node));
        return others;
    }

    private void count(int shard, int sign) {
        List<Integer> members = voters(shard);
        leading[members.getFirst()] += sign * weight(shard);
        for (int node : members) {
            load[node] += sign * weight(shard);
            for (int peer : members) {
                if (peer != node) {
                    links.get(node).merge(peer, sign, (had, more) -> had + more == 0 ? null : had + more);
                }
            }
        }
    }
}
