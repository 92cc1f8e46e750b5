package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.storage.catalog.Manifest;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.storage.recovery.FolderScan;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 has 200 committed entries over many segments and snapshots. Shard 1 has only a promise. */
class DamageTest {
    private static final HardState VOTED = Batches.hardState(0, 3, 2);

    private final Batches batches = new Batches(1);
    private final List<SealedBatch> log = new ArrayList<>();
    private SteppedStore node;

    @BeforeEach
    void fill() throws IOException {
        node = new SteppedStore(1);
        node.store.save(0, VOTED);
        node.store.save(1, HardState.FOUNDING);
        for (int i = 0; i < 200; i++) {
            append(300);
            node.store.commit(0, log.size());
            node.settle();
        }
    }

    private void append(int bytes) {
        log.add(batches.next(0, log.isEmpty() ? Batches.origin(0) : log.getLast().last().position(), bytes));
        node.store.append(log.getLast());
    }

    private SealedBatch batch(int index) {
        return log.get(index - 1);
    }

    private long lastIndex() {
        return Model.last(node.recovered.get(0)).index();
    }

    private void assertLostData() {
        assertTrue(node.recovered.values().stream().allMatch(saved -> saved.hardState().lostData()));
        for (int index = 1; node.recovered.containsKey(0) && index <= lastIndex(); index++) {
            assertEquals(batch(index).last().position(), node.store.entry(0, index).position());
        }
    }

    private void assertIntact() {
        assertEquals(VOTED, node.recovered.get(0).hardState());
        assertEquals(log.size(), lastIndex());
        for (int index = 1; index <= log.size(); index++) {
            assertArrayEquals(Batches.bytes(batch(index)), Batches.bytes(node.store.run(0, index)));
        }
    }

    @Test
    void aTornWriteDropsAllEntriesUnderTheSealAndIsNotDamage() throws IOException {
        SealedBatch torn = Batches.of(0, 1, log.getLast().last().position(),
                List.of(batches.eventBatch("t", 1, 1, 900), batches.eventBatch("t", 2, 1, 900),
                        batches.eventBatch("t", 3, 1, 900)));
        SimulatedDisk before = node.disk.copy();
        Set<Long> outcomes = new TreeSet<>();
        for (int attempt = 0; attempt < 40; attempt++) {
            node.disk.restore(before);
            node.start();
            node.store.save(1, HardState.FOUNDING); // Opens a segment, so that the next write is the run alone.
            node.settle();
            node.store.append(torn);
            node.store.flush();
            SteppedStore.step(node.writer);
            node.losePowerAndStart();
            assertEquals(VOTED, node.recovered.get(0).hardState());
            outcomes.add(lastIndex());
        }
        assertEquals(Set.of(200L, 203L), outcomes);
    }

    @Test
    void aFlippedBitInTheVeryLastWriteIsDamage() throws IOException {
        append(300);
        node.settle();
        node.damage(batch(201));
        node.losePowerAndStart();
        assertLostData();
        assertEquals(200, lastIndex());
        assertEquals(VOTED.withLostData(true), node.recovered.get(0).hardState());
    }

    @Test
    void anUnreadableSnapshotCountsAsNone() throws IOException {
        node.disk.kill();
        node.disk.harm(Manifest.FILE, 0, SimulatedDisk.Harm.UNREADABLE);
        node.start();
        assertEquals(200, lastIndex());
        assertEquals(VOTED, node.recovered.get(0).hardState());
    }

