package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.Names;
import dev.hawser.protocol.Shards;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.faults.Survey;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** What {@code status} advises for a shard that stays down brings it back. */
class AdviceTest {
    @Test
    void aMoveWhoseNewMembersLostTheirDisksInItsJointStepNeedsARecovery() {
        Stage.play(Shape.plain(6, 3, 1), s -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.a, s.b, s.c));
            s.recover();
            s.endChecks();
            s.operator.move(0, Stage.ids(s.d, s.e, s.nodes.getLast()));
            s.until("A begins the joint step", () -> s.replica(s.a).log().configuration().joint());
            List.of(s.d, s.e).forEach(Machine::wipe);
            s.run(5 * SECOND);
            List.of(s.d, s.e).forEach(Machine::start);
            s.never(10 * SECOND, "a leader", () -> s.anyLeads(s.nodes.toArray(Machine[]::new)));

            Set<Integer> lost = new TreeSet<>(Stage.ids(s.d, s.e));
            String advice = new Survey(s.world).look().findings().getFirst().advice();
            assertTrue(advice.endsWith("--accept-loss " + Names.arguments(lost) + "`."), advice);
            assertNotNull(new Salvager(s.world, s.operator).agreed(0, lost));
            s.acceptLoss(0);
            assertEquals(2, s.commit().version());
        });
    }
}
