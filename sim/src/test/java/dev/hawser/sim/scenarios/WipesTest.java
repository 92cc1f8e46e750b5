package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.VOLUME;
import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.scenarios.Archiving.playKeeping;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Request;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.purge.ShardPurge;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.engine.archive.Archiver;
import dev.hawser.protocol.archive.Base;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import dev.hawser.storage.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node says that entries are gone only while none of its files has them, and gives up none that the archive lacks. */
class WipesTest {
    static final String MARKER = "jane.doe@example.org";

    @Test
    void entriesLeaveEveryDiskAndAreReadFromTheArchive() {
        playKeeping((s, archivist) -> {
            long through = mark(s);
            assertTrue(members(s).stream().allMatch(WipesTest::hasMarker));
            archivist.flushAll();
            wipe(s, through, s.nodes);
            Archiving.restart(s, s.nodes);
            assertTrue(s.nodes.stream().allMatch(node -> isGone(node, through)));
            assertEquals(11, s.read(s.a, null).events().size());
        });
    }

    @Test
    void nothingGoesThatTheArchiveCannotGiveBack() {
        playKeeping((s, archivist) -> {
            long through = mark(s);
            assertStays(s, through);
            archivist.flushAll();
            s.world.archive.hide(name -> name.matches(VOLUME));
            assertStays(s, through);
            s.world.archive.heal();
            wipe(s, through, s.nodes);
        });
    }

    @Test
    void formerMembersAndDeposedLeadersGiveUpTheirsToo() {
        playKeeping((s, archivist) -> {
            s.until("A leads", () -> s.replica(s.a).takesProposals());
            s.isolate(s.a);
            s.send(s.a, marked(s, 0));
            s.leader(List.of(s.b, s.c));
            s.assume(hasMarker(s.a));
            s.network.heal();
            commit(s, s.newAppend());
            long through = lastEvent(s);
            archivist.flushAll();
            s.moveAndWait(s.b, s.c, s.d);
            assertTrue(hasMarker(s.a));
            wipe(s, through, s.nodes);
        });
    }

    @Test
    void powerMayFailAtAnyMoment() {
        playKeeping((s, archivist) -> {
            long through = mark(s, archivist);
            for (long millis = 100; !isGone(s.b, through); millis += 150) {
                assertTrue(millis < 20_000);
                ask(s.b, through);
                s.run(millis * MILLI);
                s.b.cutPower();
                s.b.start();
                s.settle();
            }
            assertFalse(hasMarker(s.b));
        });
    }

    @Test
    void anOldDiskAndACopyFromANodeThatWasNotWipedAreNotCalledGone() {
        playKeeping((s, archivist) -> {
            long through = mark(s, archivist);
            s.moveAndWait(s.a, s.b, s.d);
            wipe(s, through, List.of(s.c));
            s.moveAndWait(s.a, s.b, s.c);
            assertTrue(hasMarker(s.c));
            assertFalse(isGone(s.c, through));
            SimulatedDisk backup = s.b.disk.copy();
            wipe(s, through, s.nodes);
            s.b.restore(backup);
            s.b.start();
            s.recover();
            assertFalse(isGone(s.b, through) && hasMarker(s.b));
            wipe(s, through, s.nodes);
        });
    }

    @Test
    void aMemberThatMissedAPurgeCatchesUpAndWipesItself() {
        playKeeping((s, archivist) -> {
            markAndArchive(s, archivist);
            s.c.kill();
            long through = eraseAndPurge(s);
            Archiving.members(s).forEach(member -> {
                member.kill();
                member.start();
            });
            s.c.start();
            s.recover();
            assertGoesUnasked(s, through);
        });
    }

    @Test
    void soDoesAnOldDiskWithTheHeadsOfAnEarlierBase() {
        playKeeping((s, archivist) -> {
            markAndArchive(s, archivist);
            ask(s.c, lastEvent(s));
            s.until("it has heads with the id", () -> isGone(s.c, lastEvent(s)) && hasMarker(s.c));
            SimulatedDisk backup = s.c.disk.copy();
            long through = eraseAndPurge(s);
            s.c.restore(backup);
            s.c.start();
            s.recover();
            assertGoesUnasked(s, through);
        });
    }

    @Test
    void aFormerMemberThatMissedAPurgeWritesNothingBackAndDeletesItsLog() {
        playKeeping((s, archivist) -> {
            markAndArchive(s, archivist);
            s.c.kill();
            s.moveAndWait(s.a, s.b, s.d);
            long through = eraseAndPurge(s);
            s.world.archive.hide(name -> name.matches("purged/0/\\w{16}-.*"));
            s.c.start();
            s.run(20 * SECOND);
            assertTrue(hasMarker(s.c), "it may have the last copy of what was kept");
            s.world.archive.heal();
            s.recover();
            wipe(s, through, s.nodes);
            assertGoesUnasked(s, through);
        });
    }

