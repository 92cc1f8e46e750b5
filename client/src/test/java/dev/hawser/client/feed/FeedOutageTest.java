package dev.hawser.client.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.OutcomeUnknownException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a reader is told while the cluster does not answer. */
@Timeout(60)
class FeedOutageTest {
    private static final FeedScope ACME = FeedScope.ofTenant("acme");
    private static final Duration WAIT = Duration.ofMillis(20);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFetchThatThrowsIsTriedAgain(boolean inSending) {
        FakeShards shards = new FakeShards(1);
        shards.append("acme", "a", 3);
        AtomicBoolean thrown = new AtomicBoolean();
        Feeds.Sender faulty = new Feeds.Sender() {
            @Override
            public CompletableFuture<Reply> send(Request request) {
                throwOnce(inSending && request instanceof Request.Feed feed && feed.limit() > 0);
                return shards.send(request);
            }

            @Override
            public Reply.Failure hold(List<StoredEvent> events) {
                throwOnce(!inSending);
                return null;
            }

            private void throwOnce(boolean now) {
                if (now && !thrown.getAndSet(true)) {
                    throw new IllegalStateException("once");
                }
            }
        };
        try (Follower follower = new Feeds(faulty, "key", "c", ForkJoinPool.commonPool()).follow(ACME, null)) {
            assertEquals(3, follower.next(Duration.ofSeconds(20)).events().size());
            assertTrue(thrown.get());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void aFollowerIsCurrentOnceItHasReturnedAllThatWasCommitted(int width) throws InterruptedException {
        FakeShards shards = new FakeShards(width);
        shards.append("acme", "a", 3);
        Instant began = Instant.now();
        try (Follower follower = shards.feeds("c").follow(ACME, null)) {
            while (shards.pagesServed.get() == 0) {
                Thread.sleep(1);
            }
            assertNull(follower.currentAt(), "the events are fetched, but not yet returned");
            int events = 0;
            while (follower.currentAt() == null) {
                events += follower.next(WAIT).events().size();
            }
            assertEquals(3, events);
            assertFalse(follower.currentAt().isBefore(began));
        }
    }

    @Test
    void aProofThatFindsABacklogIsTriedAgainAsSoonAsThatIsFetched() {
        FakeShards shards = new FakeShards(1);
        IntStream.range(0, 600).forEach(entry -> shards.append("acme", "a", 1));
        try (Follower follower = shards.feeds("c").follow(ACME, null)) {
            int events = 0;
            while (follower.currentAt() == null) {
                events += follower.next(WAIT).events().size();
            }
            assertEquals(600, events);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 64})
    void aFollowerSaysThatThereIsMoreUntilItHasReturnedItsBacklog(int width) {
        FakeShards shards = new FakeShards(width);
        shards.range.shards().stream().map(shards::streamOn)
                .forEach(stream -> IntStream.range(0, 30).forEach(entry -> shards.append("acme", stream, 200)));
        try (Follower follower = shards.feeds("c").follow(ACME, null)) {
            int events = 0;
            for (boolean more = true; more;) {
                FeedBatch batch = follower.next(Duration.ofMillis(1));
                events += batch.events().size();
                more = batch.more();
            }
            assertEquals(width * 6000, events);
        }
    }

    @Test
    void aFollowerThatIsCatchingUpReadsOnBesideShardsThatGoDown() throws InterruptedException {
        FakeShards shards = new FakeShards(64);
        List<Integer> ids = shards.range.shards();
        ids.stream().map(shards::streamOn)
                .forEach(stream -> IntStream.range(0, 2).forEach(entry -> shards.append("acme", stream, 500)));
        try (Follower follower = shards.feeds("c").follow(ACME, null)) {
            while (shards.pagesServed.get() < FeedShards.WINDOW) {
                Thread.sleep(1);
            }
            shards.silent.addAll(ids.subList(0, 32));
            for (long left = 32 * 1000; left > 0;) {
                left -= follower.next(WAIT).events().stream()
                        .filter(event -> !shards.silent.contains(shards.range.shardOf(event.stream()))).count();
            }
            assertEquals(ErrorCode.BEHIND, follower.trouble().code());
        }
    }

    /** A server reserves memory only for the events that a reader is to get. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPageThatWaitsForAnotherShardKeepsNoEventThatItWillNotGive(boolean counts) throws InterruptedException {
        CompletableFuture<WeakReference<StoredEvent>> fetched = new CompletableFuture<>();
        CompletableFuture<Reply> slow = new CompletableFuture<>();
        Feeds feeds = over(request -> {
            if (!(request instanceof Request.Feed feed)) {
                return CompletableFuture.completedFuture(new Reply.Located(new ShardRange(0, 2, 2)));
            }
            if (feed.shard() == 1) {
                return slow;
            }
            StoredEvent event = new StoredEvent("acme", "s", 1, 1, 0, Event.json("e", "Viewed", "1"));
            fetched.complete(new WeakReference<>(event));
            return CompletableFuture.completedFuture(new Reply.FeedPage(List.of(event), 1, false));
        });
        CompletableFuture<Long> found = CompletableFuture.supplyAsync(
                () -> counts
                        ? feeds.lag(ACME, null).events()
                        : feeds.page(ACME.withTypes("Paid"), null, 10).events().size(),
                task -> new Thread(task).start());
        while (fetched.join().get() != null) {
            System.gc();
            Thread.sleep(20);
        }
        slow.complete(new Reply.FeedPage(List.of(), 0, false));
        assertEquals(counts ? 1 : 0, found.join());
    }

    /** A server stops charging for a page once it is sent or its reader has gone, however long its threads' queue is. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFollowersQueuedTasksKeepNoPage(boolean isRead) throws InterruptedException {
        BlockingQueue<Runnable> queue = new LinkedBlockingQueue<>();
        List<CompletableFuture<Reply>> fetches = new ArrayList<>();
        Feeds feeds = new Feeds(request -> {
            if (!(request instanceof Request.Feed feed)) {
                return CompletableFuture.completedFuture(new Reply.Located(new ShardRange(0, 8, 8)));
            }
            CompletableFuture<Reply> reply = new CompletableFuture<>();
            if (feed.limit() > 0) {
                fetches.add(reply);
            } else if (feed.shard() == 0 && feed.after() == 0) {
                reply.complete(new Reply.FeedPage(List.of(), 0, true));
            }
            return reply;
        }, "key", "c", queue::add);
        CompletableFuture<Follower> opened = feeds.followAsync(ACME, null);
        while (fetches.isEmpty() || !opened.isDone()) {
            queue.take().run();
        }
        Runnable overdue = queue.take();
        WeakReference<Event> event = answer(fetches.remove(0));
        if (isRead) {
            queue.take().run();
            assertEquals(1, opened.join().nextAsync(WAIT).join().events().size());
        } else {
            opened.join().close();
        }
        for (int round = 0; round < 100 && event.get() != null; round++) {
            System.gc();
        }
        assertNull(event.get());
        opened.join().close();
        overdue.run();
        queue.forEach(Runnable::run);
    }

    private static WeakReference<Event> answer(CompletableFuture<Reply> fetch) {
        Event event = Event.json("e", "", "1");
        fetch.complete(new Reply.FeedPage(List.of(new StoredEvent("acme", "s", 1, 1, 0, event)), 1, false));
        return new WeakReference<>(event);
    }

    @Test
    void silenceIsTroubleBeforeAnyRequestFails() {
        FakeShards shards = new FakeShards(1);
        AtomicBoolean down = new AtomicBoolean();
        Feeds feeds = over(request -> down.get() ? new CompletableFuture<>() : shards.send(request));
        try (Follower follower = feeds.follow(ACME, null)) {
            while (follower.currentAt() == null) {
                assertEquals(List.of(), follower.next(WAIT).events());
            }
            down.set(true);
            Instant wentDown = Instant.now();
            while (follower.trouble() == null) {
                assertEquals(List.of(), follower.next(WAIT).events());
            }
            assertEquals(ErrorCode.BEHIND, follower.trouble().code());
            assertFalse(follower.currentAt().isAfter(wentDown));
        }
    }

    @Test
    void eventsFromAReplicaThatLagsAreNoProof() {
        Progress progress = new Progress(0);
        Slice events = Slice.of(Cursor.Place.after(0, Anchor.START),
                new Reply.FeedPage(new FakeShards(1).append("acme", "a", 1), 1, false), ACME);
        assertEquals(0, progress.ask(Progress.POLL_MILLIS));
        progress.answered(events, true);
        Instant proven = progress.currentAt();
        assertTrue(progress.ask(Progress.POLL_MILLIS) > 0);
        progress.answered(events, true);
        assertEquals(proven, progress.currentAt());
    }

    @Test
    void onlyARetriedSaveRepeatsItsEventId() {
        List<String> ids = new ArrayList<>();
        Feeds feeds = over(request -> {
            ids.add(((Request.Append) request).events().get(0).id());
            return CompletableFuture.completedFuture(ids.size() == 1
                    ? Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "no answer")
                    : new Reply.Appended(1, "", 1));
        });
        assertThrows(OutcomeUnknownException.class, () -> feeds.positions("acme").save("p", "cursor", 0));
        feeds.positions("acme").save("p", "cursor", 0);
        feeds.positions("acme").save("p", "cursor", 0);
        assertEquals(ids.get(0), ids.get(1));
        assertFalse(ids.get(1).equals(ids.get(2)), "a second reader with the same cursor must still be fenced");
    }

    private static Feeds over(Feeds.Sender sender) {
        return new Feeds(sender, "key", "c", ForkJoinPool.commonPool());
    }
}
