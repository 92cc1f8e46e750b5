package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.directory.Build;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard that serves should serve again after every node has restarted, whatever an earlier loss has left behind. */
class RestartAfterLossTest {
    private static final long HALT_LAPSES = 65 * SECOND;

    private static void restartAll(Stage s) {
        s.nodes.forEach(Machine::kill);
        s.nodes.forEach(Machine::start);
    }

    private static void showsTheStall(Stage s) {
        KnownBug.shows("the shard takes writes again", () -> s.within(60 * SECOND, "the shard takes writes again",
                () -> s.nodes.stream().map(s::replica)
                        .anyMatch(replica -> replica != null && replica.takesProposals())));
    }

    /** A halt that lapses is a restart too. A record that the store shows only after that is met at the next one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveryThatReachedOnlyTheArchiveStopsNothing(boolean showsLate) {
        Archiving.playArchived((s, _) -> {
            s.endChecks();
            s.endsDown();
            Catalog catalog = new Catalog(s.world.archive.faultless(), 0);
            Consumer<RecoveryRecord> archive = record -> catalog.put(record, s.world.dice);
            Salvager interrupted = new Salvager(s.world, s.operator);
            RecoveryRecord stray = interrupted.recover(0, interrupted.inReach(), List.of(), _ -> {}, _ -> false);
            assertNotNull(stray);
            if (showsLate) {
                s.run(HALT_LAPSES);
                assertEquals(21, s.read(s.leader(s.nodes), null).head());
                archive.accept(stray);
                restartAll(s);
            } else {
                archive.accept(stray);
                s.run(HALT_LAPSES);
            }
            showsTheStall(s);
            assertTrue(Stage.assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.UNAVAILABLE).message()
                    .contains("cannot go on from this node's copy"));

            Salvager putBack = new Salvager(s.world, s.operator, true, List.of());
            assertNotNull(putBack.recover(0, putBack.inReach(), List.of(stray), archive, _ -> true));
            assertEquals(22, s.commit().version());
        });
    }

    /** A put-back at level 3 left no record, so the found disk and the others seem to be in one history. */
    @Test
    void norDoesADiskFromBeforeAnUnnamedPutBack() {
        Stage.playAtLevel(Build.THIRD_LEVEL, Shape.plain(5, 5, 1), s -> {
            s.run(2 * SECOND);
            List<Runnable> putBacks = s.nodes.stream().map(Machine::copyWithBundle).toList();
            for (int term = 0; term < 8; term++) {
                restartAll(s);
                s.settle();
                s.commit();
            }
            s.run(2 * SECOND);
            Runnable findDisk = s.a.copyWithBundle();
            s.endChecks();
            s.endsDown();
            s.world.history.acceptLoss(DIRECTORY, s.world.history.log(DIRECTORY).size());
            putBacks.forEach(Runnable::run);
            s.nodes.forEach(Machine::start);
            s.operator.raiseLevel(Build.FOURTH_LEVEL);
            s.until("the level is raised", () -> s.nodes.stream()
                    .allMatch(node -> node.boot().engine().directory().level() == Build.FOURTH_LEVEL));
            assertEquals(2, s.commit().version());
            s.run(2 * SECOND);

            findDisk.run();
            restartAll(s);
            showsTheStall(s);
            assertTrue(s.nodes.stream().flatMap(node -> node.boot().alarms().stream())
                    .anyMatch(alarm -> alarm.contains("different histories of the directory")));

            s.a.wipe();
            s.a.start();
            assertEquals(3, s.commit().version());
        });
    }
}
