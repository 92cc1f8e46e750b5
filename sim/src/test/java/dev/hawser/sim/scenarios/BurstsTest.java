package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Shape;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** More appends at once than a node lets into its log. */
class BurstsTest {
    @Test
    void aBurstWhileNothingCommitsWaitsAndKeepsItsOrder() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            long first = s.commit().version();
            s.allBut(s.a).forEach(node -> node.stallDisk(true));
            List<Call> burst = new ArrayList<>();
            for (int i = 0; i < 100; i++) {
                Request.Append append = s.newAppend(first + i, 30_000);
                burst.add(s.world.call(s.a.boot(), append, 0, _ -> {}));
                s.run(2 * MILLI);
            }
            s.allBut(s.a).forEach(node -> node.stallDisk(false));
            for (int i = 0; i < burst.size(); i++) {
                assertEquals(first + i + 1, assertInstanceOf(Reply.Appended.class, s.await(burst.get(i))).version());
            }
        });
    }
}
