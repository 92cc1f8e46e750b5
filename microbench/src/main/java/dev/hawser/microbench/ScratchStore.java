package dev.hawser.microbench;

import dev.hawser.microbench.FakeLeader.SealedBlock;
import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Block;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoreHost;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.FileDisk;
import dev.hawser.storage.impl.LogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** A real store in a temporary folder, which closing deletes. */
final class ScratchStore implements AutoCloseable {
    final Store store;
    private final Path folder = Files.createTempDirectory("hawser-microbench-");
    private final ExecutorService writer = Executors.newSingleThreadExecutor();
    private final ExecutorService background = Executors.newSingleThreadExecutor();

    ScratchStore(Hash cluster, long memoryBytes) throws IOException {
        store = LogStore.open(FileDisk.open(folder), cluster, FakeLeader.NODE, StoreSettings.forMemory(memoryBytes),
                new StoreHost(writer, background, () -> {}));
    }

    /** Does what a node's loop does with a block, and returns the ticket of its sync. */
    long appendAndCommit(SealedBlock sealed) {
        Block block = sealed.block();
        BitSet all = new BitSet();
        all.set(0, block.size());
        store.append(block, all, sealed.seal());
        long ticket = store.flush();
        for (int entry = 0; entry < block.size(); entry++) {
            store.commit(block.shard(entry), block.index(entry));
        }
        return ticket;
    }

    void awaitSync(long ticket) {
        while (store.synced() < ticket) {
            Invariant.check(store.health() == Store.Health.OK, store.trouble());
            LockSupport.parkNanos(50_000);
        }
    }

    @Override
    public void close() throws IOException {
        store.close();
        writer.close();
        background.close();
        delete(folder);
    }

    static void delete(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
    }
}
