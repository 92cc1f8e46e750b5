package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.catalog.Manifest;
import dev.hawser.storage.disk.SimulatedDisk;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever happens to a stopped node's files, it loses nothing in silence, and goes on once its peers refill it. */
class RotModelTest {
    @ParameterizedTest
    @MethodSource("dev.hawser.storage.CrashModelTest#seeds")
    void damageIsEitherRepairedOrAdmitted(long seed) throws IOException {
        Workload work = new Workload(seed);
        SteppedStore node = work.node;
        for (int round = 0; round < 6; round++) {
            work.run(500);
            node.tick(work.random.nextInt(3));
            node.store.close();
            boolean indexIsHarmed = false;
            for (int faults = work.random.nextInt(1, 4); faults > 0; faults--) {
                indexIsHarmed |= harm(node.disk, work.random).startsWith("index-");
            }
            startAndRefill(work);
            work.checkHealthy();
            node.store.close();
            // Rot that no lookup has met would fail the store in the next round, and with it that round's writes.
            if (work.random.nextBoolean() || indexIsHarmed) {
                node.disk.delete(Manifest.FILE);
            }
            startAndRefill(work);
        }
    }

    /** Returns the name of the file. */
    private static String harm(SimulatedDisk disk, SplittableRandom random) {
        String name = disk.names().get(random.nextInt(disk.names().size()));
        switch (random.nextInt(8)) {
            case 0 -> disk.delete(name);
            case 1 -> disk.truncate(name, random.nextInt(disk.contents(name).length + 1));
            default -> name = Objects.requireNonNullElse(disk.flipRandomBit(), "");
        }
        return name;
    }

    static void startAndRefill(Workload work) throws IOException {
        SteppedStore node = work.node;
        node.start();
        boolean admitsLoss = node.recovered.values().stream().allMatch(saved -> saved.hardState().lostData());
        assertTrue(admitsLoss || work.model.describes(node.recovered, work.model.directoryRecords().size()),
                "a loss went unnoticed");
        while (!refill(work)) {
            node.settle();
            node.start();
            // The failure may have cut the refill short, leaving some replicas whole and the rest still marked.
            node.recovered.forEach((number, saved) -> assertTrue(saved.hardState().lostData()
                    || (saved.hardState().equals(work.model.shard(number).hardState())
                            && Model.last(saved).equals(work.model.shard(number).last())),
                    "a loss went unnoticed"));
        }
    }

    /** Plays the peers. Returns false if the store has found its index damaged and needs a restart. */
    private static boolean refill(Workload work) {
        SteppedStore node = work.node;
        node.recovered.keySet().stream().filter(shard -> !work.model.shards().containsKey(shard))
                .forEach(node.store::drop);
        work.model.shards().values().forEach(shard -> refill(node.store, shard, node.recovered.get(shard.number())));
        List<byte[]> directoryRecords = work.model.directoryRecords();
        directoryRecords.subList(node.store.directoryRecordCount(), directoryRecords.size())
                .forEach(node.store::addDirectoryRecord);
        node.settle();
        try {
            work.model.shards().values().forEach(shard -> shard.batches().forEach(batch -> repair(node.store, batch)));
            work.model.check(node.store);
        } catch (DamagedException e) {
            assertEquals(0, e.index());
        }
        return node.store.health() == Store.Health.OK;
    }

    private static void refill(Store store, Model.Shard shard, SavedReplica saved) {
        Set<LogPosition> known = new HashSet<>(List.of(Batches.origin(shard.number())));
        shard.batches().forEach(batch -> known.add(batch.last().position()));
        long held = 0;
        if (saved != null && known.contains(Model.last(saved))) {
            held = Model.last(saved).index();
        } else if (saved != null) {
            store.drop(shard.number()); // A lost record has brought back replaced runs, or a dropped replica.
        }
        for (SealedBatch batch : shard.batches()) {
            if (batch.first().index() > held) {
                store.append(batch);
            }
        }
        store.commit(shard.number(), shard.committed());
        store.save(shard.number(), shard.hardState());
    }

    private static void repair(Store store, SealedBatch batch) {
        try {
            assertArrayEquals(Batches.bytes(batch), Batches.bytes(store.run(batch.shard(), batch.first().index())));
        } catch (DamagedException e) {
            assertTrue(store.repair(batch));
        }
    }
}
