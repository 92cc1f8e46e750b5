package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Leading is spread by room. Each machine's readings are noisy, and follow the shards that it leads. */
class BalanceTest {
    private static final int SHARDS = 15;
    private static final int RATE = 45;
    /** The share of a core that leading one shard takes, which is about what the nodes estimate. */
    private static final double COST = 0.04;
    /** So small that the simulated rate can fill them. */
    private static final double CORES = 0.01;

    private static final class Boxes {
        final Stage s;
        /** With no shard to lead. */
        final Map<Machine, Double> idle = new HashMap<>();
        private final List<String> streams;
        private String key;
        private int sent;

        Boxes(Stage s) {
            this.s = s;
            s.operator.createTenant("wide", SHARDS, issued -> key = issued);
            s.until("the tenant exists", () -> key != null);
            s.settle();
            ShardRange range = s.world.history.directory().tenant("wide").shards();
            streams = IntStream.range(0, SHARDS).mapToObj(shard -> IntStream.iterate(0, i -> i + 1)
                    .mapToObj(i -> "s" + i).filter(name -> range.shardOf(name) == shard).findFirst().orElseThrow())
                    .toList();
            for (Machine node : s.nodes) {
                idle.put(node, 0.5);
                node.reportLoad(() -> new MachineLoad(CORES,
                        Math.clamp(idle.get(node) - COST * led(node) + s.world.dice.nextDouble(-0.15, 0.15), 0, 1), 0));
            }
        }

        long led(Machine node) {
            return node.boot() == null ? 0 : IntStream.range(0, SHARDS).filter(node.boot()::leads).count();
        }

        /** An append that meets a hand-over may be sent on, and nothing worse. */
        void load(int seconds) {
            List<Call> calls = new ArrayList<>();
            for (int i = 0; i < RATE * seconds; i++) {
                int shard = sent++ % SHARDS;
                Request append = new Request.Append(key, "wide", streams.get(shard), Request.Append.ANY_VERSION,
                        List.of(Event.json("w" + sent, "", "1")));
                s.nodes.stream().filter(node -> node.boot() != null && node.boot().leads(shard))
                        .forEach(node -> calls.add(s.send(node, append)));
                s.run(SECOND / RATE);
            }
            calls.stream().map(s::await).filter(Reply.Failure.class::isInstance)
                    .forEach(reply -> Stage.assertRefused(reply, ErrorCode.MISROUTED));
        }

        long movesIn(int seconds) {
            long before = s.world.timesReached(Landmark.ELECTION);
            load(seconds);
            return s.world.timesReached(Landmark.ELECTION) - before;
        }
    }

    private static void play(Consumer<Boxes> script) {
        Stage.play(1, Shape.plain(5, 5, SHARDS), s -> script.accept(new Boxes(s)));
    }

    @Test
    void aBusyNodeShedsToTheRoomiestAndGetsItsShardsBackWhenItHasRoom() {
        play(boxes -> {
            Stage s = boxes.s;
            boxes.idle.put(s.e, 0.9);
            List<Long> atHome = s.nodes.stream().map(boxes::led).toList();
            assertEquals(0, boxes.movesIn(5));

            boxes.idle.put(s.a, 0.1);
            boxes.load(25);
            assertEquals(0, boxes.led(s.a));
            assertEquals(atHome.getFirst() + atHome.getLast(), boxes.led(s.e));
            assertEquals(0, boxes.movesIn(20));

            boxes.idle.put(s.a, 0.6);
            boxes.load(30);
            assertEquals(atHome, s.nodes.stream().map(boxes::led).toList());
        });
    }

    @ParameterizedTest
    @CsvSource({"0, 6, 0", "0, 2, 3", "0, 1, 3", "0.5, 2, 4"})
    void aNodeWhoseCoresAreFullAndWhoseTimersRunLateShedsAllWithinASecondAndLittleForAMoment(double idle, int lateTicks,
            int kept) {
        play(boxes -> {
            Stage s = boxes.s;
            boxes.load(10);
            assertEquals(4, boxes.led(s.a));
            s.a.reportLoad(() -> new MachineLoad(CORES, idle, 0.2));
            for (int i = 0; i < lateTicks; i++) {
                s.a.boot().pause(true);
                s.run(100 * MILLI);
                s.a.boot().pause(false);
                s.run(MILLI);
            }
            s.run(200 * MILLI);
            assertEquals(kept, boxes.led(s.a));
        });
    }

