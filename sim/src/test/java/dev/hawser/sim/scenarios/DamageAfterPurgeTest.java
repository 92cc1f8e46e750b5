package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.WipesTest.eraseAndPurge;
import static dev.hawser.sim.scenarios.WipesTest.flush;
import static dev.hawser.sim.scenarios.WipesTest.objects;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Request;
import dev.hawser.archive.purge.Purge;
import dev.hawser.directory.Build;
import dev.hawser.directory.records.Change;
import dev.hawser.engine.archive.Archiver;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.sim.faults.PurgeCommand;
import dev.hawser.sim.world.Machine;
import dev.hawser.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No node can make a purged volume again, so the loss of its tables must not stop the next ones. */
class DamageAfterPurgeTest {
    @Test
    void lostHeadsAreWrittenAgainFromADisk() {
        Archiving.playArchived((s, _) -> {
            eraseAndPurge(s);
            String name = objects(s).name(s.a.boot().store().trims().base(0).base().kept().getLast().object());
            byte[] lost = Archiving.objects(s).remove(name);
            archiveOneMore(s);
            assertArrayEquals(lost, Archiving.objects(s).get(name));
        });
    }

    @Test
    void archivingGoesOnPastALostIndex() {
        Archiving.playArchived((s, _) -> {
            eraseAndPurge(s);
            Base newest = flush(s, Archiver.Depth.VOLUME);
            // It stays hidden even if a node writes it again.
            s.world.archive.hide(objects(s).name(newest.index().getFirst().root().object())::equals);
            archiveOneMore(s);
            archiveOneMore(s);
            assertTrue(s.report(s.leader(s.nodes)).alarms().toString().contains("index is damaged"));
            List<Table> tables = flush(s, Archiver.Depth.VOLUME).index();
            assertEquals(List.of(newest.index().getFirst()), tables.subList(0, tables.size() - 1));
        });
    }

    @Test
    void aBaseThatLeftATableAloneIsWrittenAgainAndMergesGoOnOnceThatIsBack() {
        Archiving.playArchived((s, _) -> {
            s.world.archive.hide(
                    objects(s).name(flush(s, Archiver.Depth.VOLUME).index().getFirst().root().object())::equals);
            archiveOneMore(s);
            s.world.archive.heal();
            Base skipping = flush(s, Archiver.Depth.VOLUME);
            assertTrue(skipping.layout().unmergedThrough() > 0);
            String name = objects(s).baseName(skipping.digest());
            Archiving.objects(s).remove(name);
            IntStream.range(0, 8).forEach(_ -> archiveOneMore(s));
            assertArrayEquals(skipping.toBytes(), Archiving.objects(s).get(name));
            assertEquals(0, flush(s, Archiver.Depth.VOLUME).layout().unmergedThrough());
        });
    }

    @Test
    void aLostTableOfLevelFourKeepsRemovalsFromBeingGoneUntilItIsBack() {
        Archiving.playKeeping(Build.FOURTH_LEVEL, (s, archivist) -> {
            WipesTest.markAndArchive(s, archivist);
            new Removing(s).erase(Stage.STREAM);
            assertNotNull(PurgeRecordsTest.purge(s, (_, _) -> {}));
            s.operator.raiseLevel();
            s.recover();
            // The command reads it, and so do the nodes before they trim, but no merge can.
            AtomicBoolean isLost = new AtomicBoolean();
            Base newest = flush(s, Archiver.Depth.VOLUME);
            String table = objects(s).name(newest.index().getFirst().root().object());
            s.world.archive.hide(name -> isLost.get() && name.equals(table));
            String trouble = PurgeRecordsTest.purge(s, (_, step) -> isLost.set(step.contains("SWEPT")));
            assertTrue(String.valueOf(trouble).contains("its index still has the times"), trouble);

            s.world.archive.heal();
            assertNull(PurgeRecordsTest.purge(s, (_, _) -> {}));
            assertEquals(0, flush(s, Archiver.Depth.VOLUME).exactThrough());
            assertFalse(Archiving.objects(s).containsKey(table));
        });
    }

    /** Every node has trimmed its volume, so only a reader of that would miss it, and have it made again. */
    @Test
    void aPurgeDoesNotBeginWhileATableThatCanStillBeMadeIsLost() {
        Archiving.play(s -> {
            IntStream.range(0, 3).forEach(_ -> Archiving.trimAll(s, 40));
            new Removing(s).erase("other");
            List<String> lost = new ArrayList<>();
            String trouble = PurgeRecordsTest.purge(s, (_, step) -> {
                if (step.equals("settle") && lost.isEmpty()) {
                    List<Table> tables = s.a.boot().store().trims().base(0).base().index();
                    s.assume(tables.size() > 1);
                    lost.add(objects(s).name(tables.getFirst().root().object()));
                    s.endChecks();
                    Archiving.objects(s).remove(lost.getFirst());
                }
            });
            Archiving.restart(s, Archiving.members(s));
            assertEquals(100, s.read(s.a, null).events().stream().limit(100).count(), trouble);
            assertNull(PurgeRecordsTest.purge(s, (_, _) -> {}));
        });
    }

