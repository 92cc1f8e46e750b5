package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.scenarios.Archiving.play;
import static dev.hawser.sim.scenarios.Archiving.trimAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Anchor;
import dev.hawser.api.Event;
import dev.hawser.api.FeedFilter;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** A sound store takes a quarter of a second a call. Each request must end in time, and keep what it has done. */
class SlowArchiveTest {
    /** Twenty volumes, which would take past the deadline of a read. The simulator cannot end a task there. */
    private static final int TOO_MANY_ENTRIES = 40;

    @Test
    void aFeedThatFindsNothingSkipsHistoryOrPassesItInShortPages() {
        play(s -> {
            AtomicReference<String> key = new AtomicReference<>();
            s.operator.createTenant("quiet", 1, key::set);
            s.until("it exists", () -> key.get() != null);
            for (int volume = 0; volume < 40; volume++) {
                trimAll(s, 1);
            }
            s.world.archive.set(Fault.SLOW, 1);
            assertFalse(assertInstanceOf(Reply.FeedPage.class,
                    s.ask(members(s).getLast(), new Request.Feed(key.get(), "quiet", null, 0, 0, 100, 0))).more());
            // No index knows a prefix of all tenants' streams, so this one reads every entry.
            long after = 0;
            for (boolean more = true; more;) {
                Reply.FeedPage page = assertInstanceOf(Reply.FeedPage.class, s.ask(members(s).getFirst(),
                        new Request.Feed(s.world.keys.adminKey(), null, null, 0, after, 100, 0, Anchor.START,
                                new FeedFilter("none", null, null), null)));
                assertTrue((page.through() > after || !page.more()) && page.through() - after < TOO_MANY_ENTRIES,
                        page::toString);
                after = page.through();
                more = page.more();
            }
        });
    }

    /** The neighbours' bytes overflow the cache, so only the kept comparison can bring progress. */
    @Test
    void aRetryOfManyTrimmedEventsGetsFurtherEachTime() {
        play(s -> {
            List<Event> events = new ArrayList<>();
            for (int each = 0; each < 60; each++) {
                events.add(Event.json("id-" + each, "", "1"));
                commit(s, new Request.Append(s.key, Stage.TENANT, "ids", each, List.of(events.getLast())));
                commit(s, s.newAppend(Request.Append.ANY_VERSION, 100_000));
            }
            trimAll(s, 1);
            s.world.archive.set(Fault.SLOW, 1);
            Request retry = new Request.Append(s.key, Stage.TENANT, "ids", 0, events);
            Machine leader = s.leader(members(s));
            Reply reply = s.ask(leader, retry);
            assertTrue(assertInstanceOf(Reply.Failure.class, reply).isOfTheArchive());
            for (int tries = 0; tries < 30 && reply instanceof Reply.Failure; tries++) {
                reply = s.ask(leader, retry);
            }
            Reply.Appended stored = assertInstanceOf(Reply.Appended.class, reply);
            assertEquals(List.of(60L, 0), List.of(stored.version(), stored.written()));
        });
    }
}
