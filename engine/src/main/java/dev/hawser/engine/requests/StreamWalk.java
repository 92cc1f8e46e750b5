package dev.hawser.engine.requests;

import dev.hawser.engine.history.History;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Removal;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import org.jspecify.annotations.Nullable;

/**
 * Finds one stream's entries in log order, from its index alone. A reader that is past all that is trimmed never needs the
 * archive: whatever the store lacks lies behind it.
 */
final class StreamWalk {
    private final Store store;
    private final History history;
    private final int shard;
    private final Id128 key;
    private Store.@Nullable Head head;
    /** The entry last found, and its first version; 0 before the first search. */
    private long index;
    private long version;

    StreamWalk(Store store, History history, int shard, Id128 key) {
        this.store = store;
        this.history = history;
        this.shard = shard;
        this.key = key;
    }

    /** The stream's first entry at or after an index, which never falls, or {@link Long#MAX_VALUE}. */
    long next(long from) {
        if (head == null) {
            Store.Head local = store.head(shard, key);
            head = local.index() != 0 || store.trims().trimmed(shard) < from ? local : history.head(shard, key);
        }
        if (head.index() < from) {
            return Long.MAX_VALUE;
        } else if (head.version() == Removal.ERASED_VERSION) {
            // Its versions can no longer be searched, so any entry before its removal may be one of its own.
            return from;
        } else if (index < from) {
            search(head, from);
        }
        return index;
    }

    /** Says that so many events are about to be read, from the entry last found. */
    void expect(int events) {
        if (head != null && version > 0 && events > 0) {
            history.expectVersions(shard, key, version, Math.min(head.version(), version + events - 1));
        }
    }

    /** In growing steps from the likelier end: most readers are at the head, or go on from the last entry. */
    private void search(Store.Head last, long from) {
        boolean forward = version > 0 || from == 1;
        long before = version;
        version = last.version();
        index = last.index();
        for (long step = 1; version - before > 1; step *= 2) {
            step = Math.min(step, (version - before) / 2);
            long probe = forward ? before + step : version - step;
            long found = indexOf(probe, from);
            if (found >= from) {
                version = probe;
                index = found;
            } else {
                before = probe;
            }
        }
    }

    /** It may give 0 for a version that lies before {@code from}. */
    private long indexOf(long sought, long from) {
        long found = store.findVersion(shard, key, sought);
        long trimmed = store.trims().trimmed(shard);
        if (found != 0 || (trimmed > 0 && trimmed < from)) {
            return found;
        }
        found = history.findVersion(shard, key, sought);
        if (found == 0) {
            throw new DamagedException(shard, 0);
        }
        return found;
    }
}
