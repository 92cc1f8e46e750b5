package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.directory.Build;
import dev.hawser.engine.NodeReport;
import dev.hawser.engine.loop.MachineLoad;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards leave a leader whose callers wait far longer than others' do, and otherwise stay. The bounds are in simulated time. */
class BalanceTest {
    private static final Shape SHAPE = Shape.plain(5, 5, 15);
    /** A third of what one leader's appends need. */
    private static final long TRICKLE = 12_000;

    private static void play(BiConsumer<Stage, WideLoad> script) {
        WideLoad.play(SHAPE, script);
    }

    private static void assertAtMost(long most, long found) {
        assertTrue(found <= most, found + " is over " + most);
    }

    private static void assertNoCallFailed(WideLoad load) {
        assertTrue(Set.of(ErrorCode.MISROUTED).containsAll(load.refusals), load.refusals.toString());
    }

    /** A machine that is short of CPU: each shard that it leads holds it up for longer. */
    private static Runnable burden(WideLoad load, Machine node, int millisPerShard) {
        return node.stutter(() -> load.led(node) * millisPerShard * MILLI, 33 * MILLI);
    }

    @Test
    void aLeaderThatCannotSendLosesItsShardsAndGetsNoneBackUntilItCan() {
        play((s, load) -> {
            List<Long> atHome = load.led();
            s.a.choke(TRICKLE);
            assertAtMost(1500, load.run(2));
            assertEquals(0, load.led(s.a));
            assertTrue(s.a.boot().logged().stream().anyMatch(line -> line.contains("mostly in commits")));
            // Its acks now pass promptly, as its heartbeats always did.
            s.a.choke(2 * TRICKLE);
            assertAtMost(25, load.run(25));
            assertEquals(0, load.led(s.a));

            s.a.choke(0);
            load.run(25);
            assertEquals(atHome, load.led());
        });
    }

    @Test
    void aLeaderThatKeepsShardsWhichItCannotSendSaysSo() {
        play((s, load) -> {
            List<CompletableFuture<NodeReport>> during = new ArrayList<>();
            s.nodes.forEach(node -> node.choke(TRICKLE));
            s.world.scheduler.after(6 * SECOND, () -> s.nodes.forEach(node -> {
                during.add(node.boot().engine().report());
                node.choke(0);
            }));
            load.run(16);
            Predicate<NodeReport> saysSo = report -> report.alarms().toString().contains("appends wait");
            assertTrue(during.stream().map(CompletableFuture::resultNow).anyMatch(saysSo), "no node says so");
            assertTrue(s.nodes.stream().map(s::report).noneMatch(saysSo));
        });
    }

    @Test
    void itsResignationNeedNotGetThrough() {
        play((s, load) -> {
            s.dam((from, _, _) -> from.machine.equals(s.a));
            assertAtMost(1800, load.run(3));
            assertEquals(0, load.led(s.a));
        });
    }

    @Test
    void itLosesThemWithTwoOtherMembersDown() {
        play((s, load) -> {
            s.d.kill();
            s.e.kill();
            load.run(2);
            s.a.choke(3 * TRICKLE);
            load.run(5);
            assertEquals(0, load.led(s.a));
            // Its acks are needed, and wait behind the padding until a trial has failed.
            assertAtMost(700, load.run(3));
        });
    }

    /** Its vote is needed, so it cannot resign until its backlog has reached the others. */
    @Test
    void withTwoOtherMembersDownItsCallersWaitForItsWholeBacklog() {
        AtomicLong slowest = new AtomicLong();
        Stage.play(12, SHAPE, s -> {
            WideLoad load = new WideLoad(s);
            s.d.kill();
            s.e.kill();
            load.run(2);
            s.a.choke(2 * TRICKLE);
            slowest.accumulateAndGet(load.run(3), Math::max);
            s.a.choke(0);
        });
        KnownBug.shows("is over 2000", () -> assertAtMost(2000, slowest.get()));
    }

    @ParameterizedTest
    @CsvSource({"25, 60, 2", "50, 45, 1", "150, 470, 6"})
    void aLeaderThatStuttersHandsOver(int pause, int run, int seconds) {
        play((s, load) -> {
            List<Long> atHome = load.led();
            Runnable end = s.a.stutter(() -> pause * MILLI, run * MILLI);
            load.run(seconds);
            assertEquals(0, load.led(s.a));
            assertEquals(0, load.movesIn(8));
            end.run();
            load.run(7);
            assertEquals(atHome, load.led());
            assertNoCallFailed(load);
        });
    }

    @Test
    void aNodeThatIsSlowOnlyWhileItLeadsIsTriedEverMoreRarely() {
        play((s, load) -> {
            load.rate = 10;
            long own = load.led(s.a) + 1;
            burden(load, s.a, 15);
            load.run(2);
            assertAtMost(1, load.led(s.a));
            assertAtMost(25, load.run(2));
            load.run(58);
            assertAtMost(2 * own, load.movesIn(60));
            assertNoCallFailed(load);
        });
    }

    @Test
    void itsRestEndsOnceItsStandInsDoWorse() {
        play((s, load) -> {
            load.rate = 10;
            burden(load, s.a, 8);
            load.run(70);
            long kept = load.led(s.a);
            assertAtMost(2, kept);
            assertAtMost(25, load.run(2));
            List<Runnable> ends = s.allBut(s.a).stream().map(node -> node.stutter(() -> 190 * MILLI, 23 * MILLI))
                    .toList();
            s.within(6 * SECOND, "A leads more", () -> load.led(s.a) > kept);
            ends.forEach(Runnable::run);
        });
    }

