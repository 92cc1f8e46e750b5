package dev.hawser.storage.impl;

import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.BlockSeal;
import dev.hawser.protocol.log.Run;
import dev.hawser.storage.Store;
import dev.hawser.storage.catalog.BatchCodec;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.log.LogReader;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gathers stored entries into a {@link Run}. It checks their records' checksums, and leaves the hashes to the receiver.
 * It gives up at the first doubt, since a read of single runs will name the damage. Safe from any thread.
 */
final class RunReader {
    /** The record of a larger block's seal is read through the cache. */
    private static final int USUAL_SEAL_BYTES = 8 << 10;

    private final Catalog catalog;
    private final StoreReader reader;
    private final LogReader log;
    final int runEntries;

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

    /** Uncommitted entries are joined too, so that a long tail fits a peer, but never to committed ones. */
    private List<Location> locate(int shard, long from) {
        StoredReplica replica = catalog.replica(shard);
        long end = Math.ceilDiv(from, runEntries) * runEntries;
        long committed = replica == null ? 0 : replica.committed().index();
        boolean joins = replica != null && end <= (from > committed ? replica.lastIndex() : committed);
        List<Location> locations = new ArrayList<>();
        BatchSummary pending = null;
        for (long index = from; index <= end; index++) {
            Location location = reader.locateRun(shard, index);
            if (location != null && location.position().index() != index) {
                pending = pending != null && pending.lastIndex() >= index ? pending : readBack(shard, index);
                location = pending == null ? null : pending.location(index);
            }
            if (location == null || isTooLarge(location)
                    || !(joins || index == from || location.address() == locations.getFirst().address())) {
                break;
            }
            locations.add(location);
        }
        return locations;
    }

    /** The spilled run that holds an entry, or null if that has just been committed or replaced. */
    private @Nullable BatchSummary readBack(int shard, long index) {
        BatchSummary kept = reader.pending(shard, index);
        return kept == null ? null : reader.batches.whole(shard, kept);
    }

    /** A location's length may include a seal. */
    private static boolean isTooLarge(Location location) {
        return location.length() > 2 * Run.MAX_ENTRY_WEIGHT;
    }

    private @Nullable Run gather(int shard, List<Location> wanted) {
        List<Disk.Part> parts = recordsOf(wanted);
        byte[] fetched = StoreReader.bufferFor(parts.getLast().at() + parts.getLast().length());
        Run.Builder run = new Run.Builder(wanted.stream().mapToInt(Location::length).sum());
        Iterator<@Nullable LogRecord> records = log.records(parts, fetched).iterator();
        LogRecord record = null;
        LogRecord lastRecord = null;
        int lastLength = 0;
        for (Location location : wanted) {
            if (record == null || record.address() != location.address()) {
                record = records.next();
            }
            if (record == null || !record.kind().holdsEntries() || record.shard() != shard) {
                return null;
            }
            int length = run.add(record.bytes().slice(location.offset(), record.length() - location.offset()));
            if (length == 0) {
                break;
            }
            lastRecord = record;
            lastLength = length;
        }
        return lastRecord == null || run.size() < 2
                ? null
                : seal(run, wanted.get(run.size() - 1), lastLength, lastRecord);
    }

    /** Each record through the last of its entries that is wanted, which is usually all of it. */
    private static List<Disk.Part> recordsOf(List<Location> wanted) {
        List<Disk.Part> parts = new ArrayList<>();
        int bytes = 0;
        for (int at = 0; at < wanted.size(); at++) {
            Location entry = wanted.get(at);
            if (at + 1 == wanted.size() || wanted.get(at + 1).address() != entry.address()) {
                parts.add(new Disk.Part(entry.address(), entry.offset() + entry.length(), bytes));
                bytes += parts.getLast().length();
            }
        }
        return parts;
    }

    private @Nullable Run seal(Run.Builder run, Location last, int length, LogRecord record) {
        Seal seal = BatchCodec.lastIndex(record) == last.position().index()
                ? sealOf(record, last.offset() + length)
                : null;
        return seal == null ? null : run.build(catalog.cluster, last.position(), seal);
    }

    /** The seal on a record's last entry, which ends at this offset. Null if its block's seal is damaged. */
    private @Nullable Seal sealOf(LogRecord record, int entriesEnd) {
        if (record.kind() != LogRecord.Kind.ENTRY) {
            return BatchCodec.readSeal(record, entriesEnd);
        }
        long address = BatchCodec.sealAddress(record);
        int bytes = Math.clamp(record.address() - address, LogRecord.HEADER_BYTES, USUAL_SEAL_BYTES);
        LogRecord stored = log.records(List.of(new Disk.Part(address, bytes, 0)), new byte[bytes]).getFirst();
        return stored == null || stored.kind() != LogRecord.Kind.BLOCK_SEAL
                ? null
                : BlockSeal.read(new WireReader(stored.body())).on(BatchCodec.leaf(record));
    }
}
