package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.LeaderZones;
import dev.hawser.sim.world.Keys;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Leaders follow the operator's zones. Each node is a zone of its own. */
class PreferredZonesTest {
    private static final int SHARDS = 10;
    private static final Shape SHAPE = Shape.plain(5, 5, SHARDS);

    private static void prefer(Stage s, Machine... nodes) {
        s.operator.order(new Change.PreferLeaders(
                new LeaderZones(Stream.of(nodes).map(node -> Keys.spec(node.node).zone()).toList())));
    }

    @Test
    void shardsGoToTheBestZoneThatHasAFitMemberAndSpreadOutAgainWhenNoneIsPreferred() {
        WideLoad.play(SHAPE, (s, load) -> {
            List<Long> atHome = load.led();
            prefer(s, s.d, s.b);
            load.run(3);
            assertEquals(SHARDS, load.led(s.d));
            assertEquals(0, load.movesIn(4));

            Runnable end = s.d.stutter(() -> 50 * MILLI, 40 * MILLI);
            load.run(2);
            assertEquals(SHARDS, load.led(s.b));
            end.run();
            load.run(7);
            assertEquals(SHARDS, load.led(s.d));
            assertTrue(Set.of(ErrorCode.MISROUTED).containsAll(load.refusals));

            s.d.kill();
            s.within(50 * MILLI, "B leads all", () -> load.led(s.b) == SHARDS);
            s.d.start();
            s.within(6 * SECOND, "D leads all", () -> load.led(s.d) == SHARDS);

            prefer(s);
            load.run(5);
            assertEquals(atHome, load.led());
        });
    }

    @Test
    void theSecondZoneGetsThemWhileTheFirstIsDown() {
        WideLoad.play(SHAPE, (s, load) -> {
            s.d.kill();
            prefer(s, s.d, s.b);
            load.run(5);
            assertEquals(SHARDS, load.led(s.b));
        });
    }

    @Test
    void aDistantZoneLeadsOnlyIfItIsPreferredAndThenUntilItCannotSend() {
        WideLoad.play(SHAPE, PreferredZonesTest::preferAndChokeADistantZone);
    }

    @Test
    void onSomeSeedsItKeepsMoreThanItCanSend() {
        KnownBug.shows("its links can carry",
                () -> Stage.play(20, SHAPE, s -> preferAndChokeADistantZone(s, new WideLoad(s))));
    }

    private static void preferAndChokeADistantZone(Stage s, WideLoad load) {
        s.network.spreadOver(Map.of(s.c, 1, s.d, 1, s.e, 2), 5 * MILLI, 70 * MILLI, 70 * MILLI);
        load.run(3);
        assertEquals(0, load.led(s.e));
        prefer(s, s.e);
        load.run(8);
        assertEquals(SHARDS, load.led(s.e));
        assertEquals(0, load.movesIn(5));
        s.e.choke(50_000);
        load.run(3);
        assertTrue(load.led(s.e) <= 2, "it keeps no more than its links can carry");
        load.run(2);
        long slowest = load.run(2);
        assertTrue(slowest < 300, slowest + " ms for what its links can carry; the distance is 70");
        s.e.choke(5_000);
        load.run(6);
        assertEquals(0, load.led(s.e));
        s.e.choke(0);
    }

    /** As with a wrong MTU: appends no longer reach it, and a link to it works until it is given a large message. */
    private static void dropLargePacketsTo(Stage s, Machine machine) {
        s.dam((from, to, message) -> {
            boolean large = to == machine.node && s.forger.frame(message).length > 1400;
            if (large) {
                s.network.partition(List.of(from.machine), List.of(machine));
            }
            return large;
        });
    }

    @Test
    void anIdleLeaderThatGetsNoLargePacketIsReplacedToo() {
        Stage.play(s -> {
            s.run(20 * SECOND);
            dropLargePacketsTo(s, s.a);
            s.within(15 * SECOND, "another leads", () -> s.anyLeads(s.b, s.c, s.d, s.e));
        });
    }

    @Test
    void aLeaderThatGetsNoLargePacketIsReplacedThoughItsPeersSendItOnlyAcks() {
        WideLoad.play(SHAPE, (s, load) -> {
            prefer(s, s.d);
            load.run(4);
            assertEquals(SHARDS, load.led(s.d));
            dropLargePacketsTo(s, s.d);
            s.within(3 * SECOND, "others lead", () -> s.allBut(s.d).stream().mapToLong(load::led).sum() == SHARDS);
        });
    }

    @Test
    void aLoneLeaderIsInThePreferredZone() {
        WideLoad.play(SHAPE.withLeaderRate(1000), (s, load) -> {
            Machine idle = s.nodes.stream().filter(node -> load.led(node) == 0).findFirst().orElseThrow();
            prefer(s, idle);
            load.run(5);
            assertEquals(SHARDS, load.led(idle));
        });
    }
}
