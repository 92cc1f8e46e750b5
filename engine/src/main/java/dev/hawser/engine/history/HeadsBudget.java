package dev.hawser.engine.history;

import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.Table;
import dev.hawser.storage.Trims;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Bounds a node's copies of its streams' heads. Past the budget it gives up the leaves of its largest tables, which are the oldest, and
 * keeps only their filters. Safe from any thread.
 */
public final class HeadsBudget {
    /** Of {@code local-retention}, and of the room on the disk. */
    private static final int RETENTION_PARTS = 2;
    private static final int DISK_PARTS = 4;

    private final Loop loop;
    private volatile long mostLeafBytes = Long.MAX_VALUE;
    private volatile long keptBytes;

    HeadsBudget(Loop loop) {
        this.loop = loop;
    }

    /** For {@link Base#kept(long)}. */
    public long mostLeafBytes() {
        return mostLeafBytes;
    }

    /** What {@code local-retention} leaves for the log. */
    public long leftOf(long retentionBytes) {
        return retentionBytes - Math.min(keptBytes, retentionBytes / RETENTION_PARTS);
    }

    boolean isGivenUp(Base base, ObjectId object) {
        return base.heads().stream().anyMatch(table -> table.leafBytes() > mostLeafBytes
                && table.leaves().stream().anyMatch(leaves -> leaves.object().equals(object)));
    }

    /** It may wait for the disk. */
    public synchronized void review() {
        Trims trims = loop.store.trims();
        List<Table> tables = IntStream.range(0, loop.directory.shardCount()).mapToObj(trims::base)
                .filter(Objects::nonNull)
                .flatMap(stored -> stored.base().heads().stream()).toList();
        long[] sizes = tables.stream().mapToLong(Table::leafBytes).sorted().toArray();
        long filters = tables.stream().flatMap(table -> table.kept().stream()).mapToLong(PageRef::length).sum();
        try {
            long chosen = loop.settings.localRetentionBytes();
            long room = Math.min(chosen > 0 ? chosen / RETENTION_PARTS : Long.MAX_VALUE,
                    (trims.roomBytes() + keptBytes) / DISK_PARTS) - filters;
            // A table at the edge would otherwise be fetched and deleted by turns.
            mostLeafBytes = Math.clamp(mostLeafBytes, largestThatFits(sizes, room - room / 4),
                    largestThatFits(sizes, room));
            keptBytes = filters + LongStream.of(sizes).filter(size -> size <= mostLeafBytes).sum();
        } catch (IOException e) {
            // The store will meet the same fault, and report it.
        }
    }

    private static long largestThatFits(long[] sortedSizes, long room) {
        long sum = 0;
        for (long size : sortedSizes) {
            sum += size;
            if (sum > room) {
                return Math.max(0, Math.min(room, size - 1));
            }
        }
        return Math.max(0, room);
    }
}
