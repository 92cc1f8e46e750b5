package dev.hawser.directory.topology;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Keeps a majority of a shard out of any one zone, or comes as near to that as the zones allow. */
public final class ZoneRule {
    private static final int FEWEST_FAIR_ZONES = 3;

    private final Map<Integer, String> zones = new HashMap<>();
    private final int limit;
    private final int fairShare;

    /** The rule for sets of {@code replicas} drawn from these nodes. */
    public ZoneRule(List<NodeSpec> nodes, int replicas) {
        Map<String, Integer> sizes = new HashMap<>();
        for (NodeSpec node : nodes) {
            zones.put(node.id(), node.zone());
            sizes.merge(node.zone(), 1, Integer::sum);
        }
        int size = Math.min(replicas, nodes.size());
        int least = Math.max(1, (size - 1) / 2);
        while (seats(sizes.values(), least) < size) {
            least++;
        }
        limit = least;
        int fairSize = size;
        while (fairSize > 2 && seats(sizes.values(), fairSize / 2) < fairSize) {
            fairSize--;
        }
        fairShare = sizes.size() < FEWEST_FAIR_ZONES ? Integer.MAX_VALUE : Math.max(1, fairSize / 2);
    }

    private static int seats(Collection<Integer> zoneSizes, int limit) {
        return zoneSizes.stream().mapToInt(size -> Math.min(size, limit)).sum();
    }

    /** The most members that a shard may have in one zone. */
    public int limit() {
        return limit;
    }

    /**
     * The most members in one zone that are no majority of the largest shard for which that can hold. It is below
     * {@link #limit()} where one zone has most of the nodes. With fewer than three zones there is no such bound.
     */
    public int fairShare() {
        return fairShare;
    }

    /** Whether {@code node} may join {@code others}. */
    public boolean admits(List<Integer> others, int node) {
        String zone = zones.get(node);
        int inZone = 0;
        for (int other : others) {
            if (other == node) {
                return false;
            }
            inZone += Objects.equals(zones.get(other), zone) ? 1 : 0;
        }
        return zone != null && inZone < limit;
    }

    /** Whether these are all nodes of the rule, and keep to it. */
    public boolean holds(List<Integer> voters) {
        return IntStream.range(0, voters.size()).allMatch(i -> admits(voters.subList(0, i), voters.get(i)));
    }
}
