package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Guard;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.archive.purge.Purge;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of acknowledged events that a recovery without an archive gives up. The directory and the shard begin on A, B and C. */
class GivenUpEventsTest {
    private static final String LATE_TENANT = "globex";

    private static void play(Consumer<Stage> script) {
        play(Build.CURRENT.newestLevel(), script);
    }

    private static void play(int level, Consumer<Stage> script) {
        Stage.playAtLevel(level, Shape.plain(6, 3, 1), s -> {
            s.operator.move(DIRECTORY, Stage.ids(s.a, s.b, s.c));
            s.recover();
            s.run(2 * SECOND);
            s.endChecks();
            s.endsDown();
            script.accept(s);
        });
    }

    @Test
    void aReturningNodeSetsThemAsideThoughTheShardHasMovedAway() {
        for (int level : List.of(Build.THIRD_LEVEL, Build.FOURTH_LEVEL)) {
            play(level, s -> {
                findDiskAfterAMove(s);
                s.until("A has dropped its copy", () -> stored(s.a).isEmpty());
                assertTrue(hasSetAside(s.a));
            });
        }
    }

    /** The put-back disks win a later term, and go past all that the found one has. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterAPutBackNoTermShowsThatAFoundDiskHasNothingMore(boolean hasALostMove) {
        play(s -> {
            List<Runnable> putBacks = s.nodes.stream().map(Machine::copyWithBundle).toList();
            s.commit();
            if (hasALostMove) {
                s.moveAndWait(s.a, s.b, s.d);
                s.run(2 * SECOND);
            }
            LogPosition last = s.last(s.a);
            Runnable findDisk = s.a.copyWithBundle();
            putBacks.forEach(Runnable::run);
            s.nodes.forEach(Machine::start);
            while (s.last(s.b).index() <= last.index() || s.last(s.b).term() <= last.term()) {
                s.commit();
                Machine leader = s.leader(List.of(s.a, s.b, s.c));
                leader.boot().pause(true);
                s.leader(s.allBut(leader));
                leader.boot().pause(false);
                s.run(SECOND);
            }
            Stream.of(DIRECTORY, 0)
                    .forEach(shard -> assertNotNull(new Salvager(s.world, s.operator, true, List.of()).recover(shard)));
            s.commit();
            s.a.kill();
            findDisk.run();
            s.a.start();
            s.within(5 * SECOND, "A has set its event aside", () -> hasSetAside(s.a));
        });
    }

    /** Without the wait, A stops before it has stored that the erasure is committed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void anErasedEventIsNotSetAside(int waitSeconds) {
        play(s -> {
            new Archivist(s.world, s.operator).setArchive();
            s.recover();
            List<Runnable> putBacks = s.nodes.stream().map(Machine::copyWithBundle).toList();
            Set<String> objects = Set.copyOf(Archiving.objects(s).keySet());
            s.commit(s.nodes, new Request.Append(s.key, Stage.TENANT, "kept", 0, s.newAppend().events()));
            new Removing(s).erase(Stage.STREAM);
            s.run(waitSeconds * SECOND);
            Runnable findDisk = s.a.copyWithBundle();
            putBacks.forEach(Runnable::run);
            Archiving.objects(s).keySet().retainAll(objects);
            s.nodes.forEach(Machine::start);
            s.commit();
            assertNotNull(new Salvager(s.world, s.operator, true, List.of()).recover(0));
            s.commit();
            findDisk.run();
            s.a.start();
            s.until("A has set its events aside", () -> !s.a.setAside.isEmpty());
            assertEquals(List.of("kept"),
                    s.a.setAside.stream().flatMap(entry -> entry.events().stream())
                            .filter(event -> event.tenant().equals(Stage.TENANT)).map(StoredEvent::stream).toList());
        });
    }

    @Test
    void aFormerReplicaStaysUntilItIsSetAside() {
        play(s -> {
            s.a.cannotSetAside = true;
            findDiskAfterAMove(s);
            crashBeforeSettingAside(s, s.a);
        });
    }

    @Test
    void aNodeThatSawTheMoveBeginInTheOldHistorySetsThemAside() {
        Stage.play(Shape.plain(9, 3, 1), s -> {
            Machine[] far = s.nodes.subList(3, 6).toArray(Machine[]::new);
            s.operator.move(DIRECTORY, Stage.ids(s.nodes.subList(6, 9).toArray(Machine[]::new)));
            s.recover();
            s.endChecks();
            s.endsDown();
            Runnable putBack = s.c.copyWithBundle();
            s.commit();
            s.operator.move(0, Stage.ids(far));
            s.until("A has seen the move begin", () -> s.replica(s.a).log().configuration().joint());
            s.isolate(s.a);
            Stream.concat(Stream.of(s.b), Stream.of(far)).forEach(Machine::wipe);
            putBack.run();
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            List<Boot> reached = s.allBut(s.a).stream().map(Machine::boot).toList();
            assertNotNull(new Salvager(s.world, s.operator).recover(0, reached, List.of(), _ -> {}, _ -> true));
            s.untilMoved(far);

            s.network.heal();
            s.until("A has dropped its copy", () -> stored(s.a).isEmpty());
            assertTrue(hasSetAside(s.a));
        });
    }

    @Test
    void anOrdinaryMoveFreesTheDisksAndSetsNothingAside() {
        play(s -> {
            findDiskAfterAMove(s);
            s.until("A has dropped its copy", () -> stored(s.a).isEmpty());
            s.d.kill();
            s.commit();
            s.moveAndWait(s.a, s.b, s.c);
            s.within(SECOND / 2, "E has dropped its copy", () -> stored(s.e).isEmpty());
            s.d.start();
            s.until("D has dropped its copy", () -> stored(s.d).isEmpty());
            assertTrue(s.allBut(s.a).stream().allMatch(node -> node.setAside.isEmpty()));
        });
    }

    @Test
    void theEventsOfALostTenantAreSetAsideOnceAndItsTokensAreLost() {
        play(s -> {
            String token = loseTenant(s);
            String key = createTenant(s);
            List<Machine> far = List.of(farSide(s));
            s.until("the events are set aside", () -> far.stream().allMatch(GivenUpEventsTest::hasSetAside));
            s.run(SECOND);
            s.d.kill();
            s.d.start();
            s.run(5 * SECOND);
            assertEquals(1, s.d.setAside.size(), "only that tenant's entry, and only once");
            assertEquals(1, s.read(s.d, null).head(), "the shard has lost nothing of another tenant's");

            s.operator.createTenant(LATE_TENANT + " (lost)", 1, _ -> {});
            s.run(5 * SECOND);
            Reply feed = s.ask(s.d, new Request.Feed(s.world.keys.adminKey(), null, null, 0, 0, 100, 0, Anchor.START));
            assertEquals(List.of(), assertInstanceOf(Reply.FeedPage.class, feed).gaps().stream()
                    .filter(gap -> gap.tenant().equals(LATE_TENANT + " (lost)")).toList(), "a live tenant's gaps");

            Function<String, Reply> read = given -> s.ask(s.d,
                    new Request.Read(key, LATE_TENANT, Stage.STREAM, 0, 1, false, given));
            Stage.assertRefused(read.apply(token), ErrorCode.LOST_IN_RESTORE);
            Stage.assertRefused(read.apply(token.substring(4)), ErrorCode.BAD_TOKEN);
            Stage.assertRefused(s.ask(s.d, s.newRead(token)), ErrorCode.BAD_TOKEN);
        });
    }

    @Test
    void aLostTenantsEventsArePurgedOnlyOnRequestAndNothingIsGoneBefore() {
        play(s -> {
            loseTenant(s);
            new Archivist(s.world, s.operator).setArchive();
            BooleanSupplier isStored = () -> Archiving.objects(s).values().stream()
                    .anyMatch(bytes -> new String(bytes, StandardCharsets.ISO_8859_1).contains("second"));
            Removing removing = new Removing(s);
            s.run(2 * SECOND);
            removing.erase("unused");
            assertNull(PurgeRecordsTest.purge(s, Purge.Drops.LOST_HISTORY, (_, _) -> {}));
            assertTrue(isStored.getAsBoolean(), "no removal can be meant for it yet");

            createTenant(s);
            Id128 hold = new Id128(1, 2);
            assertNull(removing.order(new Change.PlaceHold(LATE_TENANT, hold, "")));
            assertTrue(String.valueOf(PurgeRecordsTest.purge(s, Purge.Drops.LOST_HISTORY, (_, _) -> {}))
                    .contains("earlier tenant"));
            assertNull(removing.order(new Change.ReleaseHold(LATE_TENANT, hold)));
            assertTrue(String.valueOf(PurgeRecordsTest.purge(s, Purge.Drops.NOTHING, (_, _) -> {}))
                    .contains("--drop-lost-history"));
            assertTrue(isStored.getAsBoolean());

            assertNull(PurgeRecordsTest.purge(s, Purge.Drops.LOST_HISTORY, (_, _) -> {}));
            assertFalse(isStored.getAsBoolean());
            assertEquals(1, s.read(s.d, null).head(), "the shard has lost nothing of another tenant's");

            s.operator.createTenant(LATE_TENANT + " (lost)", 1, _ -> {});
            s.run(5 * SECOND);
            Reply feed = s.ask(s.d, new Request.Feed(s.world.keys.adminKey(), null, null, 0, 0, 100, 0, Anchor.START));
            assertEquals(List.of(), assertInstanceOf(Reply.FeedPage.class, feed).gaps().stream()
                    .filter(gap -> gap.tenant().equals(LATE_TENANT + " (lost)")).toList(), "a live tenant's gaps");
        });
    }

    @Test
    void aLostTenantsOwnHoldEndsOnlyByName() {
        play(s -> {
            Change hold = new Change.PlaceHold(LATE_TENANT, new Id128(1, 2), "");
            loseTenant(s, () -> {
                s.operator.order(hold);
                s.run(4 * SECOND);
            });
            new Archivist(s.world, s.operator).setArchive();
            createTenant(s);
            Removing removing = new Removing(s);
            assertNull(removing.order(new Change.PlaceHold(LATE_TENANT, new Id128(3, 4), "other")));
            assertNull(removing.order(new Change.ReleaseHold(LATE_TENANT, new Id128(3, 4))));
            assertNull(removing.order(new Change.DeleteTenant(LATE_TENANT)));
            s.run(5 * SECOND);

            assertTrue(String.valueOf(PurgeRecordsTest.purge(s, Purge.Drops.LOST_HISTORY, (_, _) -> {}))
                    .contains("earlier tenant"));
            assertNull(PurgeRecordsTest.purge(s, Purge.Drops.LOST_HISTORY_AND_ITS_HOLDS, (_, _) -> {}));
        });
    }

    @Test
    void aGuardedWriterDoesNotGoOnInATenantThatTookALostOnesName() {
        play(s -> {
            loseTenant(s);
            String key = createTenant(s);
            s.run(2 * SECOND);
            List<Machine> far = List.of(farSide(s));
            Reply.History now = assertInstanceOf(Reply.History.class, s.ask(s.d, new Request.History(key, 0)));
            assertEquals(Anchor.ORIGINAL, now.name(), "the shard itself has had no recovery");
            Request.Append third = new Request.Append(key, LATE_TENANT, Stage.STREAM, Request.Append.ANY_VERSION,
                    List.of(Event.json("third", "", "3")));
            Stage.assertRefused(
                    s.ask(s.leader(far), third.guarded(new Guard(now.last().guard(), Anchor.ORIGINAL, false))),
                    ErrorCode.LOST_IN_RESTORE);
            assertEquals(1,
                    s.commit(far, third.guarded(new Guard(now.last().guard(), now.directory(), false))).version());
        });
    }

    @Test
    void theCursorOfALostTenantIsLostInTheNextOfItsName() {
        readPastALostTenant(LATE_TENANT);
    }

    @Test
    void soIsOneOfAllTenants() {
        readPastALostTenant(null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFeedOfAllTenantsGoesOnFromBeforeTheLostOneAndLeavesItOut(boolean isTrimmed) {
        play(s -> {
            s.world.localRetentionBytes = 1;
            Function<Anchor, Reply> feed = seen -> s.ask(s.d,
                    new Request.Feed(s.world.keys.adminKey(), null, null, 0, seen.index(), 10, 0, seen));
            List<Reply.FeedPage> old = new ArrayList<>();
            loseTenant(s, () -> old.add(assertInstanceOf(Reply.FeedPage.class, feed.apply(Anchor.START))));
            long lost = old.getFirst().events().getLast().index();
            s.commit(farSide(s));
            if (isTrimmed) {
                new Archivist(s.world, s.operator).setArchive();
                s.within(60 * SECOND, "D has trimmed", () -> Archiving.trimmed(s.d) > lost);
            }
            s.run(5 * SECOND);

            assertEquals(lost - 1,
                    Stage.assertRefused(feed.apply(old.getFirst().anchorAt(lost)), ErrorCode.LOST_IN_RESTORE)
                            .version());
            Reply.FeedPage rest = assertInstanceOf(Reply.FeedPage.class, feed.apply(old.getFirst().anchorAt(lost - 1)));
            assertEquals(List.of(Stage.TENANT), rest.events().stream().map(StoredEvent::tenant).toList());
            assertInstanceOf(Reply.FeedPage.class, feed.apply(rest.anchorAt(rest.through())));
        });
    }

    private static void readPastALostTenant(String tenant) {
        play(s -> {
            Function<Anchor, Reply> feed = seen -> s.ask(s.d,
                    new Request.Feed(s.world.keys.adminKey(), tenant, null, 0, seen.index(), 10, 0, seen));
            Supplier<Anchor> end = () -> {
                Reply.FeedPage page = assertInstanceOf(Reply.FeedPage.class, feed.apply(Anchor.START));
                return page.anchorAt(page.through());
            };
            List<Anchor> old = new ArrayList<>();
            loseTenant(s, () -> old.add(end.get()));
            s.commit(List.of(farSide(s)), new Request.Append(createTenant(s), LATE_TENANT, Stage.STREAM, 0,
                    List.of(Event.json("other", "", "1"))));
            s.until("D has searched its logs", () -> hasSetAside(s.d));

            assertInstanceOf(Reply.FeedPage.class, feed.apply(end.get()));
            assertEquals(tenant == null ? old.getFirst().index() - 1 : 0,
                    Stage.assertRefused(feed.apply(old.getFirst()), ErrorCode.LOST_IN_RESTORE).version());
        });
    }

    @Test
    void aMoveDeletesNoLogBeforeItIsSearchedForLostTenants() {
        play(s -> {
            s.d.cannotSetAside = true;
            loseTenant(s);
            s.moveAndWait(s.a, s.b, s.c);
            crashBeforeSettingAside(s, s.d);
        });
    }

    @Test
    void noLogIsTrimmedBeforeItIsSearchedForLostTenants() {
        play(s -> {
            s.world.localRetentionBytes = 1;
            s.d.cannotSetAside = true;
            loseTenant(s);
            new Archivist(s.world, s.operator).setArchive();
            s.within(60 * SECOND, "E has trimmed", () -> Archiving.trimmed(s.e) > 0);
            crashBeforeSettingAside(s, s.d);
        });
    }

    @Test
    void aDiskFromBeforeItsShardGrewSetsThemAside() {
        play(s -> {
            s.moveAndWait(s.d);
            s.run(2 * SECOND);
            s.commit();
            s.run(2 * SECOND);
            Runnable findDisk = s.d.copyWithBundle();
            s.d.wipe();
            s.d.start();
            s.run(5 * SECOND);
            s.acceptLoss(0);
            s.moveAndWait(farSide(s));
            s.run(2 * SECOND);

            s.dam(Message.HistoryAnswer.class, s.d);
            findDisk.run();
            s.d.start();
            s.until("D has dropped its copy", () -> stored(s.d).stream().noneMatch(GivenUpEventsTest::hasASecondEvent));
            assertTrue(hasSetAside(s.d));
        });
    }

    private static void crashBeforeSettingAside(Stage s, Machine node) {
        s.never(10 * SECOND, "the copy goes with nothing set aside", () -> stored(node).isEmpty());
        node.cutPower();
        node.cannotSetAside = false;
        node.start();
        s.until("the copy is dropped", () -> stored(node).isEmpty());
        assertTrue(hasSetAside(node));
    }

    /** Recovers the shard without an event that A has, moves it to the far side, and starts A on its old disk. */
    private static void findDiskAfterAMove(Stage s) {
        Machine[] far = farSide(s);
        s.operator.move(DIRECTORY, Stage.ids(far));
        s.settle();
        s.c.kill();
        s.commit();
        s.run(2 * SECOND);
        Runnable findDisk = s.a.copyWithBundle();
        List.of(s.a, s.b).forEach(Machine::wipe);
        s.nodes.forEach(Machine::start);
        s.run(5 * SECOND);
        s.acceptLoss(0);
        assertEquals(2, s.commit().version());
        s.moveAndWait(far);

        findDisk.run();
        s.a.start();
        assertTrue(stored(s.a).stream().anyMatch(GivenUpEventsTest::hasASecondEvent), "the found disk has the event");
    }

