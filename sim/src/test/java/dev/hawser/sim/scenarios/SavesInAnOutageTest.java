package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Cursor;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Machine;
import dev.hawser.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A position's oldest save has the greatest id, as a random one or a fast clock's has, and is trimmed. */
class SavesInAnOutageTest {
    private static final long ANY = Request.Append.ANY_VERSION;

    private static Cursor start(Stage s) {
        return Cursor.start(new Cursor.Feed(s.world.cluster().toString(), Stage.TENANT, null), 1);
    }

    private static Cursor end(Stage s) {
        commit(s, s.newAppend());
        Cursor cursor = start(s);
        Machine leader = s.leader(members(s));
        Reply.FeedPage page = assertInstanceOf(Reply.FeedPage.class,
                s.ask(leader, new Request.Feed(s.key, Stage.TENANT, null, 0, s.last(leader).index(), 1, 0)));
        cursor.moveTo(Cursor.Place.after(0, page.anchorAt(page.through())));
        return cursor;
    }

    private static Reply save(Stage s, String id, Cursor cursor, long expectedVersion) {
        return s.await(send(s, id, cursor, expectedVersion));
    }

    private static Call send(Stage s, String id, Cursor cursor, long expectedVersion) {
        return s.send(s.leader(members(s)),
                new Request.Append(s.key, Stage.TENANT, Limits.POSITION_PREFIX + "mailer", expectedVersion, List.of(
                        Event.binary(id, Limits.POSITION_TYPE, cursor.text().getBytes(StandardCharsets.US_ASCII)))));
    }

    private static long version(Reply reply) {
        return assertInstanceOf(Reply.Appended.class, reply, reply::toString).version();
    }

    private static void beginOutage(Stage s) {
        s.world.archive.set(Fault.DOWN, 1);
        members(s).forEach(member -> member.boot().engine().histories().dropCaches());
    }

    /** The position has been rewound to the start by version 2, which the nodes have. */
    private static void play(Consumer<Stage> before, Consumer<Stage> inTheOutage) {
        Archiving.play(s -> {
            before.accept(s);
            Archiving.trimAll(s, 1);
            assertEquals(2, version(save(s, "zzz", start(s), 1)));
            beginOutage(s);
            inTheOutage.accept(s);
        });
    }

    private static void play(Consumer<Stage> inTheOutage) {
        play(s -> assertEquals(1, version(save(s, "zz", start(s), ANY))), inTheOutage);
    }

    @Test
    void oneAtTheCurrentVersionIsStored() {
        play(s -> assertEquals(3, version(save(s, "a", start(s), 2))));
    }

    @Test
    void soIsAnyNewOneOfAPositionWhoseIdsHaveNotRisen() {
        Archiving.play(s -> {
            Cursor old = end(s);
            assertEquals(1, version(save(s, "zz", start(s), ANY)));
            assertEquals(2, version(save(s, "yy", start(s), ANY)));
            Archiving.trimAll(s, 1);
            // So that the newest save stays on the nodes.
            s.dam((_, _, message) -> message instanceof Message.CertifyRequest);
            assertEquals(3, version(save(s, "zzz", start(s), 2)));
            members(s).forEach(member -> member.boot().engine().histories().dropCaches());
            s.run(35_000 * MILLI);
            s.world.archive.set(Fault.DOWN, 1);
            assertEquals(4, version(save(s, "a", start(s), ANY)));
            assertEquals(5, version(save(s, "b", old, ANY)));
        });
    }

    @Test
    void aRepeatThatChangesNothingIsNotStoredAgain() {
        play(s -> assertTrue(assertInstanceOf(Reply.Failure.class, save(s, "zz", start(s), ANY)).isOfTheArchive()));
    }

    @Test
    void aStoreThatAnswersIsAskedAboutOneThatChangesNothing() {
        play(s -> {
            s.world.archive.heal();
            assertEquals(1, version(save(s, "zz", start(s), ANY)));
        });
    }

    @Test
    void aRepeatThatChangedNothingDoesNotFollowARewindThatWasUnderWay() {
        Archiving.play(s -> {
            Cursor old = end(s);
            assertEquals(1, version(save(s, "zz", old, ANY)));
            Archiving.trimAll(s, 1);
            assertEquals(2, version(save(s, "zzz", old, ANY)));
            beginOutage(s);

            Machine leader = s.leader(members(s));
            long before = s.last(leader).index();
            Stage.Dam acks = s.dam((_, to, _) -> to == leader.node);
            Call rewind = send(s, "zzzz", start(s), 2);
            s.until("the rewind is proposed", () -> s.last(leader).index() > before);
            Call repeat = send(s, "zz", old, ANY);
            s.run(50 * MILLI);
            acks.release();
            assertEquals(3, version(s.await(rewind)));
            assertTrue(assertInstanceOf(Reply.Failure.class, s.await(repeat)).isOfTheArchive());
        });
    }

    @Test
    void soIsOneOfACursorPastTheTrimButOnlyOnce() {
        play(s -> {
            Cursor end = end(s);
            assertEquals(3, version(save(s, "a", end, ANY)));
            assertEquals(4, version(save(s, "b", start(s), 3)));
            assertEquals(3, version(save(s, "a", end, ANY)));
        });
    }

    /** A leader without the position's filters cannot tell it from the late try below. */
    @Test
    void aNewSaveOfACursorBehindTheTrimStillNeedsTheStore() {
        Cursor[] old = new Cursor[1];
        play(s -> {
            old[0] = end(s);
            assertEquals(1, version(save(s, "zz", start(s), ANY)));
        }, s -> KnownBug.shows("this needs the archive", () -> version(save(s, "a", old[0], ANY))));
    }

    @Test
    void butALateTryOfATrimmedSaveNeverUndoesTheRewind() {
        Cursor[] old = new Cursor[1];
        play(s -> {
            old[0] = end(s);
            assertEquals(1, version(save(s, "zz", old[0], ANY)));
        }, s -> {
            assertTrue(assertInstanceOf(Reply.Failure.class, save(s, "zz", old[0], ANY)).isOfTheArchive());
            s.world.archive.heal();
            assertEquals(1, version(save(s, "zz", old[0], ANY)));
        });
    }
}