    @ParameterizedTest
    @CsvSource({"true,false,false,true", "false,true,false,true", "false,false,false,false", "false,true,true,false"})
    void butItDoesIfThatCannotBeMadeOrIsGivenUp(boolean losesChain, boolean givesUp, boolean isHeld, boolean begins) {
        Archiving.play(s -> {
            IntStream.range(0, 3).forEach(_ -> Archiving.trimAll(s, 40));
            new Removing(s).erase("other");
            if (isHeld) {
                assertNull(new Removing(s).order(new Change.PlaceHold(Stage.TENANT, new Id128(1, 1), "")));
                s.run(3 * SECOND);
            }
            PurgeCommand purge = new PurgeCommand(s.world, Purge.Drops.LOST_HISTORY, givesUp, (_, step) -> {
                if (step.equals("settle")) {
                    List<Table> tables = s.a.boot().store().trims().base(0).base().index();
                    s.assume(tables.size() > 1);
                    ObjectId table = tables.getFirst().root().object();
                    s.endChecks();
                    s.endsDown();
                    Archiving.objects(s).remove(objects(s).name(table));
                    if (losesChain) {
                        Archiving.objects(s).remove(objects(s).name(new ObjectId(table.attempt(), 0)));
                    }
                }
            }, () -> {});
            s.within(300 * SECOND, "the purge ends", purge::hasEnded);
            assertEquals(begins, PurgeRecordsTest.progress(s).begun() > 0, purge.trouble());
        });
    }

    @Test
    void itWaitsWhileAnObjectIsLostThatASilentNodeMayHave() {
        Archiving.playArchived((s, _) -> {
            Machine silent = Archiving.followers(s).getFirst();
            String bodies = objects(s).name(new ObjectId(flush(s, Archiver.Depth.EVENTS).attempt(), 1));
            silent.kill();
            new Removing(s).erase("other");
            AtomicBoolean isLost = new AtomicBoolean();
            assertNotNull(PurgeRecordsTest.purge(s, (_, step) -> {
                if (step.equals("settle") && !isLost.getAndSet(true)) {
                    assertNotNull(Archiving.objects(s).remove(bodies));
                }
            }));
            silent.start();
            s.within(60 * SECOND, "it writes them again", () -> Archiving.objects(s).containsKey(bodies));
            s.recover();
            assertNull(PurgeRecordsTest.purge(s, (_, _) -> {}));
            assertEquals(21, s.read(s.a, null).events().size());
        });
    }

    /** Its rows have the hashes of pages that the purge has deleted. */
    @Test
    void aTableThatIsLostAfterThePurgeIsNotMadeAgain() {
        Archiving.playArchived((s, _) -> {
            new Removing(s).erase("other");
            assertNull(PurgeRecordsTest.purge(s, (_, _) -> {}));
            Base own = s.a.boot().store().trims().base(0).base();
            s.assume(own.index().getFirst().lastIndex() <= own.sweptThrough());
            String table = objects(s).name(own.index().getFirst().root().object());
            Archiving.objects(s).remove(table);
            s.endChecks();
            s.endsDown();
            s.a.boot().engine().histories().dropCaches();
            s.ask(s.a, s.newRead(null));
            s.run(30 * SECOND);
            KnownBug.shows("it stays lost", () -> assertTrue(Archiving.objects(s).containsKey(table), "it stays lost"));
        });
    }

    /** It has the hashes of heads that the purge has deleted. */
    @Test
    void norIsABaseFromBeforeIt() {
        Archiving.playArchived((s, _) -> {
            String base = objects(s).baseName(flush(s, Archiver.Depth.EVENTS).digest());
            new Removing(s).erase("other");
            assertNull(PurgeRecordsTest.purge(s, (_, _) -> {}));
            Archiving.objects(s).remove(base);
            new Removing(s).erase("another");
            assertNull(PurgeRecordsTest.purge(s, (_, _) -> {}));
            s.run(120 * SECOND);
            s.endChecks();
            s.endsDown();
            KnownBug.shows("it stays lost", () -> assertTrue(Archiving.objects(s).containsKey(base), "it stays lost"));
        });
    }

    private static void archiveOneMore(Stage s) {
        Archiving.commit(s, new Request.Append(s.key, Stage.TENANT, "later-" + s.committed(s.a),
                Request.Append.ANY_VERSION, List.of(Event.binary("e", "", new byte[1]))));
        CompletableFuture<Void> done = s.leader(s.nodes).boot().engine().archiveFlush(0, Archiver.Depth.EVENTS);
        s.within(30 * SECOND, "it is archived", done::isDone);
        s.assume(!done.isCompletedExceptionally());
    }
}
