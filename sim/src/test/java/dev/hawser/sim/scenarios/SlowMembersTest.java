package dev.hawser.sim.scenarios;

import dev.hawser.api.ErrorCode;
import dev.hawser.consensus.HandOver;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

/** Members that are still copying a shard, or keep up with a busy one and are always some way behind it. */
class SlowMembersTest {
    /** Returns what ends the delay. */
    private static Runnable delay(Stage s, long nanos, IntPredicate receivers) {
        return s.network.filter((from, to, message) -> {
            if (receivers.test(to)) {
                from.later(nanos, () -> s.deliver(from.machine, s.world.machine(to), message));
            }
            return !receivers.test(to);
        });
    }

    @Test
    void aMoveEndsUnderLoadThoughEveryAckIsSlow() {
        Stage.play(1, Shape.plain(5, 3, 1), s -> {
            delay(s, 100 * MILLI, _ -> true);
            Traffic traffic = new Traffic(s, Stage.TENANT, s.key).start(50);
            s.moveAndWait(s.a, s.b, s.d);
            traffic.stop();
        });
    }

    /** The leader stays, since its own members are near. So there is no new term, at whose start the far ones would have acked everything. */
    @Test
    void soDoesOneToFarMembers() {
        Stage.play(1, Shape.plain(5, 3, 1), s -> {
            delay(s, 250 * MILLI, Stage.ids(s.d, s.e)::contains);
            Traffic traffic = new Traffic(s, Stage.TENANT, s.key).start(200);
            s.run(3 * SECOND);
            s.moveAndWait(s.a, s.d, s.e);
            traffic.stop();
        });
    }

    @Test
    void aNodeThatIsStillCopyingAShardSendsItsReadersOn() {
        Stage.play(Shape.plain(5, 3, 1), s -> {
            String token = s.commit().token();
            s.dam((_, to, message) -> to == s.d.node && message instanceof Message.ForShard bound
                    && bound.shard() == 0);
            s.operator.move(0, Stage.ids(s.a, s.b, s.d));
            s.until("D has a replica", () -> s.replica(s.d) != null);
            s.run(SECOND);
            Stage.assertRefused(s.ask(s.d, s.newRead(token)), ErrorCode.MISROUTED);
            assertEquals("this node is still copying shard 0", s.report(s.d).replicas().getLast().trouble());
        });
    }

    @Test
    void aFarMemberOfABusyShardCountsAgainAfterARestart() {
        Stage.play(1, Shape.plain(5, 3, 1), s -> {
            delay(s, SECOND, node -> node == s.c.node);
            Traffic traffic = new Traffic(s, Stage.TENANT, s.key).start(300);
            s.run(SECOND);
            s.c.kill();
            s.c.start();
            s.within(15 * SECOND, "C counts", () -> s.replica(s.c).answers());
            traffic.stop();
        });
    }

    @Test
    void aLeaderThatIsLeavingHandsOverThoughEveryAckIsSlow() {
        Stage.play(1, Shape.plain(5, 3, 1), s -> {
            delay(s, 250 * MILLI, _ -> true);
            Traffic traffic = new Traffic(s, Stage.TENANT, s.key).start(50);
            s.moveAndWait(s.b, s.c, s.d);
            traffic.stop();
        });
    }

    /** The resignation would reach the home after the others had stopped waiting for it, and stood themselves. */
    @Test
    void aShardIsNotHandedHomeOverASlowLink() {
        Stage.play(s -> {
            s.a.kill();
            Machine standIn = s.leader(s.allBut(s.a));
            long term = s.replica(standIn).term();
            s.network.lag(standIn, s.a, 3 * SECOND);
            s.a.start();
            s.never(20 * SECOND, "an election", () -> s.replica(standIn).term() != term);

            s.network.lag(standIn, s.a, 0);
            s.leader(List.of(s.a));
        });
    }

    @Test
    void aLeaderThatMustGoPassesOverAnHeirBeyondASlowLink() {
        Stage.play(s -> {
            s.network.lag(s.a, s.b, 3 * SECOND);
            s.run(10 * SECOND);
            s.leader(List.of(s.a));
            s.a.disk.setCapacity(s.a.disk.usedBytes());
            s.until("A resigns", () -> !s.anyLeads(s.a));
            s.within(100 * MILLI, "another leads", () -> s.anyLeads(s.c, s.d, s.e));
            s.a.disk.setCapacity(Long.MAX_VALUE);
            s.network.lag(s.a, s.b, 0);
        });
    }

    /** Each split is seen by all at once, so they stand together again. One that gives way must outwait its own pre-votes. */
    @Test
    void anElectionEndsThoughEveryMessageTakesLongerThanARetry() {
        Stage.play(s -> {
            s.run(5 * SECOND);
            delay(s, 350 * MILLI, _ -> true);
            s.a.kill();
            s.within(10 * SECOND, "another leads", () -> s.anyLeads(s.b, s.c, s.d, s.e));
        });
    }

    /** The leader's heartbeat overtakes its resignation, so the others stand before they know whom it named. */
    @Test
    void aHandOverAmongCongestedNodesTakesOneTerm() {
        Stage.play(Shape.plain(6, 5, 6), s -> {
            s.run(5 * SECOND);
            // A node with a stopped disk says that work is queueing. This one has a copy of the directory to write.
            s.nodes.getLast().stallDisk(true);
            s.operator.createTenant("globex", 1, _ -> {});
            s.run(SECOND);
            List<Runnable> ends = List.of(delay(s, 700 * MILLI, Stage.ids(s.a, s.b, s.c)::contains),
                    delay(s, 2 * SECOND, Stage.ids(s.d, s.e)::contains));
            long term = s.replica(s.a).term();
            HandOver.of(s.replica(s.a)).start(s.b.node, false);
            assertEquals(term + 1, s.replica(s.leader(List.of(s.a, s.b, s.c, s.d, s.e))).term());
            ends.forEach(Runnable::run);
        });
    }
}
