package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How many members of a replica set lead, and how soon a leader's shards leave it. The bounds are in simulated time. */
class LeadershipTest {
    private static final int SHARDS = 20;
    /** One leader can carry 20 appends a second. */
    private static final Shape SMALL = Shape.plain(5, 5, SHARDS).withLeaderRate(20);

    private static IntStream shards(Stage s) {
        return IntStream.range(0, s.world.shape.shards());
    }

    private static List<Machine> leaders(Stage s) {
        return s.nodes.stream().filter(node -> node.boot() != null && shards(s).anyMatch(node.boot()::leads)).toList();
    }

    private static boolean allTakeWrites(Stage s, List<Machine> among) {
        return shards(s).allMatch(
                shard -> among.stream().anyMatch(node -> node.boot().engine().replica(shard).takesProposals()));
    }

    private static Machine loneLeader(Stage s) {
        s.until("one member leads", () -> leaders(s).size() == 1 && allTakeWrites(s, leaders(s)));
        return leaders(s).getFirst();
    }

    private static long elections(Stage s) {
        return s.world.timesReached(Landmark.ELECTION);
    }

    private static void load(Stage s, int rate, int seconds) {
        for (int i = 0; i < rate * seconds; i++) {
            s.send(s.leader(s.nodes), s.newAppend(Request.Append.ANY_VERSION, 2048));
            s.run(SECOND / rate);
        }
    }

    @Test
    void leadersAreAddedAsLoadGrowsAndDroppedOnlyLongAfter() {
        Stage.play(1, SMALL, s -> {
            Machine first = loneLeader(s);
            long before = elections(s);
            load(s, 16, 5);
            load(s, 40, 1);
            load(s, 4, 2);
            assertEquals(before, elections(s), "neither a load that fits nor a burst moves a shard");

            load(s, 30, 5);
            assertEquals(2, leaders(s).size());
            assertTrue(leaders(s).contains(first));
            before = elections(s);
            for (int i = 0; i < 3; i++) {
                load(s, 12, 3);
                load(s, 25, 3);
            }
            s.run(50 * SECOND);
            assertEquals(before, elections(s), "a load around the threshold moves no shard");
            assertEquals(first, loneLeader(s));
        });
    }

    @Test
    void aLoneLeadersShardsAllFailOverToOneMemberAndComeBack() {
        Stage.play(SMALL, s -> {
            Machine first = loneLeader(s);
            first.kill();
            s.within(50 * MILLI, "the others lead", () -> allTakeWrites(s, s.allBut(first)));
            assertEquals(1, leaders(s).size());
            first.start();
            s.until("it leads alone again", () -> leaders(s).equals(List.of(first)));
        });
    }

    @Test
    void aLoneLeaderThatTurnsSlowGivesAllToOneMember() {
        Stage.play(1, SMALL, s -> {
            Machine first = loneLeader(s);
            s.network.lag(first, 60 * MILLI);
            s.until("it leads nothing", () -> !leaders(s).contains(first));
            loneLeader(s);
            s.run(SECOND);
            long before = elections(s);
            s.never(20 * SECOND, "another election", () -> elections(s) > before);
        });
    }

    @Test
    void aSetWithManyShardsHasEnoughLeadersForAQuickFailover() {
        Stage.play(1, Shape.plain(5, 5, 300).withLeaderRate(1000), s -> {
            s.run(5 * SECOND);
            assertEquals(3, leaders(s).size());
        });
    }

    @Test
    void aLeaderThatTurnsFarTooSlowHasGoneWithinASecond() {
        Stage.play(5, SHARDS, s -> {
            s.run(5 * SECOND);
            s.network.lag(s.a, 60 * MILLI);
            s.within(SECOND, "A leads nothing", () -> !leaders(s).contains(s.a));
        });
    }

    @Test
    void aFrozenLeadersShardsAreLedElsewhereWithinHalfASecond() {
        Stage.play(5, SHARDS, s -> {
            s.a.boot().pause(true);
            s.within(500 * MILLI, "the others lead", () -> allTakeWrites(s, s.allBut(s.a)));
            assertInstanceOf(Reply.Appended.class, s.ask(s.leader(s.allBut(s.a)), s.newAppend()));
        });
    }

    @Test
    void pausesThatComeOneAtATimeMoveNoShard() {
        Stage.play(5, SHARDS, s -> {
            s.run(5 * SECOND);
            long before = elections(s);
            for (int i = 0; i < 10; i++) {
                s.a.boot().pause(true);
                s.run(280 * MILLI);
                s.a.boot().pause(false);
                s.run(1530 * MILLI);
            }
            assertEquals(before, elections(s));
        });
    }
}
