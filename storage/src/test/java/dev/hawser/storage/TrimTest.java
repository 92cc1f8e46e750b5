package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.storage.catalog.Manifest;
import dev.hawser.storage.disk.Checksums;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.storage.disk.WholeFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trimming against a model: nothing after a base is lost, whenever the power goes, and the folder stops growing. */
class TrimTest {
    private static final int SHARDS = 4;

    private SplittableRandom random = new SplittableRandom(0);
    private final Batches batches = new Batches(1);
    /** By shard, from index 1. Each is committed as soon as it is appended. */
    private final List<List<SealedBatch>> logs = Stream.<List<SealedBatch>>generate(ArrayList::new).limit(SHARDS)
            .toList();
    private final int[] durable = new int[SHARDS];

    @Test
    void theFolderStopsGrowing() throws IOException {
        SteppedStore s = new SteppedStore(1);
        // An idle shard, and the directory's records, outlive every segment that they are in.
        append(s, 3);
        long early = 0;
        for (int round = 1; round <= 600; round++) {
            for (int i = 0; i < 30; i++) {
                append(s, i % 3);
            }
            s.store.save(round % 3, Batches.hardState(round % 3, round, 1));
            if (round % 100 == 1) {
                s.store.addDirectoryRecord(new byte[]{(byte) round});
            }
            IntStream.range(0, 3).forEach(shard -> trim(s, shard, logs.get(shard).size() - 40));
            s.tick(1);
            early = round <= 150 ? Math.max(early, s.disk.usedBytes()) : early;
            assertTrue(round <= 150 || s.disk.usedBytes() < early * 3 / 2, "the disk at round " + round);
            assertTrue(s.files("log-").size() < 30 && s.files("index-").size() < 20, "the files at round " + round);
        }
        s.disk.kill();
        s.disk.delete(Manifest.FILE);
        s.start();
        assertEquals(List.of(), s.store.mend(SHARDS));
        assertEquals(6, s.store.directoryRecordCount());
        assertEquals(600, Objects.requireNonNull(s.recovered.get(0)).hardState().term());
        markDurable();
        check(s);
    }

    @Test
    void freeingASegmentReadsLittleMoreThanItKeeps() throws IOException {
        SteppedStore s = storeWithLargerSegments();
        s.store.save(3, Batches.hardState(3, 7, 1));
        appendBlocks(s, 500);
        s.store.save(3, Batches.hardState(3, 8, 1));
        s.store.addDirectoryRecord(new byte[]{1});
        appendBlock(s, SHARDS);
        s.tick(2);
        appendBlocks(s, 6000);
        trimAllBut(s, 5600);
        s.tick(1);
        long written = s.store.trims().logBytes();
        s.disk.bytesRead = 0;
        trimAllBut(s, 10);
        s.tick(3);
        long freed = written - s.store.trims().logBytes();
        assertTrue(freed > 20L * s.settings.segmentBytes(), freed + " bytes freed");
        assertTrue(s.disk.bytesRead < freed / 10, s.disk.bytesRead + " bytes read to free " + freed);

        rebuild(s);
        SavedReplica idle = Objects.requireNonNull(s.recovered.get(3));
        assertEquals(List.of(8L, 2L), List.of(idle.hardState().term(), idle.committed().index()));
        assertEquals(1, s.store.directoryRecordCount());
    }

