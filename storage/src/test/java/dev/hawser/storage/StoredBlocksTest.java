package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.storage.catalog.Manifest;
import dev.hawser.storage.recovery.FolderScan;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An entry that is stored from a block depends on another record, which holds the block's seal. */
class StoredBlocksTest {
    private final Batches batches = new Batches(1);
    private final List<List<SealedBatch>> logs = List.of(new ArrayList<>(), new ArrayList<>());
    private SteppedStore node;

    @BeforeEach
    void start() throws IOException {
        node = new SteppedStore(1);
        node.store.save(0, HardState.FOUNDING);
        node.store.save(1, HardState.FOUNDING);
    }

    /** Stores one block, whose entries go round these shards, and commits it. */
    private Batches.InBlock append(int size, int... shards) {
        List<Entry> entries = new ArrayList<>();
        for (int i = 0; i < size; i++) {
            int shard = shards[i % shards.length];
            List<SealedBatch> log = logs.get(shard);
            log.add(batches.next(shard, log.isEmpty() ? Batches.origin(shard) : log.getLast().last().position(), 300));
            entries.add(log.getLast().first());
        }
        Batches.InBlock block = Batches.block(entries);
        for (int i = 0; i < size; i++) {
            block.append(node.store, i);
            logs.get(entries.get(i).shard()).set((int) entries.get(i).index() - 1, block.batches().get(i));
        }
        IntStream.of(shards).forEach(shard -> node.store.commit(shard, logs.get(shard).size()));
        node.settle();
        return block;
    }

    /** Enough that a start no longer reads what came before. */
    private void moveOn() {
        IntStream.range(0, 20).forEach(_ -> append(10, 0, 1));
    }

    private void damageSeal(Batches.InBlock block) {
        byte[] leaves = block.block().hash(1).write(block.block().hash(0).write(new WireWriter())).toBytes();
        String file = node.files("log-").stream()
                .filter(name -> SteppedStore.indexOf(node.disk.contents(name), leaves) >= 0).findFirst().orElseThrow();
        node.disk.flipBit(file, SteppedStore.indexOf(node.disk.contents(file), leaves), 0);
    }

    private void assertReadsBack(int... shards) {
        IntStream.of(shards).forEach(shard -> logs.get(shard).forEach(batch -> assertArrayEquals(Batches.bytes(batch),
                Batches.bytes(node.store.run(shard, batch.first().index())))));
    }

    private void rebuild() throws IOException {
        node.disk.delete(Manifest.FILE);
        node.losePowerAndStart();
    }

    private boolean admitsLoss() {
        return node.recovered.values().stream().allMatch(saved -> saved.hardState().lostData());
    }

    @Test
    void aBlockThatSpansSegmentsAndManifestsComesBackWithItsSeals() throws IOException {
        append(300, 0, 1);
        assertTrue(node.files("log-").size() > 3);
        assertEquals(List.of(Manifest.FILE), node.files(Manifest.FILE));
        node.losePowerAndStart();
        assertReadsBack(0, 1);
        assertEquals(logs.get(1).getLast().seal().path(), node.recovered.get(1).tip().seal().path());
        rebuild();
        assertFalse(admitsLoss());
        assertReadsBack(0, 1);
    }

    @Test
    void aDamagedSealBeforeTheManifestIsAdmittedIfTheLastEntryNeedsIt() throws IOException {
        append(4, 0, 1);
        damageSeal(append(300, 0, 1));
        node.losePowerAndStart();
        assertTrue(admitsLoss());
        assertEquals(2, Model.last(node.recovered.get(0)).index());
    }

    @Test
    void aRepairOfADamagedEntryLastsAndLeavesItsNeighboursAlone() throws IOException {
        SealedBatch victim = append(6, 0, 1).batches().get(2);
        moveOn();
        node.damage(victim);
        node.losePowerAndStart();
        assertThrows(DamagedException.class, () -> node.store.run(0, 2));
        assertReadsBack(1);

        assertTrue(node.store.repair(victim));
        node.settle();
        rebuild();
        assertFalse(admitsLoss());
        assertReadsBack(0, 1);
        assertEquals(List.of(), FolderScan.of(node.disk.mount()).damage());
    }

    @Test
    void theScrubNamesEveryEntryOfADamagedSealUntilItIsRepairedAndTheRepairsLast() throws IOException {
        Batches.InBlock block = append(6, 0, 1);
        moveOn();
        damageSeal(block);
        node.losePowerAndStart();
        assertNotNull(node.store.entry(0, 1), "its events can still be read");
        assertThrows(DamagedException.class, () -> node.store.run(0, 1));
        assertFalse(FolderScan.of(node.disk.copy().mount()).damage().isEmpty());

        node.tick(5);
        Set<String> named = new HashSet<>();
        for (DamagedException damage; (damage = node.store.pollDamage()) != null;) {
            named.add(damage.shard() + "/" + damage.index());
        }
        assertEquals(Set.of("0/1", "0/2", "0/3", "1/1", "1/2", "1/3"), named);
        block.batches().forEach(batch -> assertTrue(node.store.repair(batch)));
        node.tick(40);
        assertNull(node.store.pollDamage());
        rebuild();
        assertReadsBack(0, 1);
    }

    @Test
    void aRepairOutlastsTheCompactionOfItsSegmentWhenTheDamagedSealIsInAnother() throws IOException {
        Batches.InBlock block = append(120, 1, 1, 1, 0);
        moveOn();
        damageSeal(block);
        node.losePowerAndStart();
        logs.get(0).subList(0, 30).forEach(batch -> assertTrue(node.store.repair(batch)));
        node.store.drop(1);
        node.tick(20);
        assertTrue(node.files("patch-").size() < 30, "compaction has taken patches in");
        node.losePowerAndStart();
        assertReadsBack(0);
    }

    @Test
    void compactionKeepsTheSealsThatLiveEntriesNeedAndNoOthers() throws IOException {
        List<Batches.InBlock> dead = new ArrayList<>();
        for (int round = 0; round < 10; round++) {
            append(6, 1, 1, 0);
            Stream.generate(() -> append(2, 1)).limit(10).forEach(dead::add);
        }
        moveOn();
        node.store.drop(1);
        node.tick(20);

        WireWriter stored = new WireWriter();
        node.files("log-").forEach(name -> stored.raw(node.disk.contents(name)));
        long kept = dead.stream().filter(block -> SteppedStore.indexOf(stored.toBytes(),
                block.block().hash(0).write(new WireWriter()).toBytes()) >= 0).count();
        assertTrue(kept <= node.files("log-").size(), kept + " are kept, where a segment needs only its last");
        rebuild();
        assertFalse(admitsLoss());
        assertReadsBack(0);
    }
}
