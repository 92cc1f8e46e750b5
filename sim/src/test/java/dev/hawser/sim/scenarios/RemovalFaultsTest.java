package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.MICRO;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that are removed or stay away, and the orders and reports that say so. */
class RemovalFaultsTest {
    /** Tenants' certificates, and closing open connections, are in {@code PeerLinksTest}. */
    @Test
    void aNonMemberAndARemovedNodeAreRefusedOnOpenLinks() {
        Stage.play(7, 1, s -> {
            Message resign = new Message.Resign(0, s.last(s.a).term(), 0);
            Message fetch = new Message.RepairRequest(0, 1);
            s.assertRejected(Rejection.NOT_MEMBER, s.nodes.get(5).signer(), s.b, resign);
            s.assertRejected(Rejection.NOT_MEMBER, s.nodes.get(5).signer(), s.b, fetch);

            LogPosition end = s.last(s.a);
            s.operator.order(Change.RemoveNode.byForce(s.a.node));
            s.until("B knows", () -> s.b.boot().engine().directory().keyFloor(s.a.node) == KeyRank.NONE_VALID);
            SealedBatch batch = s.forger.batch(s.a.signer(), 0, end.term(), end,
                    s.forger.eventBatch(Stage.TENANT, Stage.STREAM));
            for (Message message : List.of(resign, fetch, new Message.Pull(0),
                    new Message.Append(0, end.term(), List.of(batch)))) {
                s.assertRejected(Rejection.RETIRED_KEY, s.a.signer(), s.b, message);
            }
        });
    }

    @Test
    void aNodeRemovedWhileCutOffDisturbsNobodyWhenItReturns() {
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

    /** At worst, a node that claims to be next to the directory draws every report that goes by heartbeats. */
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
            s.until("its seat is taken", () -> s.world.history.configuration(0).voters().contains(s.nodes.get(5).node));
            assertEquals(x.version(), s.read(s.nodes.get(5), x.token()).head());
        });
    }

    @Test
    void aRepairPassesOverASpareThatStaysAway() {
        Stage.play(new Shape(5, 5, 1, 200 * MICRO, 300 * MICRO, 64, 2000, false, false, true), s -> {
            for (int spare = 6; spare <= 7; spare++) {
                s.operator.addNode();
                s.until("the spare is added", s.operator::isIdle);
            }
            s.run(SECOND);
            s.world.machine(6).cutPower();
            s.run(6 * SECOND);
            s.e.cutPower();
            Directory directory = s.world.history.directory();
            s.until("it is given up", () -> directory.topology().node(s.e.node).state() == NodeState.ABSENT);
            assertEquals(NodeState.ACTIVE, directory.topology().node(6).state());
            assertEquals(List.of(), directory.hostedShards(6));
            assertEquals(List.of(DIRECTORY, 0), directory.hostedShards(7));
        });
    }

    @Test
    void aDrainEndsThoughItsOnlySpareDies() {
        Stage.play(new Shape(5, 5, 1, 200 * MICRO, 300 * MICRO, 64, 2000, false, false, true), s -> {
            s.operator.addNode();
            s.until("the spare is added", s.operator::isIdle);
            s.run(SECOND);
            s.world.machine(6).cutPower();
            s.operator.order(new Change.DrainNode(s.e.node));
            Directory directory = s.world.history.directory();
            s.until("the spare is chosen", () -> !directory.hostedShards(6).isEmpty());
            s.until("the drain ends", () -> directory.hostedShards(s.e.node).isEmpty());
            s.commit();
        });
    }

    /** At no time does more than one of its four peers miss it. */
    @Test
    void reportsOfAbsencesThatHaveEndedDoNotAddUp() {
        Stage.play(new Shape(5, 5, 1, 200 * MICRO, 300 * MICRO, 64, 2000, false, false, true), s -> {
            s.operator.addNode();
            for (Machine peer : List.of(s.a, s.b, s.c, s.d)) {
                s.network.partition(List.of(peer), List.of(s.e));
                s.run(6 * SECOND);
                s.network.heal();
                s.run(3 * SECOND);
            }
            assertEquals(NodeState.ACTIVE, s.world.history.directory().topology().node(s.e.node).state());
        });
    }

    @Test
    void aSpareThatHasReturnedIsNoLongerPassedOver() {
        Stage.play(new Shape(5, 5, 1, 200 * MICRO, 300 * MICRO, 64, 2000, false, false, true), s -> {
            for (int spare = 6; spare <= 7; spare++) {
                s.operator.addNode();
                s.until("the spare is added", s.operator::isIdle);
            }
            s.run(SECOND);
            s.world.machine(6).cutPower();
            s.world.machine(7).cutPower();
            s.run(6 * SECOND);
            s.world.machine(7).start();
            s.run(3 * SECOND);
            s.e.cutPower();
            Directory directory = s.world.history.directory();
            s.until("it is given up", () -> directory.topology().node(s.e.node).state() == NodeState.ABSENT);
            assertEquals(List.of(), directory.hostedShards(6));
        });
    }

    /** The base skips the configurations in which it left the shard, and was put back. */
    @Test
    void aNodeThatRejoinsFromABaseDoesNotTakeItsLostSeatForATwins() {
        Archiving.play(s -> {
            Stage.Dam toC = s.dam((_, to, message) -> to == s.c.node
                    && (message instanceof Message.Deltas || !s.world.history.configuration(0).isVoter(to)));
            s.moveAndWait(s.a, s.b, s.d);
            s.operator.move(0, Stage.ids(s.a, s.b, s.c));
            s.until("C is a learner", () -> s.world.history.configuration(0).member(s.c.node) != null);
            Archiving.trimAll(s, 5);
            toC.remove();
            s.untilMoved(s.a, s.b, s.c);
            assertEquals(List.of(), s.c.boot().alarms());
        });
    }
}
