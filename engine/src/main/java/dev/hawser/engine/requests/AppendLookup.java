package dev.hawser.engine.requests;

import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.log.UnsequencedAppend;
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
record AppendLookup(long committed, long version, boolean repeats) {
    static AppendLookup of(Store store, HostedShard shard, UnsequencedAppend unsequenced) {
        long committed = shard.committed();
        boolean repeats = false;
        for (int i = 0; !repeats && i < unsequenced.eventKeys().size(); i++) {
            repeats = store.findEvent(shard.id, unsequenced.eventKeys().get(i)) != 0;
        }
        return new AppendLookup(committed, store.head(shard.id, unsequenced.streamKey()).version(), repeats);
    }

    /** From any thread. Damage is left for the loop to find. */
    static @Nullable AppendLookup ahead(Store store, HostedShard shard, UnsequencedAppend unsequenced) {
        try {
            return of(store, shard, unsequenced);
        } catch (DamagedException e) {
            return null;
        }
    }
}
