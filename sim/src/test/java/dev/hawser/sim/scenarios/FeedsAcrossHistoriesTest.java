package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.MICRO;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Guard;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.HawserException;
import dev.hawser.client.HistoryGuard;
import dev.hawser.client.Importer;
import dev.hawser.directory.Build;
import dev.hawser.protocol.quorum.ColdStart;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.testkit.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor that the shard's history holds is never called lost, whatever history the replica that is asked is in, or is leaving. */
class FeedsAcrossHistoriesTest {
    private static final Shape SHAPE = Shape.plain(6, 3, 1);

    /** Keeps asking every running node, with and without a wait. */
    private static final class Readers {
        final List<Reply.FeedPage> pages = new ArrayList<>();
        final Set<Machine> served = new HashSet<>();
        private final Stage stage;
        private final Anchor seen;

        Readers(Stage stage, Anchor seen) {
            this.stage = stage;
            this.seen = seen;
            stage.nodes.forEach(node -> IntStream.of(0, 0, 20).forEach(waitMillis -> ask(node, waitMillis)));
        }

        private void ask(Machine node, int waitMillis) {
            var _ = stage.world.call(node.boot(), feed(stage, seen, waitMillis), reply -> {
                if (reply instanceof Reply.Failure failure) {
                    assertTrue(failure.code().isPassing() || failure.code() == ErrorCode.MISROUTED,
                            node + " says " + failure);
                } else {
                    pages.add((Reply.FeedPage) reply);
                    served.add(node);
                }
                stage.world.scheduler.after(stage.world.dice.nextLong(1, 4000) * MICRO, () -> ask(node, waitMillis));
            });
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplicaThatMissedTheRecoverySendsItsReadersElsewhere(boolean moves) {
        Stage.play(SHAPE, s -> {
            s.operator.move(DIRECTORY, Stage.ids(s.a, s.b, s.d));
            s.recover();
            putBack(s, s::commit);
            s.isolate(s.c);
            recover(s, 0, s.allBut(s.c));
            s.commit(s.a, s.b);
            if (moves) {
                s.moveAndWait(s.a, s.b, s.d);
            }
            Readers readers = new Readers(s, end(s, s.leader(s.allBut(s.c))));
            s.never(3 * SECOND, "C serves", () -> readers.served.contains(s.c));
            s.network.heal();
            s.until("C joins or leaves", () -> moves ? s.replica(s.c) == null : readers.served.contains(s.c));
            s.run(2 * SECOND);
            assertTrue(readers.served.contains(s.a));
            s.endsDown();
        });
    }

    @Test
    void readsThatSpanTheRecoveryOfALostMoveNameTheHistoryOfTheirEntries() {
        Stage.play(SHAPE, s -> {
            putBack(s, () -> s.moveAndWait(s.a, s.d, s.e));
            Anchor before = end(s, s.leader(s.nodes));
            Readers readers = new Readers(s, before);
            recover(s, DIRECTORY, s.nodes);
            long fork = recover(s, 0, s.nodes).from().index();
            s.commit();
            Anchor after = end(s, s.leader(s.nodes));
            Readers later = new Readers(s, after);
            s.run(2 * SECOND);

            assertEquals(Set.of(s.a, s.b, s.c), later.served);
            assertEquals(List.of(after.history()), readers.pages.stream().filter(page -> page.through() > fork)
                    .map(Reply.FeedPage::history).distinct().toList());
            assertTrue(after.history() != before.history());
            s.endsDown();
        });
    }

    /** Two histories may have parted anywhere before a put-back, so only a hash shows which one a reader is in. */
    @Test
    void aReaderThatBeginsAfterAPutBackNeedsMoreThanAnIndex() {
        Stage.play(SHAPE, s -> {
            putBack(s, s::commit);
            recover(s, 0, s.nodes);
            s.commit();
            Machine leader = s.leader(s.nodes);
            Reply.FeedPage first = assertInstanceOf(Reply.FeedPage.class,
                    s.ask(leader, new Request.Feed(s.key, Stage.TENANT, null, 0, 0, 1, 0)));

            assertInstanceOf(Reply.FeedPage.class, s.ask(leader, feed(s, first.anchorAt(first.through()), 0)));
            Reply bare = s.ask(leader, new Request.Feed(s.key, Stage.TENANT, null, 0, first.through(), 1, 0));
            assertTrue(Stage.assertRefused(bare, ErrorCode.LOST_IN_RESTORE).message().startsWith("a bare index"));
            s.endsDown();
        });
    }

    /** The last recovery kept events that the reader has never seen, at places that its cursor has passed. */
    @Test
    void aReaderOfARecoveryThatWasItselfLostStartsAgain() {
        Stage.play(SHAPE, s -> {
            s.operator.move(DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            s.endChecks();
            s.c.kill();
            IntStream.range(0, 5).forEach(_ -> s.commit(s.a, s.b));
            s.run(2 * SECOND);
            SimulatedDisk found = s.a.disk.copy();
            recoverWithout(s, s.a, s.b);
            IntStream.range(0, 20).forEach(_ -> s.commit());
            Anchor seen = end(s, s.leader(s.nodes));

            s.a.restore(found);
            long kept = recoverWithout(s, s.b, s.c).forks().getFirst().shared();
            assertTrue(0 < kept && kept < seen.index());
            IntStream.range(0, 30).forEach(_ -> s.commit());
            Reply reply = s.ask(s.leader(s.nodes), feed(s, seen, 0));
            assertEquals(0, Stage.assertRefused(reply, ErrorCode.LOST_IN_RESTORE).version());
            s.endsDown();
        });
    }

    @Test
    void soDoesOneWhoseLogWasPutBackAndMissedThatRecovery() {
        recoverFromALogThatMissedAPutBack(true);
    }

    @Test
    void andNotPastThePutBackIfEveryRecordOfThatRecoveryIsLost() {
        recoverFromALogThatMissedAPutBack(false);
    }

    /** The reader's cursor names the first restart, which the recovery keeps. */
    @Test
    void aPowerCutBeforeTheLossLeavesTheReaderAtTheCut() {
        Stage.play(SHAPE, s -> {
            s.operator.move(DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            putBack(s, () -> {});
            s.commit();
            s.run(2 * SECOND);
            s.c.kill();
            s.commit(s.a, s.b);
            Anchor seen = end(s, s.leader(List.of(s.a, s.b)));
            long kept = recoverWithout(s, s.a, s.b).forks().getFirst().shared();
            s.commit();
            assertTrue(0 < kept && seen.history() != Anchor.ORIGINAL);
            assertEquals(kept, Stage
                    .assertRefused(s.ask(s.leader(s.nodes), feed(s, seen, 0)), ErrorCode.LOST_IN_RESTORE).version());
            s.endsDown();
        });
    }

    /** C's log was put back and then took other events, at places that the reader has passed. No disk keeps the first record. */
    private static void recoverFromALogThatMissedAPutBack(boolean isRecordArchived) {
        Stage.play(SHAPE, s -> {
            s.operator.move(DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            List<Anchor> seen = new ArrayList<>();
            putBack(s, () -> {
                seen.add(s.last(s.a).anchor());
                IntStream.range(0, 20).forEach(_ -> s.commit());
                seen.add(end(s, s.leader(s.nodes)));
            });
            IntStream.range(0, 5).forEach(_ -> s.commit());
            s.run(2 * SECOND);
            s.c.kill();
            RecoveryRecord first = recover(s, 0, s.allBut(s.c));
            s.commit(s.a, s.b);
            List.of(s.a, s.b).forEach(Machine::wipe);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            assertNotNull(new Salvager(s.world, s.operator).recover(0, s.nodes.stream().map(Machine::boot).toList(),
                    isRecordArchived ? List.of(first) : List.of(), _ -> {}, _ -> true));
            s.commit();

            Reply reply = s.ask(s.leader(s.nodes), feed(s, seen.getLast(), 0));
            assertEquals(isRecordArchived ? 0 : seen.getFirst().index(),
                    Stage.assertRefused(reply, ErrorCode.LOST_IN_RESTORE).version(),
                    "where the reader goes on");
            s.endsDown();
        });
    }

    /** No recovery has run yet. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWriterGoesOnAfterARestartOnlyIfItsWritesAreKept(boolean areLost) {
        Stage.play(SHAPE, s -> {
            s.endChecks();
            Consumer<String> write = writer(s);
            write.accept("first");
            putBack(s, () -> Stream.of("lost").filter(_ -> areLost).forEach(write));
            if (areLost) {
                assertEquals(ErrorCode.LOST_IN_RESTORE, assertInstanceOf(HawserException.class,
                        assertThrows(AssertionError.class, () -> write.accept("next")).getCause()).code());
            } else {
                write.accept("next");
            }
            assertEquals(areLost ? 1 : 2, assertInstanceOf(Reply.Page.class, s.ask(s.leader(s.nodes),
                    new Request.Read(s.key, Stage.TENANT, "imported", 0, 9, false, null))).head());
            s.endsDown();
        });
    }

    @Test
    void butNotAfterMoreRestartsThanTheLogLists() {
        Stage.play(SHAPE, s -> {
            s.endChecks();
            Consumer<String> write = writer(s);
            write.accept("first");
            IntStream.range(0, ColdStart.MOST).forEach(_ -> putBack(s, () -> {}));
            KnownBug.shows("have restarted 16 times", () -> write.accept("next"));
            s.endsDown();
        });
    }

    /** Imports an event of each id, all under one guard. */
    private static Consumer<String> writer(Stage s) {
        HistoryGuard guard = new HistoryGuard(
                (request, onReply) -> onReply.accept(s.ask(s.leader(s.nodes), request)), s.key, false);
        return id -> assertDoesNotThrow(() -> {
            Importer importer = new Importer(guard, Duration.ofMinutes(1));
            importer.add(1, Stage.TENANT, "imported", Event.json(id, "", "1"));
            assertTrue(importer.flush(Duration.ofMinutes(1)), () -> String.valueOf(importer.lastSetback()));
        });
    }

    /** Level 4 lists no cold start. */
    @Test
    void aGuardedWriteIsRefusedAfterAPutBackToBeforeTheUpgrade() {
        Stage.playAtLevel(Build.FOURTH_LEVEL, SHAPE, s -> {
            s.endChecks();
            Stage.assertRefused(
                    s.ask(s.leader(s.nodes), s.newAppend().guarded(new Guard(Anchor.ORIGINAL, Anchor.ORIGINAL, false))),
                    ErrorCode.LOST_IN_RESTORE);
        });
    }

    private static RecoveryRecord recoverWithout(Stage s, Machine... lost) {
        List.of(lost).forEach(Machine::wipe);
        s.nodes.forEach(Machine::start);
        s.run(5 * SECOND);
        return s.acceptLoss(0);
    }

    /** Puts every disk back to before a step, and waits until the shard serves again. */
    private static void putBack(Stage s, Runnable lost) {
        IntStream.range(0, 5).forEach(_ -> s.commit());
        s.run(2 * SECOND);
        List<Runnable> copies = s.nodes.stream().map(Machine::copyWithBundle).toList();
        lost.run();
        s.endChecks();
        copies.forEach(Runnable::run);
        s.nodes.forEach(Machine::start);
        s.run(5 * SECOND);
    }

    private static RecoveryRecord recover(Stage s, int shard, List<Machine> among) {
        RecoveryRecord record = new Salvager(s.world, s.operator, true, List.of()).recover(shard,
                among.stream().map(Machine::boot).toList(), List.of(), _ -> {}, _ -> true);
        assertNotNull(record);
        return record;
    }

    private static Anchor end(Stage s, Machine at) {
        Reply.FeedPage page = assertInstanceOf(Reply.FeedPage.class, s.ask(at, feed(s, Anchor.START, 0)));
        return page.anchorAt(page.through());
    }

    private static Request.Feed feed(Stage s, Anchor seen, int waitMillis) {
        return new Request.Feed(s.key, Stage.TENANT, null, 0, seen.index(), 100, waitMillis, seen);
    }
}
