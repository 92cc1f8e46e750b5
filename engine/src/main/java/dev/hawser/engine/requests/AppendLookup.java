package dev.hawser.engine.requests;

import dev.hawser.engine.history.History;
import dev.hawser.engine.history.NeedsArchiveException;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.NotInMemoryException;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's committed entries say about an append. It holds until the append's stream gains an entry, so it
 * can be looked up before the append reaches the loop.
 *
 * @param committed the shard's commit before the lookups began
 * @param repeats whether an entry has one of the append's event ids
 */
record AppendLookup(long committed, long version, boolean repeats) {

    /** {@code earlier} is an outdated lookup of the same events. Only entries since then are searched. */
    static AppendLookup of(History history, HostedShard shard, UnsequencedAppend unsequenced,
            @Nullable AppendLookup earlier) {
        long committed = shard.committed();
        if (history.rulings(shard.id).isDeleted(unsequenced.tenantId())) {
            return new AppendLookup(committed, Removal.ERASED_VERSION, false);
        }
        long known = earlier == null ? 0 : earlier.committed;
        long version = Math.max(earlier == null ? 0 : earlier.version,
                history.versionAfter(shard.id, unsequenced.streamKey(), known));
        return new AppendLookup(committed, version,
                (earlier != null && earlier.repeats) || repeats(history, shard, unsequenced, version, known));
    }

    /** Whether the stream is erased, or its tenant deleted. */
    boolean isErased() {
        return version == Removal.ERASED_VERSION;
    }

    /** Ids are each stream's own, so a stream without events has none. */
    private static boolean repeats(History history, HostedShard shard, UnsequencedAppend unsequenced, long version,
            long cleared) {
        return version > 0 && version != Removal.ERASED_VERSION && history.holdsAnyOf(shard.id, unsequenced, cleared);
    }

    /**
     * From any thread. Damage, and what needs the disk or the archive, are left for the loop to find.
     *
     * @param ofStream a lookup of other events of the same stream, whose version need not be sought again
     */
    static @Nullable AppendLookup ahead(History history, HostedShard shard, UnsequencedAppend unsequenced,
            @Nullable AppendLookup ofStream) {
        try {
            return ofStream == null
                    ? of(history, shard, unsequenced, null)
                    : new AppendLookup(ofStream.committed, ofStream.version,
                            repeats(history, shard, unsequenced, ofStream.version, 0));
        } catch (DamagedException | NeedsArchiveException | NotInMemoryException e) {
            return null;
        }
    }
}
