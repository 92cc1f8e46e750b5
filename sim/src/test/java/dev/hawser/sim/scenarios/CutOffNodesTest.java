package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.directory.records.Change;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.sim.faults.Operator;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The directory and the shard begin on A, B and C. The shard moves while C is down. Its new members are then cut off, and A and B emptied. */
class CutOffNodesTest {
    private static final String TWICE = "version 2 is acknowledged twice";

    /** Where C's copy of the directory ends. */
    private LogPosition known;
    private Machine[] emptied;
    private Operator recovering;

    private void play(Consumer<Stage> script) {
        Stage.play(Shape.plain(6, 3, 1), s -> {
            s.operator.move(DIRECTORY, Stage.ids(s.a, s.b, s.c));
            s.recover();
            s.run(2 * SECOND);
            s.endChecks();
            s.endsDown();
            known = s.c.boot().engine().directory().position();
            s.c.kill();
            recovering = s.operator;
            script.accept(s);
        });
    }

    @Test
    void aShardIsNotRecoveredWhileTheNodesThatItMovedToAreCutOff() {
        play(s -> {
            Machine[] far = s.allBut(s.a, s.b, s.c).toArray(Machine[]::new);
            loseAMoveTo(s, far);
            assertWaitsFor(s, far);

            s.network.heal();
            s.until("C has the move", () -> s.c.boot().engine().directory().settledGeneration(0) > 0);
            assertTrue(recoverWithout(s, DIRECTORY));
            assertEquals(3, s.commit().version());
            s.until("the earlier members give way",
                    () -> Stream.of(s.a, s.b, s.c).allMatch(node -> s.replica(node) == null));
        });
    }

    @Test
    void itIsRecoveredOnceEachOfThemAnswersOrIsStopped() {
        play(s -> {
            Machine f = s.nodes.getLast();
            loseAMoveTo(s, s.d, s.e, f);
            s.isolate(s.d, s.e);
            empty(s, f);
            assertFalse(recoverWithout(s, DIRECTORY, s.d, s.e));
            assertEquals(2, s.commit(s.d, s.e).version());

            s.isolate(s.d);
            empty(s, s.e);
            assertFalse(recoverWithout(s, DIRECTORY, s.d));
            s.d.kill();
            assertTrue(recoverWithout(s, DIRECTORY, s.d));
            assertTrue(recoverWithout(s, 0, s.d));
            assertEquals(2, s.commit(s.a, s.b, s.c).version());
            s.d.start();
            assertFalse(s.ask(s.d, s.newAppend()) instanceof Reply.Appended);
            awaitGivingWay(s, s.d);
        });
    }

    @Test
    void nodesThatOnlyLostOrdersAddedServeNoRecoveredShard() {
        play(s -> {
            addTwoNodes(s);
            Machine[] far = {s.world.machine(7), s.world.machine(8)};
            loseAMoveTo(s, far);
            assertWaitsFor(s, far);
        });
    }

    @Test
    void norDoesAReplicaSetThatLostOrdersShrank() {
        play(s -> {
            loseAMoveTo(s, s.d);
            assertWaitsFor(s, s.d);
        });
    }

    @Test
    void norDoesOneThatLostDrainsShrank() {
        play(s -> {
            loseDrainsToD(s);
            assertWaitsFor(s, s.d);
        });
    }

    @Test
    void anotherHistorysChangesDoNotPassForTheLostDrains() {
        play(s -> {
            Runnable findTheDisk = giveUp(s,
                    s.allBut(s.d).stream().map(node -> new Change.RestoreNode(node.node)).toList());
            loseDrainsToD(s);
            findTheDisk.run();
            assertWaitsFor(s, s.d);
        });
    }

    @Test
    void nodesThatOnlyAGivenUpHistoryRemovedServeNoRecoveredShard() {
        play(s -> {
            Machine[] far = {s.d, s.e};
            Runnable findTheDisk = giveUp(s,
                    List.of(Change.RemoveNode.byForce(s.d.node), Change.RemoveNode.byForce(s.e.node)));
            loseAMoveTo(s, far);
            findTheDisk.run();
            assertWaitsFor(s, far);
        });
    }

    @Test
    void anOlderCopyOfTheRosterNeedNotKnowOfTheDrains() {
        play(s -> {
            Operator elsewhere = new Operator(s.world);
            loseDrainsToD(s);
            recovering = elsewhere;
            assertWaitsFor(s, s.d);
        });
    }

