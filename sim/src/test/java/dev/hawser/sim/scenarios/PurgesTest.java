package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.playKeeping;
import static dev.hawser.sim.scenarios.WipesTest.eraseAndPurge;
import static dev.hawser.sim.scenarios.WipesTest.flush;
import static dev.hawser.sim.scenarios.WipesTest.markAndArchive;
import static dev.hawser.sim.scenarios.WipesTest.markedObjects;
import static dev.hawser.sim.scenarios.WipesTest.objects;
import static dev.hawser.sim.scenarios.WipesTest.wipe;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.pages.Edition;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.purge.ShardPurge;
import dev.hawser.archive.shard.VolumeContents;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.directory.records.Change;
import dev.hawser.engine.archive.Archiver;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Remains;
import dev.hawser.protocol.log.Removal;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge takes out of the store what was removed, and never the only copy of anything else. */
class PurgesTest {
    private static final String NEIGHBOUR = "neighbour";
    private static final String EDITION = "purged/0/\\w+-1/\\w+";

    @Test
    void anOriginalStaysUntilItsEditionHasBeenReadBack() {
        playWithNeighbour(s -> {
            new Removing(s).erase(Stage.STREAM);
            ShardPurge purge = begin(s);
            Base newest = flush(s, Archiver.Depth.VOLUME);
            s.world.archive.hide(name -> name.matches(EDITION));
            assertNotNull(WipesTest.purge(purge, newest));
            Archiving.objects(s).keySet().removeIf(name -> name.matches(EDITION));
            s.world.archive.heal();
            assertReads(s, 1);

            assertNull(WipesTest.purge(purge, newest));
            assertEquals(List.of(), markedObjects(s));
            assertReads(s, 1);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"LOST_WRITE", "BAD_WRITE"})
    void nothingIsGoneOrDeletedForAnEditionThatTheStoreLosesOrSpoils(FaultyStore.Fault fault) {
        playWithNeighbour(s -> {
            new Removing(s).erase(Stage.STREAM);
            assertNotNull(PurgeRecordsTest.purge(s,
                    (_, step) -> s.world.archive.set(fault, step.matches("put " + EDITION) ? 1 : 0)));
            s.world.archive.heal();
            assertEquals(0, PurgeRecordsTest.progress(s).gone());
            assertReads(s, 1);

            assertNull(PurgeRecordsTest.purge(s, (_, _) -> {}));
            assertEquals(List.of(), markedObjects(s));
            assertReads(s, 1);
        });
    }

    /** The shard gets a new member, who copies a log that is not yet wiped. */
    @ParameterizedTest
    @ValueSource(strings = {"archive A_SWEPT_VOLUME", "wipe", "settle", "delete .*", "commit .*GONE.*"})
    void aMoveThatBeginsBeforeAnyStepLeavesNoCopy(String before) {
        playWithNeighbour(s -> {
            new Removing(s).erase(Stage.STREAM);
            AtomicBoolean hasBegun = new AtomicBoolean();
            String trouble = PurgeRecordsTest.purge(s, (command, step) -> {
                if (step.matches(before) && !hasBegun.getAndSet(true)) {
                    s.operator.move(0, Stage.ids(s.a, s.b, s.d));
                    command.sleep(s.world.dice.nextLong(SECOND / 4));
                }
            });
            assertTrue(hasBegun.get());
            assertTrue(trouble != null || s.nodes.stream().noneMatch(WipesTest::hasMarker), "it is called gone");
            s.untilMoved(s.a, s.b, s.d);
            assertNull(trouble == null ? null : PurgeRecordsTest.purge(s, (_, _) -> {}));
            assertTrue(s.nodes.stream().noneMatch(WipesTest::hasMarker));
            assertEquals(List.of(), markedObjects(s));
            assertReads(s, 1);
        });
    }

    @Test
    void aVolumeThatIsCutMeanwhileIsNotTakenForAbandoned() {
        playWithNeighbour(s -> {
            new Removing(s).erase(Stage.STREAM);
            ShardPurge purge = begin(s);
            Base newest = flush(s, Archiver.Depth.VOLUME);
            appendToNeighbour(s, "second");
            wipe(s, flush(s, Archiver.Depth.VOLUME).end().index(), s.nodes);

            assertNull(WipesTest.purge(purge, newest));
            assertReads(s, 2);
        });
    }

    @Test
    void aStoreCannotPassOffWithheldEventsAsPurged() {
        playWithNeighbour(s -> {
            Base base = objects(s).base(s.replica(s.a).log().archived().statement().base());
            eraseAndPurge(s);
            ObjectId edition = objects(s).editions(new ObjectId(base.attempt(), 1)).getFirst();
            Coverage all = (_, _, _) -> Remains.DIGESTS;
            NavigableMap<Integer, byte[]> forged = new TreeMap<>();
            new VolumeContents(objects(s), base, 1, base.end().index(), (_, _) -> true).read(edition, all)
                    .forEach(page -> forged.put(page.offset(), page.content().stripped(all)));
            Archiving.objects(s).remove(objects(s).name(edition));
            objects(s).store().put(objects(s).name(edition), Edition.of(forged));

            Stage.assertRefused(readAfterRestart(s), ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void aDeletedTenantsIdsLeaveTheHeadsThoughTheSweptBaseIsLostAndWrittenAgain() {
        playWithNeighbour(s -> {
            Removing removing = new Removing(s);
            assertNull(removing.order(new Change.DeleteTenant(Stage.TENANT)));
            s.until("the shard has the deletion", () -> !removing.committed(Removal.class).isEmpty());
            Base swept = flush(s, Archiver.Depth.SWEEP);
            assertNotNull(Archiving.objects(s).remove(objects(s).baseName(swept.digest())));
            wipe(s, swept.sweptThrough(), s.nodes);

            assertNull(WipesTest.purge(begin(s), flush(s, Archiver.Depth.VOLUME)));
            assertEquals(List.of(), markedObjects(s));
        });
    }

    /** With no record, the mark alone stops it. */
    @Test
    void aNodeWithAnOldLogDoesNotMakeUpForALostEdition() {
        playWithNeighbour(s -> assertThatAnOldDiskWritesNothingBack(s, () -> eraseAndPurge(s)));
    }

    /** C misses the purge, and is then asked to read back a volume whose edition the store has lost. */
    static void assertThatAnOldDiskWritesNothingBack(Stage s, Runnable purge) {
        long through = s.replica(s.c).log().archived().through();
        s.c.kill();
        purge.run();
        s.world.archive.hide(name -> name.matches("purged/0/\\w+-1/.*"));
        s.isolate(s.c);
        s.c.start();
        s.run(SECOND);
        var _ = s.c.boot().engine().wipe(Map.of(0, through));
        s.run(60 * SECOND);
        assertEquals(List.of(), markedObjects(s));
        s.world.archive.heal();
        s.network.heal();
    }

    /** Its one event shares a page with the marked stream's. */
    private static void playWithNeighbour(Consumer<Stage> script) {
        playKeeping((s, archivist) -> {
            appendToNeighbour(s, "first");
            markAndArchive(s, archivist);
            script.accept(s);
        });
    }

    private static void appendToNeighbour(Stage s, String id) {
        commit(s, new Request.Append(s.key, Stage.TENANT, NEIGHBOUR, Request.Append.ANY_VERSION,
                List.of(Event.binary(id, "", new byte[1]))));
    }

    private static ShardPurge begin(Stage s) {
        wipe(s, flush(s, Archiver.Depth.SWEEP).sweptThrough(), s.nodes);
        return new ShardPurge(new ShardObjects(s.world.archive, s.world.cluster(), 0),
                (MemoryStore) s.world.archive.faultless());
    }

    private static Reply readAfterRestart(Stage s) {
        Archiving.restart(s, List.of(s.a));
        return s.ask(s.a, new Request.Read(s.key, Stage.TENANT, NEIGHBOUR, 0, Limits.PAGE_EVENTS, false, null));
    }

    private static void assertReads(Stage s, int events) {
        Reply reply = readAfterRestart(s);
        assertEquals(events, assertInstanceOf(Reply.Page.class, reply, reply.toString()).events().size());
    }
}
