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
import dev.hawser.directory.Build;
import dev.hawser.engine.archive.Archiver;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

    private static void archiveOneMore(Stage s) {
        Archiving.commit(s, new Request.Append(s.key, Stage.TENANT, "later-" + s.committed(s.a),
                Request.Append.ANY_VERSION, List.of(Event.binary("e", "", new byte[1]))));
        CompletableFuture<Void> done = s.leader(s.nodes).boot().engine().archiveFlush(0, Archiver.Depth.EVENTS);
        s.within(30 * SECOND, "it is archived", done::isDone);
        s.assume(!done.isCompletedExceptionally());
    }
}
