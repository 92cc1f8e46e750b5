package dev.hawser.cli.archive;

import dev.hawser.admin.Deadline;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.cli.support.Parallel;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.restore.Cut;
import dev.hawser.restore.HistoryChoice;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** Compares a store with what a running cluster has certified, and may have trimmed. */
public final class ClusterComparison {
    /** A certificate is committed a moment before it is published. */
    private static final Duration PUBLISHING = Duration.ofSeconds(10);
    private static final int LISTINGS_AT_ONCE = 32;

    private final HistoryChoice.Live live;
    private final Set<Integer> unlisted = new ConcurrentSkipListSet<>();

    /** Waits briefly until the store lists it all. */
    public ClusterComparison(HistoryChoice.Live live, ObjectStore store) throws IOException, InterruptedException {
        this.live = live;
        live.archived().keySet().stream().filter(shard -> through(shard) > 0).forEach(unlisted::add);
        unlisted.add(Shards.DIRECTORY);
        Deadline deadline = new Deadline(PUBLISHING);
        do {
            List<Catalog> eras = Catalog.all(store).reversed();
            Parallel.forEach(LISTINGS_AT_ONCE, List.copyOf(unlisted), shard -> {
                if (eras.stream().anyMatch(era -> lists(era, shard))) {
                    unlisted.remove(shard);
                }
            });
        } while (!unlisted.isEmpty() && deadline.pause());
    }

    private boolean lists(Catalog era, int shard) {
        return shard == Shards.DIRECTORY
                ? era.directory().stream().anyMatch(part -> part.last() >= live.directory().index())
                : era.certificates(shard, through(shard)).limit(1)
                        .anyMatch(item -> Catalog.through(item) == through(shard));
    }

    private long through(int shard) {
        return live.archived().getOrDefault(shard, 0L);
    }

    /** What the cluster has certified, and the archive does not have. */
    public List<String> lacking(Survey.Found found) {
        List<String> lacking = new ArrayList<>();
        LogPosition directory = live.directory();
        if (!directory.equals(found.archived().directory().position(directory.index()))) {
            lacking.add("the cluster's directory is at version " + directory.index()
                    + ", and the archive does not have that");
        }
        for (Cut cut : found.cuts()) {
            if (unlisted.contains(cut.shard()) || cut.end().index() < through(cut.shard())) {
                lacking.add("the cluster has archived shard " + cut.shard() + " through entry "
                        + through(cut.shard()) + ", and the archive "
                        + (cut.end().index() < through(cut.shard())
                                ? "ends at entry " + cut.end().index()
                                : "lacks that certificate"));
            }
        }
        return lacking;
    }
}
