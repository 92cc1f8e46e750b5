package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.FeedFilter;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Token;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Feeds of some streams pay only for those. The checks compare every page with the log, so these look at the cost. */
class NarrowFeedsTest {
    private int ids;

    @Test
    void aStreamOrAFewAreReadWithoutTheOthers() {
        Stage.play(s -> {
            for (int i = 0; i < 90; i++) {
                s.commit(s.nodes, append(s, i % 9 == 0 ? "order-1/" + i % 2 : "order-2/" + i));
            }
            s.settle();
            long before = viewed(s.b);
            assertEquals(5, page(s, s.b, feed(s, "order-1/0", "", 0, 0)).events().size());
            assertEquals(10, page(s, s.b, feed(s, null, "order-1/", 0, 0)).events().size());
            assertEquals(15, viewed(s.b) - before);
            assertEquals(80, page(s, s.b, feed(s, null, "order-2/", 0, 0)).events().size());
            for (long after = 1; after <= s.committed(s.b); after++) {
                page(s, s.b, feed(s, "order-1/1", "", after, 0));
            }
        });
    }

    @Test
    void onlyAReaderThatIsBehindATrimNeedsTheArchive() {
        Archiving.play(s -> {
            IntStream.range(0, 5).forEach(_ -> Archiving.commit(s, append(s, "old")));
            Archiving.trimAll(s, 5);
            Machine member = Archiving.members(s).getFirst();
            Reply.FeedPage old = page(s, member, feed(s, "old", "", 0, 0));
            assertEquals(5, old.events().size());
            for (String stream : List.of("old", "new", "old", "new", "a", "b", "c", "d", "e", "f")) {
                Archiving.commit(s, append(s, stream));
            }
            s.world.archive.set(Fault.DOWN, 1);
            Machine cold = Archiving.members(s).getLast();
            long trimmed = cold.boot().store().trims().trimmed(0);
            s.assume(s.world.history.version(Stage.TENANT, "old", trimmed) == 5);
            assertEquals(2, page(s, cold, feed(s, "new", "", 0, 0)).events().size());
            assertEquals(2, page(s, cold, feed(s, "old", "", trimmed, 0)).events().size());
            assertEquals(2, page(s, cold, feed(s, null, "ol", trimmed, 0)).events().size());
        });
    }

