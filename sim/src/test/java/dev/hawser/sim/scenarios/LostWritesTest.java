package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import dev.hawser.storage.disk.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Faults that lost writes in other systems: unproven progress, early acks and power cuts. */
class LostWritesTest {
    /** Leaves entries of A's term on A and {@code holder} alone, cuts both off, and returns the next leader. */
    private static Machine abandonTail(Stage s, Machine holder, int entries) {
        Machine[] others = s.allBut(s.a, holder).toArray(Machine[]::new);
        long end = s.last(s.a).index() + entries;
        Stage.Dam dam = s.dam(Message.Append.class, others);
        for (int i = 0; i < entries; i++) {
            s.send(s.a, s.newAppend());
        }
        s.until("the tail is synced", () -> s.last(holder).index() == end && holder.boot().store().isIdle());
        s.isolate(s.a);
        s.isolate(holder);
        // Until the links have been given up, with all that waited in them.
        s.run(5 * SECOND);
        dam.remove();
        return s.leader(List.of(others));
    }

    @Test
    void aFollowerNeverCommitsItsOwnAbandonedTail() {
        Stage.play(s -> {
            long matched = s.last(s.c).index();
            long version = s.read(s.a, null).head();
            String old = s.read(s.c, null).token();
            Machine leader = abandonTail(s, s.c, 2);
            Reply.Appended x = s.commit(leader);
            CompletableFuture<Checkpoint> checkpoint = leader.boot().engine().checkpoint(0, matched + 2);
            s.until("there is a checkpoint", checkpoint::isDone);

            Stage.Dam entries = s.dam(Message.Append.class, s.c);
            s.network.heal();
            s.until("C follows the new leader", () -> s.replica(s.c).leader() == leader.node);
            s.deliver(leader, s.c, new Message.CheckpointMessage(0, checkpoint.join()));
            assertRefused(s.ask(s.c, s.newRead(x.token())), ErrorCode.BEHIND);
            assertEquals(version, s.read(s.c, old).head());
            assertRefused(s.ask(s.c, new Request.Feed(s.key, Stage.TENANT, null, 0, matched, 10, 200)),
                    ErrorCode.BEHIND);
            assertEquals(matched, s.committed(s.c));

            entries.remove();
            assertEquals(x.version(), s.read(s.c, x.token()).head());
        });
    }

    @Test
    void aLongerLogOfAnOldTermCountsOnlyThroughTheMatchedHash() {
        Stage.play(s -> {
            Machine leader = abandonTail(s, s.b, 100);
            List<Machine> followers = s.allBut(s.a, s.b, leader);
            s.a.kill();
            Stage.Dam entries = s.dam(Message.Append.class, s.b, followers.getLast());
            s.network.heal();
            s.until("B follows the new leader", () -> s.replica(s.b).leader() == leader.node);

            Call x = s.send(leader, s.newAppend());
            s.never(2 * SECOND, "two replicas and a stale tail commit", () -> x.reply() != null);
            assertTrue(s.last(s.b).index() > s.last(leader).index());
            entries.remove();
            assertInstanceOf(Reply.Appended.class, s.await(x));
            s.until("B is repaired", () -> s.last(s.b).equals(s.last(leader)));
        });
    }

    /** Figure 8 of the Raft paper: a leader of a term in between could still replace such an entry. */
    @Test
    void anEarlierTermsEntryDoesNotCommitByCountingItsCopies() {
        Stage.play(s -> {
            LogPosition before = s.last(s.a);
            Stage.Dam firstTime = s.dam(Message.Append.class, s.c, s.d, s.e);
            // Too much for one catch-up message, so the first carries nothing of the new term.
            for (int bytes : List.of(400_000, 900_000)) {
                s.send(s.a, s.newAppend(Request.Append.ANY_VERSION, bytes));
                s.run(200 * MILLI);
            }
            s.dam((_, _, message) -> message instanceof Message.Append append && append.shard() == 0
                    && append.batches().getLast().last().term() > before.term());
            s.a.kill();
            s.until("there is a new leader", () -> s.anyLeads(s.b, s.c, s.d, s.e));
            s.assume(s.anyLeads(s.b));
            firstTime.remove();

            s.never(2 * SECOND, "copies are counted", () -> s.world.history.log(0).size() > before.index());
            List.of(s.c, s.d, s.e).forEach(node -> assertTrue(s.last(node).index() > before.index()));
        });
    }

    @Test
    void aRestoredCopyDoesNotHelpAMinorityCommitOverAWrite() {
        Stage.play(s -> {
            SimulatedDisk copy = s.c.disk.copy();
            s.isolate(s.d, s.e);
            Reply.Appended x = s.commit(s.a);
            s.c.restore(copy);
            s.network.heal();
            s.isolate(s.a, s.b);
            s.c.start();

            s.never(15 * SECOND, "C, D and E elect a leader", () -> s.anyLeads(s.c, s.d, s.e));
            assertRefused(s.ask(s.d, s.newAppend()), ErrorCode.UNAVAILABLE);
            s.network.heal();
            assertEquals(x.version(), s.read(s.c, x.token()).head());
        });
    }

