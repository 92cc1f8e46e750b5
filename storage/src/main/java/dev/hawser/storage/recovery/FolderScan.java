package dev.hawser.storage.recovery;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.catalog.Catalog;
import dev.hawser.storage.catalog.StoredReplica;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.LogReader;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.log.LogScan;
import dev.hawser.storage.log.ReadWindow;
import dev.hawser.storage.log.Segment;
import dev.hawser.wire.WireReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a stopped node's folder as a start would, but from the log alone, and without changing anything. */
public final class FolderScan {
    private static final int READ_AHEAD_BYTES = 4 << 20;
    private static final int MOST_HELD_BYTES = 64 << 20;

    /** Receives each shard's runs in order from index 1, or from where it is trimmed. Shards are interleaved. */
    public interface Visitor {
        /** {@code committed} is false for runs after the last commit that the log records. */
        void run(SealedBatch batch, boolean committed);
    }

    /**
     * Bytes that were durable and now fail their checks. A torn last write is not damage.
     *
     * @param file the segment that should hold them, or a description if it is gone
     * @param address where they begin in the log
     * @param known whether nothing is lost by it, or the node has found it at a start and made up for it
     */
    public record Damage(String file, long address, long bytes, boolean known) {}

    private final Disk disk;
    private final LogFiles files;
    private final LogReader reader;
    private final Catalog outline;
    private final List<Damage> damage = new ArrayList<>();
    /** The newest of each incarnation. */
    private final Map<Integer, StoredBase> bases = new HashMap<>();
    private final Map<Integer, LogStart> starts = new HashMap<>();
    private final NavigableMap<Long, ScanLane.Gap> gaps = new ConcurrentSkipListMap<>();

    private FolderScan(Disk disk) throws IOException {
        this.disk = disk;
        files = LogFiles.found(disk);
        reader = new LogReader(files);
        outline = emptyCatalog();
        readOutline();
    }

    /** Checks every record's checksum. The disk must stay open while the scan is in use. */
    public static FolderScan of(Disk disk) throws IOException {
        return new FolderScan(disk);
    }

    public Hash cluster() {
        return files.identity().cluster();
    }

    public int node() {
        return files.identity().node();
    }

    public List<Damage> damage() {
        return List.copyOf(damage);
    }

    /** After {@link #forEachBatch}: each shard's first missing index that later runs follow, in the log's order. */
    public Map<Integer, Long> gaps() {
        Map<Integer, Long> first = new LinkedHashMap<>();
        gaps.values().forEach(gap -> first.putIfAbsent(gap.shard(), gap.index()));
        return first;
    }

    /** The shards that have a replica here, in order. */
    public List<Integer> shards() {
        return outline.replicas().stream().map(replica -> replica.shard).sorted().toList();
    }

    /** Null unless the shard's replica is trimmed. */
    public @Nullable StoredBase base(int shard) {
        StoredReplica replica = outline.replica(shard);
        return replica == null ? null : bases.get(replica.incarnation);
    }

    /** The notes, up to the first that is damaged. */
    public List<byte[]> directoryRecords() throws IOException {
        List<byte[]> directoryRecords = new ArrayList<>();
        for (int number = 0; number < outline.directoryRecordCount(); number++) {
            directoryRecords.add(new WireReader(recordAt(outline.directoryRecordAddress(number)).body()).bytes());
        }
        return directoryRecords;
    }

    /** Leaves out dropped replicas, replaced runs, and runs that damage has cut off from the start of their shard. */
    public void forEachBatch(Visitor visitor) throws IOException {
        forEachBatch(1, visitor);
    }

    /**
     * Deals the shards into lanes that run side by side, so the visitor must be safe for different shards at once. If
     * it throws, this throws what it threw earliest in the log.
     */
    public void forEachBatch(int laneCount, Visitor visitor) throws IOException {

        ScanLanes lanes = new ScanLanes(Stream
                .generate(
                        () -> new ScanLane(emptyCatalog(), reader, MOST_HELD_BYTES / laneCount, gaps, starts, visitor))
                .limit(laneCount).toList());
        try {
            scan(record -> {
                StoredReplica last = outline.replica(record.shard());
                if (last != null && last.incarnation == record.incarnation()) {
                    lanes.add(record);
                }
            });
            lanes.finish();
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** A first pass, which decodes no run, learns which replicas are dropped later on. */
    private void readOutline() throws IOException {
        Replay replay = new Replay(outline, new Index(0, StoreSettings.TINY), Map.of(), (_, _) -> {});
        Losses losses = scan(record -> {
            if (record.kind().holdsEntries()) {
                outline.adopt(record.shard(), record.incarnation());
            } else if (record.kind() == LogRecord.Kind.BASE) {
                outline.adopt(record.shard(), record.incarnation());
                starts.put(record.incarnation(), LogStart.of(cluster(), record));
                bases.put(record.incarnation(), StoredBase.read(cluster(), new WireReader(record.body())));
            } else {
                replay.record(record);
            }
        });
        Set<Holes.Range> fresh = new HashSet<>(losses.fresh.ranges());
        for (Holes.Range hole : losses.all.ranges()) {
            Segment segment = files.segmentAt(hole.from());
            damage.add(new Damage(segment == null ? "the first log file" : segment.name(), hole.from(),
                    hole.to() - hole.from(), !fresh.contains(hole)));
        }
    }

    private Losses scan(Consumer<LogRecord> onRecord) throws IOException {
        Losses losses = new Losses(onRecord);
        LogScan.run(files, 0, 0, new ReadWindow(disk, READ_AHEAD_BYTES), new SealedRecords(files, losses));
        return losses;
    }

    private Catalog emptyCatalog() {
        StoreSettings settings = StoreSettings.forMemory(Long.MAX_VALUE);
        return new Catalog(cluster(), Catalog.Image.empty(settings), settings);
    }

    private LogRecord recordAt(long address) throws IOException {
        LogRecord record = reader.record(address);
        if (record == null) {
            throw new IOException("the folder " + disk + " changed while it was being read");
        }
        return record;
    }
}
