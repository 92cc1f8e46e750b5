package dev.hawser.client.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class FeedsTest {
    private static final FeedScope ACME = FeedScope.ofTenant("acme");
    private static final Duration WAIT = Duration.ofMillis(100);

    private final SplittableRandom random = new SplittableRandom(7);

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 40, 250})
    void pagesHoldEveryEventOnceAndInOrderAtAnyLimit(int width) {
        FakeShards shards = new FakeShards(width);
        List<StoredEvent> written = write(shards, 300);
        List<StoredEvent> seen = new ArrayList<>();
        FeedBatch page = null;
        do {
            int limit = 1 + random.nextInt(12);
            page = shards.feeds("c").page(ACME, page == null ? null : page.cursor(), limit);
            assertTrue(page.events().size() <= limit);
            seen.addAll(page.events());
        } while (page.more());
        assertEquals(byShard(shards, written), byShard(shards, seen));

        List<StoredEvent> later = shards.append("acme", "s1", 2);
        assertEquals(later, shards.feeds("c").page(ACME, page.cursor(), 100).events());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 40})
    void aFollowerResumesAfterAnyEventWhileReplicasLagAndFail(int width) {
        FakeShards shards = new FakeShards(width);
        shards.flakiness = 0.3;
        List<StoredEvent> written = write(shards, 100);
        List<StoredEvent> seen = new ArrayList<>();
        String cursor = null;
        for (int round = 0; round < 40; round++) {
            try (Follower follower = shards.feeds("c").follow(ACME, cursor)) {
                written.addAll(write(shards, 3));
                FeedBatch batch = follower.next(WAIT);
                if (!batch.events().isEmpty()) {
                    int last = random.nextInt(batch.events().size());
                    seen.addAll(batch.events().subList(0, last + 1));
                    cursor = batch.cursorAfter(last);
                }
            }
        }
        try (Follower follower = shards.feeds("c").follow(ACME, cursor)) {
            while (seen.size() < written.size()) {
                FeedBatch batch = follower.next(WAIT);
                seen.addAll(batch.events());
                cursor = batch.cursor();
            }
        }
        assertEquals(byShard(shards, written), byShard(shards, seen));
        shards.flakiness = 0;
        assertEquals(List.of(), shards.feeds("c").page(ACME, cursor, 100).events());
    }

    @Test
    void aReaderIsShortOfAnEndOnlyByEventsBeforeIt() {
        FakeShards shards = new FakeShards(3);
        Feeds feeds = shards.feeds("c");
        FeedScope all = FeedScope.ofTenant("acme");
        FeedScope paid = all.withTypes("Paid");
        shards.append("acme", "s", 2, "Paid");
        shards.append("acme", "s", 1, "Viewed");
        String end = feeds.page(all, null, 10).cursor();
        shards.append("acme", "s", 1, "Paid");
        FeedBatch page = feeds.page(paid, null, 10);
        assertTrue(feeds.isShortOf(paid, page.cursorAfter(0), end));
        assertFalse(feeds.isShortOf(paid, page.cursorAfter(1), end));
        assertTrue(feeds.isShortOf(all, page.cursorAfter(1), end));
    }

    @Test
    void aNodeThatCannotDeleteAPositionIsNamedAsTheCause() {
        StoredEvent saved = new StoredEvent("t", "p", 1, 1, 0, Event.binary("e", "", new byte[]{'A'}));
        Feeds feeds = new Feeds(request -> CompletableFuture.completedFuture(request instanceof Request.Read
                ? new Reply.Page(List.of(saved), 0, 1, "", 1)
                : Reply.Failure.of(ErrorCode.BAD_TOKEN, "this is not a cursor")), "key", "cluster", Runnable::run);
        assertTrue(assertThrows(HawserException.class, () -> feeds.positions("t").delete("p")).getMessage()
                .contains("finish the upgrade"));
    }

    @Test
    void oneBusyShardOfAWideFeedKeepsItsTurnButNotForEver() {
        FakeShards shards = new FakeShards(256);
        List<Integer> ids = shards.range.shards();
        String busy = shards.streamOn(ids.get(0));
        IntStream.range(0, 2000).forEach(i -> shards.append("acme", busy, 1));
        StoredEvent quiet = shards.append("acme", shards.streamOn(ids.get(200)), 1).get(0);
        List<Integer> asked = new ArrayList<>();
        FeedBatch page = null;
        while (page == null || !page.events().contains(quiet)) {
            shards.asked.set(0);
            page = shards.feeds("c").page(ACME, page == null ? null : page.cursor(), 80);
            asked.add(shards.asked.get());
        }
        assertTrue(asked.size() <= 6 && asked.get(1) < 16, "shards asked for each page: " + asked);
    }

    @Test
    void busyShardsDoNotStarveAQuietOne() {
        FakeShards shards = new FakeShards(20);
        List<Integer> ids = shards.range.shards();
        ids.subList(0, 19).forEach(shard -> shards.append("acme", shards.streamOn(shard), 500));
        StoredEvent quiet = shards.append("acme", shards.streamOn(ids.get(19)), 1).get(0);
        List<StoredEvent> seen = new ArrayList<>();
        String cursor = null;
        for (int turn = 0; turn < ids.size(); turn++) {
            FeedBatch page = shards.feeds("c").page(ACME, cursor, 5);
            seen.addAll(page.events());
            cursor = page.cursor();
        }
        assertTrue(seen.contains(quiet));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 200})
    void aReaderThatStopsIsNotFetchedFor(int width) throws InterruptedException {
        FakeShards shards = new FakeShards(width);
        for (int i = 0; i < 400; i++) {
            shards.append("acme", "s" + i, 500);
        }
        try (Follower follower = shards.feeds("c").follow(ACME, null)) {
            while (shards.pagesServed.get() < FeedShards.WINDOW) {
                Thread.sleep(5);
            }
            // Time for a follower without a bound to show it.
            Thread.sleep(200);
            assertTrue(shards.pagesServed.get() < FeedShards.WINDOW * 3 / 2);
            for (int left = 400 * 500; left > 0;) {
                left -= follower.next(WAIT).events().size();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {Anchor.UNKNOWN, Anchor.ORIGINAL})
    void aWideFollowerThatKeepsUpNeedsOneRequestForAnAppendIfEveryNodeKnowsHow(int history) {
        FakeShards shards = new FakeShards(20);
        shards.history = history;
        try (Follower follower = shards.feeds("c").follow(ACME, null)) {
            for (int i = 0; i < 1000; i++) {
                assertEquals(shards.append("acme", "s", 1), follower.next(Duration.ofSeconds(30)).events());
            }
        }
        assertEquals(history == Anchor.ORIGINAL ? 1 : 2, shards.asked.get() / 1000);
    }

    @Test
    void independentAppendsThatShareAnEntryEachEnd() {
        FakeShards shards = new FakeShards(1);
        Reply.FeedPage page = new Reply.FeedPage(shards.append("acme", "s", 4), 1, false, List.of(), Anchor.UNKNOWN,
                List.of(1, 3));
        WireWriter out = new WireWriter();
        page.write(out);
        Slice slice = Slice.of(Cursor.Place.after(0, Anchor.START),
                (Reply.FeedPage) Reply.read(new WireReader(out.toBytes())), ACME);
        assertEquals("{0, 2, 3}", slice.ends().toString());
        assertEquals(3, slice.first(2, true).end().skip());
    }

    @Test
    void aDeadShardIsReportedAndHoldsUpNoOther() {
        FakeShards shards = new FakeShards(12);
        int dead = shards.range.first();
        shards.deadShard = dead;
        List<StoredEvent> stuck = shards.append("acme", shards.streamOn(dead), 1);
        List<StoredEvent> free = shards.append("acme", shards.streamOn(dead + 1), 1);
        FeedBatch page = shards.feeds("c").page(ACME, null, 10);
        assertEquals(free, page.events());
        assertTrue(page.more());
        assertEquals(ErrorCode.UNAVAILABLE,
                assertThrows(HawserException.class, () -> shards.feeds("c").page(ACME, page.cursor(), 10)).code());

        try (Follower follower = shards.feeds("c").follow(ACME, null)) {
            assertEquals(free, follower.next(Duration.ofMinutes(1)).events());
            while (follower.trouble() == null) {
                assertEquals(List.of(), follower.next(WAIT).events());
            }
            shards.deadShard = -1;
            assertEquals(stuck, follower.next(Duration.ofMinutes(1)).events());
        }
    }

    @Test
    void aRevokedCredentialEndsAFollower() {
        FakeShards shards = new FakeShards(2);
        try (Follower follower = shards.feeds("c").follow(ACME, null)) {
            shards.revoked = true;
            shards.wake();
            assertEquals(ErrorCode.UNAUTHENTICATED,
                    assertThrows(HawserException.class, () -> follower.next(Duration.ofMinutes(1))).code());
        }
        assertThrows(HawserException.class, () -> shards.feeds("c").follow(ACME, null));
    }

    @Test
    void aCursorAtAnAppendIsRefusedOnceAnotherHistoryHasGrownPastIt() {
        FakeShards shards = new FakeShards(1);
        IntStream.range(0, 3).forEach(i -> shards.append("acme", "a", 1));
        Feeds feeds = shards.feeds("c");
        String cursor = feeds.cursorAtAppend(shards.append("acme", "a", 1).get(0));
        shards.restore(0, 1);
        IntStream.range(0, 5).forEach(i -> shards.append("acme", "a", 1));
        assertEquals(ErrorCode.BAD_TOKEN,
                assertThrows(HawserException.class, () -> feeds.page(FeedScope.ofStream("acme", "a"), cursor, 10))
                        .code());
    }

    @Test
    void scopesChooseTheirEventsAndLeaveOutPositions() {
        FakeShards shards = new FakeShards(1);
        shards.append("acme", "a", 2);
        shards.append("acme", "b", 1);
        shards.append("acme", Limits.POSITION_PREFIX + "p", 1);
        shards.append("other", "a", 1);
        List<StoredEvent> second = shards.append("acme", "a", 1);
        Feeds feeds = shards.feeds("c");
        FeedScope stream = FeedScope.ofStream("acme", "a");
        assertEquals(3, feeds.page(stream, null, 10).events().size());
        assertEquals(second, feeds.page(stream, feeds.cursorAtAppend(second.get(0)), 10).events());
        assertEquals(4, feeds.page(ACME, null, 10).events().size());
        FeedBatch all = feeds.page(FeedScope.ofAllTenants(), null, 10);
        assertEquals(5, all.events().size());
        assertFalse(all.more());
    }

    @Test
    void aCursorWorksOnlyUneditedAndForItsOwnFeed() {
        FakeShards shards = new FakeShards(1);
        write(shards, 20);
        String cursor = shards.feeds("c").page(ACME, null, 7).cursor();
        assertBadToken(shards.feeds("another cluster"), ACME, cursor);
        assertBadToken(shards.feeds("c"), FeedScope.ofTenant("other"), cursor);
        assertBadToken(shards.feeds("c"), FeedScope.ofStream("acme", "s1"), cursor);
        assertBadToken(shards.feeds("c"), FeedScope.ofAllTenants(), cursor);
        assertBadToken(shards.feeds("c"), ACME, cursor + "A");
        assertBadToken(shards.feeds("c"), ACME, "not a cursor");
        for (int i = 0; i < cursor.length(); i++) {
            assertBadToken(shards.feeds("c"), ACME, cursor.substring(0, i));
            char other = cursor.charAt(i) == 'A' ? 'B' : 'A';
            assertBadToken(shards.feeds("c"), ACME, cursor.substring(0, i) + other + cursor.substring(i + 1));
        }
    }

    @Test
    void aCursorInsideAnAppendIsBoundToThatAppend() {
        FakeShards shards = new FakeShards(1);
        shards.append("acme", "a", 1);
        shards.append("acme", "a", 3);
        FeedBatch page = shards.feeds("c").page(ACME, null, 10);
        shards.restore(0, 1);
        List<StoredEvent> others = shards.append("acme", "a", 3);
        assertBadToken(shards.feeds("c"), ACME, page.cursorAfter(1));
        assertEquals(others, shards.feeds("c").page(ACME, page.cursorAfter(0), 10).events());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 40})
    void aFollowerDoesNotBeginIfAnyShardHasAnotherHistory(int width) {
        FakeShards shards = new FakeShards(width);
        int last = shards.range.shards().get(width - 1);
        shards.append("acme", shards.streamOn(last), 1);
        String cursor = shards.feeds("c").page(ACME, null, 10).cursor();
        shards.restore(last, 0);
        assertBadToken(shards.feeds("c"), ACME, cursor);
        assertEquals(ErrorCode.BAD_TOKEN,
                assertThrows(HawserException.class, () -> shards.feeds("c").follow(ACME, cursor)).code());
    }

    @Test
    void aCursorOfTheFirstFormatResumesAndIsBoundFromThenOn() {
        FakeShards shards = new FakeShards(1);
        shards.append("acme", "a", 1);
        List<StoredEvent> pair = shards.append("acme", "a", 2);
        Feeds feeds = shards.feeds("c");
        assertEquals(pair.subList(1, 2), feeds.page(ACME, "AQADAXEkE6-jomDYbg", 10).events());
        FeedScope stream = FeedScope.ofStream("acme", "a");
        String atTheEnd = "AQAE_BNwUfisAB95";
        FeedBatch page = feeds.page(stream, atTheEnd, 10);
        assertEquals(List.of(), page.events());
        assertBadToken(feeds, FeedScope.ofStream("acme", "b"), atTheEnd);

        shards.restore(0, 1);
        shards.append("acme", "a", 2);
        assertBadToken(feeds, stream, page.cursor());
    }

    @Test
    void aCursorOverFourThousandLongShardsFitsInAnHttpHeader() {
        Cursor cursor = Cursor.start(new Cursor.Feed("c", null, null), 4096);
        IntStream.range(0, 4096).forEach(slot -> cursor.moveTo(Cursor.Place.after(slot, new Anchor(8L << 30, -1))));
        assertTrue(cursor.text().length() < 56 << 10);
        IntStream.range(0, 4096)
                .forEach(slot -> cursor.moveTo(Cursor.Place.after(slot, new Anchor(8L << 30, -1, -slot % 100))));
        assertTrue(cursor.text().length() < 60 << 10);
        Cursor read = Cursor.decode(cursor.text(), cursor.feed());
        IntStream.range(0, 4096).forEach(slot -> assertEquals(cursor.place(slot), read.place(slot)));
    }

    @Test
    void aCursorOfTheOriginalHistoryIsInTheFormatThatEarlierReleasesRead() {
        Anchor entry = new Anchor(9, -77, Anchor.ORIGINAL);
        for (int width : new int[]{1, 3, 127}) {
            for (int skip : new int[]{0, 2}) {
                Cursor cursor = Cursor.start(new Cursor.Feed("c", null, null), width);
                IntStream.range(0, width)
                        .forEach(slot -> cursor.moveTo(Cursor.Place.within(slot, entry, slot == width - 1 ? skip : 1)));
                cursor.turnTo(width - 1, 0);
                assertEquals(2, Base64.getUrlDecoder().decode(cursor.text())[0]);
                Cursor read = Cursor.decode(cursor.text(), cursor.feed());
                assertEquals(List.of(cursor.place(0), cursor.place(width - 1), width - 1, 0),
                        List.of(read.place(0), read.place(width - 1), read.turn(), read.pagesInTurn()));
            }
        }
    }

    /** Each place is at the start, after an entry or inside one, and has been read since the upgrade or not. */
    @Test
    void soIsOneThatHasGainedOnlySomeNamesAndNoPlaceIsGivenAFalseOne() {
        for (int mix = 0; mix < 125; mix++) {
            Cursor cursor = Cursor.start(new Cursor.Feed("c", null, null), 3);
            int[] kinds = {mix % 5, mix / 5 % 5, mix / 25};
            IntStream.range(0, 3).filter(slot -> kinds[slot] < 4)
                    .forEach(slot -> cursor.moveTo(new Cursor.Place(slot, 9, kinds[slot] / 2, 77, kinds[slot] % 2)));
            assertEquals(2, Base64.getUrlDecoder().decode(cursor.text())[0]);
            Cursor read = Cursor.decode(cursor.text(), cursor.feed());
            for (int slot = 0; slot < 3; slot++) {
                boolean mayLoseItsName = IntStream.of(kinds).anyMatch(kind -> kind == 2)
                        || (kinds[slot] == 3 && IntStream.of(kinds).anyMatch(kind -> kind == 0));
                if (kinds[slot] % 2 == 0 || !mayLoseItsName) {
                    assertEquals(cursor.place(slot), read.place(slot));
                }
            }
        }
    }

    private static void assertBadToken(Feeds feeds, FeedScope scope, String cursor) {
        assertEquals(ErrorCode.BAD_TOKEN,
                assertThrows(HawserException.class, () -> feeds.page(scope, cursor, 1)).code());
    }

    /** Returns acme's events, which a neighbour's are mixed with. */
    private List<StoredEvent> write(FakeShards shards, int appends) {
        List<StoredEvent> written = new ArrayList<>();
        for (int i = 0; i < appends; i++) {
            written.addAll(shards.append("acme", "s" + random.nextInt(60), 1 + random.nextInt(5)));
            shards.append("other", "s" + random.nextInt(60), 1);
        }
        return written;
    }

    private static Map<Integer, List<StoredEvent>> byShard(FakeShards shards, List<StoredEvent> events) {
        return events.stream().collect(Collectors.groupingBy(event -> shards.range.shardOf(event.stream())));
    }
}
