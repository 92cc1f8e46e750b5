package dev.hawser.admin;

import dev.hawser.protocol.Shards;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** Names sets of nodes and shards in a few words, however large they are. */
public final class Names {
    private static final int MOST_RANGES = 8;

    private Names() {}

    /** Such as "node 3" or "nodes 1-4, 9". */
    public static String nodes(Collection<Integer> ids) {
        return list("node", ids);
    }

    /** Such as "the directory and shards 0-63". */
    public static String shards(Collection<Integer> ids) {
        if (!ids.contains(Shards.DIRECTORY)) {
            return list("shard", ids);
        }
        List<Integer> others = ids.stream().filter(id -> id != Shards.DIRECTORY).toList();
        return "the directory" + (others.isEmpty() ? "" : " and " + list("shard", others));
    }

    /** Such as "1 shard" or "2 shards". */
    public static String count(long count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }

    /** The ids as a command takes them. */
    public static String arguments(Collection<Integer> ids) {
        return ids.stream().sorted().map(String::valueOf).collect(Collectors.joining(" "));
    }

    private static String list(String noun, Collection<Integer> ids) {
        int[] sorted = ids.stream().mapToInt(Integer::intValue).distinct().sorted().toArray();
        List<String> ranges = new ArrayList<>();
        int next = 0;
        while (next < sorted.length && ranges.size() < MOST_RANGES) {
            int first = next++;
            while (next < sorted.length && sorted[next] == sorted[next - 1] + 1) {
                next++;
            }
            ranges.add(next - first == 1 ? String.valueOf(sorted[first]) : sorted[first] + "-" + sorted[next - 1]);
        }
        return noun + (sorted.length == 1 ? " " : "s ") + String.join(", ", ranges)
                + (next < sorted.length ? " and " + (sorted.length - next) + " more" : "");
    }
}
