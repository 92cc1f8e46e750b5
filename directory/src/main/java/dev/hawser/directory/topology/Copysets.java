package dev.hawser.directory.topology;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The first placement. Each round shuffles the nodes and cuts them into pools of one replica set each, and the shards
 * are dealt to the rounds in turn. A node so has few peers, and its shards share their seals and network writes.
 */
final class Copysets {
    private final List<NodeSpec> nodes;
    private final int size;
    private final ZoneRule zones;
    private final int[] load;

    private Copysets(List<NodeSpec> nodes, int replicas) {
        this.nodes = nodes;
        this.size = Math.min(replicas, nodes.size());
        this.zones = new ZoneRule(nodes, replicas);
        this.load = new int[nodes.size() + 1];
    }

    /** Returns each shard's voters in order of preference for leading. */
    static List<List<Integer>> place(List<NodeSpec> nodes, int shards, int replicas, int setsPerNode) {
        Copysets copysets = new Copysets(nodes, replicas);
        List<List<List<Integer>>> rounds = IntStream.range(0, setsPerNode).mapToObj(copysets::pools).toList();
        LeaderPreference leaderPreference = new LeaderPreference(nodes.size());
        List<List<Integer>> placed = new ArrayList<>();
        List<Integer> previous = List.of();
        int[][] roundLoads = new int[setsPerNode][nodes.size() + 1];
        for (int shard = 0; shard < shards; shard++) {
            int round = shard % setsPerNode;
            previous = copysets.take(rounds.get(round), roundLoads[round], previous);
            placed.add(leaderPreference.rank(previous));
        }
        return placed;
    }

    /** Nodes left over join the last pool, whose shards then take turns among its nodes. */
    private List<List<Integer>> pools(int round) {
        List<NodeSpec> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled, new SplittableRandom(round));
        Map<String, Deque<Integer>> free = new LinkedHashMap<>();
        shuffled.forEach(node -> free.computeIfAbsent(node.zone(), _ -> new ArrayDeque<>()).add(node.id()));
        Deque<Integer> used = new ArrayDeque<>();
        List<List<Integer>> pools = new ArrayList<>();
        while (nodes.size() - used.size() >= size) {
            List<Integer> pool = new ArrayList<>();
            while (pool.size() < size) {
                int node = next(pool, free.values(), used);
                pool.add(node);
                used.addLast(node);
            }
            pools.add(pool);
        }
        free.values().forEach(pools.getLast()::addAll);
        return pools;
    }

    /** Draws from the fullest zone that fits. When the small zones have run out, their nodes serve again. */
    private int next(List<Integer> pool, Collection<Deque<Integer>> free, Deque<Integer> used) {
        Optional<Deque<Integer>> fullest = free.stream()
                .filter(zone -> !zone.isEmpty() && zones.admits(pool, zone.getFirst()))
                .max(Comparator.comparingInt(Deque::size));
        if (fullest.isPresent()) {
            return fullest.get().removeFirst();
        }
        Integer again = used.stream().filter(node -> zones.admits(pool, node)).findFirst().orElseThrow();
        used.remove(again);
        return again;
    }

    /** Takes the least loaded set of one round, other than the previous shard's. */
    private List<Integer> take(List<List<Integer>> pools, int[] roundLoad, List<Integer> previous) {
        List<Integer> best = List.of();
        long lowest = Long.MAX_VALUE;
        for (List<Integer> pool : pools) {
            List<Integer> set = pool.size() == size ? pool : lightest(pool, previous);
            long cost = previous.containsAll(set) ? 1L << 60 : 0;
            for (int node : set) {
                cost += ((long) roundLoad[node] << 24) + load[node];
            }
            if (cost < lowest) {
                lowest = cost;
                best = set;
            }
        }
        for (int node : best) {
            roundLoad[node]++;
            load[node]++;
        }
        return best;
    }

    private List<Integer> lightest(List<Integer> pool, List<Integer> previous) {
        List<Integer> set = new ArrayList<>();
        Comparator<Integer> order = Comparator.<Integer>comparingInt(node -> load[node])
                .thenComparing(previous::contains);
        for (int node : pool.stream().sorted(order).toList()) {
            if (set.size() < size && zones.admits(set, node)) {
                set.add(node);
            }
        }
        return set;
    }
}