    @Test
    void aThrottledNodeGivesOnlyWhatItsPeersHaveRoomFor() {
        play(boxes -> {
            Stage s = boxes.s;
            s.nodes.forEach(node -> node.reportLoad(() -> new MachineLoad(CORES, 0, 0.2)));
            boxes.load(20);
            long before = boxes.led(s.a);
            s.stutter(s.a, 15);
            assertEquals(before, boxes.led(s.a));

            s.e.reportLoad(() -> new MachineLoad(CORES, 0.9, 0));
            s.run(4 * SECOND);
            s.stutter(s.a, 15);
            assertEquals(0, boxes.led(s.a));
        });
    }

    /** As in a rotation. Their averages still show the room that they had. */
    @Test
    void anOverrunNodeOnlyEvensOutWithPeersThatFilledUpWithIt() {
        play(boxes -> {
            Stage s = boxes.s;
            boxes.load(20);
            assertEquals(4, boxes.led(s.a));
            s.nodes.forEach(node -> node.reportLoad(() -> new MachineLoad(CORES, 0, 0.2)));
            s.stutter(s.a, 15);
            assertEquals(2, boxes.led(s.a));
        });
    }

    @Test
    void aBusyMemberIsNotElectedWhileOthersCanBe() {
        play(boxes -> {
            Stage s = boxes.s;
            boxes.idle.put(s.b, 0.0);
            boxes.load(25);
            s.a.kill();
            s.never(SECOND, "B leads", () -> boxes.led(s.b) > 0);
            assertEquals(SHARDS, s.nodes.stream().mapToLong(boxes::led).sum());
        });
    }

    @Test
    void aNodeThatOnlyFollowsGivesNothingToABusyOneWhileOthersHaveRoom() {
        play(boxes -> {
            Stage s = boxes.s;
            s.nodes.subList(1, 4).forEach(node -> boxes.idle.put(node, 0.1 + COST * boxes.led(node)));
            boxes.idle.put(s.e, 0.9);
            boxes.load(20);
            List<Long> before = s.nodes.stream().map(boxes::led).toList();
            assertTrue(before.getFirst() > 1);
            s.stutter(s.a, 15);
            assertEquals(0, boxes.led(s.a));
            IntStream.range(1, 4).forEach(i -> assertTrue(boxes.led(s.nodes.get(i)) <= before.get(i)));
        });
    }

    @Test
    void aNodeShedsOnlyWhatItMustAndThenStaysPut() {
        play(boxes -> {
            Stage s = boxes.s;
            // With two shards it has 23% room, and with one 27%.
            boxes.idle.put(s.a, 0.31);
            boxes.load(30);
            assertEquals(1, boxes.led(s.a));
            assertEquals(0, boxes.movesIn(40));
        });
    }

    @Test
    void roomThatWandersAsOnASharedHostMovesFewShards() {
        play(boxes -> {
            Stage s = boxes.s;
            long moves = 0;
            for (int i = 0; i < 40; i++) {
                s.nodes.forEach(node -> boxes.idle.put(node, 0.32 + s.world.dice.nextDouble(-0.18, 0.18)));
                moves += boxes.movesIn(3);
            }
            assertTrue(moves <= SHARDS, moves + " hand-overs");
        });
    }

    @Test
    void oneNodeThatClaimsToBeIdleDrawsNoShard() {
        play(boxes -> {
            boxes.s.nodes.forEach(node -> boxes.idle.put(node, 0.15 + COST * boxes.led(node)));
            boxes.idle.put(boxes.s.e, 2.0);
            assertEquals(0, boxes.movesIn(30));
        });
    }

    @Test
    void whenAllAreAsBusyNothingMoves() {
        play(boxes -> {
            boxes.s.nodes.forEach(node -> boxes.idle.put(node, 0.03 + COST * boxes.led(node)));
            assertEquals(0, boxes.movesIn(20));
        });
    }

    @Test
    void aReturningNodeTakesItsShardsOnlyAsItCanCarryThem() {
        play(boxes -> {
            Stage s = boxes.s;
            long atHome = boxes.led(s.a);
            s.a.kill();
            boxes.load(2);
            boxes.idle.put(s.a, 0.0);
            s.a.start();
            boxes.load(10);
            assertEquals(0, boxes.led(s.a));

            boxes.idle.put(s.a, 0.41);
            boxes.load(30);
            assertTrue(boxes.led(s.a) > 0 && boxes.led(s.a) < atHome, boxes.led(s.a) + " shards");

            boxes.idle.put(s.a, 0.6);
            boxes.load(20);
            assertEquals(atHome, boxes.led(s.a));
        });
    }
}
