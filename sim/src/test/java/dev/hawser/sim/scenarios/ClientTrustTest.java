package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Lease;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.Retirements;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.client.Application;
import dev.hawser.sim.client.Applications;
import dev.hawser.sim.client.Tactic;
import dev.hawser.sim.world.Invocation;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Watcher;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.transport.Identity;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The real client in traces that seeds do not reach. The checks fail a script in which it tells a liar anything. */
class ClientTrustTest {
    private static final long OUTLAST = (Lease.OUTLAST_MILLIS + 500) * MILLI;

    @Test
    void aBusyClientSendsEachAppendOnceAndRenewsItsLeasesByTheClock() {
        Stage.play(stage -> {
            Application client = served(stage, new Applications(stage.world));
            List<Request> sent = new ArrayList<>();
            stage.world.watch(new Watcher() {
                @Override
                public void disclosed(Identity node, Request request) {
                    sent.add(request);
                }
            });
            List<Invocation> calls = new ArrayList<>();
            for (int i = 0; i < 100; i++) {
                calls.add(client.call(stage.newAppend()));
                stage.run(50 * MILLI);
            }
            assertTrue(calls.stream().allMatch(call -> call.reply() instanceof Reply.Appended));
            assertEquals(100, sent.stream().filter(Request.Append.class::isInstance).count());
            assertEquals(100 + 2 * 5, sent.size(), "in 5 s, two renewals at each member");
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"REASSURE", "FORGE"})
    void oneSlowHonestMemberSavesAnIdleClientFromARetiredMajority(Tactic tactic) {
        Stage.play(stage -> {
            Applications applications = new Applications(stage.world);
            Application client = served(stage, applications);
            retireAMajority(stage, applications, tactic);
            client.io.cutOffFrom(Set.of(stage.e.node));
            client.io.lag(stage.d.node, 30 * MILLI);
            Stage.assertRefused(outcome(stage, client.call(stage.newAppend())), ErrorCode.UNAVAILABLE);

            // While a retired majority goes on forging, the client cannot tell which side is honest.
            applications.liars.use(Tactic.IGNORE);
            applications.liars.stopObstructing();
            assertInstanceOf(Reply.Appended.class, outcome(stage, client.call(stage.newAppend())));
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"REASSURE", "FORGE"})
    void oneSlowHonestMemberSavesAPausedClientFromARetiredMajoritysAck(Tactic tactic) {
        Stage.play(stage -> {
            Applications applications = new Applications(stage.world);
            Application client = served(stage, applications);
            applications.liars.steal(stage.a);
            applications.liars.use(tactic);
            Invocation call = client.call(stage.newAppend());
            stage.run(MILLI);
            client.io.pause();
            retireAMajority(stage, applications, tactic);
            client.io.cutOffFrom(Set.of(stage.e.node));
            client.io.lag(stage.d.node, 150 * MILLI);
            client.io.resume();
            Stage.assertRefused(outcome(stage, call), ErrorCode.OUTCOME_UNKNOWN);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"REASSURE", "FORGE"})
    void slowHonestMembersSaveABusyClientThatWasCutOffWhileAMajorityRetired(Tactic tactic) {
        Stage.play(stage -> {
            Applications applications = new Applications(stage.world);
            Application client = served(stage, applications);
            client.io.cutOffFrom(Set.copyOf(Stage.ids(stage.a, stage.b, stage.c, stage.d, stage.e)));
            for (int i = 0; i < 60; i++) {
                stage.world.scheduler.after(i * 250L * MILLI, () -> client.call(stage.newRead(null)));
            }
            retireAMajority(stage, applications, tactic);
            List.of(stage.d, stage.e).forEach(honest -> client.io.lag(honest.node, 30 * MILLI));
            client.io.cutOffFrom(Set.of());
            Stage.assertRefused(outcome(stage, client.call(stage.newAppend())), ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void slowHonestSeedsSaveAnIdleClientWhoseWholeShardWasRemoved() {
        Stage.play(10, 1, stage -> {
            Applications applications = new Applications(stage.world);
            List<Machine> old = stage.nodes.subList(0, 5);
            Machine[] others = stage.nodes.subList(5, 10).toArray(Machine[]::new);
            Application client = applications.start(Stage.ids(others), Retirements.NONE, 1);
            assertInstanceOf(Reply.Appended.class, outcome(stage, client.call(stage.newAppend())));
            old.forEach(applications.liars::steal);
            stage.operator.move(DIRECTORY, Stage.ids(others));
            stage.moveAndWait(others);
            stage.settle();
            old.forEach(member -> stage.operator.order(Change.RemoveNode.byForce(member.node)));
            stage.until("they are removed", stage.operator::isIdle);
            stage.run(OUTLAST + SECOND);
            applications.liars.use(Tactic.REASSURE);
            Stage.ids(others).forEach(honest -> client.io.lag(honest, 2 * MILLI));
            assertInstanceOf(Reply.Appended.class, outcome(stage, client.call(stage.newAppend())));
        });
    }

    @Test
    void aBusyClientNeverWaitsForASilentWitness() {
        Stage.play(stage -> {
            Application client = served(stage, new Applications(stage.world));
            client.io.cutOffFrom(Set.of(stage.e.node));
            for (int i = 0; i < 120; i++) {
                Invocation call = client.call(stage.newAppend());
                stage.run(100 * MILLI);
                assertInstanceOf(Reply.Appended.class, call.reply(), call.toString());
            }
        });
    }

    /** Each confirmation then arrives after the one before has run out, which must not pass for an idle spell. */
    @Test
    void aClientIsServedWhileRoundTripsTakeOverHalfALease() {
        Stage.play(stage -> {
            Application client = served(stage, new Applications(stage.world));
            List<Invocation> calls = new ArrayList<>();
            for (int step = 0; step < 300; step++) {
                for (Machine machine : stage.nodes) {
                    client.io.lag(machine.node, Math.min(step * 20L, 1300 + 70L * machine.node) * MILLI);
                }
                calls.add(client.call(stage.newAppend()));
                stage.run(100 * MILLI);
            }
            for (Invocation call : calls) {
                assertInstanceOf(Reply.Appended.class, outcome(stage, call), call.toString());
            }
        });
    }

    @Test
    void aPauseOfTheClientUsesUpNoMembersHearing() {
        Stage.play(stage -> {
            Applications applications = new Applications(stage.world);
            Application client = served(stage, applications);
            retireAMajority(stage, applications, Tactic.REASSURE);
            client.io.cutOffFrom(Set.copyOf(Stage.ids(stage.d, stage.e)));
            Invocation call = client.call(stage.newAppend());
            stage.run(10 * MILLI);
            client.io.pause();
            stage.run(1500 * MILLI);
            client.io.resume();
            stage.run(50 * MILLI);
            client.io.cutOffFrom(Set.of());
            Stage.assertRefused(outcome(stage, call), ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void aClientThatCannotReachTheLeaderIsToldWhichNodeThatIs() {
        Stage.play(stage -> {
            Application client = served(stage, new Applications(stage.world));
            client.io.cutOffFrom(Set.of(stage.a.node));
            client.io.failTunnels();
            stage.run(OUTLAST);
            String why = assertInstanceOf(Reply.Failure.class, outcome(stage, client.call(stage.newAppend())))
                    .message();
            assertTrue(why.contains("node " + stage.a.node + " at "), why);
        });
    }

    @Test
    void aMembersAnswerFromBeforeAPauseDoesNotEndItsHearing() {
        Stage.play(stage -> {
            Applications applications = new Applications(stage.world);
            Application client = served(stage, applications);
            // The next call renews the leases, and only D's answer is still on its way when the client stops.
            stage.run(3 * SECOND);
            client.io.lag(stage.d.node, 10 * MILLI);
            client.call(stage.newAppend());
            stage.run(5 * MILLI);
            client.io.pause();
            retireAMajority(stage, applications, Tactic.REASSURE);
            stage.e.kill();
            client.io.cutOffFrom(Set.of(stage.d.node));
            client.io.resume();
            Invocation call = client.call(stage.newAppend());
            stage.run(10 * MILLI);
            client.io.cutOffFrom(Set.of());
            Stage.assertRefused(outcome(stage, call), ErrorCode.UNAVAILABLE);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"REASSURE", "FORGE"})
    void oneSlowHonestSeedSavesAnOldProfileFromARetiredMajority(Tactic tactic) {
        Stage.play(stage -> {
            Applications applications = new Applications(stage.world);
            retireAMajority(stage, applications, tactic);
            Application client = applications.start(Stage.ids(stage.a, stage.b, stage.d), Retirements.NONE, 1);
            client.io.lag(stage.d.node, 30 * MILLI);
            Stage.assertRefused(outcome(stage, client.call(stage.newAppend())), ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void aSuspendedClientDoesNotBelieveALeaderWhoseShardHasMovedAway() {
        Stage.play(6, 1, stage -> {
            Applications applications = new Applications(stage.world);
            Application client = served(stage, applications);
            applications.liars.corrupt(stage.a);
            applications.liars.use(Tactic.REASSURE);
            Invocation call = client.call(stage.newAppend());
            stage.run(MILLI);
            client.io.suspend();
            stage.moveAndWait(stage.allBut(stage.a).toArray(Machine[]::new));
            stage.untilReached(Landmark.EX_MEMBER_LIED);
            client.io.resume();
            assertInstanceOf(Reply.Appended.class, outcome(stage, call));
        });
    }

    @Test
    void confirmationsThatWaitedOutASuspensionGiveNoLease() {
        Stage.play(stage -> {
            Applications applications = new Applications(stage.world);
            Application client = served(stage, applications);
            stage.run(OUTLAST);
            Invocation call = client.call(stage.newAppend());
            stage.run(0);
            client.io.suspend();
            applications.liars.steal(stage.a);
            applications.liars.use(Tactic.REASSURE);
            stage.rotate(stage.a);
            stage.run(OUTLAST);
            client.io.resume();
            stage.run(MILLI);
            client.io.cutOffFrom(Set.copyOf(Stage.ids(stage.b, stage.c, stage.d, stage.e)));
            stage.run(2 * SECOND);
            client.io.cutOffFrom(Set.of());
            assertInstanceOf(Reply.Appended.class, outcome(stage, call));
        });
    }

    @Test
    void aCurrentProfileRefusesRoutesThatARetiredMajoritySigned() {
        Stage.play(6, 1, stage -> {
            Applications applications = new Applications(stage.world);
            Machine outsider = stage.nodes.get(5);
            Machine[] signers = stage.world.keys.genesis().voters(DIRECTORY).stream()
                    .filter(node -> node != outsider.node).limit(3).map(stage.world::machine).toArray(Machine[]::new);
            List.of(signers).forEach(applications.liars::steal);
            stage.rotate(signers);
            stage.run(OUTLAST);
            applications.liars.corrupt(outsider);
            applications.liars.use(Tactic.FORGE);
            Application client = applications.start(Stage.ids(outsider), applications.currentProfile(), 1);
            Stage.assertRefused(outcome(stage, client.call(stage.newAppend())), ErrorCode.UNAVAILABLE);
            assertEquals(0, stage.world.timesReached(Landmark.CALLER_SERVED));
        });
    }

    @Test
    void aNodeThatIsGivenAnOldDiskDoesNotConfirmTheKeysThatItHasForgottenWereRetired() {
        Stage.play(stage -> {
            Applications applications = new Applications(stage.world);
            Application client = served(stage, applications);
            SimulatedDisk backup = stage.c.disk.copy();
            List.of(stage.a, stage.b).forEach(applications.liars::steal);
            stage.rotate(stage.a, stage.b);
            stage.run(OUTLAST);
            stage.isolate(stage.c);
            stage.c.restore(backup);
            stage.c.start();
            applications.liars.use(Tactic.REASSURE);
            client.io.cutOffFrom(Set.of(stage.d.node, stage.e.node));
            Stage.assertRefused(outcome(stage, client.call(stage.newAppend())), ErrorCode.UNAVAILABLE);
        });
    }

    @ParameterizedTest
    @EnumSource
    void aMinorityOfLiarsTurnsNoNewClientAwayEvenWithoutTheDirectory(Tactic tactic) {
        Stage.play(stage -> {
            Applications applications = new Applications(stage.world);
            // Neighbours by number, so that the node that is asked after one liar is the other.
            List.of(stage.world.machine(1), stage.world.machine(2)).forEach(applications.liars::corrupt);
            applications.liars.use(tactic);
            applications.liars.stopObstructing();
            stage.dam((_, _, message) -> message instanceof Message.ForShard bound && bound.shard() == DIRECTORY);
            stage.run(2 * SECOND);
            for (int i = 0; i < 5; i++) {
                served(stage, applications);
            }
        });
    }

    /** A new client, with every node for a seed, that has made one append. */
    private static Application served(Stage stage, Applications applications) {
        Application client = applications.start(stage.nodes.stream().map(machine -> machine.node).toList(),
                Retirements.NONE, 1);
        Reply reply = outcome(stage, client.call(stage.newAppend()));
        assertInstanceOf(Reply.Appended.class, reply, reply.toString());
        return client;
    }

    /** The old keys of A, B and C are retired, and answer at those nodes' addresses. */
    private static void retireAMajority(Stage stage, Applications applications, Tactic tactic) {
        List.of(stage.a, stage.b, stage.c).forEach(applications.liars::steal);
        stage.rotate(stage.a, stage.b, stage.c);
        stage.run(OUTLAST);
        applications.liars.use(tactic);
        applications.liars.squat();
    }

    private static Reply outcome(Stage stage, Invocation call) {
        stage.until(call + " ends", () -> call.reply() != null);
        return call.reply();
    }
}
