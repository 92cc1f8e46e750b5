package dev.hawser.engine.requests;

import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.log.Draft;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's committed entries say about an append. It holds until the append's stream gains an entry, so it
 * can be looked up before the append reaches the loop.
 *
 * @param committed the shard's commit before the lookups began
 * @param repeats whether an entry has one of the append's event ids
 */
record Precedents(long committed, long version, boolean repeats) {
    static Precedents of(Store store, HostedShard shard, Draft draft) {
        long committed = shard.committed();
        boolean repeats = false;
        for (int i = 0; !repeats && i < draft.eventKeys().size(); i++) {
            repeats = store.findEvent(shard.id, draft.eventKeys().get(i)) != 0;
        }
        return new Precedents(committed, store.head(shard.id, draft.streamKey()).version(), repeats);
    }

    /** From any thread. Damage is left for the loop to find. */
    static @Nullable Precedents ahead(Store store, HostedShard shard, Draft draft) {
        try {
            return of(store, shard, draft);
        } catch (DamagedException e) {
            return null;
        }
    }
}
