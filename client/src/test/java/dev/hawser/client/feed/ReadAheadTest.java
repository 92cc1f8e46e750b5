package dev.hawser.client.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Gap;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAheadTest {
    private static final byte[] DATA = new byte[8 << 10];

    /** Pages of any length, guesses that fail, a replica that lags, a log that grows, and a reader that steps back. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void wrongGuessesLeaveNoGapOrRepeat(int seed) {
        Random random = new Random(seed);
        AtomicLong committed = new AtomicLong(5000);
        AtomicInteger guesses = new AtomicInteger();
        Feeds.Sender ahead = new ReadAhead(seed * (3L << 20)).over(request -> {
            Request.Feed feed = (Request.Feed) request;
            boolean guess = feed.waitMillis() > 0;
            if (guess && guesses.incrementAndGet() % 10 == 0) {
                return CompletableFuture.completedFuture(Reply.Failure.of(ErrorCode.UNAVAILABLE, "away"));
            }
            long end = committed.incrementAndGet() - (guess ? random.nextInt(300) : 0);
            long through = Math.min(end, feed.after() + 1 + random.nextInt(20 * seed));
            return CompletableFuture.supplyAsync(() -> page(feed.after(), through, through < end));
        });
        long after = 0;
        for (boolean more = true; more;) {
            long committedBefore = committed.get();
            Reply.FeedPage page = ask(ahead, "key", after, 1 + random.nextInt(100));
            assertEquals(page(after, page.through(), true).events(), page.events());
            after = Math.max(after, page.through() - (random.nextInt(5) == 0 ? 3 : 0));
            more = page.more();
            assertTrue(more || page.through() >= committedBefore);
        }
        assertTrue(guesses.get() > 10);
    }

    @Test
    void aPartOfAGuessHasItsOwnGaps() {
        Feeds.Sender ahead = new ReadAhead(8 << 20).over(request -> {
            long after = ((Request.Feed) request).after();
            return CompletableFuture
                    .completedFuture(new Reply.FeedPage(page(after, after + 10, true).events(), after + 10, true,
                            List.of(new Anchor(after, 7), new Anchor(after + 5, 7)), Anchor.UNKNOWN, List.of(),
                            LongStream.of(5, 6).mapToObj(at -> new Gap("t", "s", Gap.Reason.ERASED, after + at, 0, 1))
                                    .toList()));
        });
        BiFunction<Integer, Integer, List<Long>> gaps = (after,
                limit) -> ((Reply.FeedPage) ahead
                        .send(new Request.Feed("a", "t", null, 0, after, limit, 0, new Anchor(after, 7))).join()).gaps()
                        .stream().map(Gap::index).toList();
        assertEquals(List.of(5L, 6L), gaps.apply(0, 100));
        assertEquals(List.of(15L, 16L), gaps.apply(10, 100));
        assertEquals(List.of(25L), gaps.apply(20, 10));
        assertEquals(List.of(26L), gaps.apply(25, 100));
    }

    @Test
    void guessesThatAreSlowStayFew() {
        AtomicInteger guesses = new AtomicInteger();
        Feeds.Sender ahead = new ReadAhead(64 << 20).over(request -> {
            Request.Feed feed = (Request.Feed) request;
            boolean slow = feed.waitMillis() > 0 && guesses.incrementAndGet() > 0;
            return CompletableFuture.supplyAsync(() -> page(feed.after(), feed.after() + 10, true),
                    CompletableFuture.delayedExecutor(slow ? 1100 : 0, TimeUnit.MILLISECONDS));
        });
        for (int read = 1; read <= 7; read++) {
            ask(ahead, "a", 10L * (read - 1), 10);
            assertTrue(guesses.get() <= Math.max(0, read - 2) + 2, guesses + " guesses for " + read + " pages");
        }
    }

    @Test
    void guessesBeginWithTheSecondPageAndServeOnlyTheirOwnKey() {
        List<String> asked = new ArrayList<>();
        Feeds.Sender ahead = new ReadAhead(8 << 20).over(request -> {
            Request.Feed feed = (Request.Feed) request;
            asked.add(feed.key() + feed.after());
            return CompletableFuture.completedFuture(page(feed.after(), feed.after() + 10, true));
        });
        ask(ahead, "a", 0, 20);
        assertEquals(List.of("a0"), asked);
        ask(ahead, "a", 10, 20);
        ask(ahead, "b", 20, 20);
        ask(ahead, "a", 20, 20);
        assertEquals(List.of("a0", "a10", "a20", "b20", "a30"), asked);
    }

    @Test
    void aPlaceWithNoFingerprintIsLeftToTheNodeThoughItsPageIsHeld() {
        Reply lost = Reply.Failure.of(ErrorCode.LOST_IN_RESTORE, "past the cut");
        Feeds.Sender ahead = new ReadAhead(8 << 20).over(request -> {
            Request.Feed feed = (Request.Feed) request;
            return CompletableFuture
                    .completedFuture(feed.waitMillis() == 0 && feed.seen().fingerprint() == Anchor.UNKNOWN
                            ? lost
                            : page(feed.after(), feed.after() + 10, true));
        });
        ask(ahead, "a", 0, 20);
        ask(ahead, "a", 10, 20);
        assertEquals(lost, ahead.send(new Request.Feed("a", "t", null, 0, 20, 20, 0)).join());
    }

    @Test
    void readersShareOneBudgetWhichComesBackWhenTheyLeave() throws InterruptedException {
        List<CompletableFuture<Reply>> guesses = new ArrayList<>();
        Feeds.Sender ahead = new ReadAhead(8 << 20).over(request -> {
            Request.Feed feed = (Request.Feed) request;
            if (feed.waitMillis() == 0) {
                return CompletableFuture.completedFuture(page(feed.after(), feed.after() + 10, true));
            }
            guesses.add(new CompletableFuture<>());
            return guesses.get(guesses.size() - 1);
        });
        int reader = 0;
        for (; reader < 50; reader++) {
            ask(ahead, "key" + reader, 0, 20);
            ask(ahead, "key" + reader, 10, 20);
        }
        // Each may bring 2 MiB.
        assertEquals(3, guesses.size());
        guesses.forEach(guess -> guess.complete(page(20, 200, true)));
        for (; guesses.size() == 3; reader++) {
            assertTrue(reader < 500, "the budget was never given back");
            Thread.sleep(100);
            ask(ahead, "key" + reader, 0, 20);
            ask(ahead, "key" + reader, 10, 20);
        }
    }

    @Test
    void aGuessServesOnlyAReaderOfTheSameHistory() {
        Reply refusal = Reply.Failure.of(ErrorCode.BAD_TOKEN, "another history");
        List<Long> asked = new ArrayList<>();
        Feeds.Sender ahead = new ReadAhead(8 << 20).over(request -> {
            Request.Feed feed = (Request.Feed) request;
            asked.add(feed.after());
            Anchor start = new Anchor(feed.after(), 7);
            return CompletableFuture.completedFuture(feed.seen().matches(start)
                    ? new Reply.FeedPage(page(feed.after(), feed.after() + 10, true).events(), feed.after() + 10, true,
                            List.of(start))
                    : refusal);
        });
        for (long after = 0; after <= 20; after += 10) {
            ahead.send(new Request.Feed("key", "t", null, 0, after, 20, 0, new Anchor(after, 7))).join();
        }
        assertEquals(List.of(0L, 10L, 20L, 30L), asked);
        assertEquals(refusal, ahead.send(new Request.Feed("key", "t", null, 0, 30, 20, 0, new Anchor(30, 8))).join());
    }

    @Test
    void aPageThatIsAskedForAgainAndAgainIsFetchedAgain() throws InterruptedException {
        AtomicInteger fetches = new AtomicInteger();
        Feeds.Sender ahead = new ReadAhead(8 << 20).over(request -> {
            long after = ((Request.Feed) request).after();
            fetches.addAndGet(after == 10 ? 1 : 0);
            return CompletableFuture.completedFuture(page(after, after + 10, true));
        });
        ask(ahead, "key", 0, 20);
        for (int asked = 0; fetches.get() < 2; asked++) {
            assertTrue(asked < 100, "the page is kept for as long as it is asked for");
            ask(ahead, "key", 10, 20);
            Thread.sleep(100);
        }
    }

    @Test
    void aCallerGetsNoGuessWhoseEndARecoveryHasLost() {
        AtomicLong kept = new AtomicLong(1000);
        Feeds.Sender ahead = new ReadAhead(8 << 20).forCallers(request -> {
            Request.Feed feed = (Request.Feed) request;
            return CompletableFuture.completedFuture(feed.seen().index() > kept.get()
                    ? Reply.Failure.of(ErrorCode.LOST_IN_RESTORE, "lost")
                    : page(feed.after(), Math.min(kept.get(), feed.after() + 10), true));
        });
        LongStream.of(0, 10).forEach(after -> ask(ahead, "key", after, 20));
        kept.set(25);
        assertEquals(25, ask(ahead, "key", 20, 20).through());
    }

    private static Reply.FeedPage ask(Feeds.Sender sender, String key, long after, int limit) {
        return (Reply.FeedPage) sender.send(new Request.Feed(key, "t", null, 0, after, limit, 0, anchor(after))).join();
    }

    private static Anchor anchor(long index) {
        return new Anchor(index, 1);
    }

    /** Each append has two events. */
    private static Reply.FeedPage page(long after, long through, boolean more) {
        return new Reply.FeedPage(LongStream.range(2 * after + 2, 2 * through + 2)
                .mapToObj(version -> new StoredEvent("t", "s", version, version / 2, 0, Event.binary("e", "", DATA)))
                .toList(), through, more,
                LongStream.rangeClosed(after, through).mapToObj(ReadAheadTest::anchor).toList());
    }
}
