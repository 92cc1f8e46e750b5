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
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.Vouch;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that stalled other systems, or made them serve stale reads. The bounds are in simulated time. */
class LivenessFaultsTest {
    private static long elections(Stage s) {
        return s.world.timesReached(Landmark.ELECTION) + s.world.timesReached(Landmark.JOINT_ELECTION);
    }

    /** Checking signatures takes no simulated time, so a lagging link stands in for a slow one. */
    @Test
    void catchUpOverloadAndMovesTogetherCauseNoElection() {
        Stage.play(1, Shape.plain(7, 5, 12), s -> {
            s.e.kill();
            for (int i = 0; i < 100; i++) {
                s.commit(s.nodes, s.newAppend(Request.Append.ANY_VERSION, 2000));
            }
            // No shard is handed back to E, or away from its leader, so any election is an unwanted one.
            s.run(2 * SECOND);
            for (int shard = DIRECTORY; shard < 12; shard++) {
                int id = shard;
                int leader = s.network.running().stream().filter(boot -> boot.leads(id)).findFirst().orElseThrow()
                        .node();
                s.operator.move(shard, Stream.concat(Stream.of(leader, s.e.node),
                        s.world.dice.shuffled(s.nodes).stream().map(node -> node.node)).distinct().limit(5).toList());
            }
            long before = elections(s);
            s.e.start();
            s.network.lag(s.e, 100 * MILLI);
            List<Call> flood = Stream.generate(() -> s.send(s.a, s.newAppend(Request.Append.ANY_VERSION, 30_000)))
                    .limit(200).toList();

            Map<Boolean, List<Reply>> saved = flood.stream().map(s::await)
                    .collect(Collectors.partitioningBy(Reply.Appended.class::isInstance));
            assertFalse(saved.get(true).isEmpty());
            assertFalse(saved.get(false).isEmpty());
            saved.get(false).forEach(reply -> assertRefused(reply, ErrorCode.OVERLOADED));
            s.settle();
            assertEquals(before, elections(s));
            assertInstanceOf(Reply.Appended.class, s.ask(s.a, s.newAppend()));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"both ways", "from A", "to A"})
    void aLeaderThatReachesOnlyOneFollowerIsReplacedWithinTwoSeconds(String lost) {
        Stage.play(s -> {
            s.isolate(s.e);
            if (!lost.equals("to A")) {
                s.network.silence(List.of(s.a), List.of(s.c, s.d));
            }
            if (!lost.equals("from A")) {
                s.network.silence(List.of(s.c, s.d), List.of(s.a));
            }
            s.within(2 * SECOND, "B, C and D elect", () -> s.anyLeads(s.b, s.c, s.d) && !s.anyLeads(s.a));
            assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.UNAVAILABLE, ErrorCode.MISROUTED);
            s.commit(s.b, s.c, s.d);
        });
    }

    @Test
    void everyShardOfALeaderWithAHungDiskIsLedElsewhereWithinASecondOfAWrite() {
        Stage.play(5, 10, s -> {
            s.run(60 * SECOND);
            List<Integer> led = IntStream.range(0, 10).filter(s.a.boot()::leads).boxed().toList();
            assertTrue(led.size() > 1);
            s.a.stallDisk(true);
            s.send(s.a, s.newAppend());
            s.within(SECOND, "its idle shards move too", () -> led.stream().allMatch(shard -> s.allBut(s.a).stream()
                    .anyMatch(node -> node.boot().engine().replica(shard).takesProposals())));
        });
    }

