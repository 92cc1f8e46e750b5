package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

/** Feeds survive what the application does with its threads and with theirs. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FeedThreadsTest {
    private static final FeedScope SCOPE = FeedScope.ofTenant("t");
    private static final Duration LONG = Duration.ofHours(1);

    /** Holds up the threads that a test parks, until it ends. */
    private final Semaphore parked = new Semaphore(0);
    private MockCluster cluster;
    private HawserClient client;
    private Feeds feeds;
    private volatile long committed;
    private volatile boolean down;

    @BeforeEach
    void start() throws IOException {
        cluster = new MockCluster(3);
        cluster.script = (node, request) -> request instanceof Request.Feed feed ? page(feed) : null;
        client = HawserClient.connect(cluster.profile(1, 2, 3));
        feeds = Feeds.of(client);
    }

    @AfterEach
    void stop() {
        parked.release(1 << 20);
        client.close();
        cluster.close();
    }

    private Reply page(Request.Feed feed) {
        long next = feed.after() + 1;
        if (down) {
            return Reply.Failure.of(ErrorCode.OVERLOADED, "down");
        }
        return next > committed || feed.limit() == 0
                ? new Reply.FeedPage(List.of(), feed.after(), false)
                : new Reply.FeedPage(List.of(new StoredEvent("t", "s", next, next, 0, Event.json("e", "", "1"))), next,
                        false);
    }

    @Test
    void everyBlockingCallIsRefusedOnTheClientsOwnThread() {
        Follower follower = feeds.follow(SCOPE, null);
        for (Executable blocking : List.<Executable>of(() -> feeds.positions("t").save("p", "cursor"),
                () -> feeds.positions("t").load("p"), () -> feeds.page(SCOPE, null, 1), () -> feeds.follow(SCOPE, null),
                () -> follower.next(LONG), () -> follower.nextAsync(LONG).join(),
                () -> feeds.pageAsync(SCOPE, null, 1).join())) {
            CompletableFuture<Throwable> thrown = new CompletableFuture<>();
            client.send(new Request.Read(client.key(), "t", "s", 0, 1, false, null), reply -> {
                try {
                    blocking.execute();
                    thrown.complete(null);
                } catch (Throwable e) {
                    thrown.complete(e);
                }
            });
            assertInstanceOf(IllegalStateException.class, thrown.join());
        }
        assertEquals(1, feeds.positions("t").save("p", "cursor").version());
    }

    @Test
    void feedsGoOnWhileTheThreadsThatTheJvmSharesAreStuck() throws InterruptedException {
        Semaphore stuck = new Semaphore(0);
        Runnable stick = () -> {
            stuck.release();
            parked.acquireUninterruptibly();
        };
        CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, Runnable::run).execute(stick);
        stuck.acquire();
        for (int i = 0; i < 2 * ForkJoinPool.getCommonPoolParallelism(); i++) {
            ForkJoinPool.commonPool().execute(stick);
        }
        try (Follower follower = feeds.follow(SCOPE, null)) {
            down = true;
            while (follower.trouble() == null) {
                assertEquals(List.of(), follower.next(Duration.ofMillis(10)).events());
            }
            committed = 1;
            down = false;
            assertEquals(1, follower.next(LONG).events().size());
            assertEquals(1, feeds.page(SCOPE, null, 10).events().size());
        }
    }

    @Test
    void aCallbackMayBlockOrThrowAndHoldsUpNoFeed() throws Exception {
        try (Follower slow = feeds.follow(SCOPE, null); Follower failing = feeds.follow(SCOPE, null)) {
            CompletableFuture<Long> saved = new CompletableFuture<>();
            slow.nextAsync(LONG).thenAccept(batch -> {
                saved.complete(feeds.positions("t").save("p", batch.cursor()).version());
                parked.acquireUninterruptibly();
            });
            CompletableFuture<Void> failed = failing.nextAsync(LONG).thenAccept(batch -> {
                throw new AssertionError();
            });
            committed = 1;
            assertEquals(1, saved.get());
            assertThrows(ExecutionException.class, failed::get);
            committed = 2;
            assertEquals(2, failing.next(LONG).events().get(0).version());
            assertEquals(2, slow.next(LONG).events().get(0).version());
        }
    }

    @Test
    void closingTheClientEndsItsFollowersAndTheirThreads() throws InterruptedException {
        Set<Thread> before = Thread.getAllStackTraces().keySet();
        Follower follower = feeds.follow(SCOPE, null);
        CompletableFuture<FeedBatch> waiting = follower.nextAsync(LONG);
        Set<Thread> started = new HashSet<>(Thread.getAllStackTraces().keySet());
        started.removeIf(thread -> before.contains(thread) || !thread.getName().startsWith("hawser-client"));
        client.close();

        assertInstanceOf(HawserException.class, assertThrows(ExecutionException.class, waiting::get).getCause());
        assertThrows(HawserException.class, () -> follower.next(LONG));
        assertThrows(HawserException.class, () -> feeds.page(SCOPE, null, 1));
        assertThrows(HawserException.class, () -> feeds.follow(SCOPE, null));
        assertTrue(started.stream().anyMatch(thread -> thread.getName().endsWith("feeds")));
        for (Thread thread : started) {
            thread.join();
        }
    }
}
