package dev.hawser.sim.scenarios;

import dev.hawser.api.ErrorCode;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.disk.SimulatedDisk;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

/** Disks from a time when shard 0 had one member, A. */
class OldCopiesTest {
    private static void play(Consumer<Stage> script) {
        Stage.play(Shape.plain(5, 1, 1), s -> {
            s.operator.move(DIRECTORY, Stage.ids(s.c, s.d, s.e));
            s.settle();
            script.accept(s);
        });
    }

    @Test
    void aLoneVoterDoesNotElectItselfAfterAMoveThatTheDirectoryHasNotHeardOf() {
        play(s -> {
            SimulatedDisk copy = s.a.disk.copy();
            s.dam((_, _, message) -> message instanceof Message.Report);
            s.operator.move(0, Stage.ids(s.b, s.c, s.a));
            s.until("the move ends", () -> s.world.history.configuration(0).generation() == 1);
            s.commit();
            s.assume(s.world.history.directory().settledGeneration(0) == 0);

            s.dam(Message.AnnounceTerm.class, s.a);
            s.dam(Message.VoteRequest.class, s.a);
            s.a.restore(copy);
            s.a.start();
            s.never(10 * SECOND, "the old copy leads", () -> s.anyLeads(s.a));
        });
    }

    @Test
    void aLoneVoterComesBackInTheMiddleOfAMoveOnceItsLearnersAnswerOrItIsVouchedFor() {
        play(s -> {
            s.c.kill();
            s.operator.move(0, Stage.ids(s.a, s.b, s.c));
            s.until("B learns", () -> s.replica(s.b) != null && s.last(s.b).index() > 0);
            s.a.kill();
            s.a.start();
            s.never(6 * SECOND, "A leads without C's word", () -> s.anyLeads(s.a));
            s.operator.vouch(s.a.boot(), false);
            s.commit(s.a);

            s.a.kill();
            s.c.start();
            s.a.start();
            s.commit();
        });
    }

    /** Until then it is a cluster of its own, which no rule can prevent. */
    @Test
    void aCopyThatHasGoneOnAloneStopsOnceItHearsItsPeers() {
        Stage.play(Shape.plain(5, 1, 1), s -> {
            s.operator.move(DIRECTORY, Stage.ids(s.a));
            s.recover();
            s.run(SECOND);
            Runnable putBack = s.a.copyWithBundle();
            s.operator.move(DIRECTORY, Stage.ids(s.b, s.c, s.a));
            s.moveAndWait(s.b, s.c, s.a);
            s.recover();

            s.endChecks();
            s.isolate(s.a);
            putBack.run();
            s.a.start();
            s.read(s.a, null);
            s.network.heal();
            s.run(3 * SECOND);
            Stage.assertRefused(s.ask(s.a, s.newRead(null)), ErrorCode.UNAVAILABLE);
            Stage.assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.UNAVAILABLE);
            s.endsDown();
        });
    }

    /** So it is when its peers refuse its key, and hang up. */
    @Test
    void aLoneVoterDoesNotElectItselfWhileANodeThatItDoesNotKnowCalls() {
        play(s -> {
            s.a.kill();
            s.a.start();
            for (int call = 0; call < 8; call++) {
                s.a.boot().engine().calledBy(new Peer(6, s.a.signer().keyCertificate().rank()));
                s.never(SECOND, "A leads", () -> s.anyLeads(s.a));
            }
        });
    }

    @Test
    void aCopyWhoseGenerationIsOverIsCopiedAfresh() {
        play(s -> {
            SimulatedDisk copy = s.a.disk.copy();
            s.moveAndWait(s.b, s.c, s.a);
            s.commit();
            s.settle();

            // It would otherwise catch up as any follower does, which a copy that has led itself on cannot.
            Stage.Dam entries = s.dam((_, to, message) -> to == s.a.node && message instanceof Message.ForShard);
            s.a.restore(copy);
            s.a.start();
            s.until("A gives up its log", () -> s.replica(s.a) != null && s.last(s.a).index() == 0);
            entries.remove();
            assertEquals(2, s.read(s.a, null).head());
        });
    }
}
