package dev.hawser.engine.requests;

import dev.hawser.api.Cursor;
import dev.hawser.api.Event;
import dev.hawser.api.PartialSave;
import dev.hawser.engine.history.History;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.storage.DamagedException;
import org.jspecify.annotations.Nullable;

/**
 * What a position held at a committed version.
 *
 * @param depth how many partial saves follow its last whole one
 * @param readsAll whether each of those saves came with a key that may read all tenants
 */
record SavedPosition(Cursor cursor, int depth, boolean readsAll) {
    /** Null if the position holds no cursor. It keeps one save in memory at a time, and may wait for the disk. */
    static @Nullable SavedPosition read(History history, int shard, Id128 key, long version, Cursor.Feed likely) {
        Event newest = save(history, shard, key, version);
        int depth = (int) Math.min(PartialSave.depthOf(newest.text()), version - 1);
        Event whole = depth == 0 ? newest : save(history, shard, key, version - depth);
        Cursor cursor = Cursor.decodePosition(whole.text(), likely);
        boolean readsAll = PositionSaves.isByReaderOfAll(whole);
        for (long next = version - depth + 1; next <= version && cursor != null; next++) {
            Event save = save(history, shard, key, next);
            PartialSave part = PartialSave.parse(save.text());
            if (part == null || !part.applyTo(cursor)) {
                return null;
            }
            readsAll &= PositionSaves.isByReaderOfAll(save);
        }
        return cursor == null ? null : new SavedPosition(cursor, depth, readsAll);
    }

    static Event save(History history, int shard, Id128 key, long version) {
        long index = history.findVersion(shard, key, version);
        if (Pages.entry(history, shard, index).body() instanceof EventBatch eventBatch
                && eventBatch.unsequenced().streamKey().equals(key)
                && eventBatch.lastVersion() == version) {
            return eventBatch.unsequenced().events().getLast();
        }
        throw new DamagedException(shard, 0);
    }
}
