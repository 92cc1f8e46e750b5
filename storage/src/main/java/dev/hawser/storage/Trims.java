package dev.hawser.storage;

import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.SpoolFiles;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What a {@link Store} knows of its replicas' bases, and of what is worth trimming. Safe from any thread. */
public interface Trims {
    /** Null if nothing has been trimmed. Ask for it after a lookup that found nothing, and it covers all that was missed. */
    @Nullable
    StoredBase base(int shard);

    /** The last index that is trimmed, or 0. Lookups and reads find nothing through it. */
    long trimmed(int shard);

    /** No file of the log holds an entry of the shard through this index, or one that lost its place to any of those. */
    long goneThrough(int shard);

    /** How much of the log a {@link Store#wipe} has yet to pass. */
    long bytesToWipe();

    /** The last committed entry after which the log has grown by so many bytes; at least {@link #trimmed}. */
    long lastOlderThan(int shard, long bytes);

    /** What a committed entry takes in the log, or 0 if it is not there. It reads only the index. */
    long storedBytes(int shard, long index);

    /** The log's size on the disk, and the free space. */
    long roomBytes() throws IOException;

    long logBytes();

    /** Of the files that index the log. */
    long indexBytes();

    /** Whether the log may use the room that is kept for getting entries archived, once it has no other. */
    void openArchiveReserve(boolean open);

    /** Whether a copy of this size would leave the room that the log needs. */
    boolean hasRoomToKeep(long bytes) throws IOException;

    /** Durably stores a copy of an archived object, in place of any other. */
    void keep(int shard, ObjectId object, byte[] bytes) throws IOException;

    /** A page of such a copy, checked against its hash, or null. */
    byte @Nullable [] kept(int shard, PageRef page);

    /** Puts a page of an archived table in a cache on this disk, which may drop it at any time. */
    void shelve(PageRef page, byte[] bytes);

    /** The page from that cache, checked against its hash, or null. */
    byte @Nullable [] shelved(PageRef page);

    /** The same without waiting for the disk. Instead of returning null, it throws {@link NotInMemoryException}. */
    byte[] shelvedInMemory(PageRef page);

    /** Durably empties that cache, whose pages of heads may have removed ids. A wipe does too. */
    void clearShelf() throws IOException;

    SpoolFiles spool();

    /** Deletes the copies that no base names as {@link Base#kept(long) kept}. Every base must be durable, and none be on its way. */
    void sweepKept(long mostLeafBytes) throws IOException;
}
