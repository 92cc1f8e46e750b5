package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old copies of disks, most of them from a time when shard 0 had one member, A. */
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
            s.operator.vouch(s.a.boot());
            s.commit(s.a);

            s.a.kill();
            s.c.start();
            s.a.start();
            s.commit();
        });
    }

    /** A known bug: they cannot tell that from the play in which two of them are old copies. */
    @Test
    void threeVotersThatRestartWhileMovingToADeadNodeComeBackByThemselves() {
        Stage.play(Shape.plain(5, 3, 1), s -> {
            s.operator.move(DIRECTORY, Stage.ids(s.a, s.b, s.c));
            s.recover();
            s.d.kill();
            s.operator.move(0, Stage.ids(s.a, s.b, s.d));
            s.until("the move begins", () -> s.world.history.configuration(0).target() == 1);
            List<Machine> members = List.of(s.a, s.b, s.c);
            members.forEach(Machine::kill);
            members.forEach(Machine::start);
            KnownBug.shows("a member leads", () -> s.until("a member leads", () -> s.anyLeads(s.a, s.b, s.c)));
            s.d.start();
            s.commit();
        });
    }

    /** Until then it is a cluster of its own, which no rule can prevent. Only a caller with files from before the growth believes it. */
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
            long acknowledged = s.commit().version();

            s.endChecks();
            s.isolate(s.a);
            putBack.run();
            s.a.start();
            Reply.Page alone = s.read(s.a, null);
            KnownBug.shows("a stale head", () -> assertEquals(acknowledged, alone.head(), "a stale head"));
            s.network.heal();
            s.run(3 * SECOND);
            Stage.assertRefused(s.ask(s.a, s.newRead(null)), ErrorCode.UNAVAILABLE);
            Stage.assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.UNAVAILABLE);
            s.endsDown();
        });
    }

    /** C's disk is its own, so only a minority are old. Whole machines must hear of the growth; data folders have their pins. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoOldCopiesAndAMemberThatMissedTheGrowthToFiveElectNobody(boolean withBundles) {
        Stage.play(Shape.plain(5, 3, 1), s -> {
            s.operator.move(DIRECTORY, Stage.ids(s.a, s.b, s.c));
            s.recover();
            s.run(SECOND);
            List<Runnable> putBacks = Stream.of(s.a, s.b).map(node -> {
                SimulatedDisk copy = node.disk.copy();
                return withBundles ? node.copyWithBundle() : (Runnable) () -> node.restore(copy);
            }).toList();
            s.c.kill();
            s.operator.move(DIRECTORY, Stage.ids(s.a, s.b, s.c, s.d, s.e));
            s.moveAndWait(s.a, s.b, s.c, s.d, s.e);
            long acknowledged = s.commit().version();
            s.run(3 * SECOND);

            s.isolate(s.d, s.e);
            putBacks.forEach(Runnable::run);
            List.of(s.a, s.b, s.c).forEach(Machine::start);
            s.never((withBundles ? 2 : 10) * SECOND, "the old generation leads", () -> s.anyLeads(s.a, s.b, s.c));
            s.network.heal();
            assertEquals(acknowledged, s.read(s.c, null).head());
        });
    }

    /** So it is when its peers refuse its key, and hang up. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoneVoterDoesNotElectItselfWhileANodeCallsAndSendsNoHeartbeat(boolean known) {
        play(s -> {
            if (known) {
                s.e.kill();
            }
            s.a.kill();
            s.a.start();
            for (int call = 0; call < 8; call++) {
                s.a.boot().engine().calledBy(new Peer(known ? s.e.node : 6, s.a.signer().keyCertificate().rank()));
                s.never(SECOND, "A leads", () -> s.anyLeads(s.a));
            }
        });
    }

    /** A known bug: such a cursor is only an index. */
    @Test
    void aCursorOfTheFirstReleaseSkipsEventsAfterEveryDiskIsPutBack() {
        Stage.play(s -> {
            List<Runnable> putBacks = s.nodes.stream().map(Machine::copyWithBundle).toList();
            IntStream.range(0, 10).forEach(_ -> s.commit());
            Request.Feed all = new Request.Feed(s.key, Stage.TENANT, null, 0, 0, 100, 0);
            Reply.FeedPage page = assertInstanceOf(Reply.FeedPage.class, s.ask(s.a, all));

            s.endChecks();
            s.nodes.forEach(Machine::kill);
            putBacks.forEach(Runnable::run);
            s.nodes.forEach(Machine::start);
            IntStream.range(0, 20).forEach(_ -> s.commit());
            Machine leader = s.leader(s.nodes);
            Stage.assertRefused(s.ask(leader, new Request.Feed(s.key, Stage.TENANT, null, 0, page.through(), 100, 0,
                    page.anchorAt(page.through()))), ErrorCode.BAD_TOKEN);
            Reply reply = s.ask(leader, new Request.Feed(s.key, Stage.TENANT, null, 0, page.through(), 100, 0));
            KnownBug.shows("Reply.FeedPage", () -> Stage.assertRefused(reply, ErrorCode.BAD_TOKEN));
            s.endsDown();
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
