package dev.hawser.restore;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.catalog.RecoveryItem;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recoveries of one shard that the archive has a record of, and no entry. Each may have served until the cluster was lost, or its
 * command may have ended before any node got it.
 *
 * @param doubted those that no authority in force has signed, so that a thief may have. They are not among {@code unproven}.
 * @param damage why there may be another, or null
 */
record Recoveries(List<RecoveryRecord> unproven, List<RecoveryRecord> doubted, @Nullable String damage) {
    /** {@code proven} are the histories that the archive has entries of. */
    static Recoveries read(StoreGate gate, Catalog era, int shard, List<RecoveryRecord> proven,
            Predicate<RecoveryRecord> isInForce) {
        List<RecoveryRecord> read = new ArrayList<>();
        Map<RecoveryItem, String> damaged = new LinkedHashMap<>();
        for (RecoveryItem item : Fetch.patiently(() -> era.recoveries(shard))) {
            if (proven.stream().noneMatch(item::isKnownTo)) {
                Stream.ofNullable(Fetch.unlessDamaged(() -> gate.recovery(item), problem -> damaged.put(item, problem)))
                        .forEach(read::add);
            }
        }
        List<RecoveryRecord> believed = read.stream().filter(isInForce).toList();
        damaged.keySet().removeIf(item -> believed.stream().anyMatch(item::isKnownTo));
        List<RecoveryRecord> last = read.stream().distinct()
                .filter(each -> believed.stream().noneMatch(later -> later.replaces(each.id()))).toList();
        return new Recoveries(last.stream().filter(believed::contains).toList(),
                last.stream().filter(each -> believed.stream().noneMatch(other -> other.id().equals(each.id())))
                        .toList(),
                damaged.values().stream().findFirst().orElse(null));
    }

    Stream<RecoveryRecord> all() {
        return Stream.concat(unproven.stream(), doubted.stream());
    }

    /** The side of a fork that one of these would begin. */
    <T> HistoryChoice.Branch<T> branch(RecoveryRecord recovery, T kept) {
        return new HistoryChoice.Branch<>(kept, recovery, null, HistoryChoice.UNDATED,
                "a recovery that gave up all after entry "
                        + recovery.from().index() + ", and has archived nothing since",
                doubted.contains(recovery), false);
    }

    /** Whether a recovery is sure to keep an entry of an earlier history. */
    static boolean surelyKeeps(RecoveryRecord recovery, RecoveryRecord earlier, LogPosition entry) {
        return allForksSince(earlier, recovery, fork -> entry.index() <= fork.shared() || entry.equals(fork.from()));
    }

    /** The same, but for a shard that served between a put-back and its command, which the record does not show. */
    static boolean keeps(RecoveryRecord recovery, RecoveryRecord earlier, LogPosition entry) {
        return allForksSince(earlier, recovery, fork -> entry.index() <= fork.committed() || entry.equals(fork.from()));
    }

    private static boolean allForksSince(RecoveryRecord earlier, RecoveryRecord recovery,
            Predicate<RecoveryRecord.Fork> keeps) {
        return recovery.keptOf(earlier.id()) != null
                && recovery.forks().stream().skip(earlier.forks().size()).allMatch(keeps);
    }
}
