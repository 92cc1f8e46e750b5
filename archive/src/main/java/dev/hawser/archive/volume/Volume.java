package dev.hawser.archive.volume;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stretch;
import org.jspecify.annotations.Nullable;

/** A range of one shard's log, as it is gathered and then uploaded. */
public sealed interface Volume permits LogOrderVolume, TenantVolume {
    /** A leader ends a volume with the stretch that takes it past this size, or past its own lower limit. */
    int FULL_BYTES = 16 << 20;
    int MAX_BYTES = FULL_BYTES + 2 * SealedBatch.MAX_WEIGHT;
    /** About what a step may work through. */
    int PIECE_BYTES = 256 << 10;

    /** It overwrites the buffer. */
    static Volume empty(boolean byTenant, VolumeBuffer buffer) {
        return byTenant ? new TenantVolume(buffer) : new LogOrderVolume(buffer);
    }

    void add(Stretch stretch);

    /** More than its bytes if its events are small, since each takes memory while the index is made. */
    long weight();

    /** Names its objects, unless that name is spoilt. It follows from the content, so that a lost base can be made again. */
    long usualAttempt(Hash previousBase);

    /**
     * Returns null until all is uploaded. Whether the store has it shows when its base is made.
     *
     * @param pause is run each time that the store has read a piece of a long upload, and may wait
     */
    @Nullable
    StoredVolume uploadSome(ShardObjects objects, long attempt, Runnable pause);

    default StoredVolume upload(ShardObjects objects, long attempt) {
        StoredVolume stored = null;
        while (stored == null) {
            stored = uploadSome(objects, attempt, () -> {});
        }
        return stored;
    }
}
