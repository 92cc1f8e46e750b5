package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.Build;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.LostDisk;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.ToldLoss;
import dev.hawser.protocol.quorum.Vote;
import dev.hawser.sim.checks.Check;
import dev.hawser.sim.checks.NoFalseAlarms;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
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

    private static void electWithout(Stage s, Machine lost) {
        restart(s.allBut(lost).toArray(Machine[]::new));
        declare(s, lost);
        s.until("every log records the loss",
                () -> s.allBut(lost).stream().map(s::replica).allMatch(
                        replica -> replica == null || replica.log().committedConfiguration().seats(lost.node, 0)));
        s.run(SECOND);
    }

    /** In a blackout, after which E stays down. */
    private static void giveATheLongestLog(Stage s) {
        s.commit(s.a);
        s.isolate(s.a);
        s.ask(s.a, s.newAppend());
        s.e.cutPower();
        s.network.heal();
        restart(s.a, s.b, s.c, s.d);
        s.run(3 * SECOND);
        s.assume(s.last(s.a).index() > s.last(s.b).index());
    }

    @Test
    void eachPowerCutThatFindsAMachineDeadNeedsAStatement() {
        Stage.play(s -> {
            Reply.Appended x = s.commit();
            s.d.cutPower();
            restart(s.a, s.b, s.c);
            assertNoLeader(s, s.a, s.b, s.c, s.e);
            declare(s, s.d);
            assertKept(s, x, s.a, s.b, s.c, s.e);

            Reply.Appended y = s.commit();
            restart(s.a, s.b, s.c, s.e);
            assertNoLeader(s, s.a, s.b, s.c, s.e);
            declare(s, s.d);
            assertKept(s, y, s.a, s.b, s.c, s.e);
        });
    }

    @Test
    void aMemberWithTheLongestLogThatSleptThroughTheStatementIsElected() {
        Stage.play(s -> {
            giveATheLongestLog(s);
            s.a.boot().pause(true);
            s.run(3 * SECOND);
            Stream.of(s.b, s.c, s.d).forEach(each -> s.operator.declareLost(s.e.node, each.boot()));
            assertNoLeader(s, s.b, s.c, s.d);
            s.a.boot().pause(false);
            LogPosition longest = s.last(s.a);
            s.commit(s.a, s.b, s.c, s.d);
            assertTrue(s.replica(s.b).log().holds(longest));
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
                declare(s, s.a, s.b);
                assertKept(s, y, s.c, s.d, s.e);
            }
        });
    }

    /** A statement that outlasted restarts could revive a history that a recovery gave up. */
    @Test
    void besideTwoLostMembersOneRestartNeedsNoSecondStatement() {
        Stage.play(s -> {
            Reply.Appended x = s.commit();
            s.a.cutPower();
            s.b.cutPower();
            restart(s.e);
            declare(s, s.a, s.b);
            assertKept(s, x, s.c, s.d, s.e);
            restart(s.e);
            s.run(3 * SECOND);
            KnownBug.shows("the shard has a leader",
                    () -> s.within(30 * SECOND, "the shard has a leader", () -> s.anyLeads(s.c, s.d, s.e)));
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
            electWithout(s, s.e);
            Runnable putBack = s.b.copyWithBundle();
            Machine twin = toldTwin(s);
            s.network.partition(List.of(s.e), heardByAll ? List.of() : List.of(s.c, s.d));
            s.e.start();
            s.until("E counts", () -> s.replica(s.e).answers());
            s.run(SECOND);
            s.isolate(s.c, s.d);
            s.commit(s.a, s.b, s.e);
            assertTheOnlyCopyIsAwaited(s, twin, putBack);
        });
    }

    /** No log but E's then shows that E came back. Only the fences of C and D do. */
    @Test
    void soIsOneThatCameBackWhileOthersStoodAside() {
        Stage.play(s -> {
            s.e.cutPower();
            electWithout(s, s.e);
            Runnable putBack = s.b.copyWithBundle();
            Machine twin = toldTwin(s);
            List<Stage.Dam> dams = List.of(s.dam(Message.Append.class, s.c, s.d), s.dam(Message.Copy.class, s.c, s.d));
            s.network.partition(List.of(s.e), List.of(s.c, s.d));
            restart(s.a, s.b, s.c, s.d);
            s.run(3 * SECOND);
            Stream.of(s.c, s.d).forEach(each -> s.operator.declareLost(s.e.node, each.boot()));
            s.e.start();
            s.commit(s.a, s.b);
            s.assume(Stream.of(s.c, s.d).allMatch(each -> s.replica(each).hardState().fence() > s.last(each).term()));
            Stream.of(s.a, s.b).forEach(Machine::cutPower);
            dams.forEach(Stage.Dam::remove);
            assertTheOnlyCopyIsAwaited(s, twin, putBack);
        });
    }

    /** No election uses it, so E keeps its seat. */
    @Test
    void aStatementAboutANodeThatIsHeardAgainIsForgotten() {
        Stage.play(s -> {
            Runnable putBack = s.b.copyWithBundle();
            Machine twin = toldTwin(s);
            s.isolate(s.e);
            s.run(3 * SECOND);
            Stream.of(s.c, s.d).forEach(each -> s.operator.declareLost(s.e.node, each.boot()));
            s.run(SECOND);
            s.network.heal();
            s.isolate(twin);
            s.run(5 * SECOND);
            s.isolate(s.c, s.d);
            s.commit(s.a, s.b, s.e);
            assertTheOnlyCopyIsAwaited(s, twin, putBack);
        });
    }

    /** A hears E, which the others do not. */
    @Test
    void aCandidateDoesNotBorrowAStatementThatItKnowsToHaveEnded() {
        Stage.play(s -> {
            giveATheLongestLog(s);
            s.network.partition(List.of(s.e), List.of(s.b, s.c, s.d));
            Stage.Dam dam = s.dam(Message.VoteRequest.class, s.e);
            s.e.start();
            s.run(3 * SECOND);
            Stream.of(s.b, s.c, s.d).forEach(each -> s.operator.declareLost(s.e.node, each.boot()));
            assertNoLeader(s, s.a, s.b, s.c, s.d);
            dam.remove();
            s.network.heal();
        });
    }

    /** An old copy of A that runs, cut off, and has been told that E is lost. With C and D it could be a majority that was told. */
    private static Machine toldTwin(Stage s) {
        Machine twin = s.world.addTwin(s.a);
        twin.restore(s.a.disk.copy());
        s.isolate(twin);
        twin.start();
        s.run(3 * SECOND);
        s.operator.declareLost(s.e.node, twin.boot());
        return twin;
    }

    private static void assertTheOnlyCopyIsAwaited(Stage s, Machine twin, Runnable putBack) {
        s.e.cutPower();
        s.a.cutPower();
        putBack.run();
        s.network.heal();
        s.b.start();
        assertNoLeader(s, twin, s.b, s.c, s.d);
        s.world.scrap(twin);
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
            declare(s, g);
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
    void anElectionWithoutAMemberIsTrimmedAndHeldAgain() {
        Archiving.play(s -> {
            s.c.wipe();
            electWithout(s, s.c);
            Archiving.trimAll(s, 5);
            Reply.Appended x = s.commit(s.a, s.b);
            restart(s.a, s.b);
            declare(s, s.c);
            assertKept(s, x, s.a, s.b);
        });
    }

    @Test
    void aRestoreEndsTheLossesThatTheArchiveRecords() {
        Archiving.play(s -> {
            s.c.wipe();
            electWithout(s, s.c);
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
            electWithout(s, s.e);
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

    /** What becomes of the leader's process while its disk is given up. */
    enum Absence {
        STOPPED, CUT_OFF, PAUSED
    }

    /** The disks of A and B were given up. They record that C is lost, and only the new history shows its return. */
    @ParameterizedTest
    @EnumSource
    void disksThatARecoveryGaveUpWaitForAFounderThatTheyRecordAsLost(Absence absence) {
        Stage.play(Archiving.THREE_OF_SIX, s -> {
            s.c.cutPower();
            electWithout(s, s.c);
            Machine away = s.leader(List.of(s.a, s.b));
            Machine emptied = away.equals(s.a) ? s.b : s.a;
            Runnable putBack = emptied.copyWithBundle();
            long committed = s.replica(away).log().committed().index();
            s.endChecks();
            s.endsDown();
            s.isolate(away);
            switch (absence) {
                case STOPPED -> away.cutPower();
                case PAUSED -> away.boot().suspend();
                case CUT_OFF -> {
                }
            }
            emptied.wipe();
            restart(emptied, s.c);
            s.run(3 * SECOND);
            new Salvager(s.world, s.operator).recover(0, s.allBut(away).stream().map(Machine::boot).toList(), List.of(),
                    _ -> {},
                    _ -> true);
            s.commit(emptied, s.c);
            s.c.cutPower();
            putBack.run();
            s.network.heal();
            restart(emptied);
            s.run(SECOND);
            switch (absence) {
                case STOPPED -> away.start();
                case PAUSED -> away.boot().pause(false);
                case CUT_OFF -> {
                }
            }
            // A process that ran on may still take itself for the leader of its old term.
            s.never(15 * SECOND, "the old history goes on",
                    () -> (absence == Absence.STOPPED ? s.anyLeads(away, emptied) : s.anyLeads(emptied))
                            || Stream.of(away, emptied).map(s::replica).anyMatch(
                                    replica -> replica != null && replica.log().committed().index() > committed));
        });
    }

    @Test
    void aFollowerRefusesATermThatTooFewKeptDisksElected() {
        Stage.play(s -> {
            LogPosition end = s.last(s.a);
            Configuration before = s.replica(s.a).log().configuration();
            Ballot ballot = new Ballot(0, end.term() + 1, false, s.c.node, 1, end, before.electorate());
            List<Vote> votes = s.allBut(s.e).stream().map(voter -> s.forger.vote(voter.signer(), ballot,
                    new Incarnation(1,
                            List.of(s.a, s.b).contains(voter) ? RecoveryStatus.EMPTY : RecoveryStatus.UNVERIFIED)))
                    .toList();
            Configuration seats = before.withMembers(before.members().stream()
                    .map(each -> new Configuration.Member(each.node(), each.node() == s.e.node ? 0 : 1,
                            each.keyFloor()))
                    .toList());
            ControlEntry opening = new ControlEntry(seats, 0,
                    new ElectionCertificate(ballot, votes, List.of(statement(s, 0))));
            s.endChecks();
            s.deliver(s.c, s.d, new Message.AnnounceTerm(0, 0, opening.proof()));
            s.until("D is in the term", () -> s.replica(s.d).term() == ballot.term());
            s.assertRejected(Rejection.NO_QUORUM, s.c.signer(), s.d, new Message.Append(0, ballot.term(),
                    List.of(s.forger.batch(s.c.signer(), 0, ballot.term(), end, opening))));
        });
    }

    @Test
    void aStatementIsTakenOnceAndByOneProcess() {
        Stage.play(s -> {
            LostDisk statement = statement(s, 0);
            assertInstanceOf(Reply.Result.class, hand(s, statement));
            assertRefused(hand(s, statement), ErrorCode.FORBIDDEN);
            restart(s.b);
            s.settle();
            assertRefused(hand(s, statement), ErrorCode.FORBIDDEN);
        });
    }

    @Test
    void onlyTheAuthoritysWordCounts() {
        Stage.play(s -> {
            LostDisk real = statement(s, 0);
            ElectionCertificate proof = s.replica(s.a).hardState().proof();
            assertInstanceOf(Reply.Result.class, hand(s, real));
            for (LostDisk forged : List.of(new LostDisk(s.d.node, real.boot(), real.nonce(), 0, real.signature()),
                    new LostDisk(s.e.node, real.boot(), -1, 0, real.signature()), statement(s, 1))) {
                assertRefused(hand(s, forged), ErrorCode.FORBIDDEN);
                s.assertRejected(Rejection.BAD_SIGNATURE, s.a.signer(), s.b,
                        new Message.AnnounceTerm(0, 0,
                                new ElectionCertificate(proof.ballot(), proof.votes(), List.of(forged))));
            }
        });
    }

    /** No seal covers the lost members in a vote, so nobody but the voter may deliver it. Each needs the authority's signature. */
    @Test
    void aMemberCannotAddLostMembersToAnothersVote() {
        Stage.play(s -> {
            LogPosition end = s.last(s.a);
            Ballot ballot = new Ballot(0, end.term() + 1, true, s.c.node, 1, end,
                    s.replica(s.a).log().configuration().electorate());
            Vote vote = s.forger.vote(s.b.signer(), ballot, new Incarnation(1, RecoveryStatus.UNVERIFIED));
            s.assertRejected(Rejection.BAD_SIGNATURE, s.d.signer(), s.c,
                    new Message.VoteResponse(0, ballot, vote, List.of(new ToldLoss(statement(s, 0), 0, 0))));
            s.assertRejected(Rejection.BAD_SIGNATURE, s.b.signer(), s.c,
                    new Message.VoteResponse(0, ballot, vote, List.of(new ToldLoss(statement(s, 1), 0, 0))));
        });
    }

    @Test
    void itWaitsForLevelFour() {
        Stage.playAtLevel(Build.THIRD_LEVEL, Shape.plain(5, 5, 1), s -> {
            s.e.cutPower();
            s.run(3 * SECOND);
            assertRefused(hand(s, statement(s, 0)),
                    ErrorCode.BAD_REQUEST);
            s.operator.raiseLevel();
            s.run(3 * SECOND);
            electWithout(s, s.e);
        });
    }

    /** For B, that E is lost. Only key 0 is the authority's. */
    private static LostDisk statement(Stage s, int key) {
        return LostDisk.sign(s.world.cluster(), 0, s.world.keys.authority(key), s.e.node, s.b.boot().engine().boot(),
                key);
    }

    private static Reply hand(Stage s, LostDisk lost) {
        CompletableFuture<Reply> reply = s.b.boot().engine().declareLost(List.of(lost));
        s.until("the node answers", reply::isDone);
        return reply.join();
    }
}