    /** The second purge deletes the heads of the last base that C knows. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatDiedInOnePurgeAndMissedTheNextWipesItself(boolean isReplaced) {
        playKeeping((s, archivist) -> {
            commit(s, new Request.Append(s.key, Stage.TENANT, "first", 0, s.newAppend().events()));
            new Removing(s).erase("first");
            long first = flush(s, Archiver.Depth.SWEEP).sweptThrough();
            s.world.archive.hide(name -> name.matches(VOLUME));
            s.run(2 * SECOND);
            s.c.kill();
            s.world.archive.heal();
            purge(s, first);
            markAndArchive(s, archivist);
            if (isReplaced) {
                s.moveAndWait(s.a, s.b, s.d);
            }
            long through = eraseAndPurge(s);
            if (!isReplaced) {
                List.of(s.a, s.b).forEach(Machine::kill);
            }
            s.nodes.forEach(Machine::start);
            wipe(s, through, s.nodes);
        });
    }

    /** Its log reaches past the others' trim, so it is offered no base. */
    @Test
    void soDoesOneThatDiedBetweenTheSweepAndItsTrim() {
        playKeeping((s, archivist) -> {
            markAndArchive(s, archivist);
            new Removing(s).erase(Stage.STREAM);
            long through = flush(s, Archiver.Depth.SWEEP).sweptThrough();
            s.c.kill();
            purge(s, through);
            s.c.start();
            assertGoesUnasked(s, through);
        });
    }

    private static long mark(Stage s, Archivist archivist) {
        long through = mark(s);
        archivist.flushAll();
        return through;
    }

    /** The marker is also the stream's greatest id, which heads hold. */
    static void markAndArchive(Stage s, Archivist archivist) {
        commit(s, new Request.Append(s.key, Stage.TENANT, Stage.STREAM, Request.Append.ANY_VERSION,
                List.of(Event.binary(MARKER, "", s.newAppend(0, 5000).events().getFirst().data()))));
        archivist.flushAll();
        s.run(3 * SECOND);
        assertEquals(2, markedObjects(s).size(), "the bodies and the heads");
    }

    /** As {@code archive purge} does. Returns the index that it is gone through. */
    static long eraseAndPurge(Stage s) {
        new Removing(s).erase(Stage.STREAM);
        long through = flush(s, Archiver.Depth.SWEEP).sweptThrough();
        purge(s, through);
        assertEquals(List.of(), markedObjects(s));
        return through;
    }

    private static void purge(Stage s, long through) {
        wipe(s, through, s.nodes.stream().filter(node -> node.boot() != null).toList());
        ShardPurge purge = new ShardPurge(objects(s), (MemoryStore) s.world.archive.faultless());
        purge(purge, flush(s, Archiver.Depth.VOLUME));
    }

    /** The store's steps alone, with no record. Returns the damage, or null. */
    static String purge(ShardPurge listed, Base newest) {
        return listed.plan(newest, newest.sweptThrough()).run(newest, (_, _) -> true, () -> 0, () -> {}, 1).damage();
    }

    static Base flush(Stage s, Archiver.Depth depth) {
        Machine leader = s.leader(members(s));
        CompletableFuture<Void> done = leader.boot().engine().archiveFlush(0, depth);
        s.until("it is archived", done::isDone);
        s.assume(!done.isCompletedExceptionally());
        return objects(s).base(s.replica(leader).log().archived().statement().base());
    }

    static ShardObjects objects(Stage s) {
        return new ShardObjects(s.world.archive.faultless(), s.world.cluster(), 0);
    }

    static List<String> markedObjects(Stage s) {
        return Archiving.objects(s).entrySet().stream()
                .filter(each -> new String(each.getValue(), ISO_8859_1).contains(MARKER)).map(Map.Entry::getKey)
                .toList();
    }

    private static void assertGoesUnasked(Stage s, long through) {
        s.within(60 * SECOND, "every node says that it is gone",
                () -> s.nodes.stream().allMatch(node -> isGone(node, through)));
        assertEquals(List.of(), s.nodes.stream().filter(WipesTest::hasMarker).toList());
        s.run(15 * SECOND);
        assertEquals(List.of(), markedObjects(s));
        members(s).forEach(member -> Stage.assertRefused(s.ask(member, s.newRead(null)), ErrorCode.ERASED));
    }

    private static Request.Append marked(Stage s, int number) {
        return new Request.Append(s.key, Stage.TENANT, Stage.STREAM, Request.Append.ANY_VERSION,
                List.of(Event.binary("m" + number, "", MARKER.getBytes(ISO_8859_1))));
    }

    private static long mark(Stage s) {
        IntStream.range(0, 10).forEach(number -> commit(s, marked(s, number)));
        s.settle();
        return lastEvent(s);
    }

    private static long lastEvent(Stage s) {
        return s.world.history.log(0).reversed().stream().map(fact -> fact.entry)
                .filter(entry -> !entry.events().isEmpty()).findFirst().orElseThrow().index();
    }

    private static void ask(Machine node, long through) {
        var _ = node.boot().engine().wipe(Map.of(0, through));
    }

    private static void assertStays(Stage s, long through) {
        s.nodes.forEach(node -> ask(node, through));
        s.never(15 * SECOND, "a member says that it is gone",
                () -> members(s).stream().anyMatch(node -> isGone(node, through)));
        assertTrue(members(s).stream().allMatch(WipesTest::hasMarker));
    }

    static void wipe(Stage s, long through, List<Machine> nodes) {
        nodes.forEach(node -> ask(node, through));
        List<Machine> left = new ArrayList<>(nodes);
        s.within(90 * SECOND, "all is gone", () -> {
            List<Machine> done = left.stream().filter(node -> isGone(node, through)).toList();
            assertEquals(List.of(), done.stream().filter(WipesTest::hasMarker).toList());
            left.removeAll(done);
            return left.isEmpty();
        });
    }

    private static boolean isGone(Machine node, long through) {
        return node.boot().store().trims().goneThrough(0) >= through;
    }

    static boolean hasMarker(Machine node) {
        return node.disk.names().stream()
                .anyMatch(name -> new String(node.disk.contents(name), ISO_8859_1).contains(MARKER));
    }
}
