package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.DirectoryTree;
import dev.hawser.protocol.Shards;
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

    @ParameterizedTest
    @EnumSource(StoreForger.Thief.class)
    void keepNoShardDownAfterARestart(StoreForger.Thief thief) {
        Archiving.playArchived((s, archivist) -> {
            retireAuthority(s);
            Archiving.archive(s, archivist, 1);
            s.run(3 * SECOND);
            s.nodes.forEach(Machine::kill);
            StoreForger forger = new StoreForger(s.world, s.world.dice);
            forger.certificate(0, thief, true);
            forger.certificate(0, thief, false);
            forger.delta(thief, true);
            forger.delta(thief, false);
            forger.recovery(0, thief);
            forger.recovery(Shards.DIRECTORY, thief);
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
