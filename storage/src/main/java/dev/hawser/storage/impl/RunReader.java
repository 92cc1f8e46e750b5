package dev.hawser.storage.impl;

import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.Run;
import dev.hawser.storage.Store;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.log.LogReader;
import dev.hawser.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers stored entries into a {@link Run}, checked against the index as any read is. It gives up at the first doubt,
 * and leaves finding the damage to a read of single runs. Safe from any thread.
 */
final class RunReader {
    private final Catalog catalog;
    private final StoreReader reader;
    private final LogReader log;
    private final int runEntries;

    RunReader(Catalog catalog, StoreReader reader, LogReader log, int runEntries) {
        this.catalog = catalog;
        this.reader = reader;
        this.log = log;
        this.runEntries = runEntries;
    }

    /** See {@link Store#copy}. */
    @Nullable
    Run read(int shard, long from) {
        List<Location> locations = locate(shard, from);
        try {
            return locations.size() < 2 ? null : gather(locations);
        } catch (MalformedException damaged) {
            return null;
        }
    }

    /** A log is cut only where a seal is, so entries are joined only once they are committed. */
    private List<Location> locate(int shard, long from) {
        StoredReplica replica = catalog.replica(shard);
        long end = Math.ceilDiv(from, runEntries) * runEntries;
        BatchSummary pending = reader.pending(shard, from);
        if (pending != null) {
            return LongStream.rangeClosed(from, Math.min(end, pending.lastIndex()))
                    .mapToObj(reader.batches.whole(shard, pending)::location).toList();
        }
        boolean joins = replica != null && end <= replica.committed().index();
        List<Location> locations = new ArrayList<>();
        for (long index = from; index <= end; index++) {
            Location location = reader.locateRun(shard, index);
            if (location == null || !(joins || index == from || location.address() == locations.getFirst().address())) {
                break;
            }
            locations.add(location);
            if (location.length() > 2 * Run.MAX_ENTRY_WEIGHT) {
                break;
            }
        }
        return locations;
    }

    private @Nullable Run gather(List<Location> locations) {
        Run.Builder run = new Run.Builder(locations.stream().mapToInt(Location::length).sum());
        int count = 0;
        int lastLength = 0;
        for (boolean goesOn = true; goesOn && count < locations.size();) {
            Location part = sameRecord(locations, count);
            byte[] bytes = StoreReader.bufferFor(part);
            if (!log.part(part.address(), part.offset(), bytes, part.length())) {
                return null;
            }
            while (goesOn && count < locations.size() && locations.get(count).address() == part.address()) {
                Location location = locations.get(count);
                int length = run.add(bytes, location.offset() - part.offset(), location.length());
                goesOn = length > 0;
                if (goesOn) {
                    lastLength = length;
                    count++;
                }
            }
            // Damage must not pass for an entry that no run holds, or this run would end where others have no seal.
            if (!goesOn
                    && (count < 2 || StoreReader.checkedView(catalog.cluster, locations.get(count), bytes) == null)) {
                return null;
            }
        }
        Location last = locations.get(count - 1);
        Seal seal = reader.batches.sealOn(last, lastLength);
        Run built = seal == null ? null : run.build(catalog.cluster, seal);
        return built != null && built.end().equals(last.position()) ? built : null;
    }

    /** The entries from one on that lie in the same record, as one part of it. */
    private static Location sameRecord(List<Location> locations, int from) {
        Location first = locations.get(from);
        Location last = first;
        for (int at = from + 1; at < locations.size() && locations.get(at).address() == first.address(); at++) {
            last = locations.get(at);
        }
        return new Location(first.position(), first.owner(), first.address(), first.offset(),
                last.offset() + last.length() - first.offset());
    }
}
