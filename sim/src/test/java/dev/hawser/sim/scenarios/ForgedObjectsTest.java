package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.DirectoryTree;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.restore.Cut;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.faults.StoreForger;
import dev.hawser.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Objects in the store that no quorum of keys in force has signed. */
class ForgedObjectsTest {
    static void retireAuthority(Stage s) {
        s.operator.rotateAuthority();
        s.until("the old one is retired",
                () -> s.nodes.stream().allMatch(node -> node.boot().engine().directory().authorityFloor() == 1));
        s.recover();
    }

    private static StoreForger forge(Stage s, StoreForger.Thief thief) {
        StoreForger forger = new StoreForger(s.world, s.world.dice);
        forger.certificate(0, thief, true);
        forger.certificate(0, thief, false);
        forger.delta(thief, true);
        forger.delta(thief, false);
        forger.recovery(0, thief);
        return forger;
    }

    @ParameterizedTest
    @EnumSource(StoreForger.Thief.class)
    void changeNoRecoveryPurgeOrRestore(StoreForger.Thief thief) {
        Archiving.playArchived((s, archivist) -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            retireAuthority(s);
            Archiving.archive(s, archivist, 1);
            s.run(3 * SECOND);
            forge(s, thief);
            s.endChecks();
            List.of(s.a, s.b).forEach(Machine::wipe);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            Catalog catalog = new Catalog(s.world.archive, 0);
            Salvager salvager = new Salvager(s.world, s.operator).heeding(catalog);
            RecoveryRecord record = salvager.recover(0, salvager.inReach(), salvager.archived(catalog, 0),
                    signed -> catalog.put(signed, s.world.dice), _ -> true);
            assertEquals(List.of(), record.abandoned());
            assertEquals(23, s.commit().version());

            forge(s, thief);
            new Removing(s).erase(Stage.STREAM);
            assertNull(PurgeRecordsTest.purge(s, (_, _) -> {}));

            archivist.flushAll();
            LogPosition archived = s.replica(s.c).log().archived().statement().end();
            forge(s, thief);
            Cut cut = AbandonedArchiveTest.cut(s);
            assertTrue(cut.end().index() >= archived.index() && s.replica(s.c).log().holds(cut.end()), cut::toString);
            assertFalse(cut.signersRetired());
        });
    }

    @ParameterizedTest
    @EnumSource(StoreForger.Thief.class)
    void keepNoShardDownAfterARestart(StoreForger.Thief thief) {
        Archiving.playArchived((s, archivist) -> {
            retireAuthority(s);
            Archiving.archive(s, archivist, 1);
            s.run(3 * SECOND);
            s.nodes.forEach(Machine::kill);
            forge(s, thief).recovery(Shards.DIRECTORY, thief);
            s.nodes.forEach(Machine::start);
            assertEquals(23, s.commit().version());
            assertTrue(s.nodes.stream().flatMap(node -> node.boot().alarms().stream())
                    .anyMatch(alarm -> alarm.contains("lost or changed an object")));
            assertEquals(List.of(), new Salvager(s.world, s.operator).archived(new Catalog(s.world.archive, 0), 0));
            archivist.flushAll();
            assertEquals(List.of(s.world.history.directory().position()),
                    new DirectoryTree(new Catalog(s.world.archive, 0), s.world.keys.genesis(), (_, _) -> true)
                            .branches().stream().map(branch -> branch.directory().position()).toList());
        });
    }
}
