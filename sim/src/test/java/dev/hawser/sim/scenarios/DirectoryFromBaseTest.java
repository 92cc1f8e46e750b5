package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.Directory;
import dev.hawser.restore.EraChoice;
import dev.hawser.restore.HistoryChoice;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;

/** A node starts from the directory's base, and gets the older deltas afterwards. Each play ends by checking those. */
class DirectoryFromBaseTest {
    private static final Shape THREE_OF_SIX = Shape.plain(6, 3, 1);

    private static Directory directory(Machine machine) {
        return machine.boot().engine().directory();
    }

    /** Returns the index of the newest base. */
    private static long grow(Stage s, int past) {
        while (s.world.history.directory().version() <= past + 2) {
            s.operator.createTenant("t" + s.world.history.directory().version(), 1, _ -> {});
            s.recover();
        }
        s.run(3 * SECOND);
        return past;
    }

    @Test
    void anEmptiedNodeKnowsTheDirectoryBeforeItHearsAnyPeer() {
        Stage.play(THREE_OF_SIX, s -> {
            long base = grow(s, 64);
            s.a.wipe();
            s.a.start();
            assertEquals(base, directory(s.a).version());
            assertNotNull(directory(s.a).tenant(Stage.TENANT));
            assertEquals(0, s.a.boot().store().directoryRecordCount());
            s.recover();
            s.within(30 * SECOND, "it stores the older deltas",
                    () -> s.a.boot().store().directoryRecordCount() >= s.b.boot().store().directoryRecordCount());

            // Its notes are now out of order, and a restart still finds all that follow the base.
            s.run(SECOND);
            s.a.kill();
            s.a.start();
            assertEquals(s.world.history.directory().position(), directory(s.a).position());
        });
    }

    @Test
    void aNodeSaysThatItLacksTheOlderDeltasAndAsksForThemAtOnce() {
        Stage.play(THREE_OF_SIX, s -> {
            grow(s, 32);
            s.a.wipe();
            s.isolate(s.a);
            s.a.start();
            assertTrue(isBackfilling(s, s.a));
            s.world.network.heal();
            s.a.kill();
            s.a.start();
            s.run(SECOND);
            assertFalse(isBackfilling(s, s.a));
        });
    }

    @Test
    void aNodeThatLooksForThemOnItsOwnDiskSaysThatItMayHaveThem() {
        Stage.play(THREE_OF_SIX, s -> {
            grow(s, 32);
            s.run(SECOND);
            s.a.kill();
            s.isolate(s.a);
            s.a.start();
            assertTrue(s.report(s.a).scanningDeltas());
            s.run(SECOND);
            assertFalse(s.report(s.a).scanningDeltas());

            s.a.wipe();
            s.a.start();
            s.run(SECOND);
            assertTrue(s.report(s.a).backfilling() && !s.report(s.a).scanningDeltas());
        });
    }

    private static boolean isBackfilling(Stage s, Machine machine) {
        var report = machine.boot().engine().report();
        s.until("it reports", report::isDone);
        return report.join().backfilling();
    }

    /** If every data folder were that old, the base would be of a history that no member has. */
    @Test
    void aDataFolderFromBeforeTheBaseIsReplayedInstead() {
        Stage.play(THREE_OF_SIX, s -> {
            s.run(SECOND);
            long version = directory(s.a).version();
            SimulatedDisk old = s.a.disk.copy();
            grow(s, 32);
            s.a.restore(old);
            s.a.start();
            assertEquals(version, directory(s.a).version());
            s.recover();
        });
    }

    @Test
    void anAddedNodeStartsFromTheMembersBase() {
        Stage.play(THREE_OF_SIX, s -> {
            grow(s, 32);
            s.operator.addNode();
            s.until("it is added", () -> s.world.machines().size() == 7);
            assertTrue(s.world.machine(7).boot().startedFromBase());
            s.recover();
            s.moveAndWait(s.world.machine(7), s.a, s.b);
        });
    }

    @Test
    void nodesThatAllBeganFromBasesArchiveTheWholeDirectory() {
        Stage.play(THREE_OF_SIX, s -> {
            grow(s, 32);
            for (Machine machine : s.nodes) {
                machine.wipe();
                machine.start();
                s.recover();
                s.run(5 * SECOND);
            }
            Archivist archivist = new Archivist(s.world, s.operator);
            archivist.setArchive();
            s.recover();
            archivist.flushAll();
            assertEquals(s.world.history.directory().position(),
                    EraChoice.read(s.world.archive, s.world.cluster(), HistoryChoice.NONE).directory().position());
        });
    }
}