    @Test
    void aPeriodIsReadWithoutTheRestOfTheLog() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            for (int first = 0; first < 3500; first += 20) {
                IntStream.range(first, first + 20).mapToObj(i -> s.send(s.a, timed(s, Instant.ofEpochMilli(i))))
                        .toList().forEach(s::await);
            }
            s.settle();
            long before = viewed(s.b);
            assertEquals(100,
                    page(s, s.b, period(s, Instant.ofEpochMilli(1500), Instant.ofEpochMilli(1600))).events().size());
            assertTrue(viewed(s.b) - before <= 1024 + 64, viewed(s.b) - before + " entries were read");
        });
    }

    /** The first and last events each give a stretch its least or its greatest time. */
    @Test
    void aPeriodOfOneNanosecondFindsItsEventOnEitherSideOfATrim() {
        Archiving.play(s -> {
            List<Instant> times = IntStream.range(0, 10)
                    .mapToObj(i -> Instant.ofEpochSecond((i - 2) * 1_000_000_000L, 500_000)).toList();
            times.subList(0, 2).forEach(time -> Archiving.commit(s, timed(s, time)));
            Archiving.trimAll(s, 0);
            times.subList(2, 10).forEach(time -> Archiving.commit(s, timed(s, time)));
            for (Instant time : times.reversed()) {
                assertEquals(1,
                        page(s, Archiving.members(s).getFirst(), period(s, time, time.plusNanos(1))).events().size());
            }
        });
    }

    @Test
    void aTokenOfAnEntryThatTheLogLacksIsRefused() {
        Stage.play(s -> {
            LogPosition real = Token.decodeUnchecked(s.commit().token()).position();
            Id128 tenant = s.world.history.directory().tenant(Stage.TENANT).id();
            for (long index : List.of(real.index() - 1, real.index() + 50)) {
                String token = new Token(0, new LogPosition(real.term(), index, Hash.ZERO)).encode(s.world.cluster(),
                        tenant);
                Stage.assertRefused(s.ask(s.b, new Request.Feed(s.key, Stage.TENANT, null, 0, 0, 100, 1, Anchor.START,
                        FeedFilter.NONE, token)), ErrorCode.BAD_TOKEN);
            }
        });
    }

    @Test
    void anEntryWakesOnlyItsOwnFollowers() {
        Stage.play(s -> {
            List<Call> polls = IntStream.range(0, 200)
                    .mapToObj(i -> s.send(s.b, feed(s, i % 2 == 0 ? i + "/" : null, i + "/", s.committed(s.b), 5000)))
                    .toList();
            s.run(SECOND);
            long before = viewed(s.b);
            s.commit(s.nodes, append(s, "0/"));
            s.commit(s.nodes, append(s, "1/x"));
            s.run(SECOND);
            assertEquals(polls.subList(0, 2), polls.stream().filter(poll -> poll.reply() != null).toList());
            for (Call poll : polls.subList(2, polls.size())) {
                assertEquals(s.committed(s.b), assertInstanceOf(Reply.FeedPage.class, s.await(poll)).through());
            }
            assertEquals(4, viewed(s.b) - before, "once to find its followers, and once for each");
        });
    }

    /** Entries commit between a request's scan and its wait, and while the replica looks for their followers. */
    @Test
    void followersThatComeAndGoAmongCommitsMissNothing() {
        Stage.play(s -> {
            List<String> streams = List.of("a1", "a2", "b1", "b2");
            List<List<StoredEvent>> got = new ArrayList<>();
            long until = s.world.scheduler.now() + 3 * SECOND;
            for (int i = 0; i < 3; i++) {
                got.add(new ArrayList<>());
                follow(s, feed(s, null, "", s.committed(s.b), 200), until, got.getLast());
            }
            for (int i = 0; i < 1000; i++) {
                s.send(s.a, append(s, s.world.dice.pick(streams)));
                s.run(s.world.dice.nextLong(2 * MILLI));
                String stream = s.world.dice.pick(streams);
                if (i < 500 || s.world.dice.oneIn(8)) {
                    s.send(s.b, feed(s, i % 2 == 0 ? stream : null, stream.substring(0, 1), s.committed(s.b), 20));
                }
            }
            s.run(3 * SECOND);
            int committed = streams.stream().mapToInt(name -> s.world.history.stream(Stage.TENANT, name).size()).sum();
            assertTrue(committed > 500);
            got.forEach(events -> assertEquals(committed, events.size()));
        });
    }

    private static void follow(Stage s, Request.Feed feed, long until, List<StoredEvent> got) {
        s.world.call(s.b.boot(), feed, reply -> {
            Reply.FeedPage page = assertInstanceOf(Reply.FeedPage.class, reply);
            got.addAll(page.events());
            if (s.world.scheduler.now() < until) {
                follow(s, feed(s, null, "", page.through(), feed.waitMillis()), until, got);
            }
        });
    }

    private Request.Append append(Stage s, String stream) {
        return new Request.Append(s.key, Stage.TENANT, stream, Request.Append.ANY_VERSION,
                List.of(Event.json("n" + ++ids, "", "1")));
    }

    private Request.Append timed(Stage s, Instant time) {
        return new Request.Append(s.key, Stage.TENANT, "t" + ++ids, Request.Append.ANY_VERSION,
                List.of(Event.json("n", "", "1").withOccurredAt(time)));
    }

    private static Request.Feed period(Stage s, Instant since, Instant until) {
        return new Request.Feed(s.key, Stage.TENANT, null, 0, 0, 1000, 0, Anchor.START,
                new FeedFilter("", since, until), null);
    }

    private static Request.Feed feed(Stage s, String stream, String prefix, long after, int waitMillis) {
        return new Request.Feed(s.key, Stage.TENANT, stream, 0, after, 100, waitMillis, Anchor.START,
                new FeedFilter(prefix, null, null), null);
    }

    private static Reply.FeedPage page(Stage s, Machine at, Request.Feed feed) {
        Reply reply = s.ask(at, feed);
        return assertInstanceOf(Reply.FeedPage.class, reply, reply::toString);
    }

    private static long viewed(Machine machine) {
        return machine.boot().store().entriesViewed();
    }
}
