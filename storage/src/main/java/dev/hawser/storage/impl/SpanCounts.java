package dev.hawser.storage.impl;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Usage;
import dev.hawser.storage.EntryMeter;
import dev.hawser.storage.UnfinishedCountException;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.index.Location;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Counts a tenant's part of committed entries that no row of the index can tell, and remembers how far it has come. */
final class SpanCounts {
    private static final int MOST = 4096;

    private record Key(int incarnation, Id128 tenant, long first) {}

    private record Count(long through, Usage usage) {}

    private final StoreReader reader;
    private final LinkedHashMap<Key, Count> counts = new LinkedHashMap<>(16, 0.75f, true);

    SpanCounts(StoreReader reader) {
        this.reader = reader;
    }

    /** Throws {@link UnfinishedCountException} once this thread's {@link EntryMeter} has passed {@code mostRead}. */
    Usage of(int shard, StoredReplica replica, Id128 tenant, long first, long last, long mostRead) {
        Key key = new Key(replica.incarnation, tenant, first);
        Count known = recall(key);
        Count count = known != null && known.through <= last ? known : new Count(first - 1, Usage.NONE);
        while (count.through < last && EntryMeter.bytes() < mostRead) {
            count = new Count(count.through + 1, count.usage.plus(ofEntry(shard, tenant, count.through + 1)));
        }
        if (replica.unlessTrimmed(first) != 0) {
            remember(key, count);
        }
        if (count.through < last) {
            throw new UnfinishedCountException();
        }
        return count.usage;
    }

    private Usage ofEntry(int shard, Id128 tenant, long number) {
        Location location = reader.locate(shard, number);
        EntryView entry = location != null && location.owner() == tenant.high() ? reader.view(shard, number) : null;
        return entry == null ? Usage.NONE : Usage.of(entry, tenant);
    }

    private synchronized @Nullable Count recall(Key key) {
        return counts.get(key);
    }

    private synchronized void remember(Key key, Count count) {
        counts.put(key, count);
        if (counts.size() > MOST) {
            counts.pollFirstEntry();
        }
    }
}
