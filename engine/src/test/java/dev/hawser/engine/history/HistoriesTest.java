package dev.hawser.engine.history;

import static dev.hawser.engine.Fakes.fake;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.loop.Platform;
import dev.hawser.engine.loop.Settings;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.storage.Store;
import dev.hawser.storage.Trims;
import dev.hawser.testkit.KnownBug;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class HistoriesTest {
    private volatile long now;

    private Loop loop(Platform platform) {
        Genesis genesis = Genesis.create(List.of(new NodeSpec(1, "z", "n:1", "n:2", "n:3")), 1,
                AuthorityKey.first(SigningKey.generate(new SecureRandom()).publicKey(), new byte[0]), Id128.ZERO);
        return new Loop(Settings.of(1, 600, 0, 64 << 20, 1), platform, new Directory(genesis),
                fake(Store.class, (_, _, _) -> fake(Trims.class, (_, _, _) -> null)));
    }

    private void tickAt(long time, Histories histories) {
        now = time;
        histories.loop.startTurn();
        histories.tick();
        histories.loop.runDeferred();
    }

    @Test
    void aReaderThatIsLateInThisNodesQueueSaysNothingOfTheStore() {
        Platform neverReads = fake(Platform.class,
                (_, method, _) -> method.getName().equals("offloadArchive") ? (Object) true : (Object) now);
        Loop loop = loop(neverReads);
        Histories histories = new Histories(loop);
        AtomicBoolean refused = new AtomicBoolean();

        assertTrue(histories.fetch(Payer.OPERATORS, _ -> {}, () -> refused.set(true)));
        loop.runPosted();
        tickAt(2 * loop.timeouts.archiveRead(), histories);
        assertTrue(refused.get());
        histories.health.failed(ArchiveWait.late());
        assertEquals("", histories.health.trouble());
    }

    @Test
    void thePlaceThatAMoveLeftGivesWhatIsMissingAndRestsAfterItFails() {
        MemoryStore old = new MemoryStore();
        ObjectId object = new ObjectId(1, 0);
        old.put("shards/0/" + object, Content.of(new byte[]{7}));
        AtomicBoolean fails = new AtomicBoolean();
        ObjectStore former = fake(ObjectStore.class, (_, _, args) -> {
            if (fails.getAndSet(false)) {
                throw new StoreException(StoreException.Kind.UNAVAILABLE, "hung");
            }
            return old.get((String) args[0], 0, 1);
        });
        Histories histories = new Histories(loop(fake(Platform.class, (_, method, _) -> switch (method.getName()) {
            case "archive" -> new MemoryStore();
            case "formerArchive" -> former;
            default -> now;
        })));
        assertEquals(7, histories.readFromEither(0, objects -> objects.read(object, 0, 1))[0]);
        assertTrue(histories.health.trouble().contains("has no"));
        assertThrows(StoreException.class, () -> histories.objects(0).read(object, 0, 1));

        fails.set(true);
        for (int read = 0; read < 2; read++) {
            assertEquals(StoreException.Kind.MISSING,
                    assertThrows(StoreException.class,
                            () -> histories.readFromEither(0, objects -> objects.read(object, 0, 1))).kind());
        }
        now = TimeUnit.MINUTES.toNanos(1);
        assertEquals(7, histories.readFromEither(0, objects -> objects.read(object, 0, 1))[0]);
    }

    /** The reader leaves the queue just before its deadline. Like a real one, this store's call ends at an interrupt. */
    @Test
    void aCallThatHangsKeepsItsThreadForOneWaitAndNoLonger() throws Exception {
        CompletableFuture<Runnable> queued = new CompletableFuture<>();
        Semaphore hung = new Semaphore(0);
        ObjectStore hanging = fake(ObjectStore.class, (_, _, _) -> {
            hung.release();
            while (!Thread.currentThread().isInterrupted()) {
                LockSupport.park();
            }
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "left");
        });
        Histories histories = new Histories(loop(fake(Platform.class, (_, method, args) -> switch (method.getName()) {
            case "offloadArchive" -> queued.complete((Runnable) args[1]);
            case "archive" -> hanging;
            case "interrupter" -> (Runnable) Thread.currentThread()::interrupt;
            case "clearInterrupt" -> Thread.interrupted();
            default -> now;
        })));
        long wait = histories.loop.timeouts.archiveRead();
        AtomicBoolean refused = new AtomicBoolean();
        CompletableFuture<Boolean> endsInterrupted = new CompletableFuture<>();
        assertTrue(histories.fetch(Payer.OPERATORS, history -> {
            assertThrows(StoreException.class, () -> history.source(0).read(new ObjectId(1, 0), 0, 1));
            endsInterrupted.complete(Thread.currentThread().isInterrupted());
        }, () -> refused.set(true)));
        histories.loop.runPosted();
        now = wait - 1;
        Thread reader = Thread.ofPlatform().daemon().start(queued.get());
        hung.acquire();

        tickAt(2 * wait - 2, histories);
        assertTrue(refused.get());
        KnownBug.shows("other reads still wait for it", () -> assertTrue(
                reader.isInterrupted() || endsInterrupted.isDone(), "other reads still wait for it"));
        tickAt(2 * wait - 1, histories);
        assertFalse(endsInterrupted.get(30, TimeUnit.SECONDS));
    }
}
