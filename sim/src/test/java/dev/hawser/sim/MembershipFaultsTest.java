package dev.hawser.sim;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.Stage.assertRefused;
import static dev.hawser.sim.Stage.ids;
import static dev.hawser.sim.world.Scheduler.MICRO;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.consensus.Chain;
import dev.hawser.directory.Change;
import dev.hawser.directory.Order;
import dev.hawser.directory.Planner;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.gate.Rejection;
import dev.hawser.protocol.gate.Rejections;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.log.Id128;
import dev.hawser.protocol.log.Position;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.message.Message;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.TermProof;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Network;
import dev.hawser.sim.world.Shape;
import dev.hawser.sim.world.World;
import dev.hawser.storage.Store;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults in votes, moves, removals and keys that other systems have had. */
class MembershipFaultsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void row10AVoteIsSentOnlyOnceSavedAndNeverGivenTwice(boolean saveFails) {
        Stage.play(s -> {
            Stage.Dam votes = s.dam(Message.Grant.class, s.a, s.e);
            s.dam((_, _, message) -> message instanceof Message.Canvass);
            s.b.kill();
            s.run(SECOND);
            if (saveFails) {
                s.c.disk.failNextSync();
            }
            s.deliver(s.a, s.c, bindingCanvass(s, s.a));
            s.run(100 * MILLI);
            assertEquals(saveFails ? 0 : 1, votes.held.size());

            s.c.cutPower();
            s.c.start();
            boolean remembered = s.replica(s.c).promise().votedFor() == s.a.node
                    && s.replica(s.c).term() > s.last(s.c).term();
            assertTrue(remembered || saveFails);
            s.deliver(s.e, s.c, bindingCanvass(s, s.e));
            s.run(100 * MILLI);
            assertEquals(saveFails && remembered ? 0 : 1, votes.held.size());
        });
    }

    /** As if the candidate had won the pre-vote for the next term. */
    private static Message bindingCanvass(Stage s, Machine candidate) {
        Chain chain = s.replica(candidate).chain();
        Ballot ballot = new Ballot(0, chain.last().term() + 1, false, candidate.node,
                s.replica(candidate).voice().nonce(),
                chain.last(), chain.roster().electorate());
        Store store = candidate.boot().store();
        TermProof term = s.world.history.log(0).reversed().stream().map(fact -> fact.entry.body())
                .filter(Control.class::isInstance).map(body -> ((Control) body).proof()).findFirst().orElseThrow();
        return new Message.Canvass(0, ballot.asBinding(), store.run(0, chain.last().index()).tip(), term,
                s.forger.proof(ballot, chain.roster(), List.of(s.a.signer(), s.d.signer(), s.e.signer())),
                WireReader.MAX_NUMBER);
    }

    @Test
    void row11OldMessagesDoNotBringDeletedReplicasBack() {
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

    @Test
    void row12AnIsolatedLeaderCannotShrinkItsOwnQuorum() {
        Stage.play(s -> {
            s.operator.move(DIRECTORY, ids(s.a, s.b, s.c, s.d, s.e));
            s.settle();
            s.until("A leads the directory", () -> s.a.boot().engine().replica(DIRECTORY).takesProposals());
            s.isolate(s.a);
            Call x = s.send(s.a, s.newAppend());
            List<CompletableFuture<Reply>> removals = s.allBut(s.a).stream()
                    .map(node -> s.a.boot().engine().submit(s.operator.sign(new Order(Id128.random(s.world.dice), "", 0,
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
            s.allBut(s.e).forEach(node -> assertNull(s.replica(node).chain().roster().member(s.e.node)));
        });
    }

    @Test
    void row13AJointRosterNeedsAMajorityOfEachSet() {
        Stage.play(8, 1, s -> {
            Machine f = s.nodes.get(5);
            Machine g = s.nodes.get(6);
            Machine h = s.nodes.get(7);
            Machine[] everyone = s.nodes.toArray(Machine[]::new);
            s.operator.move(0, ids(s.a, s.b, f, g, h));
            s.untilReached(Landmark.JOINT_ROSTER);
            Stage.Dam acks = s.dam(Message.Ack.class, everyone);
            s.until("all hold it", () -> s.nodes.stream().allMatch(node -> s.replica(node).chain().roster().joint()));

            s.isolate(s.c, s.d, s.e);
            acks.remove();
            s.within(2 * SECOND, "A steps down", () -> !s.anyLeads(s.a));
            s.never(10 * SECOND, "the new set alone, or the old, elects", () -> s.anyLeads(everyone));
            s.network.heal();
            s.isolate(s.b, g, h);
            s.never(10 * SECOND, "a majority of the union elects", () -> s.anyLeads(everyone));
            assertFalse(s.world.history.roster(0).joint());
        });
    }

    /** The handshake's part is {@code PeerLinksTest.eachWrongCertificateIsRefusedForItsOwnReason}. */
    @Test
    void row14AnotherClustersFramesAndDataAreRefused() {
        Stage.play(5, 2, s -> {
            // The same keys, node numbers and shards; only the genesis differs.
            World other = new World(new Dice(-1), s.world.shape, null);
            other.machines().forEach(Machine::start);
            other.scheduler.run(3 * SECOND);
            List<Network.Recording> frames = other.network.recordings().stream().filter(each -> each.to() == s.b.node)
                    .toList();
            assertFalse(frames.isEmpty());
            frames.forEach(
                    each -> s.assertRejected(Rejection.WRONG_CLUSTER, each.sender().signer(), s.b, each.bytes()));

            Message.Append entries = new Message.Append(0, 1, List.of(other.machine(1).boot().store().run(0, 1)));
            s.assertRejected(Rejection.BAD_SIGNATURE, s.a.signer(), s.b, entries);
            s.assertRejected(Rejection.WRONG_SHARD, s.a.signer(), s.b,
                    new Message.Append(1, s.last(s.a).term(), List.of(s.a.boot().store().run(0, s.last(s.a).index()))));

            SimulatedDisk own = s.b.disk.copy();
            for (SimulatedDisk foreign : List.of(other.machine(s.b.node).disk, s.c.disk)) {
                s.b.restore(foreign);
                assertNull(s.b.start());
            }
            s.b.restore(own);
        });
    }

    /** Tenants' certificates, and closing open connections, are in {@code PeerLinksTest}. */
    @Test
    void row16ANonMemberAndARemovedNodeAreRefusedOnOpenLinks() {
        Stage.play(7, 1, s -> {
            Message resign = new Message.Resign(0, s.last(s.a).term(), 0);
            Message fetch = new Message.Fetch(0, 1);
            s.assertRejected(Rejection.NOT_MEMBER, s.nodes.get(5).signer(), s.b, resign);
            s.assertRejected(Rejection.NOT_MEMBER, s.nodes.get(5).signer(), s.b, fetch);

            Position end = s.last(s.a);
            s.operator.order(Change.RemoveNode.byForce(s.a.node));
            s.until("B knows", () -> s.b.boot().engine().directory().keyFloor(s.a.node) == KeyRank.NONE_VALID);
            Run run = s.forger.run(s.a.signer(), 0, end.term(), end, s.forger.batch(Stage.TENANT, Stage.STREAM));
            for (Message message : List.of(resign, fetch, new Message.Pull(0),
                    new Message.Append(0, end.term(), List.of(run)))) {
                s.assertRejected(Rejection.RETIRED_KEY, s.a.signer(), s.b, message);
            }
        });
    }

    @Test
    void row17ANodeThatSleptThroughThreeRotationsAndAnEmptyOneVerifyTheWholeHistory() {
        Stage.play(6, 1, s -> {
            Signer first = s.a.signer();
            List<Reply.Appended> appended = new ArrayList<>(List.of(s.commit()));
            s.e.kill();
            for (Landmark step : List.of(Landmark.KEY_ADOPTED, Landmark.APPENDED, Landmark.KEY_RETIRED_IN_LOG)) {
                long rank = s.a.signer().enrolment().rank();
                s.operator.rotateKeys(ids(s.nodes.toArray(Machine[]::new)));
                Machine leader = s.leader(s.nodes);
                s.send(leader, s.newAppend());
                s.untilReached(step);
                leader.kill();
                leader.start();
                s.until("the rotation ends", () -> s.allBut(s.e).stream().allMatch(
                        node -> s.world.history.directory().keyFloor(node.node) > rank));
                appended.add(s.commit());
                s.run(2 * SECOND);
            }
            Machine f = s.nodes.get(5);
            s.e.start();
            s.moveAndWait(s.a, s.b, s.c, f, s.e);
            s.settle();

            Position end = s.last(s.e);
            Run forged = s.forger.run(first, 0, end.term(), end, s.forger.batch(Stage.TENANT, Stage.STREAM));
            s.assume(s.anyLeads(s.a));
            for (Machine node : List.of(s.e, f)) {
                appended.forEach(each -> assertTrue(s.read(node, each.token()).head() >= each.version()));
                // Over a link with the old key, and over one with the new.
                for (Signer link : List.of(first, s.a.signer())) {
                    s.assertRejected(Rejection.RETIRED_KEY, link, node,
                            new Message.Append(0, end.term(), List.of(forged)));
                }
            }
        });
    }

    /** Expiry and TLS trust are in {@code PeerLinksTest}. */
    @Test
    void row18RotatingTheAuthorityNeedsNoRestartOrElectionAndEndsOldTrust() {
        Stage.play(s -> {
            long term = s.replica(s.a).term();
            s.operator.rotateAuthority();
            for (int i = 0; i < 50; i++) {
                assertInstanceOf(Reply.Appended.class, s.ask(s.a, s.newAppend()));
                s.run(100 * MILLI);
            }
            s.settle();
            assertEquals(1, s.world.history.directory().authorityFloor());
            assertEquals(term, s.replica(s.a).term());

            Signer minted = s.world.keys.signer(s.a.node, KeyRank.of(0, 99));
            s.assertRejected(Rejection.RETIRED_KEY, minted, s.b, new Message.Resign(0, term, 0));
            Order order = new Order(Id128.random(s.world.dice), "", 0, List.of(Change.RemoveNode.byForce(s.e.node)));
            s.nodes.forEach(
                    node -> node.boot().engine().submit(order.sign(s.world.cluster(), 0, s.world.keys.authority(0))));
            s.never(2 * SECOND, "the old authority gives an order",
                    () -> s.world.history.directory().outcome(order.id()) != null);
        });
    }

    @Test
    void aSealUnderAnAuthorityThatANodeHasYetToHearOfIsNotCountedAsForged() {
        Stage.play(s -> {
            s.dam((_, to, message) -> to == s.e.node && message instanceof Message.Deltas);
            s.assume(!s.e.boot().leads(DIRECTORY));
            s.operator.rotateAuthority();
            s.until("A has its new key", () -> KeyRank.authority(s.a.signer().enrolment().rank()) == 1);
            s.commit();
            s.run(10 * MILLI);
            Rejections counted = s.e.boot().engine().counters().rejections();
            assertTrue(counted.total(Rejection.UNKNOWN_AUTHORITY) > 0);
            assertEquals(0, counted.total(Rejection.BAD_SIGNATURE));
        });
    }

    @Test
    void row21ANodeRemovedWhileCutOffDisturbsNobodyWhenItReturns() {
        Stage.play(s -> {
            long term = s.replica(s.a).term();
            s.isolate(s.e);
            s.operator.order(Change.RemoveNode.byForce(s.e.node));
            s.run(12 * SECOND);
            s.commit();
            s.network.heal();

            s.never(10 * SECOND, "the term changes", () -> s.replica(s.a).term() != term || !s.anyLeads(s.a));
            assertRefused(s.ask(s.e, s.newRead(null)), ErrorCode.UNAVAILABLE, ErrorCode.MISROUTED);
            assertRefused(s.ask(s.e, s.newAppend()), ErrorCode.UNAVAILABLE, ErrorCode.MISROUTED);
        });
    }

    /** Followers would refuse the new roster, and appends would wait behind it. */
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
    void aRemovalSpreadsWithoutBeingAskedFor() {
        Stage.play(7, 1, s -> {
            s.dam((_, _, message) -> message instanceof Message.Pull);
            Machine removed = s.nodes.stream().filter(node -> !node.boot().leads(DIRECTORY)).findFirst().orElseThrow();
            s.operator.order(Change.RemoveNode.byForce(removed.node));
            s.within(200 * MILLI, "every node has applied it", () -> s.allBut(removed).stream()
                    .allMatch(node -> node.boot().engine().directory().topology().node(removed.node).removed()));
        });
    }

    /** No move can settle meanwhile, so the third removal would leave two of five. */
    @Test
    void removalsInARowStopShortOfAShardsMajority() {
        Stage.play(8, 1, s -> {
            Stage.Dam appends = s.dam(Message.Append.class, s.nodes.subList(5, 8).toArray(Machine[]::new));
            List<Boolean> applied = new ArrayList<>();
            for (Machine leaving : List.of(s.e, s.d, s.c)) {
                s.operator.order(List.of(new Change.RemoveNode(leaving.node, s.world.history.directory().version())),
                        outcome -> applied.add(outcome.refusal() == null));
                s.until("the order is decided", s.operator::isIdle);
            }
            assertEquals(List.of(true, true, false), applied);
            appends.remove();
            s.commit(s.a, s.b, s.c);
        });
    }

    /** At worst, a node that claims to be next to the directory draws every report that goes by pulses. */
    @Test
    void reportsGetPastANodeThatDrawsAndDropsThem() {
        Stage.play(1, Shape.plain(16, 5, 1), s -> {
            Machine liar = s.nodes.stream().filter(node -> node.boot().engine().replica(DIRECTORY) != null
                    && !node.boot().leads(DIRECTORY)).findFirst().orElseThrow();
            s.dam((_, to, message) -> message instanceof Message.Report report && (to == liar.node || !report.byMap()));
            s.operator.rotateKeys(Stage.ids(s.nodes.toArray(Machine[]::new)));
            s.within(60 * SECOND, "every old key is retired", () -> s.nodes.stream()
                    .allMatch(node -> s.world.history.directory().keyFloor(node.node) > 1));
        });
    }

    @Test
    void aNodeThatStaysAwayIsReplaced() {
        Stage.play(new Shape(6, 5, 1, 200 * MICRO, 300 * MICRO, 64, 2000, false, false, true), s -> {
            Reply.Appended x = s.commit();
            s.e.cutPower();
            s.until("its seat is taken", () -> s.world.history.roster(0).voters().contains(s.nodes.get(5).node));
            assertEquals(x.version(), s.read(s.nodes.get(5), x.token()).head());
        });
    }

    @Test
    void row25AReadParkedOnAReplicaThatIsMovedAwayGetsARetryableRefusal() {
        Stage.play(6, 1, s -> {
            s.dam(Message.Append.class, s.e);
            Reply.Appended x = s.commit();
            Call parked = s.send(s.e, s.newRead(x.token()));
            s.moveAndWait(s.a, s.b, s.c, s.d, s.nodes.get(5));
            assertRefused(s.await(parked), ErrorCode.MISROUTED);
        });
    }

    @Test
    void row25ThreeHundredShardsMoveWhileSomeNodesHaveOldTables() {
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
