package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.consensus.HandOver;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A successor shows the voters its leader's resignation, and can do nothing else with it. */
class ResignationTest {
    private static Message.SealedResign sealed(Stage s, Signer signer, long term, Machine successor) {
        return new Message.SealedResign(0, term, successor.node,
                signer.seal(new Message.Resign(0, term, successor.node).digest(s.world.cluster())));
    }

    @Test
    void aSuccessorIsElectedByVotersWhomItsLeaderHasYetToReach() {
        Stage.play(s -> {
            s.run(5 * SECOND);
            s.commit();
            s.network.silence(List.of(s.a), s.allBut(s.a, s.b));
            HandOver.of(s.replica(s.a)).start(s.b.node, false);
            s.within(50 * MILLI, "B leads", () -> s.replica(s.b).takesProposals());
        });
    }

    /** Each node has quick links to its two neighbours in a ring, so the pause takes its neighbours' quick majorities. */
    @Test
    void aShortPauseBesideSlowLinksStallsNoShardForMuchLonger() {
        WideLoad.play(new Shape(5, 5, 15, MILLI / 5, MILLI / 3, 4096, 600_000, false, false, false), (s, load) -> {
            for (int step = 1; step <= 100; step++) {
                holdFarLinks(s, step * 40L * MILLI);
                s.run(100 * MILLI);
            }
            assertEquals(0, load.movesIn(5));
            s.c.boot().pause(true);
            s.world.scheduler.after(1500 * MILLI, () -> s.c.boot().pause(false));
            long slowest = load.run(20);
            assertTrue(slowest < 2000, slowest + " ms");
            holdFarLinks(s, 0);
        });
    }

    private static void holdFarLinks(Stage s, long nanos) {
        for (int i = 0; i < 5; i++) {
            s.network.hold(s.nodes.get(i), s.nodes.get((i + 2) % 5), nanos);
        }
    }

    @Test
    void aLeaderThatMustGoWaitsForASuccessorThatNeedsItsVote() {
        Stage.play(s -> {
            s.d.kill();
            s.e.kill();
            s.run(5 * SECOND);
            s.a.choke(50_000);
            // Its links fill, so that its resignation could overtake the last of these.
            for (int i = 0; i < 100; i++) {
                s.send(s.a, s.newAppend(-1, 800));
                s.run(MILLI);
            }
            long term = s.replica(s.a).term();
            HandOver.of(s.replica(s.a)).start(s.b.node, true);
            assertEquals(term + 1, s.replica(s.leader(List.of(s.b))).term());
            s.a.choke(0);
        });
    }

    @Test
    void onlyTheLeadersSealOnThisTermCountsAndOnlyFromItsSuccessor() {
        Stage.play(s -> {
            Signer retired = s.a.signer();
            s.rotate(s.a);
            s.settle();
            s.until("A leads", () -> s.replica(s.a).takesProposals());
            long term = s.replica(s.a).term();
            Signer b = s.b.signer();
            Message.SealedResign real = sealed(s, s.a.signer(), term, s.d);
            s.assertRejected(Rejection.NOT_LEADER, b, s.c, sealed(s, b, term, s.b));
            s.assertRejected(Rejection.NOT_LEADER, b, s.c, real);
            s.assertRejected(Rejection.BAD_SIGNATURE, b, s.c, new Message.SealedResign(0, term, s.b.node, real.seal()));
            s.assertRejected(Rejection.STALE_TERM, b, s.c, sealed(s, s.a.signer(), term - 1, s.b));
            s.assertRejected(Rejection.RETIRED_KEY, b, s.c, sealed(s, retired, term, s.b));
        });
    }

    @Test
    void aSuccessorThatKeepsShowingItAndNeverStandsHoldsNobodyBack() {
        Stage.play(s -> {
            s.run(5 * SECOND);
            Message resignation = sealed(s, s.a.signer(), s.replica(s.a).term(), s.b);
            s.dam((from, _, message) -> from.machine.equals(s.b) && message instanceof Message.VoteRequest);
            HandOver.of(s.replica(s.a)).start(s.b.node, false);
            s.run(60 * MILLI);
            s.a.kill();
            for (int i = 0; i < 10; i++) {
                s.allBut(s.a, s.b).forEach(voter -> s.deliver(s.b, voter, resignation));
                s.run(100 * MILLI);
            }
            assertTrue(s.anyLeads(s.c, s.d, s.e));
        });
    }
}
