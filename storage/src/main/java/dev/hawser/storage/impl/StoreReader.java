package dev.hawser.storage.impl;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.log.Usage;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.EntryMeter;
import dev.hawser.storage.NotInMemoryException;
import dev.hawser.storage.Store;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.index.IndexDamagedException;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.index.TenantRows;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogReader;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.recovery.BatchReader;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.Scratch;
import dev.hawser.wire.WireReader;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The store's read side, which is safe from any thread. */
final class StoreReader {
    private static final Scratch<Buffer> ENTRY = new Scratch<>(Buffer::new);

    /** A thread's last entry. If a lookup read it, the caller is likely to ask for it next, and a retry to ask many times. */
    private static final class Buffer {
        byte[] bytes = {};
        @Nullable
        StoredReplica foundIn;
        @Nullable
        EntryView found;
    }

    private final Catalog catalog;
    private final Index index;
    private final LogReader log;
    final BatchReader batches;
    private final SpanCounts spanCounts = new SpanCounts(this);
    private final Consumer<IndexDamagedException> onIndexDamaged;
    private final LongConsumer onRecordDamaged;

    StoreReader(Catalog catalog, Index index, LogReader log, long treeBytes,
            Consumer<IndexDamagedException> onIndexDamaged,
            LongConsumer onRecordDamaged) {
        this.catalog = catalog;
        this.index = index;
        this.log = log;
        batches = new BatchReader(catalog.cluster, log, treeBytes);
        this.onIndexDamaged = onIndexDamaged;
        this.onRecordDamaged = onRecordDamaged;
    }

    /** Asks the index about a shard, or gives {@code absent} if there is no such replica. */
    <T extends @Nullable Object> T ask(int shard, T absent, Function<StoredReplica, T> question) {
        StoredReplica replica = catalog.replica(shard);
        try {
            return replica == null ? absent : question.apply(replica);
        } catch (IndexDamagedException | InternalError e) {
            throw damaged(shard, e);
        }
    }

    private DamagedException damaged(int shard, Throwable cause) {
        onIndexDamaged.accept(cause instanceof InternalError fault
                ? new IndexDamagedException(fault)
                : (IndexDamagedException) cause);
        return new DamagedException(shard, 0);
    }

    /** Reads the entry's run back if that is spilled, and then may throw {@link DamagedException}. */
    @Nullable
    Location locate(int shard, long entry) {
        Location location = locateRun(shard, entry);
        if (location == null || location.position().index() == entry) {
            return location;
        }
        BatchSummary batch = pending(shard, entry);
        return batch == null ? locateRun(shard, entry) : batches.whole(shard, batch).location(entry);
    }

    /** The uncommitted run that holds an entry, or null. */
    @Nullable
    BatchSummary pending(int shard, long entry) {
        return this.<@Nullable BatchSummary>ask(shard, null, replica -> replica.pending(entry));
    }

    /** As {@link StoredReplica#locate}. */
    @Nullable
    Location locateRun(int shard, long entry) {
        return this.<@Nullable Location>ask(shard, null, replica -> replica.locate(entry, index));
    }

    Store.Head head(int shard, long high, long low, long after, boolean mayWait) {
        StoredReplica replica = catalog.replica(shard);
        try {
            Store.Head head = replica == null
                    ? null
                    : index.head(replica.incarnation, high, low, Math.max(after, replica.trimmedIndex()), mayWait);
            return replica == null || head == null || replica.unlessTrimmed(head.index()) == 0 ? Store.Head.NONE : head;
        } catch (IndexDamagedException | InternalError e) {
            throw damaged(shard, e);
        }
    }

    boolean lacksEvent(int shard, long high, long low, long after) {
        StoredReplica replica = catalog.replica(shard);
        try {
            return replica == null || replica.unlessTrimmed(
                    index.eventCandidate(replica.incarnation, high, low, Math.max(after, replica.trimmedIndex()),
                            Long.MAX_VALUE,
                            false)) <= after;
        } catch (NotInMemoryException unknown) {
            return false;
        } catch (IndexDamagedException | InternalError e) {
            throw damaged(shard, e);
        }
    }

    long skipTo(int shard, Sought sought, long from) {
        return ask(shard, from, replica -> index.skipTo(replica.incarnation, sought, from));
    }

    Usage usage(int shard, Id128 tenant, long after, long through) {
        return ask(shard, Usage.NONE, replica -> {
            long first = Math.max(after, replica.trimmedIndex()) + 1;
            TenantRows.Sum sum = index.usage(replica.incarnation, tenant, first, through);
            long mostRead = EntryMeter.bytes() + EntryMeter.TURN_BYTES;
            return sum.spansLeft().stream().map(span -> span * TenantRows.SPAN_ENTRIES)
                    .map(start -> spanCounts.of(shard, replica, tenant, Math.max(first, start),
                            Math.min(through, start + TenantRows.SPAN_ENTRIES - 1), mostRead))
                    .reduce(sum.usage(), Usage::plus);
        });
    }

    List<String> streams(int shard, Id128 tenantId, byte[] from, int limit) {
        return ask(shard, List.of(), replica -> index.streams(replica.incarnation, tenantId, from, limit));
    }

