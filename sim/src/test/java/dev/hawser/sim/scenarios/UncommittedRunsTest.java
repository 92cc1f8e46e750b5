package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.restart;
import static dev.hawser.sim.scenarios.Archiving.trimmed;
import static dev.hawser.sim.scenarios.Stage.STREAM;
import static dev.hawser.sim.scenarios.Stage.TENANT;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Request;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries travel in runs before they are committed too, so the next leader may keep only a part of a member's run. */
class UncommittedRunsTest {
    private static Stage.Dam proposeUnheard(Stage s, List<Request.Append> appends) {
        Stage.Dam dam = s.dam(Message.Append.class, s.b, s.c, s.d, s.e);
        long goal = s.last(s.a).index() + appends.size();
        appends.forEach(append -> s.send(s.a, append));
        s.until("A has proposed them", () -> s.last(s.a).index() >= goal);
        return dam;
    }

    /** A ration holds about 500 that come singly. */
    @Test
    void aLeadersOwnLongTailOfAnEarlierTermFitsItsFollowers() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            List<Request.Append> appends = new ArrayList<>();
            for (String tenant : List.of("t1", "t2", "t3", "t4", "t5", "t6", "t7", "t8")) {
                int before = appends.size();
                s.operator.createTenant(tenant, 1, key -> IntStream.range(0, 125).forEach(_ -> appends.add(
                        new Request.Append(key, tenant, STREAM, Request.Append.ANY_VERSION, s.newAppend().events()))));
                s.until("the tenant exists", () -> appends.size() > before);
            }
            s.settle();
            Stage.Dam dam = proposeUnheard(s, appends);
            long tail = s.last(s.a).index();
            s.run(100 * MILLI);
            s.d.kill();
            s.e.kill();
            s.isolate(s.a);
            s.run(5 * SECOND);
            dam.remove();
            s.network.heal();
            s.commit(s.a, s.b, s.c);
            assertTrue(s.committed(s.a) > tail, "the tail was kept");
        });
    }

    /** B is given a whole run and the others its first two entries. One of them then leads. Returns the index of the cut. */
    private static long divideARun(Stage s) {
        long cut = divideARun(s, 200);
        s.commit(s.c, s.d, s.e);
        s.run(3 * SECOND);
        assertEquals(cut + 2, s.last(s.b).index());
        return cut;
    }

    /** The same with events of this size, and with no event after them. */
    private static long divideARun(Stage s, int bytes) {
        do {
            s.commit(s.a, s.b, s.c, s.d, s.e);
            s.run(20 * MILLI);
        } while (s.last(s.a).index() % 4 != 0);
        long first = s.last(s.a).index() + 1;
        long term = s.replica(s.a).term();
        Stage.Dam dam = proposeUnheard(s,
                Stream.generate(() -> s.newAppend(Request.Append.ANY_VERSION, bytes)).limit(4).toList());
        Store store = s.a.boot().store();
        Run run = store.copy(0, first);
        Message firstTwo = new Message.Append(0, term, List.of(store.run(0, first), store.run(0, first + 1)));
        s.isolate(s.b);
        s.a.kill();
        s.deliver(s.a, s.b, new Message.Copy(0, term, run));
        List.of(s.c, s.d, s.e).forEach(other -> s.deliver(s.a, other, firstTwo));
        dam.remove();
        s.leader(List.of(s.c, s.d, s.e));
        assertEquals(run.end(), s.last(s.b));
        return first + 1;
    }

    /** What the next leader has from this index on, once B knows its term and before B has any of it. */
    private static List<SealedBatch> offerToB(Stage s, Machine leader, long from) {
        s.network.heal();
        s.until("B knows the term", () -> s.replica(s.b).leader() == leader.node);
        return LongStream.rangeClosed(from, s.last(leader).index()).mapToObj(at -> leader.boot().store().run(0, at))
                .toList();
    }

    @Test
    void aMemberKeepsThePartOfItsRunThatTheNextLeaderHas() {
        Stage.play(s -> {
            long cut = divideARun(s);
            s.network.heal();
            assertEquals(s.world.history.stream(TENANT, STREAM), s.read(s.b, null).events());
            assertEquals(new Store.Span(cut - 1, cut), s.b.boot().store().span(0, cut));
        });
    }

    @Test
    void aMessageThatBeginsInsideTheRunIsAskedForAgain() {
        Stage.play(s -> {
            long cut = divideARun(s);
            Machine leader = s.leader(List.of(s.c, s.d, s.e));
            Stage.Dam dam = s.dam(Message.Append.class, s.b);
            List<SealedBatch> offer = offerToB(s, leader, cut);
            s.deliver(leader, s.b, new Message.Append(0, s.replica(leader).term(), offer));
            s.run(10 * MILLI);
            assertEquals(cut + 2, s.last(s.b).index());
            dam.remove();
            s.until("B catches up", () -> s.last(s.b).equals(s.last(leader)));
        });
    }

    @Test
    void thePartThatIsKeptNeedsItsOwnLeadersSeal() {
        Stage.play(s -> {
            long cut = divideARun(s);
            Machine leader = s.leader(List.of(s.c, s.d, s.e));
            Stage.Dam dam = s.dam(Message.Append.class, s.b);
            List<SealedBatch> offer = new ArrayList<>(offerToB(s, leader, cut - 1));
            offer.set(1, new SealedBatch(offer.get(1).entries(), leader.signer().seal(offer.get(1).last().hash())));
            s.assertRejected(Rejection.NOT_LEADER, leader.signer(), s.b,
                    new Message.Append(0, s.replica(leader).term(), offer));
            dam.remove();
        });
    }

    /** B's ack may have helped to commit that part, so a fresh read relies on B to name it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thePartThatIsKeptStaysSyncedWhileItIsWrittenAgain(boolean losesPower) {
        Stage.play(s -> {
            long cut = divideARun(s);
            Machine leader = s.leader(List.of(s.c, s.d, s.e));
            Stage.Dam dam = s.dam(Message.Append.class, s.b);
            List<SealedBatch> offer = offerToB(s, leader, cut - 1);
            s.run(20 * MILLI);
            Stage.Dam answers = s.dam((from, _, message) -> from.machine.equals(s.b)
                    && message instanceof Message.Ack ack && ack.echo() == 7);
            s.network.deliver(Stage.peer(leader.signer()), s.b.boot(),
                    s.forger.frame(new Message.Append(0, s.replica(leader).term(), offer), new Message.Probe(0, 7)));
            s.until("B answers", () -> !answers.held.isEmpty());
            assertTrue(((Message.Ack) answers.held.getFirst().message()).synced().index() >= cut);
            if (losesPower) {
                s.b.cutPower();
                s.b.start();
                assertTrue(s.last(s.b).index() >= cut);
            }
            dam.remove();
        });
    }

    /** A volume is full at the cut. B needs the run's first entries again, or a base past them, and no event makes another due. */
    @Test
    void aMemberGoesOnThoughThePartThatIsKeptHasBeenTrimmed() {
        Stage.play(s -> {
            s.world.localRetentionBytes = 1;
            restart(s, s.nodes);
            s.until("A leads", () -> s.replica(s.a).takesProposals());
            long cut = divideARun(s, 10_000);
            new Archivist(s.world, s.operator).setArchive();
            s.until("the others trim it", () -> Stream.of(s.c, s.d, s.e).allMatch(each -> trimmed(each) >= cut));
            s.network.heal();
            s.until("B catches up", () -> s.last(s.b).equals(s.last(s.c)));
        });
    }
}
