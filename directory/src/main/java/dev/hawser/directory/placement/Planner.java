package dev.hawser.directory.placement;

import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Plans an operator's moves. A plan keeps to the zone rule and the limit on peers. Unless a node is leaving, it gives
 * nothing to the nodes that are {@code down}, and takes no seat from one node without giving it to another.
 */
public final class Planner {
    /** Differences in load below this share of the mean are not worth copying a shard for. */
    private static final double TOLERANCE = 0.1;

    private final Layout layout;

    private Planner(Layout layout) {
        this.layout = layout;
    }

    /**
     * Brings every shard to its full number of active members, then evens out replicas and leaders.
     *
     * @param load each shard's measured load, in any unit, above zero
     */
    public static List<Change.Place> rebalance(Topology topology, Set<Integer> down, IntToDoubleFunction load) {
        Planner planner = new Planner(new Layout(topology, load, down));
        topology.shards().forEach(planner::mend);
        planner.evenReplicas();
        planner.evenLeaders();
        return planner.layout.changes();
    }

    /** Evens out leaders only, which copies no data. */
    public static List<Change.Place> rebalanceLeaders(Topology topology, Set<Integer> down, IntToDoubleFunction load) {
        Planner planner = new Planner(new Layout(topology, load, down));
        planner.evenLeaders();
        return planner.layout.changes();
    }

    /**
     * Moves {@code count} shards, or all that are not moving already. Pairs of shards trade their replica sets, which
     * keeps every node's share and peers. If every node holds every shard, only leadership moves.
     *
     * @param first the shard to start from
     */
    public static List<Change.Place> move(Topology topology, Set<Integer> down, int count, int first) {
        Planner planner = new Planner(new Layout(topology, _ -> 1, down));
        Deque<Integer> chosen = IntStream.range(0, topology.shardCount())
                .map(i -> Math.floorMod(first + i, topology.shardCount()))
                .filter(shard -> !topology.placement(shard).moving()).limit(count).boxed()
                .collect(Collectors.toCollection(ArrayDeque::new));
        while (!chosen.isEmpty()) {
            planner.moveOne(chosen.removeFirst(), chosen);
        }
        return planner.layout.changes();
    }

    /** Gives a leaving node's seats to nodes that are up, or failing that to any. A seat that none can take is given up. */
    public static List<Change.Place> vacate(Topology topology, Set<Integer> down, int leaving) {
        TopologyEdit left = new TopologyEdit(topology, 0);
        left.setState(leaving, NodeState.DRAINING);
        return Replacement.plan(new Layout(left.result(), _ -> 1, down), leaving, _ -> true);
    }

    /** The shards that {@link #rebalance} would give more members, or better placed ones, if every node were up. */
    public static List<Integer> mendable(Topology topology) {
        Planner planner = new Planner(new Layout(topology, _ -> 1, Set.of()));
        topology.shards().forEach(planner::mend);
        return planner.layout.changes().stream().map(Change.Place::shard).toList();
    }

    private void moveOne(int shard, Deque<Integer> waiting) {
        List<Integer> from = layout.voters(shard);
        Predicate<Integer> elsewhere = other -> !from.containsAll(layout.voters(other))
                && suits(shard, layout.voters(other));
        Optional<Integer> partner = waiting.stream().filter(other -> suits(other, from)).filter(elsewhere).findFirst();
        if (partner.isPresent()) {
            waiting.remove(partner.get());
            layout.set(shard, layout.voters(partner.get()));
            layout.set(partner.get(), from);
            return;
        }
        List<Integer> rotated = new ArrayList<>(from);
        Collections.rotate(rotated, -1);
        layout.set(shard, layout.topology.shards().boxed().filter(elsewhere).map(layout::voters)
                .min(Comparator.comparingDouble(set -> set.stream().mapToDouble(layout::load).sum())).orElse(rotated));
    }

    private boolean suits(int shard, List<Integer> members) {
        return members.size() >= Math.max(layout.size, layout.voters(shard).size())
                && layout.active.containsAll(members) && IntStream.range(0, members.size())
                        .allMatch(at -> layout.admits(shard, members.subList(0, at), members.get(at)));
    }

    /** Fills empty seats, and replaces members that are not active or that crowd a zone, as far as others can be seated. */
    private void mend(int shard) {
        List<Integer> before = layout.voters(shard);
        List<Integer> members = new ArrayList<>();
        for (int node : before) {
            if (layout.zones.admits(members, node)) {
                members.add(node);
            }
        }
        boolean seated = true;
        while (seated && members.size() < layout.size) {
            seated = Replacement.seatOneMore(layout, shard, members);
        }
        before.stream().filter(node -> !members.contains(node))
                .sorted(Comparator.comparing(node -> !layout.active.contains(node)))
                .limit(Math.max(0, before.size() - members.size())).toList().forEach(members::add);
        if (!before.containsAll(members)) {
            layout.set(shard, members);
        }
    }

    /** The lightest node takes seats from heavier ones until no node can. Each step lowers the load's variance. */
    private void evenReplicas() {
        for (boolean moved = true; moved;) {
            moved = false;
            Set<Integer> candidates = new LinkedHashSet<>(layout.active);
            while (!candidates.isEmpty()) {
                int lightest = Collections.min(candidates, Comparator.comparingDouble(layout::load));
                if (takeOneSeat(lightest)) {
                    moved = true;
                } else {
                    candidates.remove(lightest);
                }
            }
        }
    }

    private boolean takeOneSeat(int taker) {
        double bestScore = Double.NEGATIVE_INFINITY;
        int bestShard = 0;
        int bestGiver = 0;
        // The directory is left where it is: it weighs nothing, and everything else depends on it.
        for (int shard = 0; shard < layout.topology.shardCount(); shard++) {
            List<Integer> members = layout.voters(shard);
            double weight = layout.weight(shard);
            double threshold = Math.max(weight * 1.01, TOLERANCE * layout.meanLoad());
            for (int giver : members) {
                double gap = layout.load(giver) - layout.load(taker);
                // Of equal choices, the shard that closes most of the gap means the fewest copies.
                double score = gap + Math.min(weight, gap - weight) / 2;
                if (gap > threshold && score > bestScore) {
                    List<Integer> others = Layout.without(members, giver);
                    score -= layout.linkCost(others, taker);
                    if (score > bestScore && layout.admits(shard, others, taker)) {
                        bestScore = score;
                        bestShard = shard;
                        bestGiver = giver;
                    }
                }
            }
        }
        if (bestGiver != 0) {
            List<Integer> members = Layout.without(layout.voters(bestShard), bestGiver);
            members.add(taker);
            layout.set(bestShard, members);
        }
        return bestGiver != 0;
    }

    private void evenLeaders() {
        double tolerance = TOLERANCE * layout.meanLoad() / layout.size;
        for (boolean moved = true; moved;) {
            moved = false;
            for (int shard = 0; shard < layout.topology.shardCount(); shard++) {
                List<Integer> members = layout.voters(shard);
                int idlest = members.stream().filter(layout.active::contains)
                        .min(Comparator.comparingDouble(layout::leading)).orElse(members.getFirst());
                double gap = layout.leading(members.getFirst()) - layout.leading(idlest);
                if (gap > Math.max(layout.weight(shard) * 1.01, tolerance)) {
                    List<Integer> reordered = Layout.without(members, idlest);
                    reordered.addFirst(idlest);
                    layout.set(shard, reordered);
                    moved = true;
                }
            }
        }
    }
}
