package dev.hawser.storage.impl;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.storage.NotInMemoryException;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoreReads;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.log.LogReader;
import org.jspecify.annotations.Nullable;

/** See {@link Store#inMemory()}. What is absent may be archived, and what seems damaged may have moved, so neither is said here. */
record MemoryReader(Catalog catalog, StoreReader reader, Index index, LogReader log) implements StoreReads {
    /** A longer entry takes longer to check than to hand to another thread. */
    private static final int LONGEST_ENTRY_BYTES = 8 << 10;

    @Override
    public Store.Slot slot(int shard, long number) {
        Location location = locate(shard, number);
        return new Store.Slot(location.position(), location.owner());
    }

    @Override
    public Store.Head head(int shard, Id128 streamKey) {
        Store.Head head = reader.head(shard, streamKey.high(), streamKey.low(), 0, false);
        require(head.index() != 0);
        return head;
    }

    @Override
    public Rulings rulings(int shard) {
        return found(catalog.replica(shard)).rulings();
    }

    @Override
    public long findVersion(int shard, Id128 streamKey, long version) {
        long number = new Lookups(reader, index, this, false).findVersion(shard, streamKey, version);
        require(number != 0);
        return number;
    }

    @Override
    public EntryView view(int shard, long number) {
        Location location = locate(shard, number);
        require(location.length() <= LONGEST_ENTRY_BYTES);
        byte[] bytes = StoreReader.bufferFor(location.length());
        require(log.partInMemory(location.address(), location.offset(), bytes, location.length()));
        return found(StoreReader.checkedView(catalog.cluster, location, bytes));
    }

    private Location locate(int shard, long number) {
        Location location = found(
                reader.<@Nullable Location>ask(shard, null, replica -> replica.locate(number, index, false)));
        require(location.position().index() == number);
        return location;
    }

    private static <T> T found(@Nullable T value) {
        if (value == null) {
            throw NotInMemoryException.create();
        }
        return value;
    }

    private static void require(boolean found) {
        if (!found) {
            throw NotInMemoryException.create();
        }
    }
}
