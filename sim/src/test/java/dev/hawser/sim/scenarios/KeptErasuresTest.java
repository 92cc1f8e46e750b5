package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.STREAM;
import static dev.hawser.sim.scenarios.Stage.TENANT;
import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.Retirements;
import dev.hawser.api.StoredEvent;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.purge.ChosenLog;
import dev.hawser.archive.purge.LaterErasures;
import dev.hawser.archive.purge.UnkeptErasures;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.KeptRemoval;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.restore.ArchivedDirectory;
import dev.hawser.restore.Cut;
import dev.hawser.restore.CutFinder;
import dev.hawser.restore.EraChoice;
import dev.hawser.restore.HistoryChoice;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.world.Machine;
import dev.hawser.testkit.KnownBug;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery goes on from a copy that lacks an erasure or an expiry, which the archive has. */
class KeptErasuresTest {
    private static final String NAMED = "stream " + STREAM + " of " + TENANT;

    private static Salvager salvager(Stage s, boolean putBack) {
        return new Salvager(s.world, s.operator, putBack, List.of()).heeding(new Catalog(s.world.archive, 0));
    }

    private static void assertErased(Stage s, List<Machine> members) {
        s.run(10 * SECOND);
        members.forEach(node -> assertRefused(s.ask(node, s.newRead(null)), ErrorCode.ERASED));
        assertEquals(1,
                s.commit(members, new Request.Append(s.key, TENANT, "other", 0, s.newAppend().events())).version());
    }

    /** The copies have a hold, which was released before the erasure. */
    @ParameterizedTest
    @ValueSource(ints = {Build.FOURTH_LEVEL, Build.FIFTH_LEVEL})
    void aPutBackKeepsIt(int level) {
        Archiving.playKeeping(level, (s, archivist) -> {
            Removing r = new Removing(s);
            Id128 hold = new Id128(1, 1);
            assertNull(r.order(new Change.PlaceHold(TENANT, hold, "")));
            s.run(3 * SECOND);
            List<Runnable> putBacks = s.nodes.stream().map(Machine::copyWithBundle).toList();
            assertNull(r.order(new Change.ReleaseHold(TENANT, hold)));
            s.run(3 * SECOND);
            r.erase(STREAM);
            archivist.flushAll();
            s.endChecks();
            s.endsDown();
            putBacks.forEach(Runnable::run);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            assertNotNull(salvager(s, true).recover(Shards.DIRECTORY));
            s.run(3 * SECOND);
            assertNotNull(salvager(s, true).recover(0));
            assertErased(s, List.of(s.a, s.b, s.c));
        });
    }