    /** A block's last entry is that of a shard which is never trimmed, and may be the first record of a segment. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBlockThatGoesOnInTheNextSegmentKeepsItsSeal(boolean runBetween) throws IOException {
        SteppedStore s = new SteppedStore(1);
        IntStream.range(0, SHARDS).forEach(shard -> append(s, shard));
        for (int i = 0; i < 60; i++) {
            IntStream.range(0, 40 + i).forEach(_ -> append(s, 0));
            Batches.InBlock block = Batches.block(List.of(next(0).first(), next(3).first()));
            block.append(s.store, 0);
            s.settle();
            if (runBetween) {
                append(s, 0);
            }
            block.append(s.store, 1);
            s.store.commit(0, logs.get(0).size());
            trim(s, 0, logs.get(0).size());
            s.tick(1);
        }
        rebuild(s);
    }

    @Test
    void aDroppedReplicaDoesNotComeBackWhenTheSegmentWithItsDropIsFreed() throws IOException {
        SteppedStore s = storeWithLargerSegments();
        append(s, 3);
        IntStream.range(0, 1000).forEach(_ -> append(s, 2));
        for (int i = 0; i < 4000; i++) {
            append(s, 0);
            s.settle();
            if (i == 2000) {
                s.store.drop(3);
                logs.get(3).clear();
            }
        }
        trim(s, 0, 3990);
        s.tick(3);
        rebuild(s);
        assertNull(s.recovered.get(3));
    }

    /** Without the commit before it, a rebuild would take the base for a fresh start, and lose what follows its end. */
    @Test
    void anIdleShardKeepsWhatFollowsItsBase() throws IOException {
        SteppedStore s = storeWithLargerSegments();
        appendBlocks(s, 500);
        IntStream.range(0, 4).forEach(_ -> s.store.append(next(3)));
        s.store.commit(3, 3);
        s.store.rebase(base(3, 2, 1));
        s.store.commit(3, 4);
        s.tick(2);
        appendBlocks(s, 1000);
        trimAllBut(s, 10);
        s.tick(3);
        rebuild(s);
    }

    /** An idle shard keeps the manifest's segments alive, and the entries that linked it to the kept ones are freed. */
    @Test
    void anOldManifestAloneLosesNothingThatFollowsALaterTrim() throws IOException {
        SteppedStore s = storeWithLargerSegments();
        IntStream.range(0, 3000).forEach(_ -> append(s, 3));
        s.tick(2);
        SimulatedDisk then = s.disk.copy();
        appendBlocks(s, 3000);
        trimAllBut(s, 10);
        s.tick(3);
        markDurable();
        s.disk.kill();
        s.disk.delete(Manifest.FILE);
        try (Disk disk = s.disk.mount()) {
            for (String name : then.names()) {
                if ((name.equals(Manifest.FILE) || name.startsWith("index-")) && !s.disk.names().contains(name)) {
                    WholeFiles.replace(disk, name, then.contents(name));
                }
            }
        }
        s.start();
        check(s);
    }

    /** On a node with no time to spare, where a job that has taken a step goes on only if it is late. */
    @Test
    void freeingKeepsUpWithNoShareAtAllAndIsNeverUpkeep() throws IOException {
        SteppedStore s = storeWithLargerSegments();
        appendBlocks(s, 20);
        trimAllBut(s, 10);
        s.tick(1);
        s.store.paceWith((urgency, step, _) -> {
            List<String> before = s.files("log-");
            boolean worked = step.run();
            assertTrue(urgency.mustKeepPace() || s.files("log-").equals(before), "a step of compaction as " + urgency);
            return worked;
        });
        for (int round = 0; round < 100; round++) {
            appendBlocks(s, 100);
            trimAllBut(s, 10);
            s.tick(1);
            assertTrue(s.files("log-").size() <= 8, s.files("log-") + " at round " + round);
        }
    }

    @Test
    void theIndexStopsGrowingOnOneStepOfEachJobNowAndThen() throws IOException {
        SteppedStore s = storeWithLargerSegments();
        List<Runnable> resting = new ArrayList<>();
        s.store.paceWith((_, step, next) -> step.run() && resting.add(next));
        long early = 0;
        for (int round = 0; round < 100; round++) {
            appendBlocks(s, 100);
            trimAllBut(s, 200);
            List.copyOf(resting).forEach(Runnable::run);
            resting.clear();
            s.tick(1);
            long bytes = s.files("index-").stream().mapToLong(s.disk::usedBytes).sum();
            early = round < 12 ? Math.max(early, bytes) : early;
            assertTrue(bytes < 2 * early, bytes + " bytes at round " + round + ", after " + early);
        }
    }

    /** Of 64 groups, and with next to no scrub. */
    private SteppedStore storeWithLargerSegments() throws IOException {
        SteppedStore s = new SteppedStore(1);
        s.settings = new StoreSettings(1 << 14, 1 << 10, 1 << 12, 1 << 18, 256, 4, 1 << 18, 1 << 14, 1, 600, 4,
                Long.SIZE);
        s.start();
        IntStream.range(0, SHARDS).forEach(shard -> append(s, shard));
        return s;
    }

