package dev.hawser.cli.events;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAheadTest {
    /** Pages of any length, guesses that fail, a replica that lags, and a log that grows while it is read. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void wrongGuessesLeaveNoGapOrRepeat(int seed) {
        Random random = new Random(seed);
        AtomicLong committed = new AtomicLong(5000);
        ReadAhead ahead = new ReadAhead(request -> {
            Request.Feed feed = (Request.Feed) request;
            boolean guess = feed.waitMillis() > 0;
            if (guess && random.nextInt(10) == 0) {
                return CompletableFuture.completedFuture(Reply.Failure.of(ErrorCode.UNAVAILABLE, "away"));
            }
            long end = committed.incrementAndGet() - (guess ? random.nextInt(300) : 0);
            long through = Math.min(end, feed.after() + 1 + random.nextInt(40 * seed));
            return CompletableFuture.completedFuture(new Reply.FeedPage(
                    LongStream.rangeClosed(feed.after() + 1, through)
                            .mapToObj(index -> new StoredEvent("t", "s", index, index, 0, Event.json("e", "", "1")))
                            .toList(),
                    through, through < end));
        }, 6);
        long after = 0;
        for (boolean more = true; more;) {
            long committedBefore = committed.get();
            var page = (Reply.FeedPage) ahead.send(new Request.Feed("key", "t", null, 0, after, 100, 0)).join();
            assertEquals(LongStream.rangeClosed(after + 1, page.through()).boxed().toList(),
                    page.events().stream().map(StoredEvent::index).toList());
            after = page.through();
            more = page.more();
            assertTrue(more || after >= committedBefore);
        }
    }
}
