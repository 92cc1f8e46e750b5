package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.catalog.Manifest;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.storage.log.LogFiles;
import dev.hawser.storage.log.LogRecord;
import dev.hawser.storage.log.LogScan;
import dev.hawser.storage.log.LogVisitor;
import dev.hawser.storage.log.ReadWindow;
import dev.hawser.storage.log.Segment;
import dev.hawser.storage.recovery.FolderScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Damages each part of one log in turn. Once the store has been given what it asked for, a scan, a restart and a rebuild
 * must all find it as it was. {@code -DeveryByte=true} leaves out no byte, and {@code -DfirstSeed=N} gives another log.
 */
class MendingTest {
    private record Stored(LogRecord.Kind kind, String file, int offset, int bytes) {}

    /** One byte of each field of a record's header. */
    private static final List<Integer> FIELDS = List.of(0, 7, 9, 11, 15, 19, 27);

    private final List<String> notices = new ArrayList<>();
    private Workload work;
    private SteppedStore node;
    private SimulatedDisk sound;

    /** The log has been through a loss, and has both plain and compacted segments. */
    @BeforeEach
    void fill() throws IOException {
        work = new Workload(Long.getLong("firstSeed", 2));
        node = work.node;
        work.run(150);
        node.store.close();
        node.disk.delete("anchor");
        RotModelTest.startAndRefill(work);
        mend();
        work.run(150);
        node.store.drop(2);
        work.model = work.model.without(2);
        node.tick(2);
        node.store.close();
        sound = node.disk.copy();
    }

    private List<Stored> records() throws IOException {
        Disk disk = sound.copy().mount();
        LogFiles files = LogFiles.found(disk);
        List<Stored> records = new ArrayList<>();
        Map<Segment, Integer> compactedTo = new HashMap<>();
        LogScan.run(files, 0, 0, new ReadWindow(disk, 1 << 16), new LogVisitor() {
            @Override
            public void record(LogRecord record) {
                Segment segment = Objects.requireNonNull(files.segmentAt(record.address()));
                long offset = segment.compactions() == 0
                        ? disk.blockBytes() + record.address() - segment.base()
                        : 128 + compactedTo.merge(segment, record.length(), Integer::sum) - record.length();
                records.add(new Stored(record.kind(), segment.name(), (int) offset, record.storedBytes()));
            }

            @Override
            public void hole(long from, long to) {}
        });
        return records;
    }

