package dev.hawser.storage;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.Sought;
import org.jspecify.annotations.Nullable;

/** What a page of a stream or a feed needs of a {@link Store}. Safe from any thread. */
public interface StoreReads {
    /** The slot of an entry, committed or not, or null past the end of the log. Indexes count from 1. */
    Store.@Nullable Slot slot(int shard, long index);

    /** What the shard's committed removals and holds add up to, trimmed ones too. It is in memory. */
    Rulings rulings(int shard);

    /** From committed entries only. */
    Store.Head head(int shard, Id128 streamKey);

    /** The index of the committed entry that holds a version of a stream, or 0. It reads that entry, as {@link #view} does. */
    long findVersion(int shard, Id128 streamKey, long version);

    /** As {@link Store#entry}, but not decoded. It is valid only until this thread next reads an entry. */
    @Nullable
    EntryView view(int shard, long index);

    /**
     * An index, not below {@code from}, before which no entry from there on has a sought event. It speaks for all that was
     * committed before the call and is not trimmed, and may lie past the end of the log.
     */
    default long skipTo(int shard, Sought sought, long from) {
        return from;
    }

    /** Says that these versions of a stream are about to be read, from the first towards the last, which may be the lower. */
    default void expectVersions(int shard, Id128 streamKey, long first, long last) {}

    /** Whether the reader has read so much, or for so long, that its page should end with what it has. */
    default boolean hasHadItsTurn() {
        return false;
    }
}
