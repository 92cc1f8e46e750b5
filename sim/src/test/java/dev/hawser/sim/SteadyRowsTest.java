package dev.hawser.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.consensus.Replica;
import dev.hawser.consensus.Row;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Watcher;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SteadyRowsTest {
    /** The fingerprint covers every frame, so one different decision shows. */
    @Test
    void aClusterDoesExactlyTheSameWhenNoRowStaysSteady() throws ReflectiveOperationException {
        VarHandle steady = MethodHandles.privateLookupIn(Row.class, MethodHandles.lookup()).findVarHandle(Row.class,
                "steady", boolean.class);
        LongAdder stirred = new LongAdder();
        Watcher stirrer = new Watcher() {
            @Override
            public void stepped(Boot boot) {
                boot.engine().directory().topology().shards().forEach(shard -> {
                    Replica replica = boot.engine().replica(shard);
                    if (replica != null && replica.row().isSteady()) {
                        steady.set(replica.row(), false);
                        stirred.increment();
                    }
                });
            }
        };
        LongStream.rangeClosed(1, 24).parallel().forEach(seed -> {
            Simulation.Result slow = Simulation.runPlain(seed, null, stirrer);
            assertNull(slow.failure());
            assertEquals(Simulation.runPlain(seed, null).fingerprint(), slow.fingerprint(), "seed " + seed);
        });
        assertTrue(stirred.sum() > 1000, "rows become steady");
    }
}
