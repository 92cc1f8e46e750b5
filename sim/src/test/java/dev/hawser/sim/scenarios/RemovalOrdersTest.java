package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.STREAM;
import static dev.hawser.sim.scenarios.Stage.TENANT;
import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.client.Passes;
import dev.hawser.directory.Notices;
import dev.hawser.directory.accounts.RuleBook;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.TimeMark;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.testkit.KnownBug;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemovalOrdersTest {
    private static final Id128 HOLD = new Id128(7, 7);
    private static final long YEAR_MILLIS = TimeUnit.DAYS.toMillis(365);

    @Test
    void aStreamIsErasedOnceHoweverOftenItIsAsked() {
        Removing.play((s, r) -> {
            List<Call> calls = Stream.generate(() -> s.send(s.a, r.signed(r.eraser, STREAM))).limit(3).toList();
            assertEquals(List.of(false, true, true), calls.stream()
                    .map(call -> assertInstanceOf(Reply.Erased.class, s.await(call)).duplicate()).sorted().toList());
            assertEquals(List.of(STREAM), r.committed(Removal.class).stream().map(Removal::name).toList());
            s.a.kill();
            assertTrue(r.erase(STREAM).duplicate());
            assertFalse(r.erase("never-written").hadEvents());
            s.a.start();
        });
    }

    @Test
    void erasingTakesTheRightAnArchiveAndARecentSignature() {
        Stage.play(s -> {
            Removing r = new Removing(s);
            assertEquals(RuleBook.NEEDS_ARCHIVE, assertRefused(r.tryErase(STREAM), ErrorCode.BAD_REQUEST).message());
            assertEquals(RuleBook.NEEDS_ARCHIVE, r.order(new Change.DeleteTenant(TENANT)));
            assertEquals(RuleBook.NEEDS_ARCHIVE, r.order(new Change.SetRetention(TENANT, "", 1)));
            new Archivist(s.world, s.operator).setArchive();
            s.run(SECOND);
            assertRefused(s.ask(s.a, r.signed(s.key, STREAM)), ErrorCode.FORBIDDEN);
            Request.Erase unsigned = new Request.Erase(r.eraser, TENANT, STREAM);
            assertRefused(s.ask(s.a, unsigned), ErrorCode.BAD_REQUEST);
            assertRefused(s.ask(s.a, Passes.sign(unsigned, s.world.cluster().toString(),
                    s.world.trueMillis() - TimeUnit.MINUTES.toMillis(11))), ErrorCode.BAD_REQUEST);
            assertRefused(s.ask(s.a, new Request.Erase(r.eraser, TENANT, STREAM, r.signed(r.eraser, "other").order())),
                    ErrorCode.FORBIDDEN);
            assertRefused(r.tryErase(Limits.POSITION_PREFIX + "billing"), ErrorCode.BAD_REQUEST);
            assertEquals(List.of(), r.committed(Removal.class));
        });
    }

    @Test
    void aHoldStopsAllThreeRemovalsUntilItIsReleased() {
        Removing.play((s, r) -> {
            assertNull(r.order(new Change.PlaceHold(TENANT, HOLD, "acc")));
            assertRefused(r.tryErase(STREAM), ErrorCode.HELD);
            assertNotNull(r.order(new Change.DeleteTenant(TENANT)));
            assertNull(r.order(new Change.SetRetention(TENANT, "", 1)));
            s.never(10 * SECOND, "a removal commits", () -> !r.committed(Removal.class).isEmpty());
            r.erase("elsewhere");
            assertNull(r.order(new Change.ReleaseHold(TENANT, HOLD)));
            s.until("the events expire", () -> r.committed(Removal.class).size() == 2);
            assertTrue(r.erase(STREAM).hadEvents());
            assertNull(r.order(new Change.DeleteTenant(TENANT)));
            s.until("the shard deletes the tenant", () -> s.e.boot().store().rulings(0).isDeleted(r.tenant().id()));
            assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.ERASED);
            assertNotNull(r.order(new Change.CreateTenant(TENANT, new Id128(1, 2), 1, 0)));
            assertNotNull(r.order(new Change.PlaceHold(TENANT, new Id128(8, 8), "")));
        });
    }

    @Test
    void eventsExpireAtTheirAgeAndThenTheShardRests() {
        Removing.play((s, r) -> {
            s.commit();
            long written = s.committed(s.a);
            assertNull(r.order(new Change.SetRetention(TENANT, "", 20)));
            s.never(19 * SECOND, "a removal commits", () -> !r.committed(Removal.class).isEmpty());
            s.within(6 * SECOND, "the event expires",
                    () -> r.committed(Removal.class).stream().anyMatch(removal -> removal.through() >= written));
            s.run(30 * SECOND);
            int rulings = r.committed(Ruling.class).size();
            s.never(60 * SECOND, "an idle shard rules", () -> r.committed(Ruling.class).size() > rulings);
        });
    }

    @Test
    void aRetentionFindsTheAgeOfEventsFromBeforeItWasSet() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            Removing r = new Removing(s);
            long old = s.committed(s.a);
            s.within(3700 * SECOND, "the time is marked", () -> s.committed(s.a) > old);
            s.run(40 * SECOND);
            s.commit();
            new Archivist(s.world, s.operator).setArchive();
            s.run(SECOND);
            assertNull(r.order(new Change.SetRetention(TENANT, "", 30)));
            s.run(5 * SECOND);
            assertEquals(2, s.read(s.b, null).firstKept());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRecoveryOfTheDirectoryPausesExpiryUntilItIsResumed(boolean retentionIsKept) {
        Removing.play((s, r) -> {
            Change retention = new Change.SetRetention(TENANT, "", 4);
            if (retentionIsKept) {
                assertNull(r.order(retention));
            }
            s.run(SECOND);
            s.nodes.forEach(Machine::kill);
            s.run(10 * SECOND);
            List<Machine> members = s.world.history.configuration(Shards.DIRECTORY).voters().stream()
                    .sorted(Comparator.comparing(node -> s.world.history.directory().hosts(0, node)))
                    .map(s.world::machine).toList();
            members.subList(0, 3).forEach(Machine::wipe);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            s.acceptLoss(Shards.DIRECTORY);
            s.recover();
            if (!retentionIsKept) {
                assertNull(r.order(retention));
            }
            s.run(20 * SECOND);
            assertEquals(List.of(), r.committed(Removal.class));
            assertTrue(s.report(s.a).alarms().contains(RuleBook.PAUSED));
            assertNull(r.order(new Change.ResumeExpiry()));
            s.until("the event expires", () -> !r.committed(Removal.class).isEmpty());
            Archiving.restart(s, members);
            assertFalse(s.world.history.directory().rules().isExpiryPaused());
        });
    }

    @Test
    void anAppendThatWaitedWhileItsTenantWasDeletedIsNotWritten() {
        Removing.play((s, r) -> {
            s.assume(!s.a.boot().leads(Shards.DIRECTORY));
            Stage.Dam removal = s.dam((_, _, message) -> message instanceof Message.Append append
                    && append.batches().stream().anyMatch(batch -> batch.first().body() instanceof RulingEntry));
            Stage.Dam acks = s.dam((_, to, message) -> to == s.a.node
                    && (message instanceof Message.BlockAck || message instanceof Message.Ack));
            Request.Append first = s.newAppend();
            long before = s.last(s.a).index();
            s.send(s.a, first);
            s.until("the first is proposed", () -> s.last(s.a).index() == before + 1);
            Call waiting = s.send(s.a, new Request.Append(s.key, TENANT, STREAM, Request.Append.ANY_VERSION,
                    List.of(first.events().getFirst(), s.newAppend().events().getFirst())));
            assertNull(r.order(new Change.DeleteTenant(TENANT)));
            var _ = s.a.boot().engine().rulesInForce(0, r.tenant(), 0);
            s.assume(s.world.scheduler.runUntil(() -> s.last(s.a).index() == before + 2, SECOND / 2));
            acks.release();
            assertRefused(s.await(waiting), ErrorCode.ERASED);
            removal.release();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {-20, 20})
    void aBusyShardExpiresEventsThoughItsLeadersClockIsSomewhatOff(int seconds) {
        Removing.play((s, r) -> {
            r.missetLeadersClock(seconds * 1000L);
            assertNull(r.order(new Change.SetRetention(TENANT, "", 5)));
            for (int second = 0; r.committed(Removal.class).isEmpty(); second++) {
                assertTrue(second < 90, "nothing expires");
                s.commit();
                s.run(SECOND);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clocksThatWereOnceFastDoNotStopExpiry(boolean onlyTheLeaders) {
        Removing.play((s, r) -> {
            List<Machine> wrong = onlyTheLeaders ? List.of(s.a) : s.world.machines();
            wrong.forEach(machine -> machine.setClockError(YEAR_MILLIS));
            assertNull(r.order(new Change.SetRetention(TENANT, "other", 5)));
            s.run(60 * SECOND);
            assertEquals(onlyTheLeaders,
                    r.committed(TimeMark.class).stream().allMatch(mark -> mark.timeMillis() < s.world.trueMillis()));
            wrong.forEach(machine -> machine.setClockError(0));
            r.missetLeadersClock(0);
            assertNull(r.order(new Change.SetRetention(TENANT, "", 5)));
            s.commit();
            long written = s.committed(s.a);
            s.run(20 * SECOND);
            assertTrue(r.committed(Removal.class).stream()
                    .anyMatch(removal -> removal.name().isEmpty() && removal.through() >= written));
        });
    }

    @Test
    void clocksThatFallBackToHowTheyWereBeforeTheyWereSetRightAgeNothing() {
        Removing.play((s, r) -> {
            s.nodes.forEach(Machine::kill);
            s.world.machines().forEach(machine -> machine.setClockError(-YEAR_MILLIS));
            s.nodes.forEach(Machine::start);
            s.run(60 * SECOND);
            s.world.machines().forEach(machine -> machine.setClockError(0));
            s.recover();
            assertNull(r.order(new Change.SetRetention(TENANT, "", 600)));
            s.until("the time is marked", () -> !r.committed(TimeMark.class).isEmpty());
            s.world.machines().forEach(machine -> machine.setClockError(-YEAR_MILLIS));
            s.run(30 * SECOND);
            s.world.machines().forEach(machine -> machine.setClockError(0));
            s.never(30 * SECOND, "a removal commits", () -> !r.committed(Removal.class).isEmpty());
        });
    }

    @Test
    void clocksThatAreAllSlowForAWhileAgeNothing() {
        Removing.play((s, r) -> {
            assertNull(r.order(new Change.SetRetention(TENANT, "", 600)));
            s.until("the time is marked", () -> !r.committed(TimeMark.class).isEmpty());
            s.world.machines().forEach(machine -> machine.setClockError(-YEAR_MILLIS));
            s.run(30 * SECOND);
            s.world.machines().forEach(machine -> machine.setClockError(0));
            s.never(30 * SECOND, "a removal commits", () -> !r.committed(Removal.class).isEmpty());
        });
    }

    @Test
    void anErasureCountsTheEventsThatCameWhileItWasApproved() {
        Removing.play((s, r) -> {
            Stage.Dam approvals = s.dam(Message.Approval.class, s.a);
            Call erasure = s.send(s.a, r.signed(r.eraser, "new"));
            s.until("it is approved", () -> !approvals.held.isEmpty());
            assertInstanceOf(Reply.Appended.class, s.ask(s.a,
                    new Request.Append(s.key, TENANT, "new", Request.Append.ANY_VERSION, s.newAppend().events())));
            approvals.release();
            assertTrue(assertInstanceOf(Reply.Erased.class, s.await(erasure)).hadEvents());
        });
    }

    @Test
    void anErasureIsArchivedBeforeItIsAcknowledged() {
        Removing.play((s, r) -> {
            r.erase(STREAM);
            ArchiveCertificate archived = s.replica(s.a).log().archived();
            assertTrue(archived != null && archived.through() >= s.a.boot().store().rulings(0).lastRemoval());
        });
    }

    @Test
    void theFirstToHearOfAnErasureIsNotToldThatItIsARepeat() {
        Removing.play((s, r) -> {
            s.world.archive.set(Fault.DOWN, 1);
            assertRefused(r.tryErase(STREAM), ErrorCode.OUTCOME_UNKNOWN);
            s.world.archive.heal();
            s.run(10 * SECOND);
            Reply.Erased first = r.erase(STREAM);
            assertEquals(List.of(true, false), List.of(first.hadEvents(), first.duplicate()));
            assertTrue(r.erase(STREAM).duplicate());
        });
    }

    @Test
    void anErasureThatAHoldRefusedStaysRefusedAfterItsRelease() {
        Removing.play((s, r) -> {
            assertNull(r.order(new Change.PlaceHold(TENANT, HOLD, "")));
            Request.Erase refused = r.signed(r.eraser, STREAM);
            assertRefused(s.ask(s.a, refused), ErrorCode.HELD);
            s.run(SECOND);
            r.orderWithDate(new Change.ReleaseHold(TENANT, HOLD));
            s.run(3 * SECOND);
            assertRefused(s.ask(s.a, refused), ErrorCode.HELD);
            assertFalse(r.erase(STREAM).duplicate());
        });
    }

    @Test
    void theLastOfManyRetentionsExpiresItsEventsOnABusyShard() {
        Removing.play((s, r) -> {
            s.operator.order(IntStream.range(0, 150)
                    .mapToObj(number -> new Change.SetRetention(TENANT, number + "-", 1)).toList(), _ -> {});
            for (int second = 0; r.committed(Removal.class).stream()
                    .noneMatch(removal -> removal.name().equals("149-")); second++) {
                assertTrue(second < 20, "it never has its turn");
                s.commit();
                s.run(SECOND);
            }
        });
    }

    @Test
    void aFlushArchivesTheMarkThatDatesEventsWhichAreAlreadyArchived() {
        Removing.play((s, r) -> {
            Archivist archivist = new Archivist(s.world, s.operator);
            archivist.flushAll();
            assertNull(r.order(new Change.SetRetention(TENANT, "", 600)));
            s.until("the time is marked", () -> !r.committed(TimeMark.class).isEmpty());
            archivist.flushAll();
            assertTrue(s.replica(s.a).log().archived().through() >= s.a.boot().store().rulings(0).times().lastIndex());
        });
    }

    @Test
    void fullDisksTakeNeitherErasuresNorExpiries() {
        Removing.play((s, r) -> {
            assertNull(r.order(new Change.SetRetention(TENANT, "", 8)));
            s.until("the time is marked", () -> !r.committed(TimeMark.class).isEmpty());
            s.nodes.forEach(node -> node.disk.setCapacity(node.disk.usedBytes() + 8000));
            s.run(3 * SECOND);
            assertRefused(s.ask(s.leader(s.nodes), s.newAppend()), ErrorCode.DISK_FULL);
            assertRefused(r.tryErase(STREAM), ErrorCode.DISK_FULL);
            s.never(10 * SECOND, "a removal commits", () -> !r.committed(Removal.class).isEmpty());
            s.nodes.forEach(node -> node.disk.setCapacity(Long.MAX_VALUE));
            s.until("the events expire", () -> !r.committed(Removal.class).isEmpty());
        });
    }

    @Test
    void aDeletionThatExpiresWhileItWaitsToCommitIsOnlyListed() {
        Removing.play((s, r) -> {
            SignedCommand order = new SignedCommand(HOLD, "",
                    s.world.trueMillis() - SignedCommand.GOOD_FOR.toMillis() + 8000,
                    List.of(new Change.DeleteTenant(TENANT))).asOf(s.a.boot().engine().directory().position());
            Runnable offer = () -> {
                s.world.network.running().forEach(boot -> {
                    var _ = boot.engine().submit(s.operator.sign(order));
                });
                s.run(SECOND / 10);
            };
            Stage.Dam acks = s
                    .dam((_, _, message) -> message instanceof Message.BlockAck || message instanceof Message.Ack);
            Stream.generate(() -> offer).limit(150).forEach(Runnable::run);
            acks.release();
            s.until("it is listed", () -> s.a.boot().engine().directory().outcome(Notices.idOf(order.id())) != null);
            s.run(5 * SECOND);
            offer.run();
            s.until("it has an outcome", () -> s.a.boot().engine().directory().outcome(order.id()) != null);
            assertEquals(Outcome.EXPIRED, s.a.boot().engine().directory().outcome(order.id()).refusal());
        });
    }

    /** An order that nothing can undo has no notice. With one, its second copy could be just as late. */
    @Test
    void anOrderThatExpiresWhileItWaitsToCommitHasNoEffect() {
        Removing.play((s, r) -> {
            SignedCommand order = new SignedCommand(HOLD, "",
                    s.world.trueMillis() - SignedCommand.GOOD_FOR.toMillis() + 3000,
                    List.of(new Change.CreateTenant("late", HOLD, 1, 0)));
            Stage.Dam acks = s
                    .dam((_, _, message) -> message instanceof Message.BlockAck || message instanceof Message.Ack);
            s.world.network.running().forEach(boot -> {
                var _ = boot.engine().submit(s.operator.sign(order));
            });
            s.run(10 * SECOND);
            assertNull(s.a.boot().engine().directory().outcome(order.id()));
            acks.release();
            s.until("the order commits", () -> s.a.boot().engine().directory().outcome(order.id()) != null);
            KnownBug.shows("takes effect after it expired", () -> assertNotNull(
                    s.a.boot().engine().directory().outcome(order.id()).refusal(), "it takes effect after it expired"));
        });
    }

    @Test
    void twoHundredTenantsOfOneShardExpireWithinSeconds() {
        Removing.play((s, r) -> {
            s.operator.order(IntStream.range(0, 200).boxed().<Change>flatMap(number -> Stream.of(
                    new Change.CreateTenant("many-" + number, new Id128(9, number), 1, 0),
                    new Change.SetRetention("many-" + number, "", 1))).toList(), _ -> {});
            s.run(15 * SECOND);
            assertEquals(200, r.committed(Removal.class).size());
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void theWrongClocksOfALeaderAndAnotherMemberExpireNothing(int years) {
        Removing.play((s, r) -> {
            assertNull(r.order(new Change.SetRetention(TENANT, "", 600)));
            s.until("the time is marked", () -> !r.committed(TimeMark.class).isEmpty());
            s.b.setClockError(years * YEAR_MILLIS);
            r.missetLeadersClock(years * YEAR_MILLIS);
            s.commit();
            s.never(15 * SECOND, "a removal commits", () -> !r.committed(Removal.class).isEmpty());
            Stream.of(s.a, s.b).forEach(machine -> machine.setClockError(0));
            s.never(15 * SECOND, "a removal commits", () -> !r.committed(Removal.class).isEmpty());
        });
    }
}
