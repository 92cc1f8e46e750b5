package dev.hawser.directory.topology;

import dev.hawser.protocol.Shards;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Orders sets of members so that nodes lead equally often, and a failed leader's shards go to different heirs. */
final class LeaderPreference {
    private final int[][] timesAtRank;
    private final Map<List<Integer>, Integer> timesHeir = new HashMap<>();

    LeaderPreference(int highestNode) {
        timesAtRank = new int[Shards.MAX_MEMBERS][highestNode + 1];
    }

    List<Integer> rank(List<Integer> members) {
        List<Integer> rest = new ArrayList<>(members);
        List<Integer> ranked = new ArrayList<>();
        while (!rest.isEmpty()) {
            int[] times = timesAtRank[ranked.size()];
            Integer next = Collections.min(rest, Comparator
                    .<Integer>comparingInt(node -> timesHeir.getOrDefault(line(ranked, node), 0))
                    .thenComparingInt(node -> times[node]));
            timesHeir.merge(line(ranked, next), 1, Integer::sum);
            times[next]++;
            rest.remove(/* element */ next);
            ranked.add(next);
        }
        return List.copyOf(ranked);
    }

    private static List<Integer> line(List<Integer> ranked, int next) {
        return Stream.concat(ranked.stream(), Stream.of(next)).toList();
    }
}
