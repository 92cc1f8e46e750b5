package dev.hawser.storage.impl;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.index.IndexDamagedException;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogReader;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.recovery.BatchReader;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.Scratch;
import dev.hawser.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The store's read side, which is safe from any thread. */
final class StoreReader {
    private static final Scratch<byte[]> ENTRY = new Scratch<>(() -> new byte[0]);

    private final Catalog catalog;
    private final Index index;
    private final LogReader log;
    private final BatchReader batches;
    private final Consumer<IndexDamagedException> onIndexDamaged;
    private final LongConsumer onRecordDamaged;

    StoreReader(Catalog catalog, Index index, LogReader log, Consumer<IndexDamagedException> onIndexDamaged,
            LongConsumer onRecordDamaged) {
        this.catalog = catalog;
        this.index = index;
        this.log = log;
        batches = new BatchReader(catalog.cluster, log);
        this.onIndexDamaged = onIndexDamaged;
        this.onRecordDamaged = onRecordDamaged;
    }

    /** Asks the index about a shard, or gives {@code absent} if there is no such replica. */
    private <T extends @Nullable Object> T ask(int shard, T absent, Function<StoredReplica, T> question) {
        StoredReplica replica = catalog.replica(shard);
        try {
            return replica == null ? absent : question.apply(replica);
        } catch (IndexDamagedException e) {
            throw damaged(shard, e);
        } catch (InternalError e) {
            throw damaged(shard, new IndexDamagedException(e));
        }
    }

    private DamagedException damaged(int shard, IndexDamagedException cause) {
        onIndexDamaged.accept(cause);
        return new DamagedException(shard, 0);
    }

    @Nullable
    Location locate(int shard, long entry) {
        return this.<@Nullable Location>ask(shard, null, replica -> replica.locate(entry, index));
    }

    Store.Head head(int shard, Id128 stream) {
        return ask(shard, new Store.Head(0, 0), replica -> index.head(replica.incarnation, stream));
    }

    long findVersion(int shard, Id128 stream, long version) {
        return ask(shard, 0L, replica -> index.findVersion(replica.incarnation, stream, version));
    }

    long findEvent(int shard, Id128 event) {
        return ask(shard, 0L, replica -> index.findEvent(replica.incarnation, event));
    }

    /** Reads just this entry of its run. Decoding computes its hash, which must be the one indexed. */
    @Nullable
    Entry entry(int shard, long number) {
        return this.<Entry>readPart(shard, number,
                (location, bytes) -> checked(location, Entry::position, () -> Entry.read(catalog.cluster,
                        new WireReader(ByteBuffer.wrap(bytes, 0, location.length())))));
    }

    @Nullable
    EntryView view(int shard, long number) {
        return this.<EntryView>readPart(shard, number,
                (location, bytes) -> checkedView(catalog.cluster, location, bytes));
    }

    private <T> @Nullable T readPart(int shard, long number, BiFunction<Location, byte[], @Nullable T> check) {
        return this.<T>read(shard, number, location -> {
            byte[] bytes = bufferFor(location);
            return log.part(location.address(), location.offset(), bytes, location.length())
                    ? check.apply(location, bytes)
                    : null;
        });
    }

    /** This thread's buffer, with room for the entry. */
    static byte[] bufferFor(Location location) {
        byte[] bytes = ENTRY.get();
        return bytes.length >= location.length()
                ? bytes
                : ENTRY.replace(new byte[location.length() + location.length() / 4]);
    }

    static @Nullable EntryView checkedView(Hash cluster, Location location, byte[] bytes) {
        return checked(location, EntryView::position, () -> new EntryView(cluster, bytes, location.length()));
    }

    /** Null unless what is decoded is the entry that the index names. */
    private static <T> @Nullable T checked(Location location, Function<T, Position> positionOf, Supplier<T> decode) {
        try {
            T entry = decode.get();
            return positionOf.apply(entry).equals(location.position()) ? entry : null;
        } catch (MalformedException e) {
            return null;
        }
    }

    @Nullable
    SealedBatch run(int shard, long number) {
        return this.<SealedBatch>read(shard, number, location -> {
            SealedBatch batch = batches.at(location.address());
            return batch != null
                    && batch.entries().stream().anyMatch(entry -> entry.position().equals(location.position()))
                            ? batch
                            : null;
        });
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

    /** Where the run that has exactly these entries is stored, if there is one. */
    Log.@Nullable Place placeOf(SealedBatch batch) {
        Location first = locate(batch.shard(), batch.first().index());
        long address = first == null ? StoredReplica.NOWHERE : first.address();
        long next = batch.first().index();
        int bytes = 0;
        for (Entry entry : batch.entries()) {
            Location stored = locate(batch.shard(), next++);
            if (stored == null || stored.address() != address || !stored.position().equals(entry.position())) {
                return null;
            }
            bytes = stored.offset() + stored.length();
        }
        for (long neighbour : new long[]{batch.first().index() - 1, next}) {
            Location stored = locate(batch.shard(), neighbour);
            if (stored != null && stored.address() == address) {
                return null;
            }
        }
        return new Log.Place(address, bytes);
    }
}
