package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.consensus.Row;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Machine;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A replica's timers may pass their turns only while they have nothing to mend. */
class RestingRowsTest {
    private static boolean rests(Stage s, Machine node) {
        return s.replica(node).row().isAtRest();
    }

    private static boolean allRest(Stage s) {
        return s.nodes.stream().allMatch(node -> rests(s, node));
    }

    @Test
    void plainAppendsWakeNobody() {
        Stage.play(s -> {
            s.run(2 * SECOND);
            s.commit(s.a);
            s.run(10 * MILLI);
            assertTrue(allRest(s));
            assertTrue(s.nodes.stream().allMatch(node -> s.replica(node).row().isSteady()));
        });
    }

    /** No message tells of this change of role, so nothing else stirs the row. */
    @Test
    void aReplicaThatIsClosedIsNeitherSteadyNorAtRest() {
        Stage.play(s -> {
            s.run(2 * SECOND);
            s.commit(s.a);
            s.run(10 * MILLI);
            Row row = s.replica(s.b).row();
            assertTrue(row.isSteady());
            s.until("B halts", s.b.boot().engine().recover(steps -> steps.halt(1, Set.of(0)))::isDone);
            assertFalse(row.isSteady() || row.isAtRest());
            s.until("B goes on", s.b.boot().engine().recover(steps -> steps.found(1, List.of()))::isDone);
        });
    }

    @Test
    void aLostBlockWakesItsLeader() {
        Stage.play(s -> {
            s.run(2 * SECOND);
            wakesUntilMended(s, s.a, s.dam((_, to, message) -> to == s.b.node && message instanceof Message.Entries));
        });
    }

    @Test
    void lostAcksWakeAFollower() {
        Stage.play(s -> {
            s.run(2 * SECOND);
            wakesUntilMended(s, s.b, s.dam((_, to, message) -> to == s.b.node && message instanceof Message.BlockAck));
        });
    }

    private static void wakesUntilMended(Stage s, Machine node, Stage.Dam loss) {
        s.commit(s.a);
        s.run(120 * MILLI);
        loss.remove();
        assertFalse(rests(s, node));
        s.within(450 * MILLI, "B commits", () -> s.committed(s.b) == s.committed(s.a));
        s.within(SECOND, "all rest again", () -> allRest(s));
    }
}
