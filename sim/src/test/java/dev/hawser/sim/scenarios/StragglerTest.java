package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MICRO;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.engine.loop.Settings;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Urgency;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.sim.world.Watcher;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A member that commits do not need falls behind on many shards of a leader with no time to spare. */
class StragglerTest {
    /** The bytes that are copied, and those of them that wait for the budget and are charged to it. */
    private static final class Copies implements Watcher {
        long slice;
        long all;
        long paid;

        @Override
        public void sent(Boot from, int to, Message message) {
            if (message instanceof Message.Copy copy) {
                slice += copy.entryWeight();
            } else if (message instanceof Message.SliceEnd end) {
                all += slice;
                paid += end.urgency() == Urgency.BLOCKING ? 0 : slice * end.gainPercent() / 100;
                slice = 0;
            }
        }
    }

    private static List<Long> ends(WideLoad load, Machine node) {
        return load.shards.stream().map(shard -> node.boot().engine().replica(shard).log().last().index()).toList();
    }

    @Test
    void itsCopiesArePaidForAndItStillReturnsToTheStream() {
        WideLoad.play(new Shape(5, 5, 256, 200 * MICRO, 50 * MICRO, 8, Settings.DEFAULT_REPAIR_GRACE_MILLIS, false,
                true, false), (s, load) -> {
                    load.shards = IntStream.range(0, 256).filter(s.a.boot()::leads).boxed().toList();
                    load.rate = 1000;
                    load.eventBytes = 500;
                    s.nodes.forEach(node -> node.reportLoad(() -> new MachineLoad(1, 0, 0)));
                    load.run(0.5);
                    Copies copies = new Copies();
                    s.world.watch(copies);
                    s.c.boot().pause(true);
                    load.run(0.28);
                    s.c.boot().pause(false);
                    load.run(1);
                    assertTrue(copies.paid > copies.all / 2, copies.paid + " of " + copies.all + " bytes");

                    long copied = s.a.boot().engine().counters().get(Counters.Kind.CATCH_UP_BYTES_SENT);
                    load.run(0.3);
                    assertEquals(copied, s.a.boot().engine().counters().get(Counters.Kind.CATCH_UP_BYTES_SENT));
                    assertEquals(ends(load, s.a), ends(load, s.c));
                });
    }
}
