package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes that are short of CPU. The bounds are in simulated time. */
class StrainTest {
    private static final int SHARDS = 20;

    @Test
    void aRestartedNodeGetsItsShardsBackOnlyOnceItHasTimeToSpare() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            s.a.kill();
            s.until("another leads", () -> s.anyLeads(s.b, s.c, s.d, s.e));
            s.a.start();
            // Pauses this short do not make it a slow node, which would also keep it from leading.
            for (int i = 0; i < 1000; i++) {
                s.a.boot().pause(true);
                s.run(7 * MILLI);
                s.a.boot().pause(false);
                s.run(MILLI);
                assertFalse(s.anyLeads(s.a));
            }
            s.within(3 * SECOND, "A leads again", () -> s.anyLeads(s.a));
        });
    }

    @Test
    void everyShardTakesWritesSoonAfterAStormOfElections() {
        Stage.play(Shape.plain(5, 5, SHARDS), s -> {
            while (s.replica(s.a).term() < 10) {
                s.nodes.forEach(node -> s.network.lag(node, s.world.dice.nextLong(400 * MILLI)));
                s.nodes.forEach(node -> node.boot().pause(s.world.dice.nextInt(3) == 0));
                s.run(s.world.dice.nextLong(700 * MILLI));
            }
            s.nodes.forEach(node -> s.network.lag(node, 0));
            s.nodes.forEach(node -> node.boot().pause(false));

            Set<Integer> down = new HashSet<>(IntStream.range(DIRECTORY, SHARDS).boxed().toList());
            s.within(3 * SECOND, "every shard has been ready for a write", () -> {
                down.removeIf(shard -> s.nodes.stream()
                        .anyMatch(node -> node.boot().engine().replica(shard).takesProposals()));
                return down.isEmpty();
            });
        });
    }

    /** The simulated nodes gather for up to 2.5 ms, and a hand-over takes about eight such flushes. */
    @Test
    void aDelayShorterThanAHandOverMovesNoShard() {
        Stage.play(1, Shape.plain(5, 5, SHARDS), s -> {
            s.run(10 * SECOND);
            long before = s.world.timesReached(Landmark.ELECTION);
            s.network.lag(s.a, 15 * MILLI);
            s.never(20 * SECOND, "an election", () -> s.world.timesReached(Landmark.ELECTION) > before);
        });
    }

    @Test
    void aNodeRunsAtMost256ElectionsAtOnce() {
        Stage.play(1, Shape.plain(5, 5, 400), s -> {
            s.nodes.forEach(s::isolate);
            s.run(4 * SECOND);
            Stage.Dam voteRequests = s.dam((_, _, message) -> message instanceof Message.VoteRequest);
            s.network.heal();
            s.until("the campaigns start", () -> !voteRequests.held.isEmpty());
            s.run(SECOND);

            for (Machine node : s.nodes) {
                long campaigns = voteRequests.held.stream().filter(held -> held.from().machine.equals(node))
                        .map(held -> ((Message.VoteRequest) held.message()).shard()).distinct().count();
                assertTrue(campaigns > 0 && campaigns <= 256, node + " ran " + campaigns);
            }
        });
    }

    /** Pre-votes pass and votes do not, as when they wait behind thousands of signatures. */
    @Test
    void eachTermWithoutALeaderLastsLongerThanTheLast() {
        Stage.play(s -> {
            long term = s.replica(s.b).term();
            s.dam((_, _, message) -> message instanceof Message.VoteResponse voteResponse
                    && !voteResponse.ballot().preVote());
            s.a.kill();
            s.run(30 * SECOND);
            // Terms of at least 0.6, 1.2, 2.4, 4.8 and then 9.6 s.
            long terms = s.replica(s.b).term() - term;
            assertTrue(terms >= 3 && terms <= 7, terms + " terms");
        });
    }
}
