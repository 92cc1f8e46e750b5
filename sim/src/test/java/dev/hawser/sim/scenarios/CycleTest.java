package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MICRO;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.engine.loop.Settings;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Block;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Shape;
import dev.hawser.sim.world.Watcher;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Busy nodes, which pause for 2.5 ms between flushes. */
class CycleTest {
    private static final Shape BUSY = new Shape(5, 5, 10, 200 * MICRO, 20 * MICRO, 64,
            Settings.DEFAULT_REPAIR_GRACE_MILLIS, false, true, false);

    /** From taking to acking is then about 2.8 ms. It is 3.3 if the ack waits for the next flush. */
    @Test
    void aBlockIsAckedAsSoonAsItsSlowSyncEnds() {
        WideLoad.play(BUSY, (s, load) -> {
            load.rate = 400;
            load.eventBytes = 10;
            s.c.slowSyncs(MILLI); // For the write, and again for the sync.
            load.run(0.5);
            Map<Hash, Long> takenAt = new HashMap<>();
            LongSummaryStatistics waits = new LongSummaryStatistics();
            s.world.watch(new Watcher() {
                @Override
                public void took(Boot boot, Block block, int entry) {
                    if (boot.machine.equals(s.c)) {
                        takenAt.put(block.root(), s.world.scheduler.now());
                    }
                }

                @Override
                public void sent(Boot from, int to, Message message) {
                    if (from.machine.equals(s.c) && message instanceof Message.BlockAck ack
                            && takenAt.containsKey(ack.root())) {
                        waits.accept(s.world.scheduler.now() - takenAt.remove(ack.root()));
                    }
                }
            });
            load.run(1);
            assertTrue(waits.getCount() > 200 && waits.getAverage() < 3050 * MICRO, waits::toString);
        });
    }
}
