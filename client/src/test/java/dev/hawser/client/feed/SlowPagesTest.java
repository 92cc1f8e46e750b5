package dev.hawser.client.feed;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.LinkWindow;
import dev.hawser.client.Scheduler;
import dev.hawser.testkit.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Readers of 16 shards, over a link that the test drives. It carries four pages within a deadline, and shares itself evenly. */
@Timeout(60)
class SlowPagesTest {
    private static final FeedScope ACME = FeedScope.ofTenant("acme");
    private static final int CARRIED = 4;

    private record Fetch(Request request, CompletableFuture<Reply> reply) {}

    private final FakeShards shards = new FakeShards(16);
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final List<Fetch> onTheLink = new ArrayList<>();
    private final Feeds feeds = new Feeds(overTheLink(shards), "key", "c", tasks::add);

    SlowPagesTest() {
        shards.range.shards().forEach(shard -> shards.append("acme", shards.streamOn(shard), 1));
    }

    @Test
    void aFollowerBeginsWithFewPages() {
        CompletableFuture<Follower> opened = feeds.followAsync(ACME, null);
        carry();
        try (Follower follower = opened.join()) {
            assertTrue(shards.pagesServed.get() > 0, String.valueOf(follower.trouble()));
        }
    }

    @Test
    void anOverduePageKeepsItsRoomWhileTheLinkIsBusy() {
        BusyLink link = new BusyLink();
        CompletableFuture<Follower> opened = new Feeds(overTheLink(shards), "key", "c", link).followAsync(ACME, null);
        IntStream.range(0, 10).forEach(round -> link.passTime());
        assertEquals(2, onTheLink.size());
        link.busy = false;
        link.passTime();
        assertTrue(onTheLink.size() > 2, "silent shards hold up no others");
        opened.join().close();
    }

    @Test
    void aFollowerOfFewShardsTakesThemInTurnOnceTheyHaveFilledTheLink() throws InterruptedException {
        Follower follower = crowdedFollower(new FakeShards(4), new BusyLink());
        assertEquals(1, onTheLink.size());
        follower.close();
    }

    /** The reader takes nothing, so that its shards wait for room. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aFetchThatIsOverdueOnceTheLinkIsFastAgainStopsNothing() throws InterruptedException {
        FakeShards few = new FakeShards(4);
        BusyLink link = new BusyLink();
        Follower follower = crowdedFollower(few, link);
        for (int unanswered = 0; onTheLink.size() > unanswered; unanswered = 1) {
            Fetch fetch = onTheLink.remove(unanswered);
            fetch.reply.complete(few.send(fetch.request).join());
            runTasks();
        }
        link.busy = false;
        link.passTime();
        assertTrue(follower.next(Duration.ZERO).more());
        assertTrue(onTheLink.size() > 1, "it reads on");
        follower.close();
    }

    private Follower crowdedFollower(FakeShards few, BusyLink link) throws InterruptedException {
        few.range.shards()
                .forEach(
                        shard -> IntStream.range(0, 20).forEach(entry -> few.append("acme", few.streamOn(shard), 500)));
        CompletableFuture<Follower> opened = new Feeds(overTheLink(few), "key", "c", link).followAsync(ACME, null);
        link.passTime();
        List<Fetch> all = List.copyOf(onTheLink);
        assertEquals(4, all.size());
        onTheLink.clear();
        Thread.sleep(Progress.OVERDUE_MILLIS + 100);
        all.forEach(fetch -> fetch.reply.complete(Reply.Failure.of(ErrorCode.UNAVAILABLE, "the link is full")));
        IntStream.range(0, 10).forEach(round -> link.passTime());
        return opened.join();
    }

    @Test
    void aPageOfManyShardsAsksForNoMoreThanTheLinkCarries() {
        BusyLink link = new BusyLink();
        CompletableFuture<FeedBatch> page = new Feeds(overTheLink(shards), "key", "c", link).pageAsync(ACME,
                null, 1000);
        while (!page.isDone()) {
            runTasks();
            link.nanos += TimeUnit.SECONDS.toNanos(3);
            carry();
        }
        assertEquals(16, page.join().events().size());
    }

    /** A node that makes a page for an HTTPS caller takes its peers to be near. */
    @Test
    void aServersPageOfManyShardsAsksForMoreThanTheLinkCarries() {
        CompletableFuture<FeedBatch> page = feeds.pageAsync(ACME, null, 1000);
        while (!page.isDone()) {
            carry();
        }
        KnownBug.shows("the link is full", () -> assertDoesNotThrow(page::join));
    }

    @Test
    void silentShardsDoNotKeepAPageFromAskingTheOthers() {
        BusyLink link = new BusyLink();
        CompletableFuture<FeedBatch> unused = new Feeds(overTheLink(shards), "key", "c", link).pageAsync(ACME, null,
                1000);
        IntStream.range(0, 3).forEach(round -> link.passTime());
        assertEquals(2, onTheLink.size());
        link.busy = false;
        link.passTime();
        assertEquals(FeedShards.WINDOW, onTheLink.size());
    }

    @Test
    void slowPagesAreAskedForOneAtATimeButAShardsFailureChangesNothing() {
        long longAgo = System.nanoTime() - TimeUnit.SECONDS.toNanos(10);
        LinkWindow ahead = new LinkWindow();
        IntStream.range(0, 100).forEach(page -> ahead.ended(System.nanoTime(), true));
        ahead.ended(longAgo, false);
        assertEquals(LinkWindow.MOST, ahead.allowed());
        IntStream.range(0, 4).forEach(page -> ahead.ended(longAgo, true));
        assertEquals(1, ahead.allowed());
    }

    private Feeds.Sender overTheLink(FakeShards source) {
        return request -> {
            if (request instanceof Request.Feed feed && feed.limit() > 0) {
                onTheLink.add(new Fetch(request, new CompletableFuture<>()));
                return onTheLink.get(onTheLink.size() - 1).reply;
            }
            return source.send(request);
        };
    }

    /** Its timers all fire when the test says so. */
    private final class BusyLink implements Scheduler {
        private CompletableFuture<Void> later = new CompletableFuture<>();
        long nanos;
        final LinkWindow window = new LinkWindow(() -> nanos);
        boolean busy = true;

        void passTime() {
            CompletableFuture<Void> due = later;
            later = new CompletableFuture<>();
            due.complete(null);
            runTasks();
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public Future<?> schedule(Runnable task, long millis) {
            return later.thenRun(task);
        }

        @Override
        public Executor callbacks() {
            return Runnable::run;
        }

        @Override
        public void requireMayBlock() {}

        @Override
        public boolean isClosed() {
            return false;
        }

        @Override
        public LinkWindow link() {
            return window;
        }

        @Override
        public boolean isLinkBusy() {
            return busy;
        }
    }

    private void runTasks() {
        for (Runnable task; (task = tasks.poll()) != null;) {
            task.run();
        }
    }

    private void carry() {
        runTasks();
        List<Fetch> fetches = List.copyOf(onTheLink);
        onTheLink.clear();
        fetches.forEach(fetch -> fetch.reply.complete(fetches.size() > CARRIED
                ? Reply.Failure.of(ErrorCode.UNAVAILABLE, "the link is full")
                : shards.send(fetch.request).join()));
    }
}
