package dev.hawser.storage.impl;

import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.SpoolFiles;
import dev.hawser.storage.NotInMemoryException;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.Trims;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.disk.DataFile;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.disk.WholeFiles;
import dev.hawser.storage.index.Location;
import dev.hawser.storage.log.Log;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.Segment;
import dev.hawser.storage.maintenance.Wiper;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** See {@link Trims}. */
record LogTrims(Disk disk, DiskState state, LogFiles files, Log log, Catalog catalog,
        StoreReader reader, Wiper wiper, SlotFile filters, SpoolFiles spool) implements Trims {
    private static final String KEPT = "heads-";
    private static final Pattern KEPT_NAME = Pattern.compile(KEPT + "[0-9]+-[0-9a-f]{16}-[0-9]+");
    private static final int FILTER_PARTS = 16;

    static LogTrims open(Disk disk, DiskState state, LogFiles files, Log log, Catalog catalog, StoreReader reader,
            Wiper wiper, StoreSettings settings) throws IOException {
        return new LogTrims(disk, state, files, log, catalog, reader, wiper,
                new SlotFile(disk, state, DataFile.SHELF.names,
                        Math.min(settings.filterFileBytes(), roomBytes(disk, files) / FILTER_PARTS)),
                SpoolFolder.emptied(disk, state, settings.spoolBytes()));
    }

    @Override
    public @Nullable StoredBase base(int shard) {
        StoredReplica replica = catalog.replica(shard);
        return replica == null ? null : replica.base();
    }

    @Override
    public long trimmed(int shard) {
        StoredReplica replica = catalog.replica(shard);
        return replica == null ? 0 : replica.trimmedIndex();
    }

    @Override
    public long goneThrough(int shard) {
        return wiper.goneThrough(shard);
    }

    @Override
    public long bytesToWipe() {
        return wiper.bytesLeft();
    }

    @Override
    public long lastOlderThan(int shard, long bytes) {
        StoredReplica replica = catalog.replica(shard);
        long horizon = log.synced() - bytes;
        long low = replica == null ? 0 : replica.trimmedIndex();
        long high = replica == null ? 0 : replica.committed().index();
        // Most often not even the first is that old.
        for (long middle = low + 1; low < high; middle = (low + high + 1) >>> 1) {
            Location location = reader.locateRun(shard, middle);
            if (location != null && location.address() < horizon) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    @Override
    public long storedBytes(int shard, long index) {
        Location location = reader.locateRun(shard, index);
        return location == null ? 0 : location.length();
    }

    @Override
    public long roomBytes() throws IOException {
        return roomBytes(disk, files);
    }

    private static long roomBytes(Disk disk, LogFiles files) throws IOException {
        return logBytes(files) + disk.freeBytes();
    }

    @Override
    public long logBytes() {
        return logBytes(files);
    }

    @Override
    public long indexBytes() {
        return reader.indexBytes();
    }

    private static long logBytes(LogFiles files) {
        return files.segments().stream().mapToLong(Segment::fileBytes).sum();
    }

    @Override
    public void openArchiveReserve(boolean open) {
        state.openArchiveBallast(open);
    }

    @Override
    public boolean hasRoomToKeep(long bytes) throws IOException {
        return state.hasRoomFor(bytes);
    }

    @Override
    public void keep(int shard, ObjectId object, byte[] bytes) throws IOException {
        try {
            WholeFiles.replace(disk, name(shard, object), bytes);
        } catch (Disk.FullException e) {
            state.wantRoom();
            throw e;
        } catch (IOException e) {
            state.fail(e);
            throw e;
        }
    }

    @Override
    public byte @Nullable [] kept(int shard, PageRef page) {
        try {
            // Most often it is missing, and then needs no large array.
            if (disk.size(name(shard, page.object())) < page.end()) {
                return null;
            }
            byte[] bytes = WholeFiles.read(disk, name(shard, page.object()), page.offset(), page.length());
            return page.matches(bytes) ? bytes : null;
        } catch (IOException missing) {
            return null;
        }
    }

    @Override
    public void shelve(PageRef page, byte[] bytes) {
        filters.put(page, bytes);
    }

    @Override
    public void clearShelf() throws IOException {
        disk.delete(DataFile.SHELF.names);
        disk.syncFolder();
    }

    @Override
    public byte @Nullable [] shelved(PageRef page) {
        return filters.get(page);
    }

    @Override
    public byte[] shelvedInMemory(PageRef page) {
        byte[] bytes = filters.getFromMemory(page);
        if (bytes == null) {
            throw NotInMemoryException.create();
        }
        return bytes;
    }

    @Override
    public void sweepKept(long mostLeafBytes) throws IOException {
        Set<String> needed = new HashSet<>();
        for (StoredReplica replica : catalog.replicas()) {
            StoredBase stored = replica.base();
            if (stored != null) {
                stored.base().kept(mostLeafBytes).forEach(object -> needed.add(name(replica.shard, object.object())));
            }
        }
        for (String name : disk.list()) {
            if (KEPT_NAME.matcher(name).matches() && !needed.contains(name)) {
                disk.delete(name);
            }
        }
    }

    private static String name(int shard, ObjectId object) {
        return KEPT + shard + "-" + object;
    }
}
