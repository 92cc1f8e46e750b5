package dev.hawser.engine.liveness;

import dev.hawser.directory.topology.Topology;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The nodes that share shards with this one. A neighbour in the directory's gossip neither acks its entries nor could lead them. */
final class Partners {
    /** The largest stand for the rest, which moves and repairs can make many of. */
    private static final int MOST_SETS = 16;

    /** The other voters of so many of this node's shards. */
    private record VoterSet(List<Integer> others, long shards) {
        int needed() {
            return (others.size() + 1) / 2;
        }
    }

    private final FailureDetector view;
    /** With those that are only joining or leaving. */
    private Set<Integer> all = Set.of();
    /** Those that have been reached since they became partners. */
    private final Set<Integer> met = new HashSet<>();
    private @Nullable Topology followed;
    private List<VoterSet> sets = List.of();
    private List<Integer> voters = List.of();

    Partners(FailureDetector view) {
        this.view = view;
    }

    @SuppressWarnings("ReferenceEquality") // A topology is replaced when it changes, and is too large to compare.
    void follow(Topology topology, int self) {
        if (topology == followed) {
            return;
        }
        followed = topology;
        all = topology.shardPeers(self);
        met.retainAll(all);
        sets = topology.shards().mapToObj(shard -> topology.placement(shard).current())
                .filter(set -> set.contains(self))
                .collect(Collectors.groupingBy(set -> set.stream().filter(node -> node != self).sorted().toList(),
                        LinkedHashMap::new, Collectors.counting()))
                .entrySet().stream().sorted(Map.Entry.<List<Integer>, Long>comparingByValue().reversed())
                .limit(MOST_SETS).map(each -> new VoterSet(each.getKey(), each.getValue())).toList();
        voters = sets.stream().flatMap(set -> set.others.stream()).distinct().sorted().toList();
    }

    boolean has(int node) {
        return all.contains(node);
    }

    long countReached() {
        return all.stream().filter(view::reachable).count();
    }

    /** A node whose whole zone is cut off may still hear a neighbour there. */
    boolean areMostlyLost() {
        all.stream().filter(view::reachable).forEach(met::add);
        return 2 * countReached() < met.size();
    }

    /** Those that are reached. */
    List<Integer> voters() {
        return voters.stream().filter(view::reachable).toList();
    }

    /** Whether a commit needs every voter that is reached, in the largest set. */
    boolean areAllNeeded() {
        return !sets.isEmpty()
                && sets.getFirst().others.stream().filter(view::reachable).count() == sets.getFirst().needed();
    }

    /** The least figure that enough voters keep within to make a majority with this node, in half of its shards; or 0. */
    long ofMajority(IntToLongFunction figure) {
        List<Map.Entry<Long, Long>> shardsByFigure = new ArrayList<>();
        for (VoterSet set : sets) {
            long[] sorted = sorted(set.others, figure);
            int needed = set.needed();
            if (needed > 0 && sorted.length >= needed) {
                shardsByFigure.add(Map.entry(sorted[needed - 1], set.shards));
            }
        }
        shardsByFigure.sort(Map.Entry.comparingByKey());
        long left = (shardsByFigure.stream().mapToLong(Map.Entry::getValue).sum() + 1) / 2;
        for (Map.Entry<Long, Long> each : shardsByFigure) {
            left -= each.getValue();
            if (left <= 0) {
                return each.getKey();
            }
        }
        return 0;
    }

    /** The voters' upper median, so that one's claim to be quick changes little. It is 0 if none is reached. */
    long median(IntToLongFunction figure) {
        long[] sorted = sorted(voters, figure);
        return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
    }

    private long[] sorted(List<Integer> nodes, IntToLongFunction figure) {
        return nodes.stream().filter(view::reachable).mapToLong(figure::applyAsLong).sorted().toArray();
    }
}
