package dev.hawser.protocol.log;

import org.jspecify.annotations.Nullable;

/**
 * How far a shard's {@link PurgeRecord}s reach, as a member had committed them after it was asked.
 *
 * @param record the one that says what is gone, if that is of the archive's present place
 */
public record PurgeProgress(long begun, @Nullable PurgeRecord record) {
    public long gone() {
        return record == null ? 0 : record.swept();
    }
}
