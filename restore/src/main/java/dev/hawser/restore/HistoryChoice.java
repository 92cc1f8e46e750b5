package dev.hawser.restore;

import dev.hawser.protocol.ids.LogPosition;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which history to follow where an archive forks. A recovery that gave up entries leaves a fork, and so does a copy of
 * the cluster. Neither length, terms nor names say which one the cluster went on with, so someone must.
 *
 * @param era null for the newest
 * @param named the {@linkplain Branch#name names} of branches, and perhaps {@link #NEWEST}
 * @param live what the running cluster says of itself, or null
 */
public record HistoryChoice(@Nullable Integer era, List<String> named, @Nullable Live live) {
    public static final HistoryChoice NONE = new HistoryChoice(null, List.of(), null);
    /** Stands for the branch that was written to last, by its leaders' clocks, wherever none is named. */
    public static final String NEWEST = "newest";
    /** The time of a branch that has no event or record of its own, or is damaged. It may be the newest, or not. */
    static final long UNDATED = Long.MAX_VALUE;

    /** {@code archived} has, by shard, the last index that its newest certificate covers. */
    public record Live(LogPosition directory, Map<Integer, Long> archived) {}

    /**
     * One side of a fork.
     *
     * @param doubted whether keys that are retired, here or on another side, signed its end
     * @param live whether the running cluster has it
     */
    record Branch<T>(T history, LogPosition end, long timeMillis, String summary, boolean doubted, boolean live) {
        String name() {
            return end.hash().toString().substring(0, 16);
        }

        String describe() {
            return name() + " (through entry " + end.index() + ", " + summary
                    + (doubted ? ", signed by retired keys)" : ")");
        }
    }

    /** The history that was taken, and a line that says so. */
    record Chosen<T>(T history, String note) {}

    public static String time(long millis) {
        return Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS).toString();
    }

    /** Throws {@link ForkException} unless exactly one of two or more branches is meant. */
    <T> Chosen<T> among(String subject, List<Branch<T>> branches) {
        List<Branch<T>> meant = branches.stream().filter(branch -> named.contains(branch.name())).toList();
        if (meant.isEmpty()) {
            meant = branches.stream().filter(Branch::live).toList();
        }
        if (meant.size() != 1 && named.contains(NEWEST)) {
            meant = branches.stream().max(Comparator.comparingLong(Branch::timeMillis))
                    .filter(newest -> !newest.doubted() && newest.timeMillis() != UNDATED).stream().toList();
        }
        String fork = subject + " forks into " + String.join(" and ", branches.stream().map(Branch::describe).toList());
        if (meant.size() != 1) {
            throw new ForkException(fork);
        }
        return new Chosen<>(meant.getFirst().history(), fork + "; this follows " + meant.getFirst().name());
    }
}
