package dev.hawser.storage.impl;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.log.LogReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Reads a shard's entries in order, for one caller, with one request to the disk for many. */
final class EntriesAhead implements LongFunction<@Nullable EntryView> {
    /** A small node would put a much larger array straight into the old generation. */
    private static final int MOST_BYTES = 128 << 10;

    private final StoreReader reader;
    private final LogReader log;
    private final Hash cluster;
    private final int shard;
    private final long last;
    private final List<Location> locations = new ArrayList<>();
    private final List<Disk.Part> parts = new ArrayList<>();
    private long first;
    private byte[] fetched = {};

    EntriesAhead(StoreReader reader, LogReader log, Hash cluster, int shard, long last) {
        this.reader = reader;
        this.log = log;
        this.cluster = cluster;
        this.shard = shard;
        this.last = last;
    }

    @Override
    public @Nullable EntryView apply(long index) {
        if (index < first || index >= first + parts.size()) {
            fetchFrom(index);
        }
        if (parts.isEmpty()) {
            return null;
        }
        Disk.Part part = parts.get((int) (index - first));
        byte[] bytes = StoreReader.bufferFor(part.length());
        System.arraycopy(fetched, part.at(), bytes, 0, part.length());
        return StoreReader.checkedView(cluster, locations.get((int) (index - first)), bytes);
    }

    private void fetchFrom(long index) {
        first = index;
        locations.clear();
        parts.clear();
        int bytes = 0;
        for (long next = index; next <= last; next++) {
            Location location = reader.locate(shard, next);
            if (location == null || !log.isOnlyInPlace(location.address())) {
                break;
            }
            Disk.Part part = new Disk.Part(location.address() + location.offset(), location.length(), bytes);
            if (bytes + part.length() > MOST_BYTES || (!parts.isEmpty() && part.offset() < parts.getLast().end())) {
                break;
            }
            locations.add(location);
            parts.add(part);
            bytes += part.length();
        }
        if (bytes > 0) {
            fetched = new byte[bytes];
            log.parts(parts, fetched);
        }
    }
}