    /** The old damage may be mended by the last rebuild, or still be there. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostDataLastsUntilTheHardStateIsSavedAgainAndOldDamageIsNotCountedTwice(boolean mends) throws IOException {
        node.damage(batch(50));
        node.disk.delete(Manifest.FILE);
        for (int start = 0; start < 3; start++) {
            node.losePowerAndStart();
            assertLostData();
            assertEquals(49, lastIndex());
            if (mends) {
                node.tick(start);
            }
            for (int tick = 0; !mends && tick < start; tick++) {
                node.store.tick();
                node.settle();
            }
        }
        log.subList(49, 200).forEach(node.store::append);
        node.store.save(0, VOTED);
        node.settle();
        node.losePowerAndStart();
        assertIntact();
        assertTrue(node.recovered.get(1).hardState().lostData());

        node.disk.delete(Manifest.FILE);
        node.losePowerAndStart();
        assertIntact();
        assertEquals(mends ? List.of() : List.of(true),
                FolderScan.of(node.disk.copy().mount()).damage().stream().map(FolderScan.Damage::known).toList());

        node.damage(batch(20));
        node.disk.delete(Manifest.FILE);
        node.losePowerAndStart();
        assertLostData();
        assertEquals(19, lastIndex());
    }

    @Test
    void aRecordSalvagedFromBehindADamagedGroupHeaderIsMissedWhenItIsLostLater() throws IOException {
        String segment = node.files("log-").get(3);
        node.disk.flipBit(segment, Disk.SECTOR_BYTES, 0);
        node.disk.delete(Manifest.FILE);
        node.losePowerAndStart();
        assertLostData();
        assertEquals(200, lastIndex());
        node.store.save(0, VOTED);
        node.settle();

        node.disk.flipBit(segment, Disk.SECTOR_BYTES + 200, 0);
        node.disk.delete(Manifest.FILE);
        node.losePowerAndStart();
        assertLostData();
    }

    @Test
    void theLossOfAnySegmentOrOfTheAnchorIsDamage() throws IOException {
        SimulatedDisk before = node.disk.copy();
        for (String name : Stream.concat(node.files("log-").stream(), Stream.of("anchor")).toList()) {
            node.disk.restore(before);
            node.disk.delete(name);
            node.start();
            assertLostData();
            node.losePowerAndStart();
            assertLostData();
        }
    }

    @Test
    void aSegmentCutAtAnyBlockIsDamage() throws IOException {
        SimulatedDisk before = node.disk.copy();
        for (String name : List.of(node.files("log-").get(3), node.files("log-").getLast())) {
            for (int size = 0; size < before.contents(name).length; size += Disk.SECTOR_BYTES) {
                node.disk.restore(before);
                node.disk.truncate(name, size);
                node.start();
                assertLostData();
                assertTrue(lastIndex() > 20, "what came before the cut is kept");
            }
        }
    }

    @Test
    void oldDamageIsFoundByAReadAndByTheScrubAndARepairLasts() throws IOException {
        node.damage(batch(50));
        node.losePowerAndStart();
        assertEquals(50, assertThrows(DamagedException.class, () -> node.store.entry(0, 50)).index());
        assertThrows(DamagedException.class, () -> node.store.run(0, 50));
        assertNotNull(node.store.entry(0, 51));
        assertFalse(FolderScan.of(node.disk.copy().mount()).damage().getFirst().known());
        node.tick(20);
        assertEquals(50, node.store.pollDamage().index());
        assertNull(node.store.pollDamage());

        assertFalse(node.store.repair(batches.next(0, batch(49).last().position(), 300)));
        assertTrue(node.store.repair(batch(50)));
        assertNotNull(node.store.entry(0, 50));
        node.tick(40);
        assertNull(node.store.pollDamage());
        node.disk.delete(Manifest.FILE);
        node.losePowerAndStart();
        assertIntact();
        assertEquals(List.of(), FolderScan.of(node.disk.mount()).damage());
    }

    @Test
    void batchesThatShareASealAreEachRepairedWhenItAndTheirHeadersAreDamaged() throws IOException {
        Seal seal = batch(1).seal();
        for (int i = 0; i < 4; i++) {
            log.add(new SealedBatch(batches.next(0, log.getLast().last().position(), 300).entries(), seal));
            node.store.append(log.getLast());
        }
        node.settle();
        String segment = node.files("log-").getLast();
        String stored = new String(node.disk.contents(segment), StandardCharsets.ISO_8859_1);
        int payloadAt = stored.indexOf(new String(SteppedStore.payload(batch(201)), StandardCharsets.ISO_8859_1));
        String signature = new String(seal.signature(), StandardCharsets.ISO_8859_1);
        int signatureAt = stored.indexOf(signature, payloadAt);
        assertEquals(signatureAt, stored.lastIndexOf(signature), "the signature is stored once");
        for (int i = 0; i < 100; i++) {
            append(300);
            node.store.commit(0, log.size());
            node.settle();
        }
        for (int at = signatureAt; at < signatureAt + 250; at++) {
            node.disk.flipBit(segment, at, 0);
        }

        node.losePowerAndStart();
        for (int index = 201; index <= 204; index++) {
            int damaged = index;
            assertThrows(DamagedException.class, () -> node.store.run(0, damaged));
            assertTrue(node.store.repair(batch(index)));
        }
        node.settle();
        node.disk.delete(Manifest.FILE);
        node.losePowerAndStart();
        assertIntact();
    }

    @Test
    void aLostIndexFileIsRebuiltFromTheLog() throws IOException {
        node.disk.delete(node.files("index-").getFirst());
        node.losePowerAndStart();
        assertIntact();
        assertEquals(new Store.Head(199, 199), node.store.head(0, Batches.streamKey("s")));
    }

    @Test
    void aFlippedBitAnywhereInAnIndexFileIsMendedUnderARunningStore() throws IOException {
        node.tick(3);
        node.start(); // Until its background task runs, it has no copies of the filters.
        String name = node.files("index-").stream()
                .max(Comparator.comparingInt(file -> node.disk.contents(file).length)).orElseThrow();
        byte[] sound = node.disk.contents(name);
        int mended = 0;
        for (int at = 0; at < sound.length; at += 37) {
            node.disk.flipBit(name, at, at % 8);
            assertIndexed();
            if (Arrays.equals(sound, node.disk.contents(name))) {
                mended++;
            } else {
                node.disk.flipBit(name, at, at % 8); // No answer rests on parity or padding.
            }
        }
        assertTrue(mended > sound.length / 37 * 3 / 4, mended + " of " + sound.length / 37);
        assertEquals(Store.Health.OK, node.store.health());
    }

    @Test
    void aMergeMendsItsInputs() {
        node.files("index-").forEach(name -> node.disk.flipBit(name, node.disk.contents(name).length / 3, 0));
        while (log.size() < 450) {
            append(300);
            node.store.commit(0, log.size());
            node.settle();
        }
        assertIndexed();
        assertEquals(Store.Health.OK, node.store.health());
    }

    private void assertIndexed() {
        for (SealedBatch batch : log) {
            Entry entry = batch.first();
            assertEquals(entry.position(), node.store.slot(0, entry.index()).position());
            assertEquals(entry.index(), node.store.findVersion(0, Batches.streamKey("s"), entry.index()));
            assertEquals(entry.index(),
                    node.store.findEvent(0, ((EventBatch) entry.body()).unsequenced().eventKeys().getFirst()));
        }
        assertEquals(log.size(), node.store.head(0, Batches.streamKey("s")).version());
        assertEquals(log.size(), node.store.usage(0, Batches.TENANT, 0, log.size()).events());
        assertEquals(List.of("s"), node.store.streams(0, Batches.TENANT, new byte[0], 2));
    }

    @Test
    void anIndexThatRotsBeyondItsParityFailsTheStoreAndARestartRebuildsIt() throws IOException {
        for (String name : node.files("index-")) {
            node.disk.flipBit(name, 0, 0);
            node.disk.flipBit(name, Disk.SECTOR_BYTES, 1);
        }
        assertEquals(0, assertThrows(DamagedException.class,
                () -> IntStream.rangeClosed(1, 200).forEach(index -> node.store.slot(0, index))).index());
        assertEquals(Store.Health.FAILED, node.store.health());
        assertTrue(node.store.needsReopening(), node.store.trouble());
        node.settle();
        assertEquals(List.of(), node.files(Manifest.FILE));
        node.losePowerAndStart();
        assertIntact();
    }

    @Test
    void aDamagedNoteTakesTheLaterOnesWithIt() throws IOException {
        for (String text : List.of("first note", "second note", "third note")) {
            node.store.addDirectoryRecord(text.getBytes(StandardCharsets.UTF_8));
        }
        node.settle();
        String segment = node.files("log-").getLast();
        node.disk.flipBit(segment,
                SteppedStore.indexOf(node.disk.contents(segment), "second".getBytes(StandardCharsets.UTF_8)), 0);
        node.losePowerAndStart();
        assertEquals(1, node.store.directoryRecordCount());

        node.store.addDirectoryRecord(new byte[]{2});
        node.settle();
        node.losePowerAndStart();
        assertEquals(2, node.store.directoryRecordCount());
        assertArrayEquals(new byte[]{2}, node.store.directoryRecord(1));
    }

    @Test
    void aCommitMarkNeverCommitsTheBatchThatALostOneReplaced() throws IOException {
        append(300);
        node.settle();
        SealedBatch replacement = Batches.of(0, 2, batch(200).last().position(),
                List.of(batches.eventBatch("s", 201, 1, 300)));
        node.store.append(replacement);
        node.store.commit(0, 201);
        node.store.append(batches.next(0, replacement.last().position(), 300));
        node.store.commit(0, 202);
        node.store.close();
        node.damage(replacement);
        node.disk.delete(Manifest.FILE);
        node.start();
        assertLostData();
        assertEquals(200, node.recovered.get(0).committed().index());
    }
}
