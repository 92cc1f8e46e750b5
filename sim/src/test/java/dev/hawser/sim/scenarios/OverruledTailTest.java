package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Request;
import dev.hawser.sim.world.Machine;
import dev.hawser.testkit.KnownBug;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Two runs leave the same disk. See {@code journal/bugs/recovery-stores-a-refused-append.md}. */
class OverruledTailTest {
    /** @param disk all of the survivor's files, before the recovery */
    private record Outcome(Map<String, ByteBuffer> disk, boolean isStored) {}

    @Test
    void aRecoveryStoresNoAppendThatWasRefusedForCertain() {
        Outcome acknowledged = play(true);
        Outcome refused = play(false);
        assertTrue(acknowledged.isStored, "an acknowledged event is kept");
        KnownBug.shows("it is stored", () -> assertFalse(refused.isStored, "it is stored"));
        assertTrue(acknowledged.disk.equals(refused.disk), "the disks are the same");
    }

    /** A leads, stores an append, and hears nothing more. The others answer its retry, and then lose their disks. */
    private static Outcome play(boolean othersGetIt) {
        List<Outcome> outcomes = new ArrayList<>();
        Stage.play(1, Archiving.THREE_OF_SIX, s -> {
            long version = s.commit().version();
            Request.Append append = s.newAppend(version, 10);
            long shared = s.committed(s.a);
            s.network.silence(s.allBut(s.a), List.of(s.a));
            Stage.Dam dam = s.dam((from, _, _) -> !othersGetIt && from.node() == s.a.node);
            s.send(s.a, append);
            s.run(SECOND / 10);
            s.a.kill();
            dam.remove();
            Map<String, ByteBuffer> disk = s.a.disk.names().stream()
                    .collect(Collectors.toMap(name -> name, name -> ByteBuffer.wrap(s.a.disk.contents(name))));
            List<Machine> others = List.of(s.b, s.c);
            if (othersGetIt) {
                assertEquals(version + 1, s.commit(others, append).version());
            } else {
                s.commit(others, s.newAppend(version, 10));
                assertRefused(s.ask(s.leader(others), append), ErrorCode.VERSION_CONFLICT);
            }
            others.forEach(Machine::wipe);
            s.network.heal();
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            s.endChecks();
            s.world.history.acceptLoss(0, shared);
            s.acceptLoss(0);
            s.run(10 * SECOND);
            outcomes.add(new Outcome(disk, s.read(s.a, null).events().stream()
                    .anyMatch(stored -> stored.event().id().equals(append.events().getFirst().id()))));
        });
        return outcomes.getFirst();
    }
}
