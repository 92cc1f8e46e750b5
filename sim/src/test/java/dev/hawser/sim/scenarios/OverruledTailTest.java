package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Request;
import dev.hawser.sim.world.Machine;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverruledTailTest {
    /** A's disk would be the same if the others had acknowledged its last entry. */
    @Test
    void aRecoveryStoresNoAppendThatWasRefusedForCertain() {
        Stage.play(Archiving.THREE_OF_SIX, s -> {
            long version = s.commit().version();
            Request.Append refused = s.newAppend(version, 10);
            long shared = s.committed(s.a);
            s.isolate(s.a);
            s.send(s.a, refused);
            s.run(SECOND / 10);
            s.a.kill();
            List<Machine> others = List.of(s.b, s.c);
            s.commit(others, s.newAppend(version, 10));
            assertRefused(s.ask(s.leader(others), refused), ErrorCode.VERSION_CONFLICT);
            others.forEach(Machine::wipe);
            s.network.heal();
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            s.endChecks();
            s.world.history.acceptLoss(0, shared);
            s.acceptLoss(0);
            s.run(10 * SECOND);
            boolean isStored = s.read(s.a, null).events().stream()
                    .anyMatch(stored -> stored.event().id().equals(refused.events().getFirst().id()));
            KnownBug.shows("it is stored", () -> assertFalse(isStored, "it is stored"));
        });
    }
}