    /** Every node that the command can know of answers, so no rule can help: see {@code journal/authority-roster.md}. */
    @Test
    void anOlderCopyOfTheRosterMissesAddedNodes() {
        play(s -> {
            Operator elsewhere = new Operator(s.world);
            addTwoNodes(s);
            Machine[] far = {s.world.machine(7), s.world.machine(8)};
            loseAMoveTo(s, far);
            recovering = elsewhere;
            KnownBug.shows(TWICE, () -> assertWaitsFor(s, far));
        });
    }

    /** No copy can show that no lost order has moved a shard to it. */
    @Test
    void aSilentNodeThatHasNoShardHoldsUpNoRecovery() {
        play(s -> {
            Machine spare = s.nodes.getLast();
            loseTheOrders(s, spare);
            KnownBug.shows("it waits for the spare",
                    () -> assertTrue(recoverWithout(s, DIRECTORY, spare), "it waits for the spare"));
            s.network.heal();
            s.run(5 * SECOND);
            assertTrue(recoverWithout(s, DIRECTORY));
        });
    }

    private static void addTwoNodes(Stage s) {
        for (int added : List.of(7, 8)) {
            s.operator.addNode();
            s.until("the node is added", () -> s.world.machines().size() == added);
        }
    }

    /** Every disk is put back to before the order, and the directory is recovered. The result gives C its disk from after the order. */
    private Runnable giveUp(Stage s, List<? extends Change> order) {
        s.c.start();
        s.settle();
        List<Runnable> backups = s.nodes.stream().map(Machine::copyWithBundle).toList();
        s.allBut(s.a, s.b, s.c).forEach(Machine::kill);
        s.operator.order(order, outcome -> assertNull(outcome.refusal()));
        s.until("the order is applied", s.operator::isIdle);
        s.run(2 * SECOND);
        LogPosition givenUp = s.c.boot().engine().directory().position();
        Runnable disk = s.c.copyWithBundle();
        backups.forEach(Runnable::run);
        s.nodes.forEach(Machine::start);
        s.run(5 * SECOND);
        s.world.history.acceptLoss(DIRECTORY, known.index());
        assertNotNull(new Salvager(s.world, s.operator, true, List.of()).recover(DIRECTORY));
        s.run(5 * SECOND);
        s.world.history.follow(s.a.boot().engine().directory());
        known = s.c.boot().engine().directory().position();
        s.c.kill();
        return () -> {
            disk.run();
            known = givenUp;
            empty(s, emptied);
            s.c.start();
            s.run(5 * SECOND);
        };
    }

    private void loseDrainsToD(Stage s) {
        s.moveAndWait(s.a, s.b, s.d);
        s.operator.order(Stream.of(s.c, s.e, s.nodes.getLast(), s.a, s.b)
                .map(node -> new Change.DrainNode(node.node)).toList(), _ -> {});
        s.until("D alone has the shard",
                () -> s.world.history.directory().topology().placement(0).hosts().equals(Stage.ids(s.d)));
        loseTheOrders(s, s.d);
    }

    private void assertWaitsFor(Stage s, Machine... far) {
        boolean recovered = recoverWithout(s, DIRECTORY, far);
        assertFalse(isServedTwice(s, far), TWICE);
        assertFalse(recovered, "the directory may have moved too");
        assertEquals(2, s.commit(far).version());
    }

    private void loseAMoveTo(Stage s, Machine... far) {
        s.moveAndWait(far);
        loseTheOrders(s, far);
    }

    private void loseTheOrders(Stage s, Machine... far) {
        s.run(2 * SECOND);
        s.isolate(far);
        emptied = s.allBut(far).stream().filter(node -> !node.equals(s.c)).toArray(Machine[]::new);
        empty(s, emptied);
        s.c.start();
        s.run(5 * SECOND);
        s.world.history.acceptLoss(DIRECTORY, s.world.history.log(DIRECTORY).size());
    }

    private void empty(Stage s, Machine... nodes) {
        List.of(nodes).forEach(Machine::wipe);
        List.of(nodes).forEach(node -> node.giveUpDirectory(known, 0));
        s.run(5 * SECOND);
    }

    private boolean recoverWithout(Stage s, int shard, Machine... silent) {
        return new Salvager(s.world, recovering).recover(shard, s.allBut(silent).stream().map(Machine::boot).toList(),
                List.of(), _ -> {}, _ -> true) != null;
    }

    private boolean isServedTwice(Stage s, Machine... far) {
        return recoverWithout(s, 0, far) && s.commit(s.a, s.b, s.c).version() == 2
                && Stream.of(far).anyMatch(node -> s.ask(node, s.newAppend()) instanceof Reply.Appended);
    }

    private static void awaitGivingWay(Stage s, Machine node) {
        s.network.heal();
        s.until("it gives way once it hears a peer", () -> s.replica(node) == null && !node.setAside.isEmpty());
    }
}
