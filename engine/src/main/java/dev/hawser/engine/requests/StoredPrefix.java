package dev.hawser.engine.requests;

import dev.hawser.api.Request;
import dev.hawser.protocol.ids.LogPosition;

/**
 * The first events of an append, which earlier appends have committed with the same content and in the same order.
 *
 * @param lastEntry the entry that holds the last of them
 */
record StoredPrefix(int count, long firstVersion, long lastVersion, String lastId, LogPosition lastEntry) {
    /** A version that no stream ever has. */
    private static final long NEVER = Long.MIN_VALUE;

    /** The version at which the stream must be for the other events to be written, given the whole append's. */
    long expectedByRest(long expectedVersion) {
        if (expectedVersion == Request.Append.ANY_VERSION) {
            return expectedVersion;
        }
        return firstVersion == expectedVersion + 1 && lastVersion == expectedVersion + count ? lastVersion : NEVER;
    }
}