    private void appendBlocks(SteppedStore s, int count) {
        IntStream.range(0, count).forEach(_ -> appendBlock(s, 3));
    }

    private void appendBlock(SteppedStore s, int shards) {
        Batches.InBlock block = Batches
                .block(IntStream.range(0, shards).mapToObj(shard -> next(shard).first()).toList());
        for (int shard = 0; shard < shards; shard++) {
            block.append(s.store, shard);
            s.store.commit(shard, logs.get(shard).size());
        }
        s.settle();
    }

    private void trimAllBut(SteppedStore s, int entries) {
        IntStream.range(0, 3).forEach(shard -> trim(s, shard, logs.get(shard).size() - entries));
    }

    private void rebuild(SteppedStore s) throws IOException {
        markDurable();
        s.disk.kill();
        s.disk.delete(Manifest.FILE);
        s.start();
        assertEquals(List.of(), s.store.mend(SHARDS));
        check(s);
    }

    /** The segment that is being written is never compacted. */
    @Test
    void aDiskThatIsSmallerThanASegmentDoesNotFill() throws IOException {
        SteppedStore s = new SteppedStore(1);
        s.disk.kill();
        s.disk.setCapacity(150 << 20);
        s.settings = StoreSettings.forMemory(512 << 20);
        s.start();
        append(s, 0);
        List<SealedBatch> log = logs.getFirst();
        for (int i = 0; i < 200; i++) {
            log.add(batches.next(0, log.getLast().end(), 500_000));
            s.store.append(log.getLast());
            s.store.commit(0, log.size());
            trim(s, 0, log.size() - 2);
            s.tick(1);
            assertEquals(Store.Health.OK, s.store.health());
        }
    }

    /** Its reserves were written as for a large disk, and another program has filled it for a while. */
    @ParameterizedTest
    @ValueSource(ints = {48, 64, 90, 128})
    void aSmallDiskThatHasFilledTakesWritesAgain(int mebibytes) throws IOException {
        long capacity = (long) mebibytes << 20;
        SteppedStore s = new SteppedStore(1);
        s.disk.kill();
        s.settings = StoreSettings.forMemory(512 << 20);
        s.start();
        s.tick(1);
        s.disk.kill();
        s.disk.setCapacity(capacity);
        s.settings = StoreSettings.forMemoryAndDisk(512 << 20, capacity);
        s.start();
        append(s, 0);
        List<SealedBatch> log = logs.getFirst();
        for (int i = 1; i <= 200; i++) {
            log.add(batches.next(0, log.getLast().end(), 500_000));
            s.store.append(log.getLast());
            s.store.commit(0, log.size());
            trim(s, 0, log.size() - 2);
            s.tick(1);
            if (i % 15 == 0) {
                s.disk.setCapacity(s.disk.usedBytes() + (1 << 20));
                s.tick(1);
                assertEquals(Store.Health.FULL, s.store.health());
                s.disk.setCapacity(capacity);
                s.tick(3);
                assertEquals(Store.Health.OK, s.store.health(), "after append " + i);
            }
        }
    }

    /** Each base opens the last reserve to all that is queued before it, and compaction is given a little of that at a time. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 2000, 3000, 4000})
    void basesThatKeepComingLeaveCompactionItsRoom(int queuedBytes) throws IOException {
        SteppedStore s = new SteppedStore(1);
        for (int i = 0; i < 400; i++) {
            append(s, 0);
            s.store.addDirectoryRecord(new byte[20]);
        }
        s.tick(3);
        s.disk.delete("reserve");
        s.disk.setCapacity(s.disk.usedBytes());
        for (int tick = 0; tick < 30; tick++) {
            s.store.addDirectoryRecord(new byte[queuedBytes]);
            trim(s, 0, 300 + tick);
            s.tick(1);
        }
        assertEquals(0, s.store.backlogBytes());
    }

    /** A node that is no member of the directory has no entries of it, whose samples would stay alive. */
    @Test
    void largeRemainsWithAQuietShardsEndAreNotWrittenAgainAndAgain() throws IOException {
        // With some of these sizes, no sample falls on the quiet shard's last entry.
        for (int bytes = 5000; bytes < 5512; bytes += 64) {
            logs.forEach(List::clear);
            SteppedStore s = new SteppedStore(1);
            IntStream.range(0, 3).forEach(_ -> append(s, 0));
            s.store.addDirectoryRecord(new byte[bytes]);
            IntStream.range(0, 3).forEach(_ -> append(s, 3));
            trim(s, 3, 2);
            IntStream.range(0, 400).forEach(_ -> append(s, 0));
            trim(s, 0, 400);
            assertEquals(logFilesAfter(s, 100), logFilesAfter(s, 100));
            assertTrue(s.store.trims().logBytes() < 3L * s.settings.segmentBytes());
            markDurable();
            check(s);
        }
    }