    private List<String> logFiles() {
        return sound.names().stream().filter(name -> name.startsWith("log-") || name.equals("anchor")).toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFlippedBitInAnyKindOfRecordIsMendedForGood(boolean running) throws IOException {
        List<Stored> records = records();
        // A base needs a trimmed log, so TrimTest damages that kind.
        assertEquals(EnumSet.complementOf(EnumSet.of(LogRecord.Kind.BASE)),
                records.stream().map(Stored::kind).collect(Collectors.toSet()));
        int turn = 0;
        for (Stored record : records) {
            for (int at : List.of(FIELDS.get(turn++ % FIELDS.size()), record.bytes - 1)) {
                endure(record + " at " + at, running, () -> node.disk.flipBit(record.file, record.offset + at, 1));
                assertFalse(notices.isEmpty(), "the operator is told of " + record);
            }
        }
    }

    /** This reaches the labels, the groups' headers and the compacted segments' tables too. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFlippedBitAnywhereIsMendedForGood(boolean running) throws IOException {
        for (String file : logFiles()) {
            int used = sound.usedBytes(file);
            for (int at : IntStream.range(0, used).filter(each -> Boolean.getBoolean("everyByte")
                    || each % Disk.SECTOR_BYTES == each / Disk.SECTOR_BYTES % 16
                    || (used - each < 200 && each % 11 == 0))
                    .toArray()) {
                endure(file + " at " + at, running, () -> node.disk.flipBit(file, at, at % 8));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void anySectorIsMendedForGood(SimulatedDisk.Harm harm) throws IOException {
        for (String file : logFiles()) {
            for (int sector : IntStream.range(0, Math.ceilDiv(sound.usedBytes(file), Disk.SECTOR_BYTES)).toArray()) {
                for (boolean running : List.of(true, false)) {
                    endure(file + " in sector " + sector, running, () -> node.disk.harm(file, sector, harm));
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWholeFileIsMendedForGood(boolean running) throws IOException {
        for (String file : logFiles()) {
            endure(file + " deleted", running, () -> node.disk.delete(file));
            endure(file + " cut", running, () -> node.disk.truncate(file, sound.usedBytes(file) / 2));
        }
    }

    /** Release 48d06e0 left every repair at that step. */
    @Test
    void aSealWhoseEntriesArePatchedIsNoLossBeforeItsSegmentIsWrittenAgain() throws IOException {
        for (Stored seal : records().stream().filter(each -> each.kind == LogRecord.Kind.BLOCK_SEAL).toList()) {
            List<Stored> after = records().stream().dropWhile(each -> !each.equals(seal)).skip(1).toList();
            if (after.isEmpty() || after.getFirst().kind != LogRecord.Kind.ENTRY) {
                continue; // Compaction has kept it for entries that are gone.
            }
            node.disk.restore(sound);
            node.start();
            node.disk.flipBit(seal.file, seal.offset + 40, 0);
            for (int tick = 0; tick < 12; tick++) {
                node.store.tick();
                supplyRuns();
            }
            assertTrue(node.store.hasDamage() && node.disk.names().contains(seal.file));
            node.store.close();
            assertTrue(FolderScan.of(node.disk.mount()).damage().stream().allMatch(FolderScan.Damage::known));
            assertRestartsWhole(true);
            mend();
            assertMended();
        }
    }

    @Test
    void aPowerLossAtAnyStepOfMendingLosesNothingInSilence() throws IOException {
        String file = node.files("log-").get(1);
        for (int changes = 0; changes < 150; changes += 2) {
            node.disk.restore(sound);
            node.start();
            IntStream.range(2, 8).forEach(sector -> node.disk.harm(file, sector, SimulatedDisk.Harm.ZEROS));
            node.disk.killAfter(changes);
            IntStream.range(0, 12).takeWhile(_ -> node.store.health() == Store.Health.OK).forEach(_ -> supply());
            node.disk.clearFaults();
            node.disk.powerLoss();
            if (changes % 4 == 0) {
                node.disk.delete(Manifest.FILE);
            }
            RotModelTest.startAndRefill(work);
            mend();
            assertMended();
        }
    }

    @Test
    void aRunThatNoPeerSuppliesKeepsItsSegmentDamagedAndHoldsUpNoOther() throws IOException {
        List<SealedBatch> runs = work.model.shard(0).batches().stream()
                .filter(run -> run.first().body() instanceof EventBatch && SteppedStore.payload(run).length > 20)
                .toList();
        node.start();
        node.damage(runs.getFirst());
        node.damage(runs.getLast());
        for (int tick = 0; tick < 20; tick++) {
            node.tick(1);
            for (DamagedException damage; (damage = node.store.pollDamage()) != null;) {
                if (damage.index() != runs.getFirst().first().index()) {
                    assertTrue(node.store.repair(runAt(damage)));
                }
            }
        }
        assertTrue(node.store.hasDamage());
        assertEquals(1, FolderScan.of(node.disk.copy().mount()).damage().size());
        assertEquals(List.of(), node.files("patch-"));
        mend();
        assertMended();
    }

    private void endure(String what, boolean running, Runnable damage) throws IOException {
        try {
            notices.clear();
            node.disk.restore(sound);
            if (running) {
                node.start();
                damage.run();
            } else {
                damage.run();
                RotModelTest.startAndRefill(work);
            }
            mend();
            assertMended();
        } catch (AssertionError | RuntimeException | IOException e) {
            throw new AssertionError(what + (running ? ", while running: " : ", while stopped: ") + e, e);
        }
    }

    /** Goes on for a whole pass of the scrub after the last sign of damage. */
    private void mend() {
        int pass = node.files("log-").size() + 4;
        for (int quiet = 0, ticks = 0; quiet < pass; quiet = node.store.hasDamage() ? 0 : quiet + 1) {
            assertTrue(ticks++ < 100, "mending ends");
            supply();
        }
    }

    /** One second of an engine whose peers have everything. */
    private void supply() {
        node.store.tick();
        notices.addAll(node.store.mend(SteppedStore.SHARD_COUNT));
        node.store.damagedDirectoryRecords()
                .forEach(number -> node.store.repairDirectoryRecord(number, work.model.directoryRecords().get(number)));
        supplyRuns();
    }

    private void supplyRuns() {
        node.settle();
        for (DamagedException damage; (damage = node.store.pollDamage()) != null; node.settle()) {
            assertTrue(node.store.repair(runAt(damage)));
        }
    }

    private SealedBatch runAt(DamagedException damage) {
        return work.model.shard(damage.shard()).batches().stream()
                .filter(run -> run.last().index() >= damage.index()).findFirst().orElseThrow();
    }

    private void assertMended() throws IOException {
        work.checkHealthy();
        node.disk.powerLoss();
        assertEquals(List.of(), node.files("patch-"));
        FolderScan scan = FolderScan.of(node.disk.mount());
        assertEquals(List.of(), scan.damage());
        scan.forEachBatch((_, _) -> {});
        assertRestartsWhole(false);
        assertRestartsWhole(true);
        assertFalse(node.store.hasDamage());
    }

    private void assertRestartsWhole(boolean rebuild) throws IOException {
        if (rebuild) {
            node.disk.delete(Manifest.FILE);
        }
        node.losePowerAndStart();
        assertTrue(work.model.describes(node.recovered, node.store.directoryRecordCount()),
                "every log, hard state and drop is as it was, after a " + (rebuild ? "rebuild" : "restart"));
        work.checkHealthy();
    }
}
