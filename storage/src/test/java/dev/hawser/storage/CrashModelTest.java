package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.storage.catalog.Manifest;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.storage.recovery.FolderScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random writes, task orders and crashes, compared with a model. Run more with {@code -Dseeds=N -DfirstSeed=N}. */
class CrashModelTest {
    static LongStream seeds() {
        long first = Long.getLong("firstSeed", 0);
        LongStream onceFailed = LongStream.of(1055, 1603, 4153);
        return LongStream.concat(onceFailed, LongStream.range(first, first + Long.getLong("seeds", 60)));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyRestartFindsAPrefixThatHoldsAllSyncedWrites(long seed) throws IOException {
        Workload work = new Workload(seed);
        SimulatedDisk disk = work.node.disk;
        for (int life = 0; life < 10; life++) {
            work.run(work.random.nextInt(400));
            work.checkHealthy();
            switch (work.random.nextInt(6)) {
                case 0 -> disk.killAfter(work.random.nextInt(30));
                case 1 -> disk.failNextSync();
                case 2 -> disk.setCapacity(disk.usedBytes() + work.random.nextInt(3000));
                default -> assertNull(work.node.store.pollDamage());
            }
            work.run(work.random.nextInt(150));
            List<Model> possible = work.possibleStates();
            crashAndStart(work);
            work.resumeFromOneOf(possible);
            work.model.check(work.node.store);

            // What a start has reported is durable, even if the last process never synced it.
            disk.setCapacity(Long.MAX_VALUE);
            if (work.random.nextBoolean()) {
                work.node.losePowerAndStart();
                work.resumeFromOneOf(List.of(work.model));
            }
            work.node.tick(1);
        }
    }

    /** The start itself may be cut short, and may have to do without the snapshot. */
    private static void crashAndStart(Workload work) throws IOException {
        SimulatedDisk disk = work.node.disk;
        disk.clearFaults();
        if (work.random.nextBoolean()) {
            disk.powerLoss();
        }
        if (work.random.nextInt(4) == 0) {
            disk.delete(Manifest.FILE);
        }
        if (work.random.nextInt(3) == 0) {
            disk.killAfter(work.random.nextInt(40));
            try {
                work.node.start();
            } catch (IOException e) {
                assertTrue(e.getMessage().contains("dead"), e.getMessage());
            }
            disk.clearFaults();
            disk.powerLoss();
        }
        work.node.start();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void powerMayFailAtEveryDiskOperation(long seed) throws IOException {
        for (int changes = 0;; changes++) {
            Workload work = new Workload(seed);
            work.node.disk.killAfter(changes);
            work.run(500);
            work.node.settle();
            boolean reachedTheEnd = work.node.store.health() == Store.Health.OK;
            List<Model> possible = work.possibleStates();
            work.node.disk.clearFaults();
            work.node.losePowerAndStart();
            work.resumeFromOneOf(possible);
            work.checkHealthy();
            if (reachedTheEnd) {
                assertNotEquals(0, changes);
                return;
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aCleanStopKeepsEveryWriteAndCommitAndTheOfflineScanAgrees(long seed) throws IOException {
        Workload work = new Workload(seed);
        work.run(1500);
        work.node.tick(work.random.nextInt(4));
        work.node.store.close();
        work.node.disk.powerLoss();

        FolderScan scan = FolderScan.of(work.node.disk.mount());
        Map<Integer, List<String>> scanned = new TreeMap<>();
        Map<Integer, List<String>> expected = new TreeMap<>();
        scan.forEachBatch((batch, committed) -> scanned.computeIfAbsent(batch.shard(), _ -> new ArrayList<>())
                .add(batch.last().position() + " " + committed));
        work.model.shards().forEach((number, shard) -> shard.batches()
                .forEach(batch -> expected.computeIfAbsent(number, _ -> new ArrayList<>())
                        .add(batch.last().position() + " " + (batch.last().index() <= shard.committed()))));
        assertEquals(expected, scanned);
        assertEquals(List.copyOf(work.model.shards().keySet()), scan.shards());
        assertEquals(work.model.directoryRecords().size(), scan.directoryRecords().size());
        assertEquals(List.of(), scan.damage());

        work.node.start();
        work.model.checkRecovered(work.node.recovered);
        work.checkHealthy();
    }
}
