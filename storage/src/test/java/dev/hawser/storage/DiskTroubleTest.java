package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.storage.catalog.Manifest;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.disk.SimulatedDisk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.DeflaterInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DiskTroubleTest {
    private final Batches batches = new Batches(1);
    private final Map<Integer, LogPosition> last = new HashMap<>();
    private SteppedStore node;

    @BeforeEach
    void start() throws IOException {
        node = new SteppedStore(1);
    }

    @Test
    void aDiskThatCanMakeNoFileIsFullAndStillTakesSmallRecords() {
        appendAndCommit(0);
        node.tick(1);
        node.disk.setMostFiles(node.disk.names().size());
        for (int entry = 0; entry < 100 && node.store.health() == Store.Health.OK; entry++) {
            appendAndCommit(0);
            node.settle();
        }
        for (int term = 1; term <= 5; term++) {
            node.tick(1);
            assertEquals(Store.Health.FULL, node.store.health());
            node.store.save(0, Batches.hardState(0, term, 1));
            long ticket = node.store.flush();
            node.settle();
            assertTrue(node.store.synced() >= ticket, "the vote of term " + term + " is not stored");
        }
        node.disk.setMostFiles(Integer.MAX_VALUE);
        node.tick(2);
        assertEquals(Store.Health.OK, node.store.health());
    }

    @Test
    void aLackOfOpenFilesIsNoFailureOfTheDisk() {
        DiskState state = new DiskState(node.disk.mount(), 0, () -> {});
        state.fail(new FileSystemException("anchor", null, "Too many open files"));
        assertTrue(state.needsReopening());
    }

    /** The store is closed before it is opened again, and that syncs its log. */
    @Test
    void aSyncThatFailsAfterAnotherFaultForbidsTheReopening() {
        DiskState state = new DiskState(node.disk.mount(), 0, () -> {});
        state.failUntilReopened("the index is damaged");
        state.fail(new IOException("Input/output error"));
        state.failUntilReopened("the index is damaged");
        assertFalse(state.needsReopening());
        assertTrue(state.trouble().contains("Input/output error"), state.trouble());
    }

    private void append(int shard) {
        SealedBatch batch = batches.next(shard, last.getOrDefault(shard, Batches.origin(shard)), 600);
        node.store.append(batch);
        last.put(shard, batch.last().position());
    }

    private void appendAndCommit(int shard) {
        append(shard);
        node.store.commit(shard, last.get(shard).index());
        node.settle();
    }

    private boolean isDurable(long ticket) {
        node.settle();
        return node.store.synced() >= ticket;
    }

    @Test
    void aTicketIsReachedOnlyByItsOwnSyncEvenAfterATruncation() throws IOException {
        appendAndCommit(0);
        LogPosition kept = last.get(0);
        append(0);
        long first = node.store.flush();
        SteppedStore.step(node.writer);
        assertTrue(node.store.synced() < first, "written is not synced");

        node.store.append(Batches.of(0, 2, kept, List.of(batches.eventBatch("s", 2, 1, 10))));
        long second = node.store.flush();
        SteppedStore.step(node.writer);
        assertTrue(first <= node.store.synced() && node.store.synced() < second);
        assertTrue(node.store.backlogBytes() > 0);
        node.losePowerAndStart();
        assertEquals(last.get(0), Model.last(node.recovered.get(0)));
    }

    @Test
    void lookupsSeeWritesThatTheWriterHasNotReached() {
        appendAndCommit(0);
        append(1);
        append(0);
        LogPosition second = last.get(0);
        append(0);
        node.store.commit(0, 2);
        assertEquals(new Store.Head(2, 2), node.store.head(0, Batches.streamKey("s")));
        assertEquals(last.get(1), node.store.entry(1, 1).position());

        SealedBatch replacement = Batches.of(0, 2, second, List.of(batches.eventBatch("s", 3, 2, 10)));
        node.store.append(replacement);
        node.store.commit(0, 3);
        assertEquals(new Store.Head(4, 3), node.store.head(0, Batches.streamKey("s")));
        assertEquals(replacement.last().position(), node.store.slot(0, 3).position());
    }

    @Test
    void aFailedSyncIsNeverRetried() {
        appendAndCommit(0);
        long before = node.store.synced();
        node.disk.failNextSync();
        node.store.save(0, Batches.hardState(0, 2, 1));
        node.tick(3);
        assertEquals(before, node.store.synced());
        assertEquals(Store.Health.FAILED, node.store.health());
        assertTrue(node.store.trouble().contains("Input/output error"), node.store.trouble());
        assertFalse(node.store.needsReopening());
    }

    @Test
    void norIsThatOfKeptHeads() {
        node.disk.failNextSync();
        assertThrows(IOException.class, () -> node.store.trims().keep(0, new ObjectId(1, 1), new byte[10]));
        assertEquals(Store.Health.FAILED, node.store.health());
        assertFalse(node.store.needsReopening());
    }

    @Test
    void aFillingDiskIsReportedWhileSmallRecordsStillFit() {
        node.disk.setCapacity(100_000);
        while (node.store.health() == Store.Health.OK) {
            appendAndCommit(0);
        }
        assertEquals(Store.Health.FULL, node.store.health());
        assertTrue(node.store.trouble().contains("is full"), node.store.trouble());
        node.store.save(0, Batches.hardState(0, 2, 1));
        assertTrue(isDurable(node.store.flush()));

        node.disk.setCapacity(Long.MAX_VALUE);
        node.tick(1);
        assertEquals(Store.Health.OK, node.store.health());
    }

    @Test
    void theBallastLetsAVoteThroughWhenSomethingElseFillsTheDisk() throws IOException {
        appendAndCommit(0);
        node.disk.setCapacity(node.disk.usedBytes());
        node.start();
        node.store.save(0, Batches.hardState(0, 2, 1));
        assertTrue(isDurable(node.store.flush()));
        assertEquals(Store.Health.FULL, node.store.health());
    }

    @Test
    void theBallastCannotBeCompressedAway() throws IOException {
        byte[] ballast = node.disk.contents("reserve");
        byte[] compacted = new DeflaterInputStream(new ByteArrayInputStream(ballast)).readAllBytes();
        assertTrue(compacted.length >= ballast.length, compacted.length + " of " + ballast.length);
    }

    @Test
    void aNeighbourThatTakesAllFreeSpaceDoesNotGetTheWholeBallast() {
        appendAndCommit(0);
        for (int term = 2; term <= 6; term++) {
            node.disk.setCapacity(node.disk.usedBytes());
            node.store.save(0, Batches.hardState(0, term, 1));
            assertTrue(isDurable(node.store.flush()), "the vote of term " + term);
        }
    }

    @Test
    void whatTheLastReserveHasGivenUpIsNotForOtherWrites() throws IOException {
        appendAndCommit(0);
        int whole = node.disk.contents("last-reserve").length;
        node.disk.setCapacity(node.disk.usedBytes());
        for (int second = 0; second < 30; second++) {
            assertThrows(Disk.FullException.class,
                    () -> node.store.trims().keep(0, new ObjectId(1, 1), new byte[4 * whole]));
            node.tick(1);
        }
        assertEquals(0, node.disk.contents("last-reserve").length);
        assertTrue(node.store.spareBytes() < whole, node.store.spareBytes() + " spare");

        int term = 2;
        do {
            node.store.save(0, Batches.hardState(0, term++, 1));
        } while (isDurable(node.store.flush()));
        node.store.trims().keep(0, new ObjectId(1, 1), new byte[whole * 3 / 4]);
    }

    @Test
    void aStoreRebuildsItsIndexOnAFullDiskAndWritesAgainWhenSpaceReturns() throws IOException {
        IntStream.range(0, 100).forEach(_ -> appendAndCommit(0));
        node.disk.delete(Manifest.FILE);
        node.disk.setCapacity(0);
        node.losePowerAndStart();
        assertEquals(Store.Health.FULL, node.store.health());
        assertNotNull(node.store.entry(0, 1));
        node.store.save(0, Batches.hardState(0, 2, 1));
        long ticket = node.store.flush();
        node.tick(2);
        assertTrue(node.store.synced() < ticket);

        node.disk.setCapacity(Long.MAX_VALUE);
        node.tick(1);
        assertTrue(isDurable(ticket));
        assertEquals(Store.Health.OK, node.store.health());
        assertEquals(0, node.store.backlogBytes());
        node.losePowerAndStart();
        assertEquals(Batches.hardState(0, 2, 1), node.recovered.get(0).hardState());
    }

    @Test
    void aDroppedShardsSpaceComesBackAndItsRecordsDoNot() throws IOException {
        for (int i = 0; i < 400; i++) {
            appendAndCommit(i % 8 == 0 ? 0 : 1);
        }
        node.store.save(0, HardState.FOUNDING);
        long before = logBytes();
        node.store.drop(1);
        last.remove(1);
        appendAndCommit(1);
        node.tick(10);
        assertTrue(logBytes() < before / 3, logBytes() + " of " + before);

        for (int start = 0; start < 2; start++) {
            assertEquals(new Store.Head(1, 1), node.store.head(1, Batches.streamKey("s")));
            assertEquals(0, node.store.findVersion(1, Batches.streamKey("s"), 2));
            assertNull(node.store.slot(1, 2));
            IntStream.rangeClosed(1, 50).forEach(index -> assertEquals(index, node.store.entry(0, index).index()));
            node.disk.delete(Manifest.FILE);
            node.losePowerAndStart();
            assertEquals(HardState.FOUNDING, node.recovered.get(0).hardState());
        }
    }

    @Test
    void theScrubNamesTheEntryThatAFlipAnywhereInACompactedSegmentSpoils() throws IOException {
        for (int i = 0; i < 80; i++) {
            appendAndCommit(i % 4 == 0 ? 0 : 1);
        }
        node.store.drop(1);
        node.tick(10);
        String compacted = node.files("log-").getFirst();
        assertTrue(compacted.endsWith(".1"), compacted);
        SimulatedDisk before = node.disk.copy();
        int size = before.contents(compacted).length;
        for (int offset : List.of(20, 400, size - 5, size - 1)) { // the label, a record, an address, an offset
            node.disk.restore(before);
            node.start();
            node.disk.flipBit(compacted, offset, 2);
            node.tick(10);
            DamagedException found = node.store.pollDamage();
            assertThrows(DamagedException.class, () -> {
                node.store.run(found.shard(), found.index());
                node.store.run(found.shard(), found.index() + 1);
            });
        }
    }

    @Test
    void replacedBatchesGiveTheirSpaceBack() {
        IntStream.range(0, 200).forEach(_ -> append(0));
        node.settle();
        long before = logBytes();
        node.store.append(Batches.control(0, 2, Batches.origin(0)));
        node.tick(10);
        assertTrue(logBytes() < before / 3, logBytes() + " of " + before);
    }

    private long logBytes() {
        return node.files("log-").stream().mapToLong(name -> node.disk.contents(name).length).sum();
    }

    @Test
    void anIdleShardsCommitIsRecordedByTicks() throws IOException {
        appendAndCommit(0);
        node.tick(2);
        node.losePowerAndStart();
        assertEquals(last.get(0), node.recovered.get(0).committed());
    }
}
