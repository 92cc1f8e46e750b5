package dev.hawser.storage;

import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SavedReplica;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.storage.impl.LogStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** A store on a simulated disk, whose tasks run only when the test says so. */
final class SteppedStore {
    static final int SHARD_COUNT = 8;

    final SimulatedDisk disk;
    final Queue<Runnable> writer = new ArrayDeque<>();
    final Queue<Runnable> background = new ArrayDeque<>();
    StoreSettings settings = StoreSettings.TINY;
    boolean sealsAreReal = true;
    Store store;
    Map<Integer, SavedReplica> recovered;

    SteppedStore(long seed) throws IOException {
        disk = new SimulatedDisk(seed);
        start();
    }

    /** Kills the store if it is running, and opens another. */
    void start() throws IOException {
        writer.clear();
        background.clear();
        store = LogStore.open(disk.mount(), Batches.CLUSTER, 1, settings,
                new StoreHost(writer::add, background::add, () -> {}, sealsAreReal));
        recovered = store.takeRecovered();
    }

    void losePowerAndStart() throws IOException {
        disk.powerLoss();
        start();
    }

    static void step(Queue<Runnable> tasks) {
        if (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    /** Flushes, and runs tasks until there are none. */
    void settle() {
        store.flush();
        while (!writer.isEmpty() || !background.isEmpty()) {
            step(writer);
            step(background);
        }
    }

    void tick(int times) {
        for (int i = 0; i < times; i++) {
            store.tick();
            store.mend(SHARD_COUNT);
            settle();
        }
    }

    List<String> files(String prefix) {
        return disk.names().stream().filter(name -> name.startsWith(prefix)).toList();
    }

    /** Flips a bit in the stored payload of a run's first event. */
    void damage(SealedBatch batch) {
        byte[] payload = payload(batch);
        for (String name : files("log-")) {
            int at = indexOf(disk.contents(name), payload);
            if (at >= 0) {
                disk.flipBit(name, at + payload.length / 2, 3);
                return;
            }
        }
        throw new AssertionError("the run is not on the disk");
    }

    static byte[] payload(SealedBatch batch) {
        return ((EventBatch) batch.first().body()).unsequenced().events().getFirst().data();
    }

    static int indexOf(byte[] bytes, byte[] part) {
        return new String(bytes, StandardCharsets.ISO_8859_1).indexOf(new String(part, StandardCharsets.ISO_8859_1));
    }
}