    @Test
    void roomThatWandersAsOnASharedHostMovesNoShard() {
        play((s, load) -> {
            load.rate = 30;
            for (int i = 0; i < 6; i++) {
                for (Machine node : s.nodes) {
                    MachineLoad reading = new MachineLoad(0.01, s.world.dice.nextDouble(0, 0.5), 0);
                    node.reportLoad(() -> reading);
                }
                assertEquals(0, load.movesIn(10));
            }
        });
    }

    @Test
    void whenAllAreAsBusyNothingMoves() {
        play((s, load) -> {
            s.nodes.forEach(node -> node.stutter(() -> s.world.dice.nextLong(60 * MILLI), 33 * MILLI));
            assertEquals(0, load.movesIn(15));
        });
    }

    /** E's heartbeats give a tenth of the others' delay. */
    @Test
    void oneMemberThatClaimsToBeQuickDrawsNoShard() {
        play((s, load) -> {
            load.shards = List.of(0);
            load.eventBytes = 10;
            s.allBut(s.e).forEach(node -> node.slowSyncs(20 * MILLI));
            assertEquals(0, load.movesIn(10));
        });
    }

    @Test
    void oneMemberThatAnswersATrialAtOnceBringsNoShardBack() {
        play((s, load) -> {
            s.dam((from, to, message) -> from.machine.equals(s.a) && to != s.e.node
                    && (message.entryWeight() > 1500 || message instanceof Message.Trial));
            load.run(3);
            assertEquals(0, load.led(s.a));
            assertEquals(0, load.movesIn(12));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 75})
    void theOnlyLeaderWithWorkIsNotBlamedForDisksThatAreAllSlow(int rate) {
        play((s, load) -> {
            load.shards = List.of(0);
            load.rate = rate;
            load.eventBytes = 10;
            s.nodes.forEach(node -> node.slowSyncs(20 * MILLI));
            assertEquals(0, load.movesIn(10));
            s.nodes.forEach(node -> node.slowSyncs(0));
            assertEquals(0, load.movesIn(3));
        });
    }

    @Test
    void aLoadThatWouldFillAnyLeadersLinksStaysWhereItIs() {
        play((s, load) -> {
            load.shards = List.of(0);
            load.eventBytes = 250_000;
            load.rate = 30;
            s.nodes.forEach(node -> node.choke(8_000_000));
            assertEquals(0, load.movesIn(2));
            assertTrue(load.run(0.2) > 25);
        });
    }

    /** A can carry two shards, and each of the others five. */
    @Test
    void aLeaderThatIsJustOverItsLimitGivesLittleToPeersThatAreNearTheirs() {
        play((s, load) -> {
            s.nodes.forEach(node -> node.choke(node.equals(s.a) ? 50_000 : 80_000));
            load.run(10);
            assertTrue(load.led(s.a) == 1 || load.led(s.a) == 2, load.led().toString());
            assertAtMost(3, load.movesIn(20));
        });
    }

    @Test
    void whereAllLinksAreLoadedALeaderThatCarriesItsShareKeepsItsShards() {
        play((s, load) -> {
            load.eventBytes = 100_000;
            s.network.spreadOver(Map.of(s.c, 1, s.d, 1, s.e, 2), 30 * MILLI, 30 * MILLI, 30 * MILLI);
            s.a.choke(1_700_000);
            assertEquals(0, load.movesIn(3));
        });
    }

    @Test
    void distanceAloneMovesNoShardBetweenRegionsThirtyAndSeventyMillisecondsApart() {
        play((s, load) -> {
            s.network.spreadOver(Map.of(s.c, 1, s.d, 1, s.e, 2), 30 * MILLI, 70 * MILLI, 70 * MILLI);
            assertEquals(0, load.movesIn(15));
        });
    }

    @Test
    void aSlowMemberIsNeitherElectedNorHandedAShardWhileOthersCanBe() {
        play((s, load) -> {
            s.b.stutter(() -> 50 * MILLI, 40 * MILLI);
            load.run(3);
            s.a.kill();
            s.c.stutter(() -> 50 * MILLI, 40 * MILLI);
            s.never(3 * SECOND, "B leads", () -> load.led(s.b) > 0);
            assertEquals(SHAPE.shards(), load.led(s.c) + load.led(s.d) + load.led(s.e));
        });
    }

    @Test
    void aReturningNodeTakesItsShardsOnlyOnceItHasRoom() {
        play((s, load) -> {
            load.rate = 10;
            long atHome = load.led(s.a);
            s.a.kill();
            load.run(2);
            s.a.reportLoad(() -> new MachineLoad(1, 0.1, 0));
            s.a.start();
            load.run(10);
            assertEquals(0, load.led(s.a));

            s.a.reportLoad(() -> new MachineLoad(1, 0.6, 0));
            load.run(10);
            assertEquals(atHome, load.led(s.a));
        });
    }

    @Test
    void belowLevelFourASlowNodeHandsOverAndReturnsByTheOldMessagesAlone() {
        Stage.play(1, SHAPE, Build.THIRD_LEVEL, s -> {
            WideLoad load = new WideLoad(s);
            List<Long> atHome = load.led();
            Stage.Dam unknown = s
                    .dam((_, _, message) -> message instanceof Message.Trial
                            || message instanceof Message.SealedResign);
            Runnable end = s.a.stutter(() -> 50 * MILLI, 40 * MILLI);
            load.run(2);
            assertEquals(0, load.led(s.a));
            end.run();
            load.run(7);
            assertEquals(atHome, load.led());
            assertEquals(List.of(), unknown.held);
        });
    }
}
