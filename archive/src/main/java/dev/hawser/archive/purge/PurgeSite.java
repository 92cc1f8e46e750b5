package dev.hawser.archive.purge;

import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Directory;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.log.Ruling;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a {@link Purge} needs of a running cluster. Any call may wait, and may end the purge by throwing. */
public interface PurgeSite {
    /** How much a shard's leader is to archive, besides all events and rulings so far. */
    enum Cut {
        NO_MORE, A_VOLUME, A_SWEPT_VOLUME
    }

    /** The newest certified bases, without those of shards that have none, and the directory that proves them. */
    record Archived(Directory directory, NavigableMap<Integer, Base> byShard) {}

    /**
     * The nodes that may still hold removed events, each with the reason.
     *
     * @param busy those of them that answer
     */
    record Unwiped(Map<Integer, String> all, NavigableMap<Integer, String> busy) {}

    Archived archive(Cut cut, Set<Integer> shards) throws IOException, InterruptedException;

    /** Shows that the store lets the purge delete. */
    void probe();

    /** Waits until each shard's entries through its index have left every node's files. */
    Unwiped wipe(Map<Integer, Long> through) throws InterruptedException;

    /** Waits until every node has ended its present uploads and reads of the archive, and then dropped its caches. Returns the others. */
    Map<Integer, String> settle() throws InterruptedException;

    /** Returns why it may not have been committed, or null. */
    @Nullable
    String commit(int shard, Ruling record) throws InterruptedException;

    /** By all that the shard had committed before the call, so 0 while the level has no records. It throws {@link StoreException} if it cannot tell. */
    long begunThrough(int shard);

    /** The tenants on which the directory has a hold now. */
    Set<String> heldTenants();

    interface ShardStep {
        void take(int shard) throws InterruptedException;
    }

    /** In any order, or at once. */
    void forEach(Collection<Integer> shards, ShardStep step) throws IOException, InterruptedException;
}
