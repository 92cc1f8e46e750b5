package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.directory.Directory;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every member of the directory restarts while another node stays away. They cannot tell these two plays apart. */
class LateStarterTest {
    private static final Shape THREE_OF_FIVE = Shape.plain(5, 3, 1);

    private static Directory copy(Machine node) {
        return node.boot().engine().directory();
    }

    private static List<Machine> onlyThreeHoldTheDirectory(Stage s) {
        s.operator.move(DIRECTORY, Stage.ids(s.a, s.b, s.c));
        s.recover();
        s.run(SECOND);
        return List.of(s.a, s.b, s.c, s.d);
    }

    private static void takeAnOrder(Stage s) {
        s.operator.createTenant("later", 1, _ -> {});
        s.until("the directory takes an order", () -> copy(s.a).tenant("later") != null);
    }

    @Test
    void afterAPowerCutTheDirectoryDoesNotWaitForANodeThatIsNoMember() {
        Stage.play(THREE_OF_FIVE, s -> {
            List<Machine> early = onlyThreeHoldTheDirectory(s);
            s.nodes.forEach(Machine::kill);
            early.forEach(Machine::start);
            takeAnOrder(s);
        });
    }

    /** It has the only record of a revocation, so it must not give its copy up on its own. */
    @Test
    void afterAPutBackTheNodeWithTheLaterCopyJoinsThoughItStartsLate() {
        Stage.play(THREE_OF_FIVE, s -> {
            List<Machine> early = onlyThreeHoldTheDirectory(s);
            List<Runnable> putBacks = early.stream().map(Machine::copyWithBundle).toList();
            s.operator.revokeCredential(s.key);
            s.until("E has heard", () -> copy(s.e).unrevoked(s.key) == null);
            s.run(SECOND);
            // The simulator's own history is the one that is lost here.
            s.endChecks();
            s.endsDown();
            s.nodes.forEach(Machine::kill);
            putBacks.forEach(Runnable::run);
            early.forEach(Machine::start);
            takeAnOrder(s);
            s.e.start();
            s.until("an alarm names the fork", () -> s.nodes.stream().flatMap(node -> node.boot().alarms().stream())
                    .anyMatch(alarm -> alarm.contains("different histories of the directory")));
            assertNotNull(copy(s.a).unrevoked(s.key));
            assertNull(copy(s.e).unrevoked(s.key));
            KnownBug.shows("E has the others' directory", () -> s.until("E has the others' directory",
                    () -> copy(s.e).position().equals(copy(s.a).position())));

            s.e.wipe();
            s.e.start();
            s.until("an empty disk mends it", () -> copy(s.e).position().equals(copy(s.a).position()));
        });
    }
}
