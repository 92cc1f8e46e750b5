package dev.hawser.restore;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.RecoveryItem;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Directory;
import dev.hawser.protocol.crypto.VerifyingKey;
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
 * @param damage why there may be another, or null
 */
record Recoveries(List<RecoveryRecord> unproven, @Nullable String damage) {
    /**
     * @param proven the histories that the archive has entries of
     * @param directories those whose authorities may have signed a record
     */
    static Recoveries read(Catalog catalog, int shard, List<RecoveryRecord> proven, List<Directory> directories) {
        List<RecoveryRecord> read = new ArrayList<>();
        Map<RecoveryItem, String> damaged = new LinkedHashMap<>();
        for (RecoveryItem item : Fetch.patiently(() -> catalog.recoveries(shard))) {
            if (proven.stream().noneMatch(item::isKnownTo)) {
                Stream.ofNullable(Fetch.unlessDamaged(() -> Fetch.patiently(() -> signed(item, catalog, directories)),
                        problem -> damaged.put(item, problem))).forEach(read::add);
            }
        }
        damaged.keySet().removeIf(item -> read.stream().anyMatch(item::isKnownTo));
        return new Recoveries(
                read.stream().distinct().filter(each -> read.stream().noneMatch(later -> later.replaces(each.id())))
                        .toList(),
                damaged.values().stream().findFirst().orElse(null));
    }

    private static RecoveryRecord signed(RecoveryItem item, Catalog catalog, List<Directory> directories) {
        RecoveryRecord record = item.read(catalog);
        for (Directory directory : directories) {
            VerifyingKey authority = directory.authority(record.authority());
            if (authority != null && authority.signed(record.digest(directory.cluster()), record.signature())) {
                return record;
            }
        }
        throw StoreException.wrong(item.item().name(),
                "no authority that the archived directory knows has signed this recovery");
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
