package dev.hawser.engine.requests;

import dev.hawser.protocol.ids.Id128;

/** Which streams a shard's leader has written to lately. It may say that a stream has changed when it has not. */
final class RecentStreams {
    private static final int SLOTS = 64;

    private final long term;
    private final long start;
    private final long[] newestIndex = new long[SLOTS];

    /** It must be told of every batch that follows the entry at {@code start} in this term. */
    RecentStreams(long term, long start) {
        this.term = term;
        this.start = start;
    }

    long term() {
        return term;
    }

    void wrote(Id128 streamKey, long index) {
        newestIndex[slot(streamKey)] = index;
    }

    boolean unchangedSince(Id128 streamKey, long index) {
        return index >= start && index >= newestIndex[slot(streamKey)];
    }

    private static int slot(Id128 streamKey) {
        return (int) streamKey.low() & (SLOTS - 1);
    }

    long peek() {
        return newestIndex.length;
    }
}
