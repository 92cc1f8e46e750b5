package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.scenarios.Stage.ids;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.consensus.RaftLog;
import dev.hawser.directory.placement.Planner;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Network;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.Store;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.wire.WireReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults in votes and moves that other systems have had. */
class MembershipFaultsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoteIsSentOnlyOnceSavedAndNeverGivenTwice(boolean saveFails) {
        Stage.play(s -> {
            Stage.Dam votes = s.dam(Message.VoteResponse.class, s.a, s.e);
            s.dam((_, _, message) -> message instanceof Message.VoteRequest);
            s.b.kill();
            s.run(SECOND);
            if (saveFails) {
                s.c.disk.failNextSync();
            }
            s.deliver(s.a, s.c, bindingVoteRequest(s, s.a));
            s.run(100 * MILLI);
            assertEquals(saveFails ? 0 : 1, votes.held.size());

            s.c.cutPower();
            s.c.start();
            boolean remembered = s.replica(s.c).hardState().votedFor() == s.a.node
                    && s.replica(s.c).term() > s.last(s.c).term();
            assertTrue(remembered || saveFails);
            s.deliver(s.e, s.c, bindingVoteRequest(s, s.e));
            s.run(100 * MILLI);
            assertEquals(saveFails && remembered ? 0 : 1, votes.held.size());
        });
    }

    /** As if the candidate had won the pre-vote for the next term. */
    private static Message bindingVoteRequest(Stage s, Machine candidate) {
        RaftLog log = s.replica(candidate).log();
        Ballot ballot = new Ballot(0, log.last().term() + 1, true, candidate.node,
                s.replica(candidate).incarnation().incarnationId(),
                log.last(), log.configuration().electorate());
        Store store = candidate.boot().store();
        ElectionCertificate term = s.world.history.log(0).reversed().stream().map(fact -> fact.entry.body())
                .filter(ControlEntry.class::isInstance).map(body -> ((ControlEntry) body).proof()).findFirst()
                .orElseThrow();
        return new Message.VoteRequest(0, ballot.asBinding(), store.run(0, log.last().index()).signedHead(), term,
                s.forger.proof(ballot, log.configuration(), List.of(s.a.signer(), s.d.signer(), s.e.signer())),
                WireReader.MAX_NUMBER);
    }

    @Test
    void oldMessagesDoNotBringDeletedReplicasBack() {
        Stage.play(10, 1, s -> {
            List<Network.Recording> old = List.copyOf(s.network.recordings());
            List<Machine> heirs = s.nodes.subList(5, 10);
            s.dam((_, to, message) -> to == s.c.node && (message instanceof Message.Deltas
                    || (message instanceof Message.ForShard bound && bound.shard() == DIRECTORY)));
            s.c.boot().pause(true);
            s.moveAndWait(heirs.toArray(Machine[]::new));
            s.until("A and B delete it", () -> s.replica(s.a) == null && s.replica(s.b) == null);
            s.c.boot().pause(false);

            for (int round = 0; round < 2; round++) {
                old.forEach(s.network::replay);
                s.network.recordings().forEach(s.network::replay);
                s.never(3 * SECOND, "the old group comes back",
                        () -> s.replica(s.a) != null || s.replica(s.b) != null || s.anyLeads(s.c));
                int hint = assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.MISROUTED).tryNode();
                assertTrue(heirs.contains(s.world.machine(hint)));
                assertRefused(s.ask(s.c, s.newRead(null)), ErrorCode.UNAVAILABLE);
                for (Machine node : List.of(s.a, s.b)) {
                    node.cutPower();
                    node.start();
                }
                s.run(2 * SECOND);
            }
        });
    }

    /** C and D have deleted what they promised as members before, so with B's old disk a majority has forgotten. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesThatLeftAShardAndCameBackDoNotReviveItsOldMembers(boolean oldLeaderLives) {
        Stage.play(7, 1, s -> {
            Machine f = s.nodes.get(5);
            Machine g = s.nodes.get(6);
            s.operator.move(DIRECTORY, ids(f, g, s.c));
            s.settle();
            SimulatedDisk beforeMoving = s.b.disk.copy();
            s.dam((_, to, message) -> message instanceof Message.Deltas && ids(s.a, s.e).contains(to));
            // A goes on hearing from everyone, and so on leading; the others hear that it has resigned.
            Stage.Dam cut = s.dam((from, to, message) -> message instanceof Message.ForShard
                    && ids(s.a, s.e).contains(to) != ids(s.a, s.e).contains(from.node()));
            Message resign = new Message.Resign(0, s.replica(s.a).term(), s.b.node);
            List.of(s.c, s.d, s.b).forEach(node -> s.deliver(s.a, node, resign));
            s.moveAndWait(s.b, f, g, s.a, s.e);
            s.until("C and D delete the shard", () -> s.replica(s.c) == null && s.replica(s.d) == null);
            s.commit(s.b);

            s.dam((from, to, message) -> message instanceof Message.ForShard bound && bound.shard() == 0
                    && (ids(f, g).contains(to) || ids(f, g).contains(from.node())));
            s.dam((_, to, message) -> message instanceof Message.Deltas && to == s.b.node);
            s.b.restore(beforeMoving);
            s.operator.move(0, ids(s.a, s.b, s.c, s.d, s.e));
            s.until("C and D have it again", () -> s.replica(s.c) != null && s.replica(s.d) != null);
            assertTrue(s.anyLeads(s.a));
            if (!oldLeaderLives) {
                s.a.kill();
                s.a.start();
            }
            s.b.start();
            cut.remove();
            Call x = s.send(s.a, s.newAppend());
            s.never(20 * SECOND, "the old members commit", () -> x.reply() instanceof Reply.Appended);
        });
    }

    /** They would refuse the pre-vote of a candidate with so old a directory. But this one was won before they left. */
    @Test
    void norDoTheyAnswerALateRequestForAVote() {
        Stage.play(7, 1, s -> {
            Machine f = s.nodes.get(5);
            Machine g = s.nodes.get(6);
            Message late = bindingVoteRequest(s, s.e);
            s.moveAndWait(s.a, s.b, f, g, s.e);
            s.until("C deletes the shard", () -> s.replica(s.c) == null);
            s.dam((_, to, message) -> to == s.c.node && message instanceof Message.ForShard bound
                    && bound.shard() == 0);
            s.operator.move(0, ids(s.a, s.b, s.c, s.d, s.e));
            s.until("C has it again", () -> s.replica(s.c) != null);
            s.assertRejected(Rejection.NOT_MEMBER, s.e.signer(), s.c, late);
        });
    }

    @Test
    void anIsolatedLeaderCannotShrinkItsOwnQuorum() {
        Stage.play(s -> {
            s.operator.move(DIRECTORY, ids(s.a, s.b, s.c, s.d, s.e));
            s.settle();
            s.until("A leads the directory", () -> s.a.boot().engine().replica(DIRECTORY).takesProposals());
            s.isolate(s.a);
            Call x = s.send(s.a, s.newAppend());
            List<CompletableFuture<Reply>> removals = s.allBut(s.a).stream()
                    .map(node -> s.a.boot().engine()
                            .submit(s.operator.sign(new SignedCommand(Id128.random(s.world.dice), "", 0,
                                    List.of(Change.RemoveNode.byForce(node.node))))))
                    .toList();
            s.commit(s.b, s.c, s.d, s.e);
            assertRefused(s.await(x), ErrorCode.OUTCOME_UNKNOWN);
            s.until("the orders are answered", () -> removals.stream().allMatch(CompletableFuture::isDone));
            removals.forEach(reply -> assertRefused(reply.join(), ErrorCode.OUTCOME_UNKNOWN));
            s.network.heal();
            s.settle();
            assertEquals(5, s.world.history.directory().topology().members().size());

            s.operator.order(Change.RemoveNode.byForce(s.e.node));
            s.settle();
            s.nodes.forEach(Machine::cutPower);
            s.nodes.forEach(Machine::start);
            s.commit();
            s.allBut(s.e).forEach(node -> assertNull(s.replica(node).log().configuration().member(s.e.node)));
        });
    }

    @Test
    void aJointConfigurationNeedsAMajorityOfEachSet() {
        Stage.play(8, 1, s -> {
            Machine f = s.nodes.get(5);
            Machine g = s.nodes.get(6);
            Machine h = s.nodes.get(7);
            Machine[] everyone = s.nodes.toArray(Machine[]::new);
            s.operator.move(0, ids(s.a, s.b, f, g, h));
            s.untilReached(Landmark.JOINT_ROSTER);
            Stage.Dam acks = s.dam(Message.Ack.class, everyone);
            s.until("all hold it",
                    () -> s.nodes.stream().allMatch(node -> s.replica(node).log().configuration().joint()));

            s.isolate(s.c, s.d, s.e);
            acks.remove();
            s.within(2 * SECOND, "A steps down", () -> !s.anyLeads(s.a));
            s.never(10 * SECOND, "the new set alone, or the old, elects", () -> s.anyLeads(everyone));
            s.network.heal();
            s.isolate(s.b, g, h);
            s.never(10 * SECOND, "a majority of the union elects", () -> s.anyLeads(everyone));
            assertFalse(s.world.history.configuration(0).joint());
        });
    }

    /** Followers would refuse the new configuration, and appends would wait behind it. */
    @Test
    void aMoveWaitsUntilAMajorityKnowsItsOrder() {
        Stage.play(6, 1, s -> {
            Machine f = s.nodes.get(5);
            List<Machine> late = Stream.of(s.b, s.c, s.d, s.e).filter(node -> !node.boot().leads(DIRECTORY)).toList();
            Stage.Dam deltas = s
                    .dam((_, to, message) -> message instanceof Message.Deltas && late.contains(s.world.machine(to)));
            s.operator.move(0, Stage.ids(s.a, s.b, s.c, s.d, f));
            s.until("A has the order", () -> s.a.boot().engine().directory().orderedGeneration(0) == 1);
            s.run(SECOND);
            assertInstanceOf(Reply.Appended.class, s.ask(s.a, s.newAppend()));
            deltas.remove();
            s.untilMoved(s.a, s.b, s.c, s.d, f);
        });
    }

    @Test
    void aReadParkedOnAReplicaThatIsMovedAwayGetsARetryableRefusal() {
        Stage.play(6, 1, s -> {
            s.dam(Message.Append.class, s.e);
            Reply.Appended x = s.commit();
            Call parked = s.send(s.e, s.newRead(x.token()));
            s.moveAndWait(s.a, s.b, s.c, s.d, s.nodes.get(5));
            assertRefused(s.await(parked), ErrorCode.MISROUTED);
        });
    }

    @Test
    void threeHundredShardsMoveWhileSomeNodesHaveOldTables() {
        Stage.play(1, Shape.plain(7, 5, 300), s -> {
            s.operator.createTenant("wide", 256, key -> s.key = key);
            s.settle();
            Stage.Dam deltas = s.dam((_, to, message) -> to == s.e.node && message instanceof Message.Deltas);
            s.operator.order(Planner.move(s.world.history.directory().topology(), Set.of(), 300, 0), _ -> {});
            Set<ErrorCode> refusals = new HashSet<>();
            for (int i = 0; i < 150; i++) {
                if (i == 100) {
                    deltas.remove();
                }
                for (Machine node : s.nodes) {
                    Request append = new Request.Append(s.key, "wide", "s" + i, 0,
                            List.of(Event.json("e" + i, "", "1")));
                    for (Request request : List.of(append,
                            new Request.Read(s.key, "wide", "s" + i / 2, 0, 9, false, null))) {
                        s.world.call(node.boot(), request, reply -> {
                            if (reply instanceof Reply.Failure failure) {
                                refusals.add(failure.code());
                            }
                        });
                    }
                }
                s.run(30 * MILLI);
            }
            s.settle();
            assertTrue(s.world.timesReached(Landmark.MOVE_FINISHED) >= 300);
            assertTrue(refusals.contains(ErrorCode.MISROUTED));
            assertTrue(Set.of(ErrorCode.MISROUTED, ErrorCode.UNAVAILABLE).containsAll(refusals), refusals.toString());
        });
    }
}
