package dev.hawser.protocol.log;

import dev.hawser.protocol.ids.LogPosition;

/** Consecutive entries of one shard and term, with the leader's seal on the last, in either of their two forms. */
public sealed interface Stretch permits SealedBatch, Run {
    long firstIndex();

    /** Of its last entry. */
    LogPosition end();

    /** About how many bytes it takes, encoded or in memory. */
    int weight();

    /** The time of its last entry, or 0 if that has none. */
    long timeMillis();
}
