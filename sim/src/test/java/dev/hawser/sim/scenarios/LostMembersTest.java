package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.Build;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.LostDisk;
import dev.hawser.sim.checks.Check;
import dev.hawser.sim.checks.NoFalseAlarms;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator signs that a member's disk is gone, and the others go on as if it had voted with an empty one. */
class LostMembersTest {
    private static void restart(Machine... machines) {
        Stream.of(machines).forEach(Machine::cutPower);
        Stream.of(machines).forEach(Machine::start);
    }

    private static void declare(Stage s, Machine... lost) {
        s.run(3 * SECOND);
        Stream.of(lost).forEach(each -> s.network.running().forEach(boot -> s.operator.declareLost(each.node, boot)));
    }

    private static void assertNoLeader(Stage s, Machine... among) {
        s.run(3 * SECOND);
        s.never(10 * SECOND, "the shard has a leader", () -> s.anyLeads(among));
    }

    private static void assertKept(Stage s, Reply.Appended x, Machine... among) {
        assertEquals(x.version() + 1, s.commit(among).version());
        assertEquals(x.version() + 1, s.read(among[among.length - 1], null).head());
    }

    private static void untilVacated(Stage s, Machine lost) {
        s.until("every log records the loss",
                () -> s.allBut(lost).stream().map(s::replica).allMatch(
                        replica -> replica == null || replica.log().committedConfiguration().seats(lost.node, 0)));
        s.run(SECOND);
    }

    @Test
    void aPowerCutThatOneMachineDoesNotSurviveNeedsOneStatementAndTheNextNone() {
        Stage.play(s -> {
            Reply.Appended x = s.commit();
            s.d.cutPower();
            restart(s.a, s.b, s.c);
            assertNoLeader(s, s.a, s.b, s.c, s.e);
            declare(s, s.d);
            assertKept(s, x, s.a, s.b, s.c, s.e);

            // The record outlasts an election that has no need of it.
            Machine leader = s.leader(s.allBut(s.d));
            leader.kill();
            Reply.Appended y = s.commit();
            restart(s.a, s.b, s.c, s.e);
            assertKept(s, y, s.a, s.b, s.c, s.e);
        });
    }

    @Test
    void aRestartBesideALostZoneNeedsBothItsNodesNamed() {
        Stage.play(s -> {
            Reply.Appended x = s.commit();
            s.a.cutPower();
            s.b.cutPower();
            restart(s.e);
            declare(s, s.a);
            assertNoLeader(s, s.c, s.d, s.e);
            declare(s, s.b);
            assertKept(s, x, s.c, s.d, s.e);
            for (Machine each : List.of(s.c, s.d, s.e)) {
                Reply.Appended y = s.commit();
                restart(each);
                assertKept(s, y, s.c, s.d, s.e);
            }
        });
    }

    /** C, D and E are exactly as they would be had E only restarted cleanly. So no rule can let them go on unasked. */
    @Test
    void aCopyMadeDuringACleanStopLooksLikeTheDiskItself() {
        Stage.play(s -> {
            s.e.kill();
            Runnable putBack = s.e.copyWithBundle();
            s.isolate(s.c, s.d);
            s.operator.vouch(s.e.start());
            s.commit(s.a, s.b, s.e);
            s.a.cutPower();
            s.b.cutPower();
            putBack.run();
            s.network.heal();
            s.e.start();
            assertNoLeader(s, s.c, s.d, s.e);
        });
    }

