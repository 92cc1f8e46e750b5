package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.storage.impl.LogStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Lookups on other threads apply queued writes themselves, in a race with the log's writer that no simulation has. */
@Timeout(120)
class RacingStoreTest {
    private static final int SHARDS = 7;
    private static final Id128 STREAM = Batches.streamKey("s");

    /** One shard as its writer knows it. Each entry is one event, so versions are indexes. */
    private static final class Shard {
        final List<SealedBatch> committed = new CopyOnWriteArrayList<>();
        final List<SealedBatch> tail = new ArrayList<>();
        long term = 1;
    }

    private final List<Shard> shards = IntStream.range(0, SHARDS).mapToObj(_ -> new Shard()).toList();
    private final Semaphore progress = new Semaphore(0);
    private final Batches batches = new Batches(1);
    private volatile boolean writing = true;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void lookupsSeeEachCommitAtOnceAndAPowerCutKeepsWhatWasSynced(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        SimulatedDisk disk = new SimulatedDisk(seed);
        try (ExecutorService pool = Executors.newFixedThreadPool(2)) {
            StoreHost host = new StoreHost(pool, pool, progress::release);
            try (Store store = LogStore.open(disk.mount(), Batches.CLUSTER, 1, StoreSettings.TINY, host)) {
                List<CompletableFuture<Void>> readers = Stream.generate(random::split).limit(3)
                        .map(own -> CompletableFuture
                                .runAsync(() -> read(store, own), task -> Thread.ofPlatform().start(task)))
                        .toList();
                try {
                    write(store, random);
                } finally {
                    writing = false;
                }
                readers.forEach(CompletableFuture::join);
                sync(store);
                disk.powerLoss();
            }
            try (Store store = LogStore.open(disk.mount(), Batches.CLUSTER, 1, StoreSettings.TINY, host)) {
                assertRecovered(store);
            }
        }
    }

    private void write(Store store, SplittableRandom random) {
        for (int step = 0; step < 3000; step++) {
            int id = random.nextInt(SHARDS);
            Shard shard = shards.get(id);
            int roll = random.nextInt(200);
            if (roll < 100) {
                append(store, id, 1 + random.nextInt(3));
            } else if (roll < 170 && !shard.tail.isEmpty()) {
                List<SealedBatch> done = shard.tail.subList(0, 1 + random.nextInt(shard.tail.size()));
                store.commit(id, done.getLast().last().index());
                shard.committed.addAll(done);
                done.clear();
            } else if (roll < 180) {
                shard.tail.subList(random.nextInt(shard.tail.size() + 1), shard.tail.size()).clear();
                store.save(id, Batches.hardState(id, ++shard.term, 1));
                append(store, id, 1);
            } else if (roll < 186) {
                // A replica that comes and goes leaves dead space, so segments are packed under the readers.
                store.append(batches.next(SHARDS, Batches.origin(SHARDS), 12_000));
                store.drop(SHARDS);
            } else if (roll < 196) {
                store.flush();
            } else if (roll < 199) {
                store.tick();
            } else {
                sync(store);
            }
        }
    }

    private void append(Store store, int id, int entries) {
        Shard shard = shards.get(id);
        List<SealedBatch> before = shard.tail.isEmpty() ? shard.committed : shard.tail;
        LogPosition last = before.isEmpty() ? Batches.origin(id) : before.getLast().last().position();
        shard.tail.add(Batches.of(id, shard.term, last,
                IntStream.rangeClosed(1, entries).mapToObj(n -> batches.eventBatch("s", last.index() + n, 1, 40))
                        .toList()));
        store.append(shard.tail.getLast());
    }

    private void sync(Store store) {
        for (long ticket = store.flush(); store.synced() < ticket;) {
            assertEquals("", store.trouble());
            progress.acquireUninterruptibly();
        }
    }

    private void read(Store store, SplittableRandom random) {
        while (writing) {
            int id = random.nextInt(SHARDS);
            List<SealedBatch> committed = shards.get(id).committed;
            int count = committed.size();
            if (count > 0) {
                assertCommitted(store, committed.get(random.nextBoolean() ? count - 1 : random.nextInt(count)));
            }
        }
    }

    private static void assertCommitted(Store store, SealedBatch batch) {
        int id = batch.shard();
        Entry entry = batch.last();
        assertEquals(entry.index(),
                store.findEvent(id, ((EventBatch) entry.body()).unsequenced().eventKeys().getFirst()));
        assertTrue(store.head(id, STREAM).version() >= entry.index());
        assertEquals(entry.index(), store.findVersion(id, STREAM, entry.index()));
        assertEquals(entry.position(), store.entry(id, entry.index()).position());
        assertEquals(entry.position(), store.run(id, entry.index()).last().position());
    }

    private void assertRecovered(Store store) {
        Map<Integer, SavedReplica> saved = store.takeRecovered();
        assertEquals(SHARDS, saved.size());
        for (int id = 0; id < SHARDS; id++) {
            Shard shard = shards.get(id);
            long commit = shard.committed.getLast().last().index();
            assertTrue(saved.get(id).committed().index() <= commit);
            store.commit(id, commit);
            shard.committed.forEach(batch -> assertCommitted(store, batch));
            for (SealedBatch batch : shard.tail) {
                assertEquals(batch.last().position(), store.slot(id, batch.last().index()).position());
            }
        }
    }
}