    @Test
    void aNodeWhoseHungDiskHasFilledItsQueueSendsClientsElsewhere() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            s.a.stallDisk(true);
            s.ask(s.a, s.newAppend());
            s.run(200 * MILLI);
            for (int i = 0; i < 40 && !s.a.boot().engine().backlogged(); i++) {
                s.send(s.a, s.newAppend(Request.Append.ANY_VERSION, 200_000));
                s.run(5 * MILLI);
            }
            assertTrue(assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.UNAVAILABLE).message()
                    .contains("disk has stopped"));
        });
    }

    @Test
    void aTenantOverItsQuotaIsRefusedUntilItHasPaid() {
        Stage.play(s -> {
            s.operator.order(new Change.SetQuota(Stage.TENANT, 10_000));
            s.settle();
            assertInstanceOf(Reply.Appended.class, s.ask(s.a, s.newAppend(Request.Append.ANY_VERSION, 30_000)));
            assertTrue(assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.OVERLOADED).message().contains("quota"));
            s.run(3 * SECOND);
            assertInstanceOf(Reply.Appended.class, s.ask(s.a, s.newAppend()));
        });
    }

    @Test
    void savesOfPositionsHaveAQuotaOfTheirOwn() {
        Stage.play(s -> {
            s.operator.order(new Change.SetQuota(Stage.TENANT, 10));
            s.settle();
            assertInstanceOf(Reply.Appended.class, s.ask(s.a, s.newAppend(Request.Append.ANY_VERSION, 1000)));
            IntFunction<Request> save = version -> new Request.Append(s.key, Stage.TENANT, Limits.POSITION_PREFIX + "p",
                    version, List.of(Event.binary("save-" + version, Limits.POSITION_TYPE, new byte[0])));
            assertInstanceOf(Reply.Appended.class, s.ask(s.a, save.apply(0)));
            assertRefused(s.ask(s.a, save.apply(1)), ErrorCode.OVERLOADED);
        });
    }

    @Test
    void oneGroupOfAWideTenantMayUseItsWholeQuotaOfSaves() {
        Stage.play(5, 10, s -> {
            AtomicReference<String> key = new AtomicReference<>();
            s.operator.createTenant("wide", 10, key::set);
            s.until("it exists", () -> key.get() != null);
            s.operator.order(new Change.SetQuota("wide", 10_000));
            s.settle();
            int saves = 0;
            Reply reply;
            do {
                Request save = new Request.Append(key.get(), "wide", Limits.POSITION_PREFIX + "p", saves, List.of(Event
                        .binary("save-" + saves, Limits.POSITION_TYPE, new byte[0])
                        .withMetadata("{}" + " ".repeat(2000))));
                reply = s.ask(s.a, save);
                if (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.MISROUTED) {
                    reply = s.ask(s.world.machine(failure.tryNode()), save);
                }
            } while (reply instanceof Reply.Appended && ++saves < 100);
            assertRefused(reply, ErrorCode.OVERLOADED);
            assertTrue(saves >= 4, "saves: " + saves);
        });
    }

    @Test
    void aBriefStallCausesNoElection() {
        Stage.play(5, 10, s -> {
            s.run(10 * SECOND);
            long before = elections(s);
            s.a.stallDisk(true);
            Call x = s.send(s.a, s.newAppend());
            s.run(400 * MILLI);
            s.a.stallDisk(false);
            s.run(3 * SECOND);
            assertInstanceOf(Reply.Appended.class, x.reply());
            assertEquals(before, elections(s));
        });
    }

    @Test
    void aSlowNodeHandsOverItsShardsWithNoFailedAppendAndGetsThemBack() {
        Stage.play(1, Shape.plain(5, 5, 10), s -> {
            s.network.lag(s.a, 40 * MILLI);
            for (int i = 0; i < 100 && s.anyLeads(s.a); i++) {
                Reply reply = s.ask(s.a, s.newAppend());
                assertTrue(reply instanceof Reply.Appended || ((Reply.Failure) reply).code() == ErrorCode.MISROUTED,
                        reply.toString());
            }
            s.within(2 * SECOND, "A leads nothing", () -> IntStream.range(DIRECTORY, 10).noneMatch(s.a.boot()::leads));
            s.run(SECOND);
            long before = elections(s);
            s.never(20 * SECOND, "another election", () -> elections(s) > before);
            s.network.lag(s.a, 0);
            s.until("A leads again", () -> s.anyLeads(s.a));
        });
    }

    @Test
    void whenEveryNodeIsSlowNoneHandsOver() {
        Stage.play(1, Shape.plain(5, 5, 10), s -> {
            s.run(5 * SECOND);
            long before = elections(s);
            s.nodes.forEach(node -> s.network.lag(node, (node.equals(s.a) ? 60 : 30) * MILLI));
            s.never(20 * SECOND, "an election", () -> elections(s) > before);
        });
    }

    @Test
    void delayedAnswersDoNotConfirmADeposedLeader() {
        Stage.play(s -> {
            Stage.Dam answers = s.dam(Message.Ack.class, s.a);
            Call early = s.send(s.a, s.newRead(null));
            s.until("the answers are on their way", () -> answers.held.size() >= 4);
            s.a.boot().pause(true);
            s.isolate(s.a);
            s.until("B wins", () -> s.anyLeads(s.b, s.c, s.d, s.e));
            Call atNewLeader = s.send(s.b, s.newRead(null));
            Reply.Appended x = s.commit(s.b, s.c, s.d, s.e);
            assertTrue(assertInstanceOf(Reply.Page.class, s.await(atNewLeader)).head() >= x.version() - 1);

            s.a.boot().pause(false);
            Call fresh = s.send(s.a, s.newRead(null));
            Call withToken = s.send(s.a, s.newRead(x.token()));
            s.run(5 * MILLI);
            answers.held.subList(4, answers.held.size()).clear();
            answers.release();
            // The first read began before X, and the checks allow it to miss X.
            s.await(early);
            assertRefused(s.await(fresh), ErrorCode.UNAVAILABLE);
            assertRefused(s.await(withToken), ErrorCode.BEHIND);
        });
    }

    @Test
    void theMinoritySideRefusesWritesAndCallsOneUnderWayUnknown() {
        Stage.play(s -> {
            s.isolate(s.a, s.b);
            assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.OUTCOME_UNKNOWN);
            for (Machine node : List.of(s.a, s.b)) {
                Reply reply = s.ask(node, s.newAppend());
                // The request may overtake A's resignation. Only then may B point to A.
                if (node.equals(s.b) && s.replica(s.b).isLed()) {
                    assertEquals(s.a.node, assertRefused(reply, ErrorCode.MISROUTED).tryNode());
                    s.within(MILLI, "B hears that A has resigned", () -> !s.replica(s.b).isLed());
                    reply = s.ask(node, s.newAppend());
                }
                assertTrue(assertRefused(reply, ErrorCode.UNAVAILABLE).message().contains("no majority"));
            }
            s.commit(s.c, s.d, s.e);
        });
    }

    @Test
    void anAppendThatWaitsForAnElectionIsRefusedOnceItsNodeIsCutOff() {
        Stage.play(s -> {
            s.dam(Message.VoteRequest.class, s.b, s.c, s.d, s.e);
            s.a.kill();
            s.run(10 * MILLI);
            Call waiting = s.send(s.e, s.newAppend());
            s.never(10 * MILLI, "an answer", () -> waiting.reply() != null);
            s.network.reset(s.e.boot(), 1);
            s.isolate(s.e);
            s.within(100 * MILLI, "the client may look elsewhere", () -> waiting.reply() != null);
            assertRefused(waiting.reply(), ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void aVouchThatPeersMissedIsShownAgain() {
        Stage.play(s -> {
            s.nodes.forEach(Machine::cutPower);
            Stage.Dam vouches = s.dam((_, _, message) -> message instanceof Message.Vouched);
            s.allBut(s.e).forEach(node -> s.operator.vouch(node.start()));
            s.never(3 * SECOND, "a vouch counts unseen", () -> s.anyLeads(s.a, s.b, s.c, s.d));
            vouches.remove();
            s.commit();
        });
    }

    @Test
    void aMajorityThatRestartedWaitsForTheMissingNodeUntilItIsVouchedFor() {
        Stage.play(s -> {
            Reply.Appended x = s.commit();
            s.nodes.forEach(Machine::cutPower);
            s.allBut(s.e).forEach(Machine::start);
            s.never(10 * SECOND, "unverified members elect", () -> s.anyLeads(s.a, s.b, s.c, s.d));
            String advice = assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.UNAVAILABLE).message();
            assertTrue(advice.contains("node " + s.e.node) && advice.contains("hawser node vouch"), advice);

            List.of(s.a, s.b, s.c).forEach(node -> s.operator.vouch(node.boot()));
            assertEquals(x.version() + 1, s.commit().version());
        });
    }

    @Test
    void aReplicaThatLostItsSeatCanBeVouchedForWithoutARestartButNotByAnOldStatement() {
        Stage.play(s -> {
            Vouch old = s.operator.vouch(s.c.boot());
            s.run(10 * MILLI);
            s.c.boot().pause(true);
            Machine twin = s.world.addTwin(s.c);
            twin.start();
            s.until("the twin is recovered",
                    () -> s.replica(twin).incarnation().recoveryStatus() == RecoveryStatus.RECOVERED);
            s.world.scrap(twin);
            Stage.Dam reseating = s
                    .dam((from, _, message) -> from.machine.equals(s.c) && message instanceof Message.Ack ack
                            && ack.incarnation().recoveryStatus() == RecoveryStatus.UNVERIFIED
                            && ack.synced().equals(s.last(s.b)));
            s.c.boot().pause(false);
            s.until("C gives up its seat",
                    () -> s.replica(s.c).incarnation().recoveryStatus() == RecoveryStatus.UNVERIFIED);
            s.isolate(s.d, s.e);
            // Only C's acks can correct what a late one from the twin tells the leader.
            reseating.remove();

            CompletableFuture<Reply> replayed = s.c.boot().engine().vouch(old);
            assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.OUTCOME_UNKNOWN);
            assertRefused(replayed.join(), ErrorCode.FORBIDDEN);
            s.operator.vouch(s.c.boot());
            s.commit(s.a, s.b, s.c);
        });
    }

    /** The directory's followers learn orders only from its commits, which an entry that they refuse would stop. */
    @Test
    void theDirectoryOutlivesTheOnlyCopyOfAnOrderThatItsOwnConfigurationWouldFollow() {
        Stage.play(s -> {
            Machine leader = s.nodes.stream().filter(node -> node.boot().leads(DIRECTORY)).findFirst().orElseThrow();
            Machine revoked = s.allBut(leader).getLast();
            Stage.Dam deltas = s.dam((_, _, message) -> message instanceof Message.Deltas);
            long rank = revoked.signer().keyCertificate().rank();
            s.operator.revokeKey(revoked);
            s.until("the leader alone has the order",
                    () -> leader.boot().engine().directory().keyFloor(revoked.node) > rank);
            s.never(3 * SECOND, "its roster rests on that order",
                    () -> leader.boot().engine().replica(DIRECTORY).log()
                            .configuration().member(revoked.node).keyFloor() > rank);

            Message.Deltas lost = (Message.Deltas) deltas.held.getLast().message();
            s.nodes.forEach(Machine::cutPower);
            s.flipBits(leader, Spot.find(leader, lost.deltas().getLast().checkpoint().seals().getFirst().signature()));
            deltas.remove();
            s.nodes.forEach(Machine::start);
            s.until("the order is published again", () -> s.allBut(revoked).stream()
                    .allMatch(node -> node.boot().engine().directory().keyFloor(revoked.node) > rank));
        });
    }
}
