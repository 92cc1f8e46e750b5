package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StoredEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HawserClientTest extends ClientFixture {
    @Test
    void anImporterRefusesToWaitOnAnIoThread() {
        Importer importer = new Importer(client, Duration.ofSeconds(1));
        CompletableFuture<Throwable> thrown = new CompletableFuture<>();
        client.send(new Request.Locate(MockCluster.KEY, "t"), reply -> {
            try {
                importer.add(1, "t", "s", event("a").get(0));
                importer.finish();
            } catch (InterruptedException | RuntimeException e) {
                thrown.complete(e);
            }
        });
        assertEquals(IllegalStateException.class, thrown.orTimeout(20, TimeUnit.SECONDS).join().getClass());
    }

    @Test
    void whatIsSentAndRetriedIsWhatTheCallWasGiven() throws InterruptedException {
        cluster.leader = 0;
        Event given = Event.json("a", "Test", "1").withMetadata("{\"n\":1}");
        List<Event> list = new ArrayList<>(List.of(given));
        Importer importer = new Importer(client, Duration.ofSeconds(40));
        importer.add(1, "t", "imported", given);
        CompletableFuture<?> calls = CompletableFuture.allOf(client.appendAsync("t", "appended", list),
                client.send(new Request.Append(MockCluster.KEY, "t", "sent", 0, list)));
        await(() -> !cluster.got(Request.Append.class).isEmpty());
        given.data()[0] = '2';
        given.metadata()[5] = '2';
        list.addAll(event("b"));
        cluster.leader = 1;
        calls.join();
        importer.finish();
        for (String stream : List.of("imported", "appended", "sent")) {
            assertEquals(List.of(Event.json("a", "Test", "1").withMetadata("{\"n\":1}")),
                    client.read("t", stream, ReadOptions.forward()).events().stream().map(StoredEvent::event).toList(),
                    stream);
        }
    }

    @Test
    void anOperationIsRetriedWithTheBodyThatItWasGiven() {
        AtomicBoolean changed = new AtomicBoolean();
        cluster.script = (node, request) -> request instanceof Request.Call call
                ? changed.get() ? new Reply.Result(call.body()) : refusal(ErrorCode.UNAVAILABLE)
                : null;
        byte[] body = {1};
        CompletableFuture<byte[]> echo = client.callAsync(0, "status", body);
        body[0] = 2;
        changed.set(true);
        assertEquals(1, echo.join()[0]);
    }

    @Test
    void pagesBothWays() {
        IntStream.rangeClosed(1, 5).forEach(i -> client.append("t", "s", event("e" + i)));
        assertEquals(List.of(1L, 2L, 3L, 4L, 5L), versions(ReadOptions.forward().withLimit(2)));
        assertEquals(List.of(4L, 3L, 2L, 1L), versions(ReadOptions.backward().withFrom(4).withLimit(2)));
    }

    private List<Long> versions(ReadOptions first) {
        List<Long> versions = new ArrayList<>();
        for (ReadOptions options = first; options != null;) {
            Reply.Page page = client.read("t", "s", options);
            page.events().forEach(stored -> versions.add(stored.version()));
            options = options.after(page);
        }
        return versions;
    }

    @Test
    void manyThreadsLoseNothingAcrossALeaderChange() {
        try (HawserClient shared = HawserClient.connect(cluster.profile(1, 2), PATIENT.withThreads(3))) {
            IntStream.range(0, 8000).parallel().mapToObj(i -> {
                if (i == 500) {
                    cluster.node(1).kill();
                    cluster.leader = 3;
                }
                return shared.appendAsync("t", "s" + i % 80, event("e" + i));
            }).toList().forEach(CompletableFuture::join);
        }
        IntStream.range(0, 80).forEach(stream -> assertEquals(100, cluster.events("s" + stream).size()));
    }

    @Test
    void badRequestsAreRefusedBeforeAnythingIsSent() {
        assertFails(ErrorCode.BAD_REQUEST, () -> client.append("", "s", event("a")));
        assertFails(ErrorCode.BAD_REQUEST, () -> client.append("t", "s", -2, event("a")));
        assertFails(ErrorCode.BAD_REQUEST, () -> client.append("t", "s", List.of()));
        assertFails(ErrorCode.BAD_REQUEST, () -> client.read("t", "\uD800", ReadOptions.forward()));
        assertFails(ErrorCode.BAD_REQUEST, () -> client.read("t", "s", ReadOptions.forward().withFrom(Long.MAX_VALUE)));
        assertFails(ErrorCode.BAD_TOKEN,
                () -> client.read("t", "s", ReadOptions.forward().withToken("x".repeat(5000))));
        assertFails(ErrorCode.TOO_LARGE,
                () -> client.append("t", "s", List.of(Events.binary("Big", new byte[Limits.APPEND_BYTES + 1]))));
        assertEquals(0, cluster.node(2).connections.get());
        assertFails(ErrorCode.BAD_REQUEST, () -> client.feed("t", null, 7, 0, 10, Duration.ZERO));
    }

    @Test
    void memoryIsBoundedAndComesBack() {
        cluster.leader = 0;
        try (HawserClient small = HawserClient.connect(cluster.profile(2), PATIENT.withMemoryBytes(2 << 20))) {
            CompletableFuture<Reply.Appended> first = small.appendAsync("t", "s", megabyte());
            assertFails(ErrorCode.OVERLOADED, () -> small.append("t", "s", megabyte()));
            cluster.leader = 1;
            first.join();
            assertEquals(2, small.append("t", "s", megabyte()).version());
        }
    }

    private static List<Event> megabyte() {
        return List.of(Events.binary("Big", new byte[Limits.APPEND_BYTES]));
    }

    @Test
    void aLongPollOutlastsTheTimeout() throws InterruptedException {
        HawserClient hurried = hurried();
        cluster.script = (node, request) -> request instanceof Request.Keyless ? null : MockCluster.SILENCE;
        CompletableFuture<Reply.FeedPage> poll = hurried.feedAsync("t", null, 0, 0, 10, Duration.ofMinutes(1));
        await(() -> !cluster.got(Request.Feed.class).isEmpty());
        assertFails(ErrorCode.UNAVAILABLE, () -> hurried.locate("t"));
        assertFalse(poll.isDone());
    }

    @Test
    void blockingInACallbackIsRefusedInsteadOfHanging() {
        cluster.leader = 0;
        CompletableFuture<ShardRange> nested = client.appendAsync("t", "s", event("a"))
                .thenApply(appended -> client.locate("t"));
        cluster.leader = 1;
        assertInstanceOf(IllegalStateException.class, assertThrows(CompletionException.class, nested::join).getCause());
    }

    @Test
    void waitingForAFutureInACallbackIsRefusedToo() {
        cluster.leader = 0;
        CompletableFuture<Integer> nested = client.appendAsync("t", "s", event("a"))
                .thenApply(appended -> client.locateAsync("t").thenApply(ShardRange::width).join());
        cluster.leader = 1;
        assertInstanceOf(IllegalStateException.class, assertThrows(CompletionException.class, nested::join).getCause());
    }

    @Test
    void aCallbackThatThrowsAnErrorCostsNoOtherCall() {
        client.send(new Request.Locate(MockCluster.KEY, "t"), reply -> {
            throw new AssertionError("the application's bug");
        });
        assertEquals(1, client.append("t", "s", event("a")).version());
    }

    @Test
    void aNodeThatIsTooOldForALookupDoesNotSecondALiarsRefusal() {
        Queue<Reply> refusals = new ConcurrentLinkedQueue<>(
                List.of(Reply.Failure.UNKNOWN_REQUEST, refusal(ErrorCode.FORBIDDEN)));
        hurried();
        cluster.script = (node, request) -> request instanceof Request.Locate ? refusals.poll() : null;
        assertFalse(client.send(new Request.Locate(MockCluster.KEY, "t")).join() instanceof Reply.Failure);
        assertEquals(0, refusals.size());
    }

    @Test
    void itsThreadEndsWithClose() throws InterruptedException {
        CompletableFuture<Thread> thread = new CompletableFuture<>();
        client.send(new Request.Locate(MockCluster.KEY, "t"), reply -> thread.complete(Thread.currentThread()));
        Thread own = thread.join();
        client.close();
        own.join();
        assertFails(ErrorCode.UNAVAILABLE, () -> client.locate("t"));
    }

    @Test
    void aFeedByIndexLeavesOutSavesAndShowsWhichHistoryItsLastPageWasOf() {
        List<StoredEvent> events = Stream.of("s", Limits.POSITION_PREFIX + "mailer")
                .map(stream -> new StoredEvent("t", stream, 1, stream.length(), 0, event("e").get(0))).toList();
        List<Anchor> seen = new CopyOnWriteArrayList<>();
        cluster.script = (node, request) -> request instanceof Request.Feed feed && seen.add(feed.seen())
                ? new Reply.FeedPage(events, 30, true, List.of(new Anchor(30, 7)), 9)
                : null;
        assertEquals(events.subList(0, 1), client.feed("t", null, 0, 0, 10, Duration.ZERO).events());
        client.withTimeout(Duration.ofMinutes(1)).feed("t", null, 0, 30, 10, Duration.ZERO);
        assertEquals(new Anchor(30, 7, 9), seen.get(seen.size() - 1));
    }
}
