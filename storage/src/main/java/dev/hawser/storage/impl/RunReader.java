package dev.hawser.storage.impl;

import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.Run;
import dev.hawser.storage.Store;
import dev.hawser.storage.catalog.BatchCodec;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.log.LogReader;
import dev.hawser.storage.log.LogRecord;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers stored entries into a {@link Run}. It checks their records' checksums, and leaves the hashes to the receiver.
 * It gives up at the first doubt, since a read of single runs will name the damage. Safe from any thread.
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
        return locations.size() < 2 ? null : gather(shard, locations);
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
            if (location == null || isTooLarge(location)
                    || !(joins || index == from || location.address() == locations.getFirst().address())) {
                break;
            }
            locations.add(location);
        }
        return locations;
    }

    /** A location's length may include a seal. */
    private static boolean isTooLarge(Location location) {
        return location.length() > 2 * Run.MAX_ENTRY_WEIGHT;
    }

    private @Nullable Run gather(int shard, List<Location> wanted) {
        List<Location> recordEnds = IntStream.range(0, wanted.size())
                .filter(at -> at + 1 == wanted.size() || wanted.get(at + 1).address() != wanted.get(at).address())
                .mapToObj(wanted::get).toList();
        recordEnds.forEach(last -> log.prefetch(last.address(), last.offset() + last.length()));
        Run.Builder run = new Run.Builder(wanted.stream().mapToInt(Location::length).sum());
        Iterator<Location> records = recordEnds.iterator();
        LogRecord record = null;
        int lastLength = 0;
        for (Location location : wanted) {
            if (record == null || record.address() != location.address()) {
                record = read(shard, records.next());
            }
            if (record == null) {
                return null;
            }
            int length = run.add(record.bytes().slice(location.offset(), record.length() - location.offset()));
            if (length == 0) {
                break;
            }
            lastLength = length;
        }
        return run.size() < 2 ? null : seal(shard, run, wanted.get(run.size() - 1), lastLength, record);
    }

    /** {@code record} is the one read last, which is the next if its entry ended the run. */
    private @Nullable Run seal(int shard, Run.Builder run, Location last, int length, @Nullable LogRecord record) {
        LogRecord sealed = record != null && record.address() == last.address() ? record : read(shard, last);
        Seal seal = sealed != null && BatchCodec.lastIndex(sealed) == last.position().index()
                ? reader.batches.sealOf(sealed, last.offset() + length)
                : null;
        return seal == null ? null : run.build(catalog.cluster, last.position(), seal);
    }

    private @Nullable LogRecord read(int shard, Location last) {
        int length = last.offset() + last.length();
        LogRecord record = log.record(last.address(), StoreReader.bufferFor(length), length);
        return record != null && record.kind().holdsEntries() && record.shard() == shard ? record : null;
    }
}
