package dev.hawser.storage;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Usage;
import dev.hawser.protocol.quorum.HardState;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one node keeps: all its shards in one shared log, and indexes derived from it.
 *
 * <p>The event loop is the only writer, and a write only copies to memory. Writes become durable in order: after a
 * crash the store holds some prefix of them, which includes all that {@link #synced()} covered. Lookups and reads are
 * safe from any thread, see writes at once, and never return bytes that fail their check. A lookup that
 * meets index damage that cannot be mended throws {@link DamagedException} with index 0 and the store fails; opening it again rebuilds the index.
 */
public interface Store extends StoreReads, AutoCloseable {
    /** Whether writes can be made durable. */
    enum Health {
        OK,
        /** Space is short: small records still fit, and see {@link #spareBytes()}. Clears when space returns. */
        FULL,
        /** A write or sync failed, or an index is damaged. Nothing more becomes durable until it is reopened. */
        FAILED
    }

    /** An entry's position, and the high half of its owner's id. */
    record Slot(LogPosition position, long owner) {}

    /** Consecutive entries, with both ends included. */
    record Span(long first, long last) {}

    /** A stream's newest committed version, and the index of its entry. Both are 0 for an empty stream. */
    record Head(long version, long index) {
        public static final Head NONE = new Head(0, 0);
    }

    /**
     * The replicas found at start, by shard; call it once. If the log was damaged, each hard state has lost data, and stays so
     * over restarts until it is saved again.
     */
    Map<Integer, SavedReplica> takeRecovered();

    /** Adds a run, first dropping the shard's entries from its first index on. Those are never committed ones. */
    void append(SealedBatch batch);

    /** Adds some entries of a block, each at the end of its shard's log. Each is read back as a run of that one entry. */
    void append(Block block, BitSet entries, BlockSeal seal);

    /**
     * Adds a copied run at the end of its shard's log. If many are uncommitted, it is spilled: only its end stays in
     * memory, so a lookup of its other entries waits for the disk, as does its commit unless it is {@link #readBack read back}.
     */
    void append(Run run);

    /** The index itself, unless committing it takes a spilled run: then the index before that run. */
    long committableNow(int shard, long index);

    /**
     * Reads the shard's first few spilled runs. It may wait for the disk, and throw {@link DamagedException}. Once the
     * loop has run the result, they are no longer spilled.
     */
    Runnable readBack(int shard);

    void save(int shard, HardState hardState);

    /**
     * Indexes the shard's entries through {@code index}, the end of a run. It may precede their sync. It is recorded
     * with the shard's next run or by a tick, so a restart may find an earlier commit.
     */
    void commit(int shard, long index);

    /**
     * Gives a replica a base. If it has committed the base's end, it gives up its entries through
     * {@link StoredBase#trimmed}, which ends a run, and may be the last that it gave up before. Otherwise it gives up all, and its log goes on from that end. The
     * base's heads must be {@link Trims#keep kept} already.
     */
    void rebase(StoredBase base);

    Trims trims();

    /** Forgets a replica. Its space is given back in time, and the shard may later start again from index 1. */
    void drop(int shard);

    /**
     * Begins to rid the files of all that these shards have trimmed, replaced or dropped by now, unless a wipe is under way.
     * {@link Trims#goneThrough} shows its end. A restart forgets it.
     */
    void wipe(Set<Integer> shards);

    /**
     * Replaces the damaged run that this one begins with. Returns false unless its hashes are those indexed, and it
     * ends where a stored run does. It may go on past the damaged one, through entries that are committed and synced.
     */
    boolean repair(SealedBatch batch);

    /** Keeps a record that belongs to no shard, for ever. Notes count from 0. */
    void addDirectoryRecord(byte[] directoryRecord);

    /** Forgets the notes from this one on, before a node runs on them. That is durable once the next note is. */
    void dropDirectoryRecords(int from);

    /** Call it before storing anything that holds a recovery. Releases that know none then refuse the folder by its format. */
    void expectRecoveries();

    /** Starts making all writes so far durable, and returns the ticket that {@link #synced()} will then reach. */
    long flush();

    /** Until this is called, background jobs run as fast as they can. */
    void paceWith(Pacer pacer);

    /** Call about once a second. It records idle shards' commits, looks at the free space, and paces the scrub. */
    void tick();

    /** Takes a damaged entry, if there is one. Fetch its run for {@link #repair}; it is named again until then. */
    @Nullable
    DamagedException pollDamage();

    /**
     * Call about once a second. After damage it writes every hard state, commit and drop again. Returns what the
     * operator has yet to be told.
     */
    List<String> mend(int shardCount);

    /** Whether some of the log is known to be damaged, and has yet to be written again. A rebuild could lose it. */
    boolean hasDamage();

    /** The notes that are lost, in order. Fetch each for {@link #repairDirectoryRecord}. */
    List<Integer> damagedDirectoryRecords();

    void repairDirectoryRecord(int number, byte[] directoryRecord);

    /** The highest durable ticket. */
    long synced();

    /** Bytes written and not yet durable. The caller bounds this. */
    long backlogBytes();

    Health health();

    /** Whether the store has failed in a way that closing and opening it mends. A failed write or sync is not one. */
    boolean needsReopening();

    /** About how much more a full store can take, and still have room for small records. It may be negative. */
    long spareBytes();

    /** What is wrong, for an operator; empty when the health is OK. */
    String trouble();

    /**
     * A reader of recent, short entries, which never waits for the disk. For anything else it throws
     * {@link NotInMemoryException}. Its answers are the store's own, and are checked in the same way.
     */
    StoreReads inMemory();

    /** The index of the committed entry that holds an event id, or 0. It reads that entry, as {@link #entry} does. */
    long findEvent(int shard, Id128 eventKey);

    /** As {@link #head}, by the halves of the key, but a head that is not after this index may be given as none. It throws {@link NotInMemoryException} instead of waiting for the disk. */
    Head headInMemory(int shard, long keyHigh, long keyLow, long after);

    /**
     * Whether memory alone shows that no committed entry after an index has the event id with this key. If not, which is rare
     * for a new id, ask {@link #findEvent}. Trimmed entries do not count.
     */
    boolean lacksEvent(int shard, long keyHigh, long keyLow, long after);

    /**
     * The first names of a tenant's committed streams whose UTF-8 bytes are at least {@code from}, in that order. It reads
     * no entry.
     */
    List<String> streams(int shard, Id128 tenantId, byte[] from, int limit);

    /**
     * A tenant's part of the committed entries in a range, leaving out any that are trimmed. May wait for the disk, and throws
     * {@link UnfinishedCountException} if it must be asked again.
     */
    Usage usage(int shard, Id128 tenant, long after, long through);

    /** False for a while after an upgrade, when {@link #streams} would leave some out. Any thread may ask. */
    boolean listsAllStreams();

    /** Reads an entry, or returns null if there is none. May wait for the disk, and throw {@link DamagedException}. */
    @Nullable
    Entry entry(int shard, long index);

    /** Reads the run that holds an entry, as {@link #entry} does. */
    @Nullable
    SealedBatch run(int shard, long index);

    /**
     * Reads the entries from an index to the next place where runs end, as one run. Returns null if they make none, as
     * when they are damaged or only some are committed: {@link #run} then serves. May wait for the disk.
     */
    @Nullable
    Run copy(int shard, long from);

    /** Copied runs end at multiples of this. */
    int runEntries();

    /** The first and last index of the stored run that holds an entry, or null if there is none. It reads no log. */
    @Nullable
    Span span(int shard, long index);

    /** How many notes there are. If one was found damaged at start, it and all later ones are gone. */
    int directoryRecordCount();

    /** Reads a note, or returns null if it has been damaged since. May wait for the disk. */
    byte @Nullable [] directoryRecord(int number);

    @Override
    void close();

    /**
     * For one caller that will want every committed entry in turn, up to {@code last}. It gives those that it can fetch from the
     * disk together, and null where {@link #view} must be asked.
     */
    LongFunction<@Nullable EntryView> readAhead(int shard, long last);
}