    @Test
    void aLossThatIsDeclaredWhileTheShardServesCoversALaterBlackout() {
        Stage.play(s -> {
            long term = s.replica(s.a).term();
            s.e.cutPower();
            declare(s, s.e);
            untilVacated(s, s.e);
            assertEquals(term, s.replica(s.a).term());
            Reply.Appended x = s.commit();
            restart(s.a, s.b, s.c, s.d);
            assertKept(s, x, s.a, s.b, s.c, s.d);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOnlyGoodCopyIsAwaitedBesideALostAndABadDisk(boolean empty) {
        Stage.play(s -> {
            SimulatedDisk bad = empty ? new SimulatedDisk(0) : s.b.disk.copy();
            s.isolate(s.c, s.d);
            Reply.Appended x = s.commit(s.a);
            s.nodes.forEach(Machine::cutPower);
            s.b.restore(bad);
            s.network.heal();
            restart(s.b, s.c, s.d);
            declare(s, s.e);
            assertNoLeader(s, s.b, s.c, s.d);
            s.a.start();
            declare(s, s.e);
            assertKept(s, x, s.a, s.b, s.c, s.d);
        });
    }

    @Test
    void twoLostDisksAndAnEmptyOneAreTooMany() {
        Stage.play(s -> {
            s.isolate(s.c, s.d);
            s.commit(s.a);
            s.a.cutPower();
            s.b.cutPower();
            s.e.wipe();
            s.network.heal();
            s.e.start();
            declare(s, s.a, s.b);
            assertNoLeader(s, s.c, s.d, s.e);
        });
    }

    @Test
    void aLeaderThatWasOnlyCutOffCommitsNothingAndRejoinsWithoutAnAlarm() {
        Stage.play(s -> {
            s.world.watch(new NoFalseAlarms(s.world));
            Reply.Appended x = s.commit();
            s.isolate(s.a, s.b);
            restart(s.e);
            declare(s, s.a, s.b);
            assertKept(s, x, s.c, s.d, s.e);
            assertInstanceOf(Reply.Failure.class, s.ask(s.a, s.newAppend()));
            assertInstanceOf(Reply.Failure.class, s.ask(s.b, s.newRead(null)));
            s.network.heal();
            s.settle();
            s.c.kill();
            s.d.kill();
            assertEquals(x.version() + 2, s.commit(s.a, s.b, s.e).version());
        });
    }

    /** C and D run throughout, and were handed the statement. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostNodeThatHasComeBackIsAwaitedAgain(boolean heardByAll) {
        Stage.play(s -> {
            s.e.wipe();
            declare(s, s.e);
            untilVacated(s, s.e);
            List<Runnable> putBack = List.of(s.a.copyWithBundle(), s.b.copyWithBundle());
            s.network.partition(List.of(s.e), heardByAll ? List.of() : List.of(s.c, s.d));
            s.e.start();
            s.until("E counts", () -> s.replica(s.e).answers());
            s.run(SECOND);
            s.isolate(s.c, s.d);
            s.commit(s.a, s.b, s.e);
            assertTheOnlyCopyIsAwaited(s, putBack);
        });
    }

    /** No log but E's then shows that E came back. Only the fences of C and D do. */
    @Test
    void soIsOneThatCameBackWhileOthersStoodAside() {
        Stage.play(s -> {
            s.e.cutPower();
            declare(s, s.e);
            untilVacated(s, s.e);
            List<Runnable> putBack = List.of(s.a.copyWithBundle(), s.b.copyWithBundle());
            List<Stage.Dam> dams = List.of(s.dam(Message.Append.class, s.c, s.d), s.dam(Message.Copy.class, s.c, s.d));
            s.nodes.forEach(Machine::cutPower);
            restart(s.a, s.b, s.e);
            s.run(SECOND);
            restart(s.c, s.d);
            s.commit();
            s.assume(Stream.of(s.c, s.d).allMatch(each -> s.replica(each).hardState().fence() > s.last(each).term()));
            s.nodes.forEach(Machine::cutPower);
            dams.forEach(Stage.Dam::remove);
            assertTheOnlyCopyIsAwaited(s, putBack);
        });
    }

    /** It reaches only C and D, so no log records it, and E keeps its seat. */
    @Test
    void aStatementAboutANodeThatIsHeardAgainIsForgotten() {
        Stage.play(s -> {
            List<Runnable> putBack = List.of(s.a.copyWithBundle(), s.b.copyWithBundle());
            s.isolate(s.e);
            s.run(3 * SECOND);
            Stream.of(s.c, s.d).forEach(each -> s.operator.declareLost(s.e.node, each.boot()));
            s.run(SECOND);
            s.network.heal();
            s.settle();
            s.run(3 * SECOND);
            s.isolate(s.c, s.d);
            s.commit(s.a, s.b, s.e);
            assertTheOnlyCopyIsAwaited(s, putBack);
        });
    }

    private static void assertTheOnlyCopyIsAwaited(Stage s, List<Runnable> putBack) {
        s.e.cutPower();
        putBack.forEach(Runnable::run);
        s.network.heal();
        s.allBut(s.e).forEach(Machine::start);
        assertNoLeader(s, s.a, s.b, s.c, s.d);
    }

    @Test
    void aMoveThatABlackoutStoppedHalfWayGoesOnWithoutALostNewcomer() {
        Stage.play(7, 1, s -> {
            Machine f = s.nodes.get(5);
            Machine g = s.nodes.get(6);
            Reply.Appended x = s.commit();
            s.operator.move(0, Stage.ids(s.a, s.b, s.c, f, g));
            s.until("the configuration is joint", () -> s.replica(s.b).log().committedConfiguration().joint());
            s.nodes.forEach(Machine::kill);
            s.allBut(s.e, g).forEach(Machine::start);
            declare(s, s.e, g);
            s.untilMoved(s.a, s.b, s.c, f, g);
            s.run(SECOND);
            restart(s.a, s.b, s.c, f);
            assertKept(s, x, s.a, s.b, s.c, f);
        });
    }

    @Test
    void lostMembersAreReplaced() {
        Stage.play(7, 1, s -> {
            Machine[] after = {s.c, s.d, s.e, s.nodes.get(5), s.nodes.get(6)};
            Reply.Appended x = s.commit();
            s.nodes.forEach(Machine::cutPower);
            restart(after);
            declare(s, s.a, s.b);
            s.moveAndWait(after);
            assertKept(s, x, after);
        });
    }

    @Test
    void theRecordOutlastsATrimAndTheNodeReturnsFromABase() {
        Archiving.play(s -> {
            s.c.wipe();
            declare(s, s.c);
            Archiving.trimAll(s, 5);
            Reply.Appended x = s.commit(s.a, s.b);
            restart(s.a, s.b);
            assertKept(s, x, s.a, s.b);
        });
    }

    @Test
    void aRestoreEndsTheLossesThatTheArchiveRecords() {
        Archiving.play(s -> {
            s.c.wipe();
            declare(s, s.c);
            Archiving.trimAll(s, 5);
            new Archivist(s.world, s.operator).restore();
            Check.installAll(s.world);
            s.world.machines().forEach(Machine::start);
            s.settle();
            assertEquals(List.of(), s.replica(s.leader(s.world.machines())).hardState().proof().lost());
            assertEquals(7, s.commit().version());
        });
    }

    /** The chosen log is from when E was lost, and E is a founder. */
    @Test
    void aRecoveryEndsTheLossesThatItsLogRecords() {
        Stage.play(s -> {
            s.e.wipe();
            declare(s, s.e);
            untilVacated(s, s.e);
            Reply.Appended x = s.commit();
            s.run(SECOND);
            s.c.wipe();
            s.d.wipe();
            s.isolate(s.e);
            restart(s.a, s.b, s.c, s.d, s.e);
            assertNoLeader(s, s.a, s.b, s.c, s.d);
            s.acceptLoss(0);
            assertKept(s, x, s.c, s.d, s.b, s.a);
            assertEquals(List.of(), s.replica(s.a).hardState().proof().lost());
            s.network.heal();
            s.acceptLoss(Shards.DIRECTORY);
        });
    }

    /** The disks of A and B were given up. They record that C is lost, and only the new history shows its return. */
    @Test
    void disksThatARecoveryGaveUpWaitForAFounderThatTheyRecordAsLost() {
        Stage.play(Archiving.THREE_OF_SIX, s -> {
            s.c.cutPower();
            declare(s, s.c);
            untilVacated(s, s.c);
            Runnable putBack = s.b.copyWithBundle();
            s.endChecks();
            s.endsDown();
            s.a.cutPower();
            s.b.wipe();
            restart(s.b, s.c);
            s.run(3 * SECOND);
            s.acceptLoss(0);
            s.commit(s.b, s.c);
            s.c.cutPower();
            putBack.run();
            restart(s.a, s.b);
            KnownBug.shows("the shard has a leader",
                    () -> s.never(15 * SECOND, "the shard has a leader", () -> s.anyLeads(s.a, s.b)));
        });
    }

    @Test
    void onlyTheAuthoritysWordCounts() {
        Stage.play(s -> {
            LostDisk real = LostDisk.sign(s.world.cluster(), 0, s.world.keys.authority(0), s.e.node);
            assertInstanceOf(Reply.Result.class, hand(s, real));
            for (LostDisk forged : List.of(new LostDisk(s.d.node, 0, real.signature()),
                    LostDisk.sign(s.world.cluster(), 0, s.world.keys.authority(1), s.e.node))) {
                assertRefused(hand(s, forged), ErrorCode.FORBIDDEN);
                s.assertRejected(Rejection.BAD_SIGNATURE, s.a.signer(), s.b,
                        new Message.AnnounceTerm(0, 0, s.replica(s.a).hardState().proof().withLost(List.of(forged))));
            }
        });
    }

    @Test
    void itWaitsForLevelFour() {
        Stage.playAtLevel(Build.THIRD_LEVEL, Shape.plain(5, 5, 1), s -> {
            s.e.cutPower();
            s.run(3 * SECOND);
            assertRefused(hand(s, LostDisk.sign(s.world.cluster(), 0, s.world.keys.authority(0), s.e.node)),
                    ErrorCode.BAD_REQUEST);
            s.operator.raiseLevel();
            declare(s, s.e);
            untilVacated(s, s.e);
        });
    }

    private static Reply hand(Stage s, LostDisk lost) {
        CompletableFuture<Reply> reply = s.b.boot().engine().declareLost(List.of(lost));
        s.until("the node answers", reply::isDone);
        return reply.join();
    }
}