    @Test
    void nothingIsAcknowledgedUntilThreeReplicasHaveSyncedIt() {
        Stage.play(s -> {
            s.isolate(s.d, s.e);
            s.b.stallDisk(true);
            s.c.stallDisk(true);
            Request.Append append = s.newAppend();
            Call x = s.send(s.a, append);
            s.run(10 * MILLI);
            Call again = s.send(s.a, append);
            Message resent = new Message.Append(0, s.last(s.a).term(),
                    List.of(s.a.boot().store().run(0, s.last(s.a).index())));
            for (Machine stalled : List.of(s.b, s.c)) {
                assertEquals(s.last(s.a), s.last(stalled));
                s.deliver(s.a, stalled, resent);
                s.deliver(s.a, stalled, new Message.Probe(0, 0));
            }
            s.never(3 * SECOND, "an unsynced append is acknowledged",
                    () -> x.reply() instanceof Reply.Appended || again.reply() instanceof Reply.Appended);
            s.b.cutPower();
            s.c.cutPower();
        });
    }

    @Test
    void aReplicaThatTruncatesAcksNothingUntilThatIsSynced() {
        Stage.play(s -> {
            Machine leader = abandonTail(s, s.b, 5);
            s.a.kill();
            s.dam(Message.Append.class, s.allBut(s.a, s.b, leader).getLast());
            Call x = s.send(leader, s.newAppend());
            s.network.heal();
            s.untilReached(Landmark.TRUNCATION);
            s.b.stallDisk(true);

            s.never(3 * SECOND, "the old tail's sync counts for the new", () -> x.reply() instanceof Reply.Appended);
            assertEquals(s.last(leader), s.last(s.b));
            s.b.cutPower();
        });
    }

    @Test
    void appendsThatAnotherLeaderOverwritesAreNeverAcknowledged() {
        Stage.play(s -> {
            long end = s.last(s.a).index() + 3;
            s.isolate(s.a);
            List<Call> waiting = Stream.generate(() -> s.send(s.a, s.newAppend())).limit(3).toList();
            s.until("A holds all three", () -> s.last(s.a).index() == end);
            s.a.boot().pause(true);
            for (int i = 0; i < 10; i++) {
                s.commit(s.b, s.c, s.d, s.e);
            }
            s.network.heal();
            s.a.boot().pause(false);
            s.until("A's commit passes them", () -> s.committed(s.a) > end);
            waiting.forEach(call -> assertRefused(s.await(call), ErrorCode.OUTCOME_UNKNOWN));
        });
    }

    @Test
    void anAcknowledgedAppendSurvivesAPowerCutAmongPauses() {
        Stage.play(s -> {
            List.of(s.d, s.e).forEach(node -> node.boot().pause(true));
            Reply.Appended x = s.commit(s.a);
            s.c.cutPower();
            s.c.start();
            List.of(s.d, s.e).forEach(node -> node.boot().pause(false));
            List.of(s.a, s.b).forEach(node -> node.boot().pause(true));
            s.run(5 * SECOND);
            List.of(s.a, s.b).forEach(node -> node.boot().pause(false));
            s.nodes.forEach(node -> assertEquals(x.version(), s.read(node, null).head()));
        });
    }

    @Test
    void anAcknowledgedAppendSurvivesAPowerCutOnEveryNode() {
        Stage.play(s -> {
            Reply.Appended x = s.commit(s.a);
            s.nodes.forEach(Machine::cutPower);
            s.nodes.forEach(Machine::start);
            s.nodes.forEach(node -> assertEquals(x.version(), s.read(node, x.token()).head()));
        });
    }

    @Test
    void aRetryGetsTheFirstResultAfterAFailoverARestartAndAMove() {
        Stage.play(10, 1, s -> {
            Request.Append append = s.newAppend(1, 100);
            Reply.Appended first = s.commit(s.nodes, append);
            Reply.Appended repeat = new Reply.Appended(first.version(), first.token(), 0);
            s.a.kill();
            assertEquals(repeat, s.commit(s.nodes, append));
            s.nodes.forEach(Machine::cutPower);
            s.nodes.forEach(Machine::start);
            assertEquals(repeat, s.commit(s.nodes, append));
            List<Machine> others = s.nodes.subList(5, 10);
            s.moveAndWait(others.toArray(Machine[]::new));
            assertEquals(repeat, s.commit(others, append));
            assertEquals(first.version(), s.read(others.getLast(), first.token()).head());
        });
    }
}
