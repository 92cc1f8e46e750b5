package dev.hawser.restore;

import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Which history to follow where an archive forks. A recovery's record names the histories that it replaces, and that decides.
 * Where no record does, as after a recovery by an earlier release or beside a copy of the cluster, someone must.
 *
 * @param era null for the newest
 * @param named the {@linkplain Branch#name names} of branches, and perhaps {@link #NEWEST}
 * @param live what the running cluster says of itself, or null
 */
public record HistoryChoice(@Nullable Integer era, List<String> named, @Nullable Live live) {
    public static final HistoryChoice NONE = new HistoryChoice(null, List.of(), null);
    /** Wherever no branch is named, stands for the last recovery, or among branches of one history, for that written to last. */
    public static final String NEWEST = "newest";
    /** The time of a branch that has no event or record of its own, or is damaged. It may be the newest, or not. */
    static final long UNDATED = Long.MAX_VALUE;

    /** {@code archived} has, by shard, the last index that its newest certificate covers. */
    public record Live(LogPosition directory, Map<Integer, Long> archived) {}

    /**
     * One side of a fork.
     *
     * @param recovery the last that it has been through
     * @param end null if the archive has only the record of that recovery
     * @param doubted whether keys that are retired, here or on another side, signed its end
     * @param live whether the running cluster has it
     */
    record Branch<T>(T history, RecoveryRecord recovery, @Nullable LogPosition end, long timeMillis, String summary,
            boolean doubted, boolean live) {
        String name() {
            return end == null ? RecoveryRecord.name(recovery.id()) : end.hash().toString().substring(0, 16);
        }

        /** Only an entry of its own shows that a recovery took effect, and only if no thief can have signed that. */
        boolean overrules(Branch<?> other) {
            return end != null && !doubted && replaces(other);
        }

        boolean replaces(Branch<?> other) {
            return recovery.replaces(other.recovery.id());
        }

        String describe() {
            return name() + " (" + (end == null ? "" : "through entry " + end.index() + ", ") + summary
                    + (doubted ? ", signed by retired keys)" : ")");
        }
    }

    /**
     * The history that was taken, and a line that says so.
     *
     * @param hasNamesake whether a branch that was passed over has been through the same recoveries
     */
    record Chosen<T>(T history, String note, boolean hasNamesake) {}

    public static String time(long millis) {
        return Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS).toString();
    }

    /** Throws {@link ForkException} unless exactly one of two or more branches is meant. */
    <T> Chosen<T> among(String subject, List<Branch<T>> branches) {
        List<Branch<T>> meant = branches.stream().filter(branch -> named.contains(branch.name())).toList();
        if (meant.isEmpty()) {
            boolean anyIsLive = branches.stream().anyMatch(Branch::live);
            meant = branches.stream().filter(branch -> branch.live() == anyIsLive
                    && branches.stream().noneMatch(other -> other.overrules(branch))).toList();
        }
        if (meant.size() != 1 && named.contains(NEWEST)) {
            meant = newest(branches).filter(branch -> !branch.doubted()).stream().toList();
        }
        String fork = subject + " forks into " + String.join(" and ", branches.stream().map(Branch::describe).toList());
        if (meant.size() != 1) {
            throw new ForkException(fork);
        }
        Branch<T> taken = meant.getFirst();
        return new Chosen<>(taken.history(), fork + "; this follows " + taken.name(),
                branches.stream().filter(branch -> branch.recovery().equals(taken.recovery())).count() > 1);
    }

    /** The leaders' clocks decide only between branches that no recovery tells apart. */
    private static <T> Optional<Branch<T>> newest(List<Branch<T>> branches) {
        List<Branch<T>> last = branches.stream()
                .filter(branch -> branches.stream().noneMatch(other -> other.replaces(branch))).toList();
        return last.stream().map(Branch::recovery).distinct().count() > 1
                ? Optional.empty()
                : last.stream().max(Comparator.comparingLong(Branch::timeMillis))
                        .filter(branch -> last.size() == 1 || branch.timeMillis() != UNDATED);
    }
}
