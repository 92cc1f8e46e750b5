package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MICRO;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.engine.loop.Settings;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Shape;
import dev.hawser.sim.world.Watcher;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Busy nodes, which pause for 2.5 ms between flushes. */
class CycleTest {
    /** Counts one node's acks by whether they left in the first turn after a sync. */
    private static final class Acks implements Watcher {
        final Boot boot;
        long synced;
        int prompt;
        int late;

        Acks(Boot boot) {
            this.boot = boot;
        }

        @Override
        public void stepped(Boot stepped) {
            synced = stepped.equals(boot) ? boot.store().synced() : synced;
        }

        @Override
        public void sent(Boot from, int to, Message message) {
            if (from.equals(boot) && message instanceof Message.BlockAck) {
                prompt += boot.store().synced() > synced ? 1 : 0;
                late += boot.store().synced() > synced ? 0 : 1;
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 1100, 3000})
    void aBlockIsAckedAsSoonAsItsSyncEnds(int diskMicros) {
        WideLoad.play(new Shape(5, 5, 10, 200 * MICRO, diskMicros * MICRO, 64, Settings.DEFAULT_REPAIR_GRACE_MILLIS,
                false, true, false), (s, load) -> {
                    load.rate = 400;
                    load.run(0.5);
                    Acks acks = new Acks(s.c.boot());
                    s.world.watch(acks);
                    load.run(0.5);
                    assertEquals(0, acks.late);
                    assertTrue(acks.prompt > 100);
                });
    }
}