    /** Reads just this entry of its run. Decoding computes its hash, which must be the one indexed. */
    @Nullable
    Entry entry(int shard, long number) {
        return this.<Entry>readPart(shard, number,
                (location, bytes) -> checked(location, Entry::position, () -> Entry.read(catalog.cluster,
                        new WireReader(bytes, 0, location.length()))));
    }

    @Nullable
    EntryView view(int shard, long number) {
        Buffer last = ENTRY.get();
        EntryView found = last.found;
        if (found != null && found.position().index() == number && last.foundIn != null
                && last.foundIn.equals(catalog.replica(shard))
                && last.foundIn.unlessTrimmed(number) != 0) {
            return found;
        }
        return this.<EntryView>readPart(shard, number,
                (location, bytes) -> checkedView(catalog.cluster, location, bytes));
    }

    EntriesAhead ahead(int shard, long last) {
        return new EntriesAhead(this, log, catalog.cluster, shard, last);
    }

    private <T> @Nullable T readPart(int shard, long number, BiFunction<Location, byte[], @Nullable T> check) {
        return this.<T>read(shard, number, location -> {
            byte[] bytes = bufferFor(location.length());
            EntryMeter.count(location.length());
            return log.part(location.address(), location.offset(), bytes, location.length())
                    ? check.apply(location, bytes)
                    : null;
        });
    }

    /** This thread's buffer, with room for so many bytes. */
    static byte[] bufferFor(int length) {
        Buffer buffer = ENTRY.get();
        buffer.found = null;
        buffer.foundIn = null;
        if (buffer.bytes.length < length) {
            buffer.bytes = new byte[length + length / 4];
        }
        return buffer.bytes;
    }

    /** Spares this thread another read and hash of the committed entry that it has just read, until it reads any other. */
    static void keepForNextView(StoredReplica replica, EntryView entry) {
        Buffer buffer = ENTRY.get();
        buffer.foundIn = replica;
        buffer.found = entry;
    }

    static @Nullable EntryView checkedView(Hash cluster, Location location, byte[] bytes) {
        return checked(location, EntryView::position, () -> new EntryView(cluster, bytes, location.length()));
    }

    /** Null unless what is decoded is the entry that the index names. */
    private static <T> @Nullable T checked(Location location, Function<T, LogPosition> positionOf, Supplier<T> decode) {
        try {
            T entry = decode.get();
            return positionOf.apply(entry).equals(location.position()) ? entry : null;
        } catch (MalformedException e) {
            return null;
        }
    }

    @Nullable
    SealedBatch run(int shard, long number) {
        return this.<SealedBatch>read(shard, number,
                location -> batches.indexedAt(location.address(), number, entry -> locateRun(shard, entry)));
    }

    private <T> @Nullable T read(int shard, long number, Function<Location, @Nullable T> checkedRead) {
        for (Location location = locate(shard, number); location != null;) {
            T value = checkedRead.apply(location);
            if (value != null) {
                return value;
            }
            // The entry may have been replaced or dropped meanwhile, and its space given back.
            Location now = locate(shard, number);
            if (location.equals(now)) {
                onRecordDamaged.accept(location.address());
                throw new DamagedException(shard, number);
            }
            location = now;
        }
        return null;
    }

    byte @Nullable [] directoryRecord(int number) {
        long address = catalog.directoryRecordAddress(number);
        LogRecord record = log.record(address);
        if (record == null) {
            onRecordDamaged.accept(address);
            return null;
        }
        return new WireReader(record.body()).bytes();
    }

    Store.@Nullable Span span(int shard, long entry) {
        long address = addressOf(shard, entry);
        if (address == StoredReplica.NOWHERE) {
            return null;
        }
        long first = entry;
        while (addressOf(shard, first - 1) == address) {
            first--;
        }
        long last = entry;
        while (addressOf(shard, last + 1) == address) {
            last++;
        }
        return new Store.Span(first, last);
    }

    private long addressOf(int shard, long entry) {
        Location location = locateRun(shard, entry);
        return location == null ? StoredReplica.NOWHERE : location.address();
    }

    /** Where the run is stored that this one can stand in for, if there is one. See {@link Store#repair}. */
    Log.@Nullable Place placeOf(SealedBatch batch, long syncedTo) {
        int shard = batch.shard();
        long end = batch.last().index();
        Store.Span span = span(shard, batch.firstIndex());
        if (span == null || span.first() != batch.firstIndex() || addressOf(shard, end) == addressOf(shard, end + 1)) {
            return null;
        }
        for (Entry entry : batch.entries()) {
            // The chain vouches for the entries of a spilled run before its last.
            Location stored = locateRun(shard, entry.index());
            if (stored == null
                    || (stored.position().index() == entry.index() && !stored.position().equals(entry.position()))) {
                return null;
            }
        }
        boolean mayCoverMore = batch.entries().size() <= Run.MAX_ENTRIES && pending(shard, end) == null
                && addressOf(shard, end) < syncedTo;
        Location last = locateRun(shard, span.last());
        return last != null && (end == span.last() || mayCoverMore)
                ? new Log.Place(last.address(), last.offset() + last.length())
                : null;
    }

    long indexBytes() {
        return index.fileBytes();
    }
}
