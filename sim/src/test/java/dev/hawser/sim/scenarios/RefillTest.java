package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The member that makes the directory's log again then has the only log that can win. */
class RefillTest {
    @Test
    void aDirectoryThatWasMovingToADeadNodeIsRecovered() {
        Stage.play(Shape.plain(5, 3, 1), s -> {
            List<Machine> lost = List.of(s.a, s.b, s.c);
            s.operator.move(DIRECTORY, Stage.ids(s.a, s.b, s.c));
            s.operator.move(0, Stage.ids(s.c, s.d, s.e));
            s.recover();
            s.e.kill();
            s.operator.move(DIRECTORY, Stage.ids(s.a, s.d, s.e));
            s.run(3 * SECOND);
            s.world.history.acceptLoss(DIRECTORY, s.world.history.log(DIRECTORY).size());
            lost.forEach(Machine::wipe);
            lost.forEach(Machine::start);
            s.run(5 * SECOND);
            s.acceptLoss(DIRECTORY);
            s.within(20 * SECOND, "the directory takes orders",
                    () -> lost.stream().anyMatch(node -> node.boot().engine().replica(DIRECTORY).takesProposals()));
            s.operator.revokeCredential(s.key);
            s.until("D has the order", () -> s.d.boot().engine().directory().unrevoked(s.key) == null);
            s.e.start();
        });
    }
}
