package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.consensus.HandOver;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of {@code journal/named-recoveries.md}, each by itself. The shard is on A, B and C, and the directory elsewhere. */
class NamedHistoriesTest {
    private static void play(Consumer<Stage> script) {
        Stage.play(Shape.plain(6, 3, 1), s -> {
            s.operator.move(DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            s.endChecks();
            s.endsDown();
            script.accept(s);
        });
    }

    /** C misses ten events and some terms, the others lose their disks, and one more event follows the recovery. */
    private static Runnable recoverFromC(Stage s) {
        s.c.kill();
        for (int term = 0; term < 4; term++) {
            Machine leader = s.leader(List.of(s.a, s.b));
            s.run(SECOND);
            HandOver.of(s.replica(leader)).start((leader.equals(s.a) ? s.b : s.a).node, false);
            s.run(SECOND);
        }
        IntStream.range(0, 10).forEach(_ -> s.commit());
        s.run(2 * SECOND);
        Runnable findDiskOfA = s.a.copyWithBundle();
        List.of(s.a, s.b).forEach(Machine::wipe);
        startAll(s);
        s.acceptLoss(0);
        assertEquals(2, s.commit().version());
        s.run(2 * SECOND);
        return findDiskOfA;
    }

    private static void startAll(Stage s) {
        s.nodes.forEach(Machine::start);
        s.run(5 * SECOND);
    }

    private static RecoveryRecord handOnlyTo(Stage s, Machine... handed) {
        Salvager salvager = new Salvager(s.world, s.operator);
        return salvager.recover(0, salvager.inReach(), List.of(), _ -> {},
                boot -> Stage.ids(handed).contains(boot.node()));
    }

    @Test
    void aDiskThatTurnsUpSetsItsEventsAsideAndDisturbsNobody() {
        play(s -> {
            recoverFromC(s).run();
            s.leader(List.of(s.b, s.c));
            Stage.Dam copy = s.dam((_, to, message) -> to == s.a.node && message.entryWeight() > 0);
            long term = s.replica(s.b).term();
            startAll(s);
            assertEquals(term, s.replica(s.b).term());
            // The first event is there too if the chosen copy did not know that it was committed.
            assertEquals(10,
                    s.a.setAside.stream().filter(entry -> ((EventBatch) entry.body()).firstVersion() > 1).count());
            assertEquals(RecoveryStatus.EMPTY, s.replica(s.a).incarnation().recoveryStatus(), "it was a founder");
            copy.remove();
            assertEquals(2, s.read(s.a, null).head());
        });
    }

    @Test
    void aRecoveryOutlivesTheAuthorityThatSignedIt() {
        play(s -> {
            Runnable findDisk = recoverFromC(s);
            s.operator.rotateAuthority();
            s.until("the old one is retired",
                    () -> s.nodes.stream().allMatch(node -> node.boot().engine().directory().authorityFloor() == 1));
            s.run(5 * SECOND);
            List.of(s.b, s.c).forEach(Machine::kill);
            findDisk.run();
            s.a.start();
            s.run(5 * SECOND);
            startAll(s);
            assertEquals(3, s.commit().version());
        });
    }

    @Test
    void aMemberJoinsFoundersThatLostPowerAtOnce() {
        play(s -> {
            s.c.kill();
            s.a.wipe();
            s.a.start();
            s.run(5 * SECOND);
            s.acceptLoss(0);
            s.leader(List.of(s.a, s.b));
            List.of(s.a, s.b).forEach(Machine::cutPower);
            startAll(s);
            assertEquals(2, s.commit().version());
        });
    }

    @Test
    void aVouchTakesTheNextTerm() {
        play(s -> {
            long term = s.replica(s.a).term();
            List.of(s.a, s.b, s.c).forEach(Machine::kill);
            List.of(s.a, s.b).forEach(node -> s.operator.vouch(node.start()));
            s.commit();
            assertTrue(s.replica(s.a).term() < term + 10);
        });
    }

    @Test
    void aMinorityInReachIsNotRecovered() {
        play(s -> {
            List.of(s.a, s.b).forEach(node -> node.boot().pause(true));
            assertNull(new Salvager(s.world, s.operator).recover(0));
        });
    }

    @Test
    void foundersThatLackTheChosenLogElectNobody() {
        play(s -> {
            List.of(s.a, s.b).forEach(Machine::wipe);
            startAll(s);
            handOnlyTo(s, s.a, s.b);
            s.never(70 * SECOND, "an empty log leads", () -> s.anyLeads(s.a, s.b));
            s.acceptLoss(0);
            assertEquals(2, s.commit().version());
        });
    }

    /** A node holds about 500 uncommitted entries here. */
    @Test
    void emptiedFoundersCopyALogThatNoMajorityCanProve() {
        play(s -> {
            IntStream.range(0, 1500).forEach(_ -> s.commit());
            s.until("C has every event", () -> s.last(s.c).equals(s.last(s.a)));
            List.of(s.a, s.b).forEach(Machine::wipe);
            startAll(s);
            s.acceptLoss(0);
            assertEquals(1502, s.commit().version());
        });
    }

    @Test
    void aRecordThatNeverTookEffectOverrulesNobody() {
        play(s -> {
            handOnlyTo(s, s.c);
            List.of(s.a, s.b, s.c).forEach(Machine::kill);
            List.of(s.a, s.b).forEach(node -> s.operator.vouch(node.start()));
            s.commit();
            LogPosition acknowledged = s.last(s.b);
            s.a.wipe();
            s.nodes.forEach(Machine::start);
            s.never(20 * SECOND, "B gives up its log", () -> !s.replica(s.b).log().holds(acknowledged));
            s.acceptLoss(0);
            assertEquals(3, s.commit().version());
        });
    }

    /** Nobody ran the command after the put-back, so the disk that turns up names the live history as replaced. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMajorityThatWasPutBackToBeforeARecoveryKeepsItsHistory(boolean restarts) {
        play(s -> {
            List<Runnable> putBacks = Stream.of(s.a, s.b, s.c).map(Machine::copyWithBundle).toList();
            recoverFromC(s);
            Runnable findDisk = s.c.copyWithBundle();
            putBacks.forEach(Runnable::run);
            startAll(s);
            IntStream.range(0, 3).forEach(_ -> s.commit());
            s.run(2 * SECOND);
            LogPosition acknowledged = s.last(s.b);
            findDisk.run();
            List.of(s.a, s.b).stream().filter(_ -> restarts).forEach(Machine::kill);
            s.nodes.forEach(Machine::start);
            s.never(20 * SECOND, "B gives up its log", () -> !s.replica(s.b).log().holds(acknowledged));
            if (restarts) {
                assertNull(new Salvager(s.world, s.operator).recover(0), "the command asks which to keep");
                List.of(s.a, s.b).forEach(node -> s.operator.vouch(node.boot()));
            }
            assertEquals(4, s.read(s.c, null).head());
        });
    }

    /** B and C fork with no record. B's log then looks like a part of C's, and the recovery has no majority without it. */
    @Test
    void aFounderWhoseLogHadForkedUnnamedGivesItUp() {
        play(s -> {
            List<Runnable> putBacks = Stream.of(s.a, s.b, s.c).map(Machine::copyWithBundle).toList();
            s.commit();
            s.run(3 * SECOND);
            Runnable findDisk = s.b.copyWithBundle();
            putBacks.forEach(Runnable::run);
            startAll(s);
            IntStream.range(0, 3).forEach(_ -> s.commit());
            s.run(3 * SECOND);
            List.of(s.a, s.c).forEach(Machine::kill);
            findDisk.run();
            List.of(s.b, s.c).forEach(Machine::start);
            s.run(5 * SECOND);
            s.acceptLoss(0);
            s.until("B has set its log aside", () -> !s.b.setAside.isEmpty());
            s.run(SECOND);
            s.acceptLoss(0);
            assertEquals(5, s.commit().version());
        });
    }

    @Test
    void aShardThatServesLosesNothingToARecovery() {
        play(s -> {
            List<Call> calls = new ArrayList<>();
            Salvager salvager = new Salvager(s.world, s.operator);
            salvager.recover(0, salvager.inReach(), List.of(), _ -> {
                s.run(10 * SECOND);
                List.of(s.a, s.b, s.c).forEach(node -> calls.add(s.send(node, s.newAppend())));
                s.run(5 * SECOND);
            }, _ -> true);
            calls.forEach(call -> assertInstanceOf(Reply.Failure.class, call.reply()));
            assertEquals(2, s.commit().version());
        });
    }

    @Test
    void aCommandThatAnotherHasOvertakenChangesNothing() {
        play(s -> {
            Salvager salvager = new Salvager(s.world, s.operator);
            salvager.recover(0, salvager.inReach(), List.of(), _ -> {
                s.acceptLoss(0);
                s.commit();
                handOnlyTo(s);
            }, _ -> true);
            s.run(65 * SECOND);
            assertEquals(3, s.commit().version());
        });
    }

    /** C misses the move of the shard to D, E and F, whose disks turn up after it and the directory are recovered from C. */
    @Test
    void theFarSideOfALostMoveStopsServingAndSetsItsCopyAside() {
        Stage.play(Shape.plain(6, 3, 1), s -> {
            List<Machine> far = s.nodes.subList(3, 6);
            s.operator.move(DIRECTORY, Stage.ids(s.a, s.b, s.c));
            s.recover();
            s.run(2 * SECOND);
            s.endChecks();
            s.endsDown();
            LogPosition known = s.c.boot().engine().directory().position();
            s.c.kill();
            s.moveAndWait(far.toArray(Machine[]::new));
            s.commit();
            s.run(2 * SECOND);
            far.forEach(Machine::kill);
            List<Runnable> findDisks = far.stream().map(Machine::copyWithBundle).toList();
            for (Machine lost : List.of(s.a, s.b, s.d, s.e)) {
                lost.wipe();
                lost.giveUpDirectory(known, 0);
            }
            s.c.start();
            s.run(5 * SECOND);
            s.acceptLoss(DIRECTORY);
            s.acceptLoss(0);
            s.commit(s.a, s.b, s.c);
            findDisks.forEach(Runnable::run);
            far.forEach(Machine::start);
            s.never(20 * SECOND, "the shard is served twice",
                    () -> far.stream().anyMatch(node -> s.replica(node) != null && s.replica(node).answers()));
            assertTrue(far.stream().allMatch(node -> s.replica(node) == null && node.setAside.size() >= 2));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeWithOrdersThatWereGivenUpFollowsTheDirectoryAgain(boolean allRestart) {
        Stage.play(s -> {
            s.endChecks();
            s.endsDown();
            s.d.kill();
            s.operator.createTenant("given-up", 1, _ -> {});
            s.until("E has the order", () -> s.e.boot().engine().directory().tenant("given-up") != null);
            s.run(SECOND);
            s.e.kill();
            List.of(s.a, s.b, s.c).forEach(Machine::wipe);
            s.allBut(s.e).forEach(Machine::start);
            s.run(5 * SECOND);
            s.acceptLoss(DIRECTORY);
            s.acceptLoss(0);
            s.run(3 * SECOND);
            s.nodes.stream().filter(_ -> allRestart).forEach(Machine::kill);
            s.nodes.forEach(Machine::start);
            s.until("E has the others' copy",
                    () -> s.e.boot().engine().directory().position()
                            .equals(s.d.boot().engine().directory().position()));
            assertNull(s.e.boot().engine().directory().tenant("given-up"));
            assertEquals(1, s.read(s.e, null).head());
        });
    }

    /** A restart would interrupt the recovery of the shards that follows. */
    @Test
    void oneThatWasOnlyPausedKeepsItsCopyAndDoesNotRestart() {
        Stage.play(s -> {
            s.endChecks();
            s.endsDown();
            List.of(s.a, s.b, s.c).forEach(Machine::wipe);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            s.acceptLoss(DIRECTORY);
            Boot paused = s.e.boot();
            paused.pause(true);
            s.run(10 * SECOND);
            paused.pause(false);
            s.run(10 * SECOND);
            assertSame(paused, s.e.boot());
            assertEquals(s.d.boot().engine().directory().position(), paused.engine().directory().position());
        });
    }
}