    /** A store that never comes to rest must fail the test, and not hang it. */
    private static List<String> logFilesAfter(SteppedStore s, int ticks) {
        for (int step = 0; step < 100 * ticks; step++) {
            if (step % 100 == 0) {
                s.store.tick();
            }
            SteppedStore.step(s.writer);
            SteppedStore.step(s.background);
        }
        return s.files("log-");
    }

    @Test
    void deadIndexFilesAreDeletedOnAFullDisk() throws IOException {
        SteppedStore s = new SteppedStore(1);
        for (int i = 0; i < 4000; i++) {
            append(s, 0);
            s.settle();
        }
        trim(s, 0, 3000);
        s.disk.setCapacity(s.disk.usedBytes() + s.settings.reserveBytes() - 1);
        long before = indexBytes(s);
        for (int tick = 0; tick < 100; tick++) {
            trim(s, 0, tick < 50 ? 3000 : 3990);
            s.store.tick();
            s.store.flush();
            while (!s.writer.isEmpty() || !s.background.isEmpty()) {
                SteppedStore.step(s.writer);
                SteppedStore.step(s.background);
                // Whatever filled the disk takes what the log gives back.
                s.disk.setCapacity(s.disk.usedBytes() + s.settings.reserveBytes() - 1);
            }
        }
        assertTrue(indexBytes(s) < before / 10, indexBytes(s) + " of " + before);
    }

    private static long indexBytes(SteppedStore s) {
        return s.files("index-").stream().mapToLong(s.disk::usedBytes).sum();
    }

