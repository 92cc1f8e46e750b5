package dev.hawser.client.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.Event;
import dev.hawser.api.FeedFilter;
import dev.hawser.api.Gap;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A gap is an item of a feed: it waits for a reader, and counts towards limits. */
class GapsTest extends GroupFixture {
    @Test
    void aWorkerThatTakesOverGetsTheDeadOnesGaps() {
        Worker dead = join();
        Worker live = join();
        run(2, List.of(dead, live));
        String stream = shards.streamOn(dead.shards().get(0));
        shards.expired.addAll(shards.append("acme", stream, 1));
        List<Gap> gaps = new ArrayList<>();
        for (int second = 0; handled.isEmpty(); second++) {
            if (second == 120) {
                shards.append("acme", stream, 1);
            }
            now += 1000;
            FeedBatch batch = live.next(Duration.ZERO);
            gaps.addAll(batch.gaps());
            handled.addAll(batch.events());
        }
        assertEquals(List.of(stream), gaps.stream().map(Gap::stream).toList());
    }

    @Test
    void aSearchOrACountDoesNotReadAllThatHasExpired() {
        for (int i = 0; i < 3 * Lag.MOST; i++) {
            shards.expired.addAll(shards.append("acme", "s", 1));
        }
        String end = null;
        for (FeedBatch page = null; page == null || page.more(); end = page.cursor()) {
            page = feeds.page(GROUP.scope(), end, 1000);
        }
        shards.asked.set(0);
        assertTrue(feeds.isShortOf(GROUP.scope(), null, end));
        assertEquals(1, shards.asked.get());
        assertEquals(new Lag(0, true, null), feeds.lag(GROUP.scope(), null));
    }

    @Test
    void aPageByTimeAndTypeMovesPastAnEntryWithAGap() {
        FeedScope scope = PAID.scope().withFilter(FeedFilter.parse(null, "2020-01-01T00:00:00Z", null));
        List<StoredEvent> events = Stream.of("1 Paid", "1 Paid", "1 Viewed", "2 Paid").map(each -> each.split(" ", -1))
                .map(words -> new StoredEvent("acme", "s", 1, Long.parseLong(words[0]), 0,
                        Event.json("e", words[1], "1")))
                .toList();
        Reply.FeedPage page = new Reply.FeedPage(events, 2, false, List.of(new Anchor(1, 7), new Anchor(2, 8)),
                Anchor.UNKNOWN, List.of(),
                List.of(new Gap("acme", "erased", Gap.Reason.ERASED, 1, 0, 1)));
        Slice first = Slice.of(Cursor.Place.after(0, Anchor.START), page, scope).first(1, false);
        assertEquals(events.subList(0, 2), first.events());
        assertEquals(Cursor.Place.after(0, new Anchor(1, 7)), first.end());
    }

    /** The reader has had the first event. The erased one before it was too old for its feed. */
    @Test
    void aPlaceWithinAnEntryOutlivesAnErasure() {
        FeedScope scope = GROUP.scope().withFilter(FeedFilter.parse(null, "2020-01-01T00:00:00Z", null));
        List<StoredEvent> events = Stream.of(1, 2)
                .map(version -> new StoredEvent("acme", "s", version, 1, 0, Event.json("e", "", "1"))).toList();
        Function<List<Gap>, Reply.FeedPage> page = gaps -> new Reply.FeedPage(events, 1, false,
                List.of(new Anchor(1, 7)), Anchor.UNKNOWN, List.of(), gaps, List.of(2, 3));
        Slice first = Slice.of(Cursor.Place.after(0, Anchor.START), page.apply(List.of()), scope).first(1, false);
        Slice rest = Slice.of(first.end(), page.apply(List.of(new Gap("acme", "erased", Gap.Reason.ERASED, 1, 0, 1))),
                scope);
        assertEquals(List.of(2L), rest.events().stream().map(StoredEvent::version).toList());
    }
}