    /** The erasure follows a put-back of older copies, so it is at an index that the newer copies have passed. */
    @Test
    void soDoesASecondPutBackOfLongerCopies() {
        Archiving.playArchived((s, archivist) -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            Removing r = new Removing(s);
            List<Machine> members = List.of(s.a, s.b, s.c);
            s.run(2 * SECOND);
            List<Runnable> older = members.stream().map(Machine::copyWithBundle).toList();
            Archiving.archive(s, archivist, 40);
            s.run(2 * SECOND);
            List<Runnable> newer = members.stream().map(Machine::copyWithBundle).toList();
            s.endChecks();
            s.endsDown();
            putBack(s, older);
            r.erase(STREAM);
            putBack(s, newer);
            assertErased(s, members);
        });
    }

    /** Each has a certificate and a volume of its own, and a distant store takes a tenth of a second for a call. */
    @Test
    void manyAreReadSideBySide() {
        Archiving.playArchived((s, _) -> {
            Removing r = new Removing(s);
            long commit = s.committed(s.a);
            IntStream.range(0, 4).forEach(stream -> r.erase("s" + stream));
            ObjectStore sound = s.world.archive.faultless();
            CountDownLatch together = new CountDownLatch(4);
            ObjectStore store = (ObjectStore) Proxy.newProxyInstance(getClass().getClassLoader(),
                    new Class<?>[]{ObjectStore.class}, (_, method, arguments) -> {
                        if (method.getName().equals("get") && arguments[0].toString().contains("/certificates/")) {
                            together.countDown();
                            assertTrue(together.await(60, TimeUnit.SECONDS));
                        }
                        return method.invoke(sound, arguments);
                    });
            assertEquals(List.of("s0", "s1", "s2", "s3"),
                    search(s, store, 32)
                            .after(log(RecoveryRecord.NONE, commit)).removals().stream()
                            .map(kept -> kept.removal().name()).toList());
        });
    }

    /** Copies the members' disks, and returns what puts them back. */
    private static Runnable copy(Stage s) {
        s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
        s.recover();
        s.run(2 * SECOND);
        List<Runnable> copies = Stream.of(s.a, s.b, s.c).map(Machine::copyWithBundle).toList();
        return () -> {
            s.endChecks();
            s.endsDown();
            copies.forEach(Runnable::run);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
        };
    }

    /** Erases the stream, and returns the names of what that added to the store. */
    private static List<String> erase(Stage s, Removing r) {
        Set<String> before = Set.copyOf(Archiving.objects(s).keySet());
        r.erase(STREAM);
        s.run(2 * SECOND);
        return Archiving.objects(s).keySet().stream().filter(name -> !before.contains(name)).toList();
    }

    private static void lose(Stage s, List<String> names, String pattern) {
        assertTrue(Archiving.objects(s).keySet().removeAll(
                names.stream().filter(Pattern.compile(pattern).asPredicate()).collect(Collectors.toSet())));
    }

    private static void assertDoubt(Stage s, String expected) {
        String doubt = salvager(s, true).doubt(0);
        assertTrue(expected.isEmpty() ? doubt.isEmpty() : doubt.contains(expected), "the doubt is '" + doubt + "'");
    }

    /** The copies go on by {@code --without-archive} until they are longer than the archive, which then returns. */
    private static void outgrow(Stage s, Runnable putBack) {
        s.world.archive.set(FaultyStore.Fault.DOWN, 1);
        putBack.run();
        s.nodes.forEach(node -> s.operator.goOnWithoutArchive(node.boot()));
        IntStream.range(0, 20).forEach(_ -> s.commit(List.of(s.a, s.b, s.c), s.newAppend()));
        s.world.archive.heal();
        s.run(5 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/certificates/", "/certificates/|/base-"})
    void oneWhoseCertificatesAreLostIsADoubt(String lost) {
        Archiving.playArchived((s, _) -> {
            Removing r = new Removing(s);
            Runnable putBack = copy(s);
            List<String> added = erase(s, r);
            putBack.run();
            assertDoubt(s, "");
            lose(s, added, lost);
            assertDoubt(s, NAMED);
        });
    }

    @Test
    void soIsOneWithNoCertificateSinceAndNothingOfItsOwnVolume() {
        Archiving.playArchived((s, archivist) -> {
            Removing r = new Removing(s);
            Runnable putBack = copy(s);
            List<String> added = erase(s, r);
            Set<String> before = Set.copyOf(Archiving.objects(s).keySet());
            s.commit(List.of(s.a, s.b, s.c), new Request.Append(s.key, TENANT, "other", 0, s.newAppend().events()));
            archivist.flushAll();
            putBack.run();
            lose(s, Archiving.objects(s).keySet().stream().filter(name -> !before.contains(name)).toList(),
                    "/certificates/");
            lose(s, added, "/certificates/|^shards/");
            assertDoubt(s, "cannot be read");
        });
    }

    @Test
    void oneThatCannotBeReadIsADoubtAndHidesNoOther() {
        Archiving.playArchived((s, _) -> {
            Removing r = new Removing(s);
            long commit = s.committed(s.a);
            List<String> added = erase(s, r);
            r.erase("sound");
            s.endChecks();
            s.endsDown();
            lose(s, added, Archiving.VOLUME + "$");
            LaterErasures.Found found = search(s, s.world.archive.faultless(), 1)
                    .after(log(RecoveryRecord.NONE, commit));
            assertEquals(List.of("sound"), found.removals().stream().map(kept -> kept.removal().name()).toList());
            assertTrue(found.damage().contains("the archive has no"), found.damage());
        });
    }

    /** The store and the disks are then those of a cluster that never had it. */
    @Test
    void oneOfWhichTheStoreHasLostEverythingIsMissed() {
        Archiving.playArchived((s, _) -> {
            Removing r = new Removing(s);
            Runnable putBack = copy(s);
            List<String> added = erase(s, r);
            putBack.run();
            lose(s, added, "/certificates/|^shards/");
            KnownBug.shows("the doubt is ''", () -> assertDoubt(s, NAMED));
        });
    }

    @Test
    void oneThatTheCopiesHaveOutgrownIsADoubtUntilItIsMadeAgain() {
        Archiving.playArchived((s, archivist) -> {
            Removing r = new Removing(s);
            Runnable putBack = copy(s);
            r.erase(STREAM);
            outgrow(s, putBack);
            assertDoubt(s, NAMED);
            r.erase(STREAM);
            assertDoubt(s, "");
        });
    }

    @Test
    void soIsOneWhoseCertificateIsDamagedOnceTheCopiesHaveCertifiedPastIt() {
        Archiving.playArchived((s, archivist) -> {
            Removing r = new Removing(s);
            Runnable putBack = copy(s);
            erase(s, r).stream().filter(name -> name.contains("/certificates/"))
                    .forEach(name -> Keepers.flipABit(s, name));
            long end = s.committed(s.a);
            s.world.localRetentionBytes = 1;
            outgrow(s, putBack);
            s.within(60 * SECOND, "they trim past it",
                    () -> Stream.of(s.a, s.b, s.c).allMatch(member -> Archiving.trimmed(member) > end));
            assertDoubt(s, NAMED);
        });
    }

    @Test
    void oneThatOnlyRetiredKeysHaveCertifiedIsADoubt() {
        Archiving.playArchived((s, _) -> {
            long commit = s.committed(s.a);
            new Removing(s).erase(STREAM);
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            s.rotate(s.a, s.b, s.c);
            LaterErasures later = search(s, s.world.archive.faultless(), 1);
            assertEquals(List.of(), later.after(log(RecoveryRecord.NONE, commit)).removals());
            assertTrue(new UnkeptErasures(later, log(RecoveryRecord.NONE, commit), new UnkeptErasures.Copy() {
                @Override
                public boolean has(LogPosition entry) {
                    return entry.index() <= commit;
                }

                @Override
                public boolean hides(Removal erasure) {
                    return false;
                }
            }).find().contains(NAMED));
        });
    }

    private static ChosenLog log(RecoveryRecord history, long end) {
        return new ChosenLog(history, end, end, end);
    }

    private static LaterErasures search(Stage s, ObjectStore store, int atOnce) {
        Directory directory = s.d.boot().engine().directory();
        return new LaterErasures(new ShardObjects(store, directory.cluster(), 0),
                new StoreGate(new Catalog(store, 0), directory, new Proofs(directory), _ -> {}), directory.eras(),
                atOnce);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void lostBasesDoNotPassForADroppedHistorys(int lost) {
        Archiving.playArchived((s, archivist) -> {
            Removing r = new Removing(s);
            s.endChecks();
            s.endsDown();
            RecoveryRecord history = salvager(s, true).recover(0);
            s.run(5 * SECOND);
            r.erase("first");
            assertNull(PurgeRecordsTest.purge(s, (_, _) -> {}));
            long commit = s.committed(s.leader(Archiving.members(s)));
            r.erase("second");
            r.erase(STREAM);
            LaterErasures later = search(s, s.world.archive.faultless(), 1);
            later.gate().certificates(0).map(each -> later.objects().baseName(each.statement().base())).distinct()
                    .limit(lost).toList().forEach(Archiving.objects(s)::remove);
            assertTrue(later.after(log(history, commit)).damage().contains("has lost or changed"));
        });
    }

    @Test
    void aDamagedNewestCertificateIsADoubtAlsoForALongerCopy() {
        Archiving.playArchived((s, _) -> {
            s.endChecks();
            s.endsDown();
            String newest = new Catalog(s.world.archive.faultless(), 0).certificates(0).findFirst().orElseThrow()
                    .name();
            Keepers.flipABit(s, newest);
            assertDoubt(s, newest);
        });
    }

    /** The first recovery's founders are given no list, as if they had lost it before they made the erasure. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextRecoveryKeepsItUnlessTheShardHasServed(boolean hasServed) {
        Archiving.playArchived((s, _) -> {
            Removing r = new Removing(s);
            Runnable putBack = copy(s);
            r.erase(STREAM);
            putBack.run();
            assertNotNull(new Salvager(s.world, s.operator, true, List.of()).recover(0));
            s.run(5 * SECOND);
            String token = hasServed ? s.commit().token() : null;
            assertDoubt(s, "");
            assertNotNull(salvager(s, true).recover(0));
            if (hasServed) {
                assertEquals(22, s.read(s.a, token).events().size());
            } else {
                assertErased(s, List.of(s.a, s.b, s.c));
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesARestore(boolean hasServed) {
        Archiving.playArchived((s, archivist) -> {
            Removing r = new Removing(s);
            Runnable putBack = copy(s);
            r.erase(STREAM);
            putBack.run();
            Catalog catalog = new Catalog(s.world.archive, 0);
            recoverUnaware(s);
            if (hasServed) {
                s.commit();
            }
            archivist.flushAll();
            CutFinder finder = new CutFinder(EraChoice.read(s.world.archive, s.world.cluster(), HistoryChoice.NONE),
                    Retirements.NONE, HistoryChoice.NONE, true, _ -> {});
            assertEquals(hasServed ? List.of() : List.of(STREAM), finder.erasuresPast(finder.find(0), List.of(catalog))
                    .kept().stream().map(kept -> kept.removal().name()).toList());
        });
    }

    /** Records the recovery in the archive, but as if it had not heard of those before it. */
    private static RecoveryRecord recoverUnaware(Stage s) {
        Salvager unaware = new Salvager(s.world, s.operator, true, List.of());
        RecoveryRecord record = unaware.recover(0, unaware.inReach(), List.of(),
                signed -> new Catalog(s.world.archive, 0).put(signed, s.world.dice), _ -> true);
        assertNotNull(record);
        s.run(5 * SECOND);
        return record;
    }

    @Test
    void oneOfAnUnrelatedRecoveryIsOnlyADoubtOnceTheShardHasServed() {
        Archiving.playArchived((s, _) -> {
            Removing r = new Removing(s);
            Runnable putBack = copy(s);
            List<Runnable> again = Stream.of(s.a, s.b, s.c).map(Machine::copyWithBundle).toList();
            putBack.run();
            recoverUnaware(s);
            r.erase(STREAM);
            again.forEach(Runnable::run);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            recoverUnaware(s);
            s.commit();
            assertDoubt(s, NAMED);
        });
    }

    @Test
    void aRestoreOfABranchThatWasGivenUpTakesNoExpiryOfTheOther() {
        Archiving.playArchived((s, archivist) -> {
            Removing r = new Removing(s);
            Runnable putBack = copy(s);
            Archiving.archive(s, archivist, 5);
            putBack.run();
            recoverUnaware(s);
            expire(s, archivist, r);
            ArchivedDirectory archived = EraChoice.read(s.world.archive, s.world.cluster(), HistoryChoice.NONE);
            CutFinder finder = Pattern.compile("[0-9a-f]{16}").matcher(AbandonedArchiveTest.cut(s).forks().getFirst())
                    .results().map(name -> new CutFinder(archived, Retirements.NONE,
                            new HistoryChoice(null, List.of(name.group()), null), true, _ -> {}))
                    .filter(each -> each.find(0).certified().base().history().equals(RecoveryRecord.NONE)).findFirst()
                    .orElseThrow(() -> new AssertionError(AbandonedArchiveTest.cut(s).forks()));
            Cut cut = finder.find(0);
            assertEquals(List.of(), finder.erasuresPast(cut, List.of(new Catalog(s.world.archive, 0))).kept());
        });
    }

    @Test
    void butARestoreOfTheLiveBranchTakesItsOwn() {
        Archiving.playArchived((s, archivist) -> {
            Removing r = new Removing(s);
            Runnable putBack = copy(s);
            Archiving.archive(s, archivist, 5);
            putBack.run();
            recoverUnaware(s);
            Archiving.archive(s, archivist, 5);
            Cut cut = AbandonedArchiveTest.cut(s);
            assertFalse(cut.forks().isEmpty());
            expire(s, archivist, r);
            CutFinder finder = new CutFinder(EraChoice.read(s.world.archive, s.world.cluster(), HistoryChoice.NONE),
                    Retirements.NONE, HistoryChoice.NONE, true, _ -> {});
            assertEquals(List.of(cut.end()), finder.erasuresPast(cut, List.of(new Catalog(s.world.archive, 0))).kept()
                    .stream().map(KeptRemoval::last).toList());
        });
    }

    /** Lets all of the stream expire, with some events that come after any copies, and then clears the retention. */
    private static void expire(Stage s, Archivist archivist, Removing r) {
        IntStream.range(0, 10).forEach(_ -> s.commit());
        assertNull(r.order(new Change.SetRetention(TENANT, "", 1)));
        s.until("all has expired", () -> s.read(s.a, null).events().isEmpty());
        assertNull(r.order(new Change.ClearRetention(TENANT, "")));
        archivist.flushAll();
    }

    @Test
    void anExpiryIsKeptAndCoversNoLaterEvent() {
        Archiving.playArchived((s, archivist) -> {
            Removing r = new Removing(s);
            Runnable putBack = copy(s);
            expire(s, archivist, r);
            putBack.run();
            assertNotNull(salvager(s, true).recover(0));
            s.run(10 * SECOND);
            Reply.Appended next = s.commit();
            assertEquals(List.of(next.version()),
                    s.read(s.a, next.token()).events().stream().map(StoredEvent::version).toList());
        });
    }

    /** No disk that is left has it, and no object. */
    @Test
    void anExpiryThatWasNotArchivedIsLost() {
        Archiving.playArchived((s, _) -> {
            Removing r = new Removing(s);
            Runnable putBack = copy(s);
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            assertNull(r.order(new Change.SetRetention(TENANT, "", 1)));
            s.until("all has expired", () -> s.read(s.a, null).events().isEmpty());
            assertNull(r.order(new Change.ClearRetention(TENANT, "")));
            putBack.run();
            s.world.archive.heal();
            assertNotNull(salvager(s, true).recover(0));
            s.run(10 * SECOND);
            KnownBug.shows("they return", () -> assertTrue(s.read(s.a, null).events().isEmpty(), "they return"));
        });
    }

    /** The copies have other events at the indexes that expired, and the archive is longer still. */
    @Test
    void norAnyThatTheCopiesHaveTakenSince() {
        Archiving.playArchived((s, archivist) -> {
            Removing r = new Removing(s);
            Runnable putBack = copy(s);
            IntStream.range(0, 30).forEach(_ -> s.commit());
            expire(s, archivist, r);
            outgrow(s, putBack);
            assertNotNull(salvager(s, true).recover(0));
            s.run(10 * SECOND);
            assertEquals(20, s.read(s.a, null).events().stream().filter(event -> event.version() > 21).count());
        });
    }

    private static void putBack(Stage s, List<Runnable> copies) {
        copies.forEach(Runnable::run);
        s.nodes.forEach(Machine::start);
        s.run(5 * SECOND);
        Catalog catalog = new Catalog(s.world.archive, 0);
        Salvager salvager = salvager(s, true);
        assertNotNull(salvager.recover(0, salvager.inReach(), salvager.archived(catalog, 0),
                record -> catalog.put(record, s.world.dice), _ -> true));
        s.run(5 * SECOND);
    }

    @Test
    void nobodyIsServedMeanwhileAlsoByAMemberThatMissedTheRecovery() {
        Archiving.playArchived((s, _) -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            Removing r = new Removing(s);
            String token = s.commit().token();
            s.run(2 * SECOND);
            s.c.kill();
            r.erase(STREAM);
            s.endChecks();
            s.endsDown();
            List.of(s.a, s.b).forEach(Machine::wipe);
            List.of(s.b, s.c).forEach(Machine::start);
            s.run(5 * SECOND);
            Stage.Dam approvals = s.dam(Message.Approval.class, s.a, s.b, s.c);
            assertNotNull(salvager(s, false).recover(0));
            s.run(5 * SECOND);
            s.a.start();
            s.run(10 * SECOND);
            for (Machine member : List.of(s.a, s.b, s.c)) {
                assertRefused(s.ask(member, s.newRead(token)), ErrorCode.UNAVAILABLE);
                assertRefused(s.ask(member, s.newAppend()), ErrorCode.UNAVAILABLE, ErrorCode.MISROUTED);
            }
            approvals.remove();
            assertErased(s, List.of(s.a, s.b, s.c));
        });
    }
}
