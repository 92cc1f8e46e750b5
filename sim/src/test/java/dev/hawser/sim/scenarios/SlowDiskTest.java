package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Shape;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B follows shard 0 and leads another, and its disk stalls for a little less than the failure timeout. */
class SlowDiskTest {
    private static final int SHARDS = 5;

    @Test
    void aNodeThatLeadsKeepsReadingFramesAndFetchesLaterWhatItDeclined() {
        Stage.play(Shape.plain(5, 5, SHARDS), s -> {
            swampB(s);
            LogPosition held = s.last(s.b);
            appendTwoMegabytes(s);
            assertFalse(s.b.boot().engine().backlogged());
            assertEquals(held, s.last(s.b));

            s.b.stallDisk(false);
            s.within(5 * SECOND, "B is level", () -> s.committed(s.b) == s.last(s.a).index());
            assertTrue(leadsAShard(s));
        });
    }

    @Test
    void itDeclinesNothingThatTheShardNeedsItFor() {
        Stage.play(Shape.plain(5, 5, SHARDS), s -> {
            swampB(s);
            s.d.kill();
            s.e.kill();
            s.run(20 * MILLI);
            Call needed = s.send(s.a, s.newAppend());
            s.run(20 * MILLI);
            assertEquals(s.last(s.a), s.last(s.b));

            s.b.stallDisk(false);
            assertInstanceOf(Reply.Appended.class, s.await(needed));
        });
    }

    @Test
    void whatItDeclinedComesAtOnceWhenASecondFaultMakesItNeeded() {
        Stage.play(Shape.plain(5, 5, SHARDS), s -> {
            swampB(s);
            s.isolate(s.d, s.e);
            Call needed = s.send(s.a, s.newAppend());
            s.run(10 * MILLI);
            s.assume(s.last(s.b).index() < s.last(s.a).index());
            s.network.heal();
            s.d.kill();
            s.e.kill();
            s.b.stallDisk(false);
            s.within(250 * MILLI, "the append is answered", () -> needed.reply() != null);
            assertInstanceOf(Reply.Appended.class, needed.reply());
        });
    }

    /** Leaves B's queue of writes two thirds full, and still for 400 ms. */
    private static void swampB(Stage s) {
        s.until("B leads a shard", () -> leadsAShard(s));
        s.b.stallDisk(true);
        appendTwoMegabytes(s);
        s.run(300 * MILLI);
    }

    private static void appendTwoMegabytes(Stage s) {
        for (int i = 0; i < 20; i++) {
            Call append = s.send(s.a, s.newAppend(Request.Append.ANY_VERSION, 100_000));
            s.run(5 * MILLI);
            assertInstanceOf(Reply.Appended.class, s.await(append));
        }
    }

    private static boolean leadsAShard(Stage s) {
        return IntStream.range(1, SHARDS).anyMatch(s.b.boot()::leads);
    }
}
