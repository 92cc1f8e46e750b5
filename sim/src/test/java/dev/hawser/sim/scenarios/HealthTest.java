package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.engine.liveness.NodeHealth;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.engine.loop.Settings;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The verdict on a node, and what it does to leadership. The bounds are in simulated time. */
class HealthTest {
    private static final int SHARDS = 20;

    private static NodeHealth health(Machine judge, Machine of) {
        return judge.boot().engine().failureDetector().health(of.node);
    }

    private static long terms(Stage s) {
        return s.world.timesReached(Landmark.ELECTION);
    }

    private static long count(Stage s, Counters.Kind kind) {
        return s.nodes.stream().filter(node -> node.boot() != null)
                .mapToLong(node -> node.boot().engine().counters().get(kind)).sum();
    }

    private static boolean leadsAny(Machine node) {
        return IntStream.range(0, SHARDS).anyMatch(node.boot()::leads);
    }

    private static boolean logged(Machine node, String text) {
        return node.boot().logged().stream().anyMatch(line -> line.contains(text));
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 550, 1500, 10_000})
    void aPauseThatAllShareMovesNoShard(int millis) {
        Stage.play(5, SHARDS, s -> {
            s.run(5 * SECOND);
            long before = terms(s);
            for (int round = 0; round < 3; round++) {
                // The pause finds a sync under way.
                s.nodes.forEach(node -> node.stallDisk(true));
                Call append = s.send(s.a, s.newAppend());
                s.run(5 * MILLI);
                for (Machine node : s.world.dice.shuffled(s.nodes)) {
                    node.boot().pause(true);
                    s.run(s.world.dice.nextLong(20 * MILLI));
                }
                s.run(millis * MILLI);
                for (Machine node : s.world.dice.shuffled(s.nodes)) {
                    node.boot().pause(false);
                    s.run(s.world.dice.nextLong(20 * MILLI));
                    node.stallDisk(false);
                }
                assertInstanceOf(Reply.Appended.class, s.await(append));
                s.run(3 * SECOND);
            }
            assertEquals(before, terms(s));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 900, 1500})
    void aPauseOfTheNetworkMovesNoShard(int millis) {
        Stage.play(5, SHARDS, s -> {
            s.run(5 * SECOND);
            long before = terms(s);
            for (int round = 0; round < 3; round++) {
                s.network.silence(s.nodes, s.nodes);
                s.run(millis * MILLI);
                s.network.heal();
                s.run(3 * SECOND);
            }
            s.commit(s.a);
            assertEquals(before, terms(s));
        });
    }

    @Test
    void aLeaderThatWaitsOutASilenceRefusesAndThenFindsTheRetry() {
        Stage.play(s -> {
            s.run(5 * SECOND);
            long before = terms(s);
            Request.Append append = s.newAppend();
            Stage.Dam entries = s.dam((from, _, message) -> from.equals(s.a.boot())
                    && (message instanceof Message.Entries || message instanceof Message.Append));
            s.network.silence(s.nodes, s.nodes);
            Call first = s.send(s.a, append);
            s.run(700 * MILLI);
            Stage.assertRefused(s.await(first), ErrorCode.OUTCOME_UNKNOWN);
            Stage.assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.UNAVAILABLE);

            s.network.heal();
            s.until("A has its majority", () -> s.replica(s.a).isLed());
            Call retry = s.send(s.a, append);
            s.never(200 * MILLI, "A proposes while its entry is in doubt", () -> s.replica(s.a).takesProposals());
            entries.remove();
            assertTrue(assertInstanceOf(Reply.Appended.class, s.await(retry)).duplicate());
            assertEquals(before, terms(s));
        });
    }

    @Test
    void aStallThatAllDisksShareMovesNoShard() {
        Stage.play(5, SHARDS, s -> {
            s.run(5 * SECOND);
            long before = terms(s);
            s.nodes.forEach(node -> node.stallDisk(true));
            Call append = s.send(s.a, s.newAppend());
            s.run(1500 * MILLI);
            for (Machine node : s.allBut(s.a)) {
                node.stallDisk(false);
                s.run(20 * MILLI);
            }
            s.a.stallDisk(false);
            assertInstanceOf(Reply.Appended.class, s.await(append));
            s.run(5 * SECOND);
            assertEquals(before, terms(s));
        });
    }

    @Test
    void aLeaderThatKeepsBeingPausedHandsOverWithinASecond() {
        Stage.play(5, SHARDS, s -> {
            s.run(5 * SECOND);
            long elections = count(s, Counters.Kind.ELECTIONS_WON);
            // The simulator drops heartbeats to a paused node, so the pauses must not keep step with them.
            s.stutter(s.a, 10);
            assertFalse(leadsAny(s.a));
            assertEquals(NodeHealth.SLOW, health(s.b, s.a));
            assertTrue(logged(s.a, "mostly in pauses of the process"));

            s.until("A leads again", () -> s.replica(s.a).takesProposals());
            assertEquals(elections, count(s, Counters.Kind.ELECTIONS_WON));
            assertTrue(count(s, Counters.Kind.HAND_OVERS_TAKEN) > SHARDS / 5);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatIsFullOrHasBeenLateGetsTheWholeTimeout(boolean full) {
        Stage.play(5, SHARDS, s -> {
            if (full) {
                s.nodes.forEach(node -> node.reportLoad(() -> new MachineLoad(1, 0, 0.1)));
                s.run(20 * SECOND);
            } else {
                s.run(5 * SECOND);
                pause(s, s.a, 250 * MILLI);
            }
            long before = terms(s);
            pause(s, s.a, 470 * MILLI);
            assertEquals(before, terms(s));
        });
    }

    @Test
    void anAppendWaitsAtAMemberWhileTheLeaderIsLate() {
        Stage.play(s -> {
            s.run(5 * SECOND);
            s.a.boot().pause(true);
            s.run(260 * MILLI);
            assertInstanceOf(Reply.Appended.class, s.ask(s.b, s.newAppend()));
        });
    }

    @Test
    void aLeaderThatIsCutOffByDegreesIsReplacedOnceAMajorityFindsItLate() {
        Stage.play(s -> {
            s.run(5 * SECOND);
            s.network.silence(List.of(s.a), List.of(s.b));
            s.run(300 * MILLI);
            s.network.silence(List.of(s.a), s.allBut(s.a));
            s.within(295 * MILLI, "B stands", () -> s.replica(s.b).term() > s.replica(s.a).term());
        });
    }

    @Test
    void aNodeThatWasCutOffTakesNoShardUntilItsLinksHaveHadTimeToReturn() {
        Stage.play(s -> {
            s.run(5 * SECOND);
            s.isolate(s.a);
            s.run(5 * SECOND);
            s.network.heal();
            s.never(3 * SECOND, "A leads", () -> s.anyLeads(s.a));
            s.within(3 * SECOND, "A leads again", () -> s.anyLeads(s.a));
        });
    }

    @Test
    void norDoesOneThatStillHeardANeighbourInItsZone() {
        Stage.play(s -> {
            s.run(5 * SECOND);
            s.isolate(s.a, s.e);
            s.run(5 * SECOND);
            s.network.heal();
            s.never(2900 * MILLI, "A leads", () -> s.anyLeads(s.a));
            s.within(3 * SECOND, "A leads again", () -> s.anyLeads(s.a));
        });
    }

    private static void pause(Stage s, Machine node, long nanos) {
        node.boot().pause(true);
        s.run(nanos);
        node.boot().pause(false);
        s.run(2 * SECOND);
    }

    /** Its peers' last heartbeats stay recent for seconds, by the clock that pauses stop. */
    @Test
    void pausesDoNotProlongTheTrustOfANodeThatIsCutOff() {
        Stage.play(s -> {
            s.run(5 * SECOND);
            s.isolate(s.e);
            long deadline = s.world.scheduler.now() + Settings.CUT_OFF_MILLIS * MILLI;
            while (s.world.scheduler.now() < deadline) {
                s.e.boot().pause(true);
                s.run(380 * MILLI);
                s.e.boot().pause(false);
                s.run(2 * MILLI);
            }
            assertFalse(s.e.boot().engine().isCurrent());
        });
    }

    @Test
    void theLogSaysWhyEachElectionBegan() {
        Stage.play(s -> {
            s.a.boot().pause(true);
            s.leader(s.allBut(s.a));
            s.run(2 * SECOND);
            assertTrue(logged(s.b, "node " + s.a.node + " is down: its heartbeats have stopped"));
            s.b.kill();
            s.leader(s.allBut(s.a, s.b));
            s.run(2 * SECOND);
            assertTrue(logged(s.c, "node " + s.b.node + " is down: its links are closed"));
        });
    }
}
