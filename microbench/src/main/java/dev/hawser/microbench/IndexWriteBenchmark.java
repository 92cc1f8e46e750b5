package dev.hawser.microbench;

import dev.hawser.api.Event;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.disk.FileDisk;
import dev.hawser.storage.index.Backlog;
import dev.hawser.storage.index.BatchSummary;
import dev.hawser.storage.index.Index;
import dev.hawser.storage.index.IndexFiles;
import dev.hawser.storage.index.LiveRows;
import dev.hawser.storage.index.Memtable;
import dev.hawser.storage.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** The index alone, for each of a million entries of 40,000 tenants. Put the temporary folder in memory to time only the CPU. */
@BenchmarkMode(Mode.SingleShotTime)
@Warmup(iterations = 4)
@Measurement(iterations = 6)
@OperationsPerInvocation(IndexWriteBenchmark.ENTRIES)
@SuppressWarnings("NullAway.Init")
public class IndexWriteBenchmark extends Microbenchmark {
    static final int ENTRIES = 1 << 20;
    private static final int TENANTS = 40_000;
    private static final int SHARDS = 4096;
    private static final StoreSettings SETTINGS = StoreSettings.forMemory(256 << 20);

    /** Each entry's first version. With 1 it also has a name to index. */
    @Param({"1", "2"})
    public long version;

    private final List<BatchSummary> batches = new ArrayList<>();
    private final int[] incarnations = new int[ENTRIES];
    private Path folder;
    private Disk disk;
    private Index index;
    private IndexFiles files;

    @Setup
    public void makeEntries() {
        SplittableRandom random = new SplittableRandom(1);
        long[] last = new long[SHARDS];
        for (int n = 0; n < ENTRIES; n++) {
            int tenant = random.nextInt(TENANTS);
            int shard = tenant % SHARDS;
            UnsequencedAppend append = new UnsequencedAppend(Id128.random(new SplittableRandom(tenant)), "tenant",
                    "stream-" + (version == 1 ? n : random.nextInt(100)), Id128.ZERO,
                    List.of(Event.binary("e" + n, "", new byte[1])));
            Entry entry = new Entry(leader.cluster, shard, 1, ++last[shard], Hash.ZERO,
                    new EventBatch(version, 0, append));
            incarnations[n] = shard + 1;
            batches.add(BatchSummary.of(List.of(entry), new Log.Place(n, 1), new int[1]));
        }
    }

    @Setup(Level.Iteration)
    public void open() throws IOException {
        folder = Files.createTempDirectory("hawser-microbench-");
        disk = FileDisk.open(folder);
        index = new Index(1, SETTINGS);
        files = new IndexFiles(disk, new DiskState(disk, SETTINGS.reserveBytes(), () -> {}), index, 1, SETTINGS);
    }

    /** Every row is merged once. */
    @Benchmark
    public void addWriteAndMerge() throws IOException {
        for (int n = 0; n < ENTRIES; n++) {
            if (!index.hasRoomFor(batches.get(n))) {
                write();
            }
            index.add(incarnations[n], batches.get(n));
        }
        write();
    }

    private void write() throws IOException {
        Memtable full = index.freeze(null);
        for (boolean done = false; !done;) {
            done = files.stepWrite(full);
        }
        while (files.planMerges(new LiveRows(0, Backlog.NONE))) {
            files.stepMerge();
        }
    }

    @TearDown(Level.Iteration)
    public void close() throws IOException {
        files.close();
        disk.close();
        ScratchStore.delete(folder);
    }
}
