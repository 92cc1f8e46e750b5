package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.engine.NodeReport;
import dev.hawser.engine.liveness.ProbeResult;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.Store;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that cannot serve gives way to a member that can, and only then. */
class GivingWayTest {
    /** Every node finds these client ports silent, and the others answering. */
    private static void block(Stage s, Machine... blocked) {
        for (Machine witness : s.nodes) {
            s.nodes.forEach(target -> find(witness, target,
                    List.of(blocked).contains(target) ? ProbeResult.SILENT : ProbeResult.ANSWERS));
        }
    }

    private static void find(Machine witness, Machine target, ProbeResult result) {
        witness.boot().engine().failureDetector().clientAccess().probed(target.node, result);
    }

    private static void assertNoElection(Stage s) {
        long term = s.replica(s.e).term();
        s.never(10 * SECOND, "an election", () -> s.replica(s.e).term() != term);
    }

    @Test
    void aLeaderThatClientsCannotReachHandsOverUntilTheyCan() {
        Stage.play(s -> {
            block(s, s.a);
            s.within(2 * SECOND, "B leads", () -> s.replica(s.b).takesProposals());
            assertTrue(s.report(s.a).clientPortUnreachable());
            assertNoElection(s);

            block(s);
            s.leader(List.of(s.a));
            assertFalse(s.report(s.a).clientPortUnreachable());
        });
    }

    @Test
    void theOnlyMemberThatClientsReachLeads() {
        Stage.play(s -> {
            block(s, s.a, s.b, s.c, s.d);
            s.commit(s.e);
            assertNoElection(s);
        });
    }

    /** The others have found the port answering, or have yet to try it. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMinorityOfWitnessesUnseatsNobody(boolean othersHaveTried) {
        Stage.play(s -> {
            if (othersHaveTried) {
                block(s);
            }
            find(s.b, s.a, ProbeResult.SILENT);
            find(s.c, s.a, ProbeResult.SILENT);
            assertNoElection(s);
            assertFalse(s.report(s.a).clientPortUnreachable());
        });
    }

    @Test
    void aSoleWitnessUnseatsNobody() {
        Stage.play(s -> {
            find(s.b, s.a, ProbeResult.SILENT);
            assertNoElection(s);
        });
    }

    @Test
    void aShardStaysLedWhenClientsReachNoMember() {
        Stage.play(s -> {
            block(s, s.a, s.b, s.c, s.d, s.e);
            assertNoElection(s);
            s.a.kill();
            s.commit(s.b, s.c, s.d, s.e);
            assertNoElection(s);
        });
    }

    @Test
    void aNodeGetsItsShardsBackOnlyOnceItsClientPortHasAnswered() {
        Stage.play(s -> {
            s.a.kill();
            s.leader(List.of(s.b));
            find(s.b, s.a, ProbeResult.PENDING);
            s.a.start();
            assertNoElection(s);
            find(s.b, s.a, ProbeResult.ANSWERS);
            s.leader(List.of(s.a));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatMeetsAnUnexpectedErrorRefusesAndHandsOver(boolean appending) {
        Stage.play(s -> {
            Reply.Appended x = s.commit();
            s.a.boot().store().failReads(true);
            assertRefused(s.ask(s.a, appending ? s.newAppend() : s.newRead(x.token())), ErrorCode.UNAVAILABLE);
            s.a.boot().store().failReads(false);
            s.within(SECOND, "B leads", () -> s.replica(s.b).takesProposals());
            s.commit(s.a);
        });
    }

    @Test
    void aRequestThatFailsAtEveryMemberStopsNone() {
        Stage.play(s -> {
            Reply.Appended x = s.commit();
            s.settle();
            for (int round = 0; round < 10; round++) {
                for (Machine member : s.nodes) {
                    member.boot().store().failReads(true);
                    assertRefused(s.ask(member, s.newRead(x.token())), ErrorCode.UNAVAILABLE);
                    member.boot().store().failReads(false);
                }
                s.commit();
                s.run(200 * MILLI);
            }
        });
    }

    /** The disks fill with the shard's own entries, or all at once with something else. */
    @ParameterizedTest
    @ValueSource(ints = {100_000, 0})
    void whenAllDisksAreFullAppendsAreRefusedAndTheDirectoryAndElectionsWork(int freeBytes) {
        Stage.play(s -> {
            s.nodes.forEach(node -> node.disk.setCapacity(node.disk.usedBytes() + freeBytes));
            Reply.Appended last = s.commit();
            while (!isFull(s)) {
                last = s.ask(s.leader(s.nodes), s.newAppend()) instanceof Reply.Appended next ? next : last;
                s.run(50 * MILLI);
            }
            s.run(3 * SECOND);
            Machine leader = s.leader(s.nodes);
            assertRefused(s.ask(leader, s.newAppend()), ErrorCode.DISK_FULL);
            assertEquals(List.of(Shards.DIRECTORY), s.nodes.stream().flatMap(node -> s.report(node).replicas().stream())
                    .filter(NodeReport.ReplicaReport::writable).map(NodeReport.ReplicaReport::shard).toList());

            s.operator.createTenant("late", 1, _ -> {});
            s.until("the order is in force",
                    () -> s.nodes.stream().allMatch(node -> node.boot().engine().directory().tenant("late") != null));

            leader.kill();
            Machine successor = s.leader(s.allBut(leader));
            assertRefused(s.ask(successor, s.newAppend()), ErrorCode.DISK_FULL);
            assertEquals(last.version(), s.read(successor, null).head());

            s.nodes.forEach(node -> node.disk.setCapacity(Long.MAX_VALUE));
            s.commit();
        });
    }

    private static boolean isFull(Stage s) {
        return s.nodes.stream().filter(node -> node.boot().store().health() == Store.Health.FULL).count() >= 3;
    }

    @Test
    void anAppendThatIsUnderWayWhenTheFollowersFillCommits() {
        Stage.play(s -> {
            Stage.Dam entries = s.dam(Message.Append.class, s.b, s.c, s.d, s.e);
            Call x = s.send(s.a, s.newAppend());
            s.allBut(s.a).forEach(node -> node.disk.setCapacity(node.disk.usedBytes() + 8000));
            s.run(2 * SECOND);
            assertTrue(isFull(s));
            assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.DISK_FULL);
            entries.release();
            assertInstanceOf(Reply.Appended.class, s.await(x));
            s.nodes.forEach(node -> node.disk.setCapacity(Long.MAX_VALUE));
        });
    }

    /** So it is for a node with a twin: its own probe meets the other process, and finds the port answering. */
    @Test
    void aNodeWithOnePeerTakesItsWord() {
        Stage.play(Shape.plain(5, 2, 1), s -> {
            s.operator.move(DIRECTORY, Stage.ids(s.a, s.b));
            s.recover();
            s.leader(List.of(s.a));
            find(s.a, s.a, ProbeResult.ANSWERS);
            find(s.b, s.a, ProbeResult.SILENT);
            s.within(2 * SECOND, "B leads", () -> s.replica(s.b).takesProposals());
        });
    }
}
