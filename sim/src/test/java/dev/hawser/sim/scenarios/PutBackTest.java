package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.directory.records.Change;
import dev.hawser.engine.NodeReport;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.restore.ForkException;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Machine;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every data folder is put back from a copy, and the archive has more. */
class PutBackTest {
    /** Copies the disks now. The result puts them back, with or without the bundles, and starts the nodes. */
    private static Runnable copy(Stage s, boolean withBundles) {
        s.run(2 * SECOND);
        List<Runnable> copies = s.nodes.stream().<Runnable>map(node -> {
            SimulatedDisk disk = node.disk.copy();
            return withBundles ? node.copyWithBundle() : () -> node.restoreKnownCopy(disk);
        }).toList();
        return () -> {
            s.endChecks();
            copies.forEach(Runnable::run);
            s.nodes.forEach(Machine::start);
        };
    }

    private static void assertWaits(Stage s, int shard) {
        s.never(20 * SECOND, "it goes on", () -> s.network.running().stream().anyMatch(boot -> boot.leads(shard)));
    }

    private static boolean hasAlarm(Stage s) {
        return s.nodes.stream().flatMap(node -> node.boot().alarms().stream())
                .anyMatch(alarm -> alarm.contains("a running shard lacks"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShardThatLacksFlushedEventsWaits(boolean storeIsUp) {
        Archiving.playArchived((s, archivist) -> {
            Runnable putBack = copy(s, storeIsUp);
            Archiving.archive(s, archivist, 20);
            s.world.archive.set(FaultyStore.Fault.DOWN, storeIsUp ? 0 : 1);
            putBack.run();
            goOnWithoutArchive(s);
            assertWaits(s, 0);
            s.endsDown();
        });
    }

    private static void goOnWithoutArchive(Stage s) {
        s.nodes.forEach(node -> s.operator.goOnWithoutArchive(node.boot()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void wholeBundlesWaitForAStoreThatIsSilentOrEmpty(boolean isEmpty) {
        Archiving.playArchived((s, archivist) -> {
            Runnable putBack = copy(s, true);
            Archiving.archive(s, archivist, 20);
            s.world.archive.set(FaultyStore.Fault.DOWN, isEmpty ? 0 : 1).hide(_ -> isEmpty);
            putBack.run();
            assertWaits(s, 0);
            s.nodes.forEach(node -> s.operator.vouch(node.boot()));
            assertWaits(s, 0);
            assertTrue(s.report(s.a).replicas().stream().allMatch(NodeReport.ReplicaReport::awaitsArchive));
            s.b.kill();
            s.run(2 * SECOND);
            assertTrue(s.report(s.a).replicas().getLast().trouble().contains("waits for the archive's store"));
            s.b.start();
            s.world.archive.heal();
            s.until("the store shows the loss", () -> Archiving.members(s).stream()
                    .allMatch(node -> s.report(node).replicas().getLast().outdated()));
            goOnWithoutArchive(s);
            assertWaits(s, 0);
            s.endsDown();
        });
    }

    @Test
    void soDoesOneWhoseAuthorityHasBeenRetiredSince() {
        Archiving.playArchived((s, archivist) -> {
            Runnable putBack = copy(s, true);
            // Otherwise the old keys may certify the rotation's own entries.
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            ForgedObjectsTest.retireAuthority(s);
            s.world.archive.heal();
            Archiving.archive(s, archivist, 20);
            putBack.run();
            assertWaits(s, 0);
            assertTrue(Archiving.members(s).stream().allMatch(node -> s.report(node).replicas().getLast().outdated()));
            s.endsDown();
        });
    }

    @Test
    void soDoesOneThatWasRecoveredUnderAnAuthorityWhichHasRetired() {
        Archiving.playArchived((s, archivist) -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            List<Machine> members = Archiving.members(s);
            s.c.kill();
            Archiving.archive(s, archivist, 5);
            s.run(3 * SECOND);
            List<Runnable> givenUp = members.stream().map(Machine::copyWithBundle).toList();
            s.endChecks();
            List.of(s.a, s.b).forEach(Machine::wipe);
            members.forEach(Machine::start);
            s.run(5 * SECOND);
            RecoveryRecord record = s.acceptLoss(0);
            Archiving.archive(s, archivist, 1);
            s.operator.rotateAuthority();
            s.run(10 * SECOND);
            Archiving.archive(s, archivist, 1);
            assertEquals(1, s.d.boot().engine().directory().authorityFloor());
            assertEquals(List.of(record),
                    new Salvager(s.world, s.operator).archived(new Catalog(s.world.archive, 0), 0));
            givenUp.forEach(Runnable::run);
            members.forEach(Machine::start);
            assertWaits(s, 0);
            s.endsDown();
        });
    }

    @Test
    void neitherJunkNorALostCertificateHidesTheLaterOnes() {
        Archiving.playArchived((s, archivist) -> {
            Runnable putBack = copy(s, true);
            Archiving.archive(s, archivist, 5);
            String next = new Catalog(s.world.archive, 0).certificates(0).findFirst().orElseThrow().name();
            Archiving.archive(s, archivist, 5);
            Archiving.objects(s).remove(next);
            IntStream.range(0, 40).forEach(copy -> Archiving.objects(s).put(next + "-" + copy, new byte[0]));
            putBack.run();
            assertWaits(s, 0);
            s.endsDown();
        });
    }

    @Test
    void soDoesOneWhoseKeysHaveBeenRotatedSince() {
        Archiving.playArchived((s, archivist) -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            List<Runnable> putBacks = Archiving.members(s).stream().map(Machine::copyWithBundle).toList();
            Archiving.archive(s, archivist, 20);
            s.rotate(s.a, s.b, s.c);
            archivist.flushAll();
            s.endChecks();
            putBacks.forEach(Runnable::run);
            s.nodes.forEach(Machine::start);
            assertWaits(s, 0);
            assertTrue(Stage.assertRefused(s.ask(s.a, s.newAppend()), ErrorCode.UNAVAILABLE).message()
                    .contains("cannot go on from this node's copy"));
            s.endsDown();
        });
    }

    @Test
    void soDoesADirectoryThatLacksARevocation() {
        Archiving.playArchived((s, archivist) -> {
            Runnable putBack = copy(s, true);
            s.operator.revokeCredential(s.key);
            s.settle();
            archivist.flushAll();
            putBack.run();
            assertWaits(s, Shards.DIRECTORY);
            s.endsDown();
        });
    }

    @Test
    void aShardApartFromTheDirectoryServesNoKeyThatTheArchiveRevokes() {
        Archiving.playArchived((s, archivist) -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            archivist.flushAll();
            Runnable putBack = copy(s, true);
            s.operator.revokeCredential(s.key);
            s.settle();
            archivist.flushAll();
            putBack.run();
            s.run(10 * SECOND);
            Archiving.members(s).forEach(node -> assertTrue(Stage
                    .assertRefused(s.ask(node, s.newAppend()), ErrorCode.UNAVAILABLE).message()
                    .contains("has orders")));
            assertWaits(s, 0);
            s.endsDown();
        });
    }

    @Test
    void itWaitsForNoOtherEntryOfADirectoryThatStaysDown() {
        Archiving.playArchived((s, _) -> {
            List<Machine> directory = List.of(s.d, s.e, s.nodes.get(5));
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            List<Machine> members = Archiving.members(s);
            members.forEach(Machine::cutPower);
            s.operator.order(new Change.Remark("of no concern"));
            s.run(10 * SECOND);
            directory.forEach(Machine::cutPower);
            members.forEach(Machine::start);
            s.within(10 * SECOND, "it goes on", () -> s.anyLeads(s.a, s.b, s.c));
            assertEquals(22, s.commit(members, s.newAppend()).version());
            directory.forEach(Machine::start);
        });
    }

    /** See {@code journal/bugs/old-place-and-old-era-pass-for-current.md}. */
    @Test
    void wholeBundlesFromBeforeThereWasAnArchiveWait() {
        Stage.play(1, Archiving.THREE_OF_SIX, s -> {
            Runnable putBack = copy(s, true);
            Archivist archivist = new Archivist(s.world, s.operator);
            archivist.setArchive();
            s.recover();
            Archiving.archive(s, archivist, 5);
            putBack.run();
            KnownBug.shows("it goes on", () -> assertWaits(s, 0));
            s.endsDown();
        });
    }

    /** Orders a move to a copy of the store, and returns as soon as that copy has a certificate of its own. */
    private static void moveAndCertify(Stage s) {
        MemoryStore next = new MemoryStore();
        next.objects().putAll(Archiving.objects(s));
        ArchiveLocation place = ArchiveLocation.folder("/next");
        s.world.otherArchives.put(place, next);
        s.commit();
        s.endChecks();
        Boot leader = s.leader(Archiving.members(s)).boot();
        long certified = new Catalog(next, 0).certificates(0).count();
        s.operator.order(new Change.SetArchive(place));
        s.until("the leader hears of it", () -> place.equals(leader.engine().directory().archive()));
        var _ = leader.engine().archiveFlush(0);
        s.until("the new place has a certificate", () -> new Catalog(next, 0).certificates(0).count() > certified);
    }

    @Test
    void wholeBundlesFromBeforeAMoveWaitThoughAllNodesWereLostInItsFirstSecond() {
        Archiving.playArchived((s, _) -> {
            Runnable putBack = copy(s, true);
            moveAndCertify(s);
            putBack.run();
            assertWaits(s, 0);
            s.endsDown();
        });
    }

    /** The same proof covers this. */
    @Test
    void andThoughTheOldPlaceWasDownUntilTheyWereLost() {
        Archiving.playArchived((s, _) -> {
            Runnable putBack = copy(s, true);
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            moveAndCertify(s);
            putBack.run();
            s.world.archive.heal();
            KnownBug.shows("it goes on", () -> assertWaits(s, 0));
            s.endsDown();
        });
    }

    /** No proof covers this one: the directory holds only the last of the old places. */
    @Test
    void andThoughItWasDownUntilASecondMove() {
        Archiving.playArchived((s, _) -> {
            Runnable putBack = copy(s, true);
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            moveAndCertify(s);
            ArchiveLocation last = ArchiveLocation.folder("/last");
            MemoryStore third = new MemoryStore();
            third.objects().putAll(Archiving.objects(s));
            s.world.otherArchives.put(last, third);
            s.operator.order(new Change.SetArchive(last));
            s.run(5 * SECOND);
            s.world.archive.heal();
            s.run(70 * SECOND);
            putBack.run();
            KnownBug.shows("it goes on", () -> assertWaits(s, 0));
            s.endsDown();
        });
    }

    @Test
    void aKnownCopyTakesNoAnswerFromAPeerThatHasOnlyTheOperatorsWord() {
        Archiving.playArchived((s, archivist) -> {
            Machine leader = s.leader(Archiving.members(s));
            s.settle();
            long last = s.last(leader).index();
            s.isolate(leader);
            s.world.call(leader.boot(), s.newAppend(), _ -> {});
            s.run(50 * MILLI);
            s.assume(s.last(leader).index() > last);
            s.nodes.forEach(Machine::kill);
            s.network.heal();
            leader.restoreKnownCopy(leader.disk.copy());
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            s.nodes.forEach(Machine::start);
            s.allBut(leader).forEach(node -> s.operator.goOnWithoutArchive(node.boot()));
            s.never(30 * SECOND, "the copy leads", () -> s.replica(leader).leads());
            s.endsDown();
        });
    }

    @Test
    void aFoundDiskSetsAsideWhatTheStoreHasLostWithItsCertificates() {
        Archiving.playArchived((s, archivist) -> {
            Set<String> earlier = Set.copyOf(Archiving.objects(s).keySet());
            s.commit();
            s.run(2 * SECOND);
            s.endChecks();
            s.endsDown();
            s.c.kill();
            s.commit();
            s.run(2 * SECOND);
            s.a.kill();
            Runnable findDisk = s.a.copyWithBundle();
            List.of(s.a, s.b).forEach(Machine::wipe);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            s.acceptLoss(0);
            s.commit();
            archivist.flushAll();
            Archiving.objects(s).keySet()
                    .removeIf(name -> !earlier.contains(name) && name.matches("shards/0/.*|.*/certificates/0/.*"));
            findDisk.run();
            s.a.start();
            s.until("it has set something aside", () -> !s.a.setAside.isEmpty());
            assertEquals(2, s.a.setAside.size());
        });
    }

    /** A purge with {@code --drop-lost-history} leaves its certificates. */
    @Test
    void aDroppedHistoryKeepsNoFormerMemberFromGoing() {
        Archiving.playArchived((s, archivist) -> {
            Runnable putBack = copy(s, true);
            Set<String> copied = Set.copyOf(Archiving.objects(s).keySet());
            for (int term = 0; term < 6; term++) {
                Archiving.restart(s, List.of(s.leader(Archiving.members(s))));
            }
            Archiving.archive(s, archivist, 100);
            s.moveAndWait(s.a, s.b, s.d);
            Archiving.archive(s, archivist, 1);
            putBack.run();
            s.endsDown();
            Archiving.objects(s).keySet().removeIf(name -> !copied.contains(name) && name.startsWith("shards/0/"));
            s.run(5 * SECOND);
            s.world.history.acceptLoss(Shards.DIRECTORY, s.a.boot().engine().directory().version());
            Catalog catalog = new Catalog(s.world.archive, 0);
            for (int shard : List.of(Shards.DIRECTORY, 0)) {
                Salvager salvager = new Salvager(s.world, s.operator, true, List.of());
                assertNotNull(salvager.recover(shard, salvager.inReach(), List.of(),
                        record -> catalog.put(record, s.world.dice), _ -> true));
                s.run(5 * SECOND);
            }
            s.world.history.follow(s.a.boot().engine().directory());
            s.commit(s.a, s.b, s.c);
            s.operator.move(0, Stage.ids(s.a, s.b, s.d));
            s.until("C has left", () -> s.replica(s.c) == null);
            var _ = s.leader(List.of(s.a, s.b, s.d)).boot().engine().archiveFlush(0);
            s.until("C deletes its copy", () -> s.report(s.c).formerReplicas().isEmpty());
        });
    }

    @Test
    void norDoesOneThatIsLostTogetherWithItsBase() {
        Archiving.playArchived((s, archivist) -> {
            Runnable putBack = copy(s, true);
            Set<String> copied = Set.copyOf(Archiving.objects(s).keySet());
            Archiving.archive(s, archivist, 5);
            Set<String> lost = Archiving.objects(s).keySet().stream()
                    .filter(name -> !copied.contains(name) && name.matches("shards/0/.*|.*/certificates/0/.*"))
                    .collect(Collectors.toSet());
            Archiving.archive(s, archivist, 5);
            Archiving.objects(s).keySet().removeAll(lost);
            putBack.run();
            assertWaits(s, 0);
            s.endsDown();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostObjectOfTheDirectoryHidesNoLaterOne(boolean afterARecovery) {
        Archiving.playArchived((s, archivist) -> {
            if (afterARecovery) {
                s.endChecks();
                assertNotNull(new Salvager(s.world, s.operator, true, List.of()).recover(Shards.DIRECTORY));
                s.run(5 * SECOND);
            }
            Runnable putBack = copy(s, true);
            long copied = s.a.boot().engine().directory().version();
            s.operator.order(new Change.Remark("lost"));
            s.settle();
            archivist.flushAll();
            s.operator.revokeCredential(s.key);
            s.settle();
            archivist.flushAll();
            List<Catalog.Part> later = new Catalog(s.world.archive, 0).directoryAfter(copied).toList();
            assertTrue(later.size() > 1);
            Archiving.objects(s).remove(later.getFirst().item().name());
            putBack.run();
            assertWaits(s, Shards.DIRECTORY);
            s.endsDown();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreNoticesVolumesWhoseCertificatesAreAllMissing(boolean basesToo) {
        Archiving.playArchived((s, archivist) -> {
            Archiving.archive(s, archivist, 5);
            ShardObjects objects = new ShardObjects(s.world.archive, s.world.cluster(), 0);
            s.world.archive
                    .hide(name -> name.contains("/certificates/0/") || (basesToo && objects.parseBase(name) != null));
            String damage = String.valueOf(AbandonedArchiveTest.cut(s).damage());
            assertTrue(damage.contains("no certificate"), damage);
        });
    }

    @Test
    void oneThatAnOperatorLetsGoOnRaisesAnAlarmOnceTheStoreIsBack() {
        Archiving.playArchived((s, archivist) -> {
            Runnable putBack = copy(s, true);
            Archiving.archive(s, archivist, 20);
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            putBack.run();
            assertWaits(s, 0);
            goOnWithoutArchive(s);
            s.commit();
            s.world.archive.heal();
            s.until("an alarm says so", () -> hasAlarm(s));
            s.run(20 * SECOND);
            assertThrows(ForkException.class, () -> AbandonedArchiveTest.cut(s));
            s.endsDown();
        });
    }

    @Test
    void aClusterThatBeginsAgainAddsNothingToTheArchivesCatalog() {
        Archiving.playArchived((s, _) -> {
            s.endChecks();
            s.endsDown();
            s.nodes.forEach(Machine::restoreFirstBoot);
            Set<String> before = Set.copyOf(Archiving.objects(s).keySet());
            s.world.history.acceptLoss(Shards.DIRECTORY, 0);
            s.world.history.acceptLoss(0, 0);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            s.world.history.follow(s.a.boot().engine().directory());
            s.operator.raiseLevel();
            s.until("the level is raised", s.operator::isIdle);
            new Archivist(s.world, s.operator).setArchive();
            s.until("it has the archive", () -> s.a.boot().archive() != null);
            s.run(10 * SECOND);
            assertEquals(List.of(), Archiving.objects(s).keySet().stream()
                    .filter(name -> name.startsWith("eras/") && !before.contains(name)).toList());
            assertWaits(s, 0);
        });
    }

    @Test
    void theLongestLogGoesOnByItsPeersAnswers() {
        Archiving.playArchived((s, _) -> {
            Machine leader = s.leader(Archiving.members(s));
            s.settle();
            long last = s.last(leader).index();
            s.isolate(leader);
            s.world.call(leader.boot(), s.newAppend(), _ -> {});
            s.run(50 * MILLI);
            s.assume(s.last(leader).index() > last);
            s.nodes.forEach(Machine::kill);
            s.network.heal();
            leader.ownStore = new MemoryStore();
            s.nodes.forEach(Machine::start);
            s.within(30 * SECOND, "it leads", () -> s.replica(leader).takesProposals());
            s.endsDown();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPowerCutWithOneOldDiskNeedsNoOperator(boolean storeIsUp) {
        Archiving.playArchived((s, archivist) -> {
            SimulatedDisk old = s.a.disk.copy();
            Archiving.archive(s, archivist, 20);
            s.nodes.forEach(Machine::cutPower);
            s.a.restoreKnownCopy(old);
            s.world.archive.set(FaultyStore.Fault.DOWN, storeIsUp ? 0 : 1);
            s.nodes.forEach(Machine::start);
            if (!storeIsUp) {
                assertWaits(s, 0);
                s.world.archive.heal();
            }
            assertEquals(42, s.commit().version());
            s.never(15 * SECOND, "an alarm", () -> hasAlarm(s));
        });
    }
}