    /** Recovers the directory without a tenant that has two events on the far side. Returns their token. */
    private static String loseTenant(Stage s) {
        return loseTenant(s, () -> {});
    }

    private static String loseTenant(Stage s, Runnable beforeTheLoss) {
        Machine[] far = farSide(s);
        s.moveAndWait(far);
        s.settle();
        s.run(2 * SECOND);
        Runnable recoverDirectory = leaveCBehind(s);
        String token = s.commit(List.of(far), new Request.Append(createTenant(s), LATE_TENANT, Stage.STREAM, 0,
                List.of(Event.json("first", "", "1"), Event.json("second", "", "2")))).token();
        s.run(2 * SECOND);
        beforeTheLoss.run();
        recoverDirectory.run();
        s.until("the creation is given up",
                () -> s.nodes.stream().allMatch(node -> copy(node).tenant(LATE_TENANT) == null));
        return token;
    }

    private static boolean hasSetAside(Machine node) {
        return node.setAside.stream().anyMatch(GivenUpEventsTest::hasASecondEvent);
    }

    /** Stops C. The result empties A and B, and recovers the directory from C's copy, as {@code --from} does. */
    private static Runnable leaveCBehind(Stage s) {
        LogPosition known = copy(s.c).position();
        s.c.kill();
        return () -> {
            for (Machine lost : List.of(s.a, s.b)) {
                lost.wipe();
                lost.giveUpDirectory(known, 0);
            }
            List.of(farSide(s)).forEach(node -> node.giveUpDirectory(known, 0));
            s.c.start();
            s.run(5 * SECOND);
            s.acceptLoss(DIRECTORY);
        };
    }

    private static String createTenant(Stage s) {
        List<String> key = new ArrayList<>();
        s.operator.createTenant(LATE_TENANT, 1, key::add);
        s.until("the tenant is created", () -> !key.isEmpty());
        return key.getFirst();
    }

    private static Machine[] farSide(Stage s) {
        return s.allBut(s.a, s.b, s.c).toArray(Machine[]::new);
    }

    private static Directory copy(Machine node) {
        return node.boot().engine().directory();
    }

    private static List<Entry> stored(Machine node) {
        return LongStream.iterate(1, index -> index + 1)
                .mapToObj(index -> assertDoesNotThrow(() -> node.boot().store().entry(0, index)))
                .takeWhile(Objects::nonNull).toList();
    }

    private static boolean hasASecondEvent(Entry entry) {
        return entry.body() instanceof EventBatch batch && batch.lastVersion() == 2;
    }
}
