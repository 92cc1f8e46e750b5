package dev.hawser.stores;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.store.StoreException.Kind;
import java.io.InputStream;
import java.nio.channels.spi.AbstractInterruptibleChannel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GuardedStoreTest extends StoreContract {
    private static final Duration SHORT = Duration.ofSeconds(1);
    private static final Duration LONG = Duration.ofMinutes(5);

    private final MemoryStore objects = new MemoryStore();
    private final Semaphore hung = new Semaphore(0);
    private final Semaphore mount = new Semaphore(0);
    private final Semaphore returned = new Semaphore(0);

    /** As with a file's channel on a hung mount, an interrupt ends no call, and makes the interrupter wait for it too. */
    private final class HungChannel extends AbstractInterruptibleChannel {
        private final Semaphore ended = new Semaphore(0);

        void read() {
            begin();
            hung.release();
            mount.acquireUninterruptibly();
            ended.release();
            assertDoesNotThrow(() -> end(true));
        }

        @Override
        protected void implCloseChannel() {
            ended.acquireUninterruptibly();
        }
    }

    /** Like a hung mount. Only its listing answers. */
    private final class Hanging implements ObjectStore {
        private void hang() {
            new HungChannel().read();
        }

        @Override
        public void put(String name, Content content) {
            hang();
            try {
                objects.put(name, content);
            } finally {
                returned.release();
            }
        }

        @Override
        public byte[] get(String name, long offset, int length) {
            hang();
            return new byte[length];
        }

        @Override
        public InputStream open(String name, long offset) {
            if (name.equals("late")) {
                hang();
            }
            return new InputStream() {
                @Override
                public void close() {
                    returned.release();
                }

                @Override
                public int read() {
                    return 1;
                }

                @Override
                public int read(byte[] into, int from, int length) {
                    hang();
                    into[from] = 1;
                    returned.release();
                    return 1;
                }
            };
        }

        @Override
        public List<Item> list(String folder, String after) {
            return folder.isEmpty() ? List.of() : List.of(new Item(folder, Long.parseLong(folder)));
        }
    }

    @Override
    protected ObjectStore store() {
        return new GuardedStore(objects, LONG);
    }

    @AfterEach
    void endTheHang() {
        mount.release(2 * GuardedStore.CALLS_A_HANG);
    }

    @Test
    void requestsThatAreMadeTogetherAreUnderWayAtOnce() {
        int count = 50;
        CyclicBarrier all = new CyclicBarrier(count);
        FaultyStore slow = new FaultyStore(new MemoryStore(), new SplittableRandom(1),
                _ -> assertDoesNotThrow(() -> all.await()))
                .set(FaultyStore.Fault.SLOW, 1);
        Map<String, Content> objects = new LinkedHashMap<>();
        IntStream.range(0, count).forEach(at -> objects.put("o" + at, Content.of(new byte[]{0, (byte) at})));
        List<ObjectStore.Part> parts = objects.keySet().stream().map(name -> new ObjectStore.Part(name, 1, 1)).toList();
        try (GuardedStore guarded = new GuardedStore(slow, Duration.ofMinutes(1))) {
            guarded.putAll(objects);
            assertEquals(IntStream.range(0, count).boxed().toList(),
                    guarded.getAll(parts).stream().map(bytes -> (int) bytes[0]).toList());
            slow.hide("o31"::equals);
            assertEquals("o31", assertThrows(StoreException.class, () -> guarded.getAll(parts)).missingName());
        }
    }

    @Test
    void aCallThatHangsFailsAndHoldsUpNoOther() {
        fails(Kind.UNAVAILABLE, () -> new GuardedStore(new Hanging(), SHORT).get("x", 0, 1));
        assertEquals(List.of(), new GuardedStore(new Hanging(), LONG).list("", ""));
    }

    @Test
    void aTrickleIsLateAndWritesNothingAfterwards() throws InterruptedException {
        InputStream in = new GuardedStore(new Hanging(), SHORT).open("x", 0);
        byte[] reused = new byte[2];
        mount.release();
        fails(Kind.UNAVAILABLE, () -> assertEquals(1, in.read(reused)));
        mount.release();
        returned.acquire(2);
        assertArrayEquals(new byte[2], reused);
    }

    @Test
    void aStreamThatOpensTooLateIsClosed() throws InterruptedException {
        fails(Kind.UNAVAILABLE, () -> new GuardedStore(new Hanging(), SHORT).open("late", 0));
        mount.release();
        returned.acquire();
    }

    /** Its caller has filled the buffer with another volume by then. */
    @Test
    void anUploadThatWasGivenUpStoresNothing() throws InterruptedException {
        fails(Kind.UNAVAILABLE, () -> new GuardedStore(new Hanging(), SHORT).put("x", Content.of(bytes(9))));
        mount.release();
        returned.acquire();
        assertEquals(List.of(), objects.listAll("", ""));
    }

    @Test
    void closingItEndsTheCallsThatAreUnderWay() throws InterruptedException {
        ObjectStore store = new GuardedStore(new Hanging(), LONG);
        Future<byte[]> read = CompletableFuture.supplyAsync(() -> store.get("x", 0, 1));
        hung.acquire();
        store.close();
        assertInstanceOf(StoreException.class, assertThrows(ExecutionException.class, read::get).getCause());
        fails(Kind.UNAVAILABLE, () -> store.list("", ""));
    }

    @Test
    void anInterruptFreesTheCallerForItsNextCall() throws InterruptedException {
        ObjectStore store = new GuardedStore(new Hanging(), LONG);
        Thread caller = Thread.currentThread();
        Thread interrupter = Thread.startVirtualThread(() -> {
            hung.acquireUninterruptibly();
            caller.interrupt();
        });
        fails(Kind.UNAVAILABLE, () -> store.get("x", 0, 1));
        assertTrue(Thread.interrupted());
        interrupter.join();
        assertEquals(List.of(), store.list("", ""));
    }

    @Test
    void aStoreWorksAgainThoughItsHungCallsNeverReturn() throws InterruptedException {
        ObjectStore store = new GuardedStore(new Hanging(), SHORT);
        List<Thread> callers = Stream.generate(() -> Thread.startVirtualThread(() -> {
            fails(Kind.UNAVAILABLE, () -> store.get("x", 0, 1));
        })).limit(GuardedStore.CALLS_A_HANG).toList();
        for (Thread caller : callers) {
            caller.join();
        }
        Thread.sleep(SHORT);
        assertEquals(List.of(), store.list("", ""));
        assertEquals(List.of(), store.list("", ""));
    }

    @Test
    void anyExceptionIsAnOutage() {
        fails(Kind.UNAVAILABLE, () -> new GuardedStore(new Hanging(), LONG).list("odd/", ""));
    }
}