    @Test
    void aBaseThatTrimsNoMoreMustBeNewer() throws IOException {
        SteppedStore s = new SteppedStore(1);
        IntStream.range(0, 9).forEach(_ -> append(s, 0));
        s.store.rebase(base(0, 6, 3));
        s.store.rebase(base(0, 8, 3));
        assertThrows(IllegalStateException.class, () -> s.store.rebase(base(0, 7, 3)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingAfterABaseIsLostWhenThePowerGoes(boolean renewsBases) throws IOException {
        for (int seed = 0; seed < 60; seed++) {
            random = new SplittableRandom(seed);
            logs.forEach(List::clear);
            markDurable();
            SteppedStore s = new SteppedStore(seed);
            for (int step = 0; step < 1500; step++) {
                act(s);
                if (renewsBases && random.nextInt(10) == 0) {
                    renewBase(s, random.nextInt(SHARDS));
                }
            }
            s.settle();
            markDurable();
            check(s);
        }
    }

    private void act(SteppedStore s) throws IOException {
        int shard = random.nextInt(SHARDS);
        int choice = random.nextInt(200);
        if (choice < 80) {
            append(s, shard);
        } else if (choice < 90) {
            trim(s, shard, logs.get(shard).size() - random.nextInt(20));
        } else if (choice == 90) {
            startFromABase(s, shard);
        } else if (choice < 110) {
            s.store.tick();
        } else if (choice < 197) {
            SteppedStore.step(s.writer);
            IntStream.range(0, random.nextInt(8)).forEach(_ -> SteppedStore.step(s.background));
        } else if (choice < 199) {
            s.settle();
            markDurable();
        } else {
            s.disk.powerLoss();
            if (random.nextBoolean()) {
                s.disk.delete(Manifest.FILE);
            }
            s.start();
            assertEquals(List.of(), s.store.mend(SHARDS));
            check(s);
        }
    }

    @Test
    void aDamagedBaseIsWrittenAgain() throws IOException {
        SteppedStore s = trimmedStore();
        damageBase(s);
        s.tick(40);
        assertFalse(s.store.hasDamage());
        s.disk.kill();
        s.disk.delete(Manifest.FILE);
        s.start();
        assertEquals(List.of(), s.store.mend(SHARDS));
        check(s);
    }

    @Test
    void aBaseThatIsLostAtAStartLeavesItsReplicaEmpty() throws IOException {
        SteppedStore s = trimmedStore();
        damageBase(s);
        s.disk.kill();
        s.start();
        SavedReplica saved = Objects.requireNonNull(s.recovered.get(0));
        assertTrue(saved.hardState().lostData());
        assertEquals(0, saved.committed().index());
    }

    @Test
    void entriesThatDamageCutOffAreNotTakenForThoseFetchedAgain() throws IOException {
        SteppedStore s = new SteppedStore(1);
        IntStream.range(0, 10).forEach(_ -> append(s, 0));
        s.store.close();
        List<SealedBatch> log = logs.get(0);
        s.damage(log.get(2));
        s.disk.delete(Manifest.FILE);
        s.start();
        for (List<SealedBatch> run : List.of(log.subList(2, 5), log.subList(5, 10))) {
            s.store.append(new SealedBatch(run.stream().map(SealedBatch::first).toList(), run.getLast().seal()));
        }
        s.store.commit(0, 10);
        s.store.append(Batches.of(0, 1, log.getLast().end(), List.of(batches.eventBatch("s", 11, 1, 9))));
        s.store.commit(0, 11);
        s.store.rebase(base(0, 5, 5));
        s.store.close();
        s.disk.delete(Manifest.FILE);
        s.start();
        assertEquals(new Store.Span(6, 10), s.store.span(0, 7));
        assertEquals(11, s.store.head(0, Batches.streamKey("s")).version());
    }

    @Test
    void theAnchorKeepsTheLastReleaseOutFromBeforeTheFirstBaseOrFenceIsWritten() throws IOException {
        for (boolean fence : new boolean[]{false, true}) {
            logs.get(0).clear();
            SteppedStore s = new SteppedStore(1);
            s.store.save(0, Batches.hardState(0, 1, 1));
            IntStream.range(0, 10).forEach(_ -> append(s, 0));
            s.tick(2);
            assertEquals(List.of(2, 2), anchorFormats(s));
            if (fence) {
                s.store.save(0, Batches.hardState(0, 1, 1).withFence(1));
            } else {
                s.store.rebase(base(0, 5, 5));
            }
            s.store.flush();
            SteppedStore.step(s.writer);
            s.losePowerAndStart();
            assertTrue(anchorFormats(s).contains(3));
            for (int i = 0; i < 2; i++) {
                append(s, 1);
                s.tick(1);
            }
            assertEquals(List.of(3, 3), anchorFormats(s));
            logs.get(1).clear();
        }
    }

    private static List<Integer> anchorFormats(SteppedStore s) throws IOException {
        Disk disk = s.disk.copy().mount();
        ByteBuffer anchor = ByteBuffer.wrap(disk.readPart("anchor", 0, 2 * disk.blockBytes()));
        return List.of(anchor.getInt(8), anchor.getInt(disk.blockBytes() + 8));
    }

    private SteppedStore trimmedStore() throws IOException {
        SteppedStore s = new SteppedStore(1);
        s.store.save(0, Batches.hardState(0, 1, 1));
        IntStream.range(0, 200).forEach(_ -> append(s, 0));
        trim(s, 0, 150);
        s.tick(5);
        markDurable();
        assertEquals(-1, s.files("log-").stream()
                .mapToInt(name -> SteppedStore.indexOf(s.disk.contents(name), SteppedStore.payload(logs.get(0).get(9))))
                .max().orElseThrow());
        return s;
    }

    private static void damageBase(SteppedStore s) {
        byte[] mark = Objects.requireNonNull(s.store.trims().base(0)).certificate().statement().base().toBytes();
        for (String name : s.files("log-")) {
            int at = SteppedStore.indexOf(s.disk.contents(name), mark);
            if (at >= 0) {
                s.disk.flipBit(name, at, 1);
            }
        }
    }

    private SealedBatch next(int shard) {
        List<SealedBatch> log = logs.get(shard);
        log.add(log.isEmpty()
                ? Batches.control(shard, 1, Batches.origin(shard))
                : batches.next(shard, log.getLast().end(), 200));
        return log.getLast();
    }

    /** Whatever the store says is gone must be in no file, after any step and any crash. */
    @ParameterizedTest
    @MethodSource("dev.hawser.storage.CrashModelTest#seeds")
    void aWipeLeavesNoDeadEntryAndSaysSoOnlyThen(long seed) throws IOException {
        random = new SplittableRandom(seed);
        SteppedStore s = new SteppedStore(seed);
        List<SealedBatch> written = new ArrayList<>();
        for (int round = 0; round < 12; round++) {
            for (int i = random.nextInt(60); i > 0; i--) {
                appendOverAnother(s, random.nextInt(SHARDS), written);
            }
            int shard = random.nextInt(SHARDS);
            if (random.nextInt(4) == 0) {
                s.store.drop(shard);
                logs.get(shard).clear();
            } else {
                trim(s, shard, logs.get(shard).size() - random.nextInt(3));
            }
            long through = logs.get(shard).isEmpty() ? 1000 : s.store.trims().trimmed(shard);
            s.tick(2);
            markDurable();
            s.disk.killAfter(random.nextInt(100));
            s.store.wipe(Set.of(shard));
            s.tick(random.nextInt(3));
            s.disk.clearFaults();
            checkGone(s, written);
            s.disk.powerLoss();
            if (random.nextInt(3) == 0) {
                s.disk.delete(Manifest.FILE);
            }
            s.start();
            checkGone(s, written);
            check(s);
            if (random.nextBoolean()) {
                s.store.wipe(Set.of(shard));
                s.tick(3);
                assertTrue(s.store.trims().goneThrough(shard) >= through);
                s.losePowerAndStart();
                assertTrue(s.store.trims().goneThrough(shard) >= through);
                assertEquals(List.of(), s.store.mend(SHARDS));
                checkGone(s, written);
                check(s);
            }
        }
    }

    @Test
    void aFeedByTimeFindsWhatAWipeKeepsOfASpan() throws IOException {
        SteppedStore s = new SteppedStore(1);
        List<SealedBatch> written = new ArrayList<>();
        while (logs.getFirst().size() < 8) {
            appendOverAnother(s, 0, written);
        }
        trim(s, 0, 5);
        s.tick(2);
        s.store.wipe(Set.of(0));
        s.tick(3);
        assertEquals(5, s.store.trims().goneThrough(0));
        checkGone(s, written);
        for (SealedBatch kept : logs.getFirst().subList(5, 8)) {
            long occurred = occurredMillis(kept);
            assertTrue(s.store.skipTo(0, new Sought(Batches.TENANT, occurred, occurred), 6) <= kept.firstIndex());
        }
    }

    /** An earlier release's wipe left the index as it was, and its snapshot ends a byte sooner. */
    @Test
    void anEarlierReleasesWipeIsMadeAgain() throws IOException {
        SteppedStore s = new SteppedStore(1);
        appendOverAnother(s, 0, new ArrayList<>());
        trim(s, 0, 2);
        s.tick(2);
        s.store.wipe(Set.of(0));
        s.tick(3);
        s.disk.kill();
        byte[] saved = s.disk.contents(Manifest.FILE);
        int length = saved.length - Long.BYTES - 1;
        WholeFiles.replace(s.disk.mount(), Manifest.FILE, ByteBuffer.allocate(length + Long.BYTES).put(saved, 0, length)
                .putLong(Checksums.crc(ByteBuffer.wrap(saved), 0, length)).array());
        List<String> index = s.files("index-");
        s.start();
        assertEquals(index, s.files("index-"));
        assertEquals(0, s.store.trims().goneThrough(0));
        s.store.wipe(Set.of(0));
        s.tick(3);
        assertEquals(2, s.store.trims().goneThrough(0));
    }

    private static long occurredMillis(SealedBatch batch) {
        return Objects.requireNonNull(batch.first().events().getFirst().event().occurredAt()).toEpochMilli();
    }

    /** Some entries take the place of one that never commits. */
    private void appendOverAnother(SteppedStore s, int shard, List<SealedBatch> written) {
        List<SealedBatch> log = logs.get(shard);
        if (log.isEmpty()) {
            append(s, shard);
        }
        do {
            written.add(batches.nextWithOwnTime(shard, log.getLast().end()));
            s.store.append(written.getLast());
        } while (random.nextInt(10) == 0);
        log.add(written.getLast());
        s.store.commit(shard, log.size());
    }

    private static void checkGone(SteppedStore s, List<SealedBatch> written) {
        String files = s.disk.names().stream()
                .map(name -> new String(s.disk.contents(name), StandardCharsets.ISO_8859_1))
                .collect(Collectors.joining());
        for (SealedBatch batch : written) {
            long occurred = occurredMillis(batch);
            Stream<byte[]> traces = Stream.concat(Stream.of(SteppedStore.payload(batch)),
                    Stream.of(ByteOrder.BIG_ENDIAN, ByteOrder.LITTLE_ENDIAN)
                            .map(order -> ByteBuffer.allocate(Long.BYTES).order(order).putLong(occurred).array()));
            assertFalse(batch.firstIndex() <= s.store.trims().goneThrough(batch.shard())
                    && traces.anyMatch(trace -> files.contains(new String(trace, StandardCharsets.ISO_8859_1))),
                    "entry " + batch.firstIndex() + " of shard " + batch.shard());
        }
    }

    private void append(SteppedStore s, int shard) {
        s.store.append(next(shard));
        s.store.commit(shard, logs.get(shard).size());
    }

    private void trim(SteppedStore s, int shard, int through) {
        if (through > s.store.trims().trimmed(shard)) {
            s.store.rebase(base(shard, random.nextInt(through, logs.get(shard).size() + 1), through));
        }
    }

    private void renewBase(SteppedStore s, int shard) {
        StoredBase last = s.store.trims().base(shard);
        if (last != null && last.base().end().index() < logs.get(shard).size()) {
            s.store.rebase(base(shard, logs.get(shard).size(), (int) last.trimmed().index()));
        }
    }

    private void startFromABase(SteppedStore s, int shard) {
        IntStream.rangeClosed(0, random.nextInt(30)).forEach(_ -> next(shard));
        s.store.rebase(base(shard, logs.get(shard).size(), logs.get(shard).size()));
    }

    private StoredBase base(int shard, int end, int through) {
        List<SealedBatch> log = logs.get(shard);
        SealedBatch last = log.get(end - 1);
        Base base = new Base(shard, Hash.ZERO, 0, 0, last.end(), last.signedHead(), log.getFirst().first(),
                Base.Totals.NONE, List.of(), List.of(), null, Rulings.NONE);
        return new StoredBase(
                new ArchiveCertificate(new ArchiveStatement(shard, 0, Hash.ZERO, last.end(), base.digest()), List.of()),
                base, log.get(through - 1).end());
    }

    private void markDurable() {
        Arrays.setAll(durable, shard -> logs.get(shard).size());
    }

    /** Also cuts the model back to what the store has kept. */
    private void check(SteppedStore s) {
        for (int shard = 0; shard < SHARDS; shard++) {
            List<SealedBatch> log = logs.get(shard);
            int trimmed = (int) s.store.trims().trimmed(shard);
            int last = trimmed;
            for (; s.store.slot(shard, last + 1) != null; last++) {
                assertEquals(log.get(last).end(), Objects.requireNonNull(s.store.run(shard, last + 1)).end());
            }
            assertTrue(last >= durable[shard], "shard " + shard + " ends at " + last + ", not " + durable[shard]);
            log.subList(last, log.size()).clear();
            s.store.commit(shard, last);
            assertNull(s.store.slot(shard, trimmed));
            assertEquals(0, s.store.findVersion(shard, Batches.streamKey("s"), trimmed));
            assertEquals(last > Math.max(1, trimmed) ? last : 0, s.store.head(shard, Batches.streamKey("s")).version());
            StoredBase base = s.store.trims().base(shard);
            assertEquals(trimmed, base == null ? 0 : base.trimmed().index());
            SavedReplica saved = s.recovered.get(shard);
            if (saved != null && saved.committed().index() > 0) {
                assertEquals(log.getFirst().end(), saved.controls().getFirst().position());
                assertNotNull(saved.tip());
            }
        }
    }
}
