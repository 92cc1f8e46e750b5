package dev.hawser.restore;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Retirements;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.FileDisk;
import dev.hawser.testkit.KnownBug;
import dev.hawser.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class RestoreTest {
    private final OldCluster old = new OldCluster();
    private final FaultyStore store = new FaultyStore(old.memory, old.random, _ -> {});

    private ArchivedDirectory directory() {
        return EraChoice.read(store, old.cluster, HistoryChoice.NONE);
    }

    private CutFinder finder(boolean readsVolumes) {
        return new CutFinder(directory(), Retirements.NONE, HistoryChoice.NONE, readsVolumes, _ -> {});
    }

    private String newestCertificate() {
        return new Catalog(store, 0).certificates(0).findFirst().orElseThrow().name();
    }

    private Restored restore(ArchivedDirectory archived, int nodes) {
        return old.restore(archived, HistoryChoice.NONE, nodes);
    }

    private static void assertRefused(String saying, Executable call) {
        String message = assertThrows(RestoreException.class, call).getMessage();
        assertTrue(message.contains(saying), message);
    }

    /** https://github.com/minio/minio/pull/16504: a listing ended early, as if it were complete. */
    @Test
    void shortPagesHideNothingAGapIsRefusedAndAProofExposesAHiddenEnd() {
        List<Base> bases = old.archive(0, null, 40);
        IntStream.range(0, 1100).forEach(i -> old.order(new Change.Remark("order " + i)));
        store.set(Fault.SHORT_LISTING, 1);
        assertTrue(directory().catalog().directory().size() > 1000);
        assertEquals(old.directory.position(), directory().directory().position());
        CutFinder finder = finder(true);
        Cut whole = finder.find(0);
        assertEquals(bases.getLast().end(), whole.end());
        assertNull(whole.damage());

        store.hide(old.volumeOf(bases.get(20))::equals);
        Cut beforeTheGap = finder.find(0);
        assertEquals(bases.get(19).end(), beforeTheGap.end());
        assertTrue(beforeTheGap.damage().contains(old.volumeOf(bases.get(20))), beforeTheGap.damage());

        store.hide(newestCertificate()::equals);
        Cut shortened = finder.find(0);
        assertNull(shortened.damage());
        assertTrue(finder.holds(shortened, bases.get(38).end()));
        assertFalse(finder.holds(shortened, bases.getLast().end()));
    }

    @Test
    void aQuickRestoreKeepsWhatFollowsOldDamage() {
        List<Base> bases = old.archive(0, null, 5);
        store.hide(old.volumeOf(bases.get(1))::equals);
        assertEquals(bases.getLast().end(), finder(false).find(0).end());
    }

    @Test
    void soDoesItIfTheDamageHidesWhereTheEraBegins() {
        old.archive(0, null, 2);
        List<Base> bases = old.archive(restore(directory(), 3), 0);
        store.hide(old.volumeOf(bases.getFirst())::equals);
        Cut cut = finder(false).find(0);
        assertEquals(bases.getLast().end(), cut.end());
        assertNull(cut.damage());
    }

    @Test
    void butNotOnTheWordOfKeysThatAreRetired() {
        Base kept = old.archive(0, null, 2).getLast();
        List<Base> bases = old.archive(restore(directory(), 3), 0);
        store.hide(old.volumeOf(bases.getFirst())::equals);
        Directory era = directory().directory();
        Retirements all = new Retirements(0, 0, era.topology().members().stream()
                .collect(Collectors.toMap(NodeEntry::id, node -> era.keyFloor(node.id()) + 1)), Map.of(), Map.of(), 0);
        assertEquals(kept.end(), new CutFinder(directory(), all, HistoryChoice.NONE, false, _ -> {}).find(0).end());
    }

    @Test
    void aStoreThatIsDownIsNotDamageAndOneThatStumblesCostsNothing() {
        List<Base> bases = old.archive(0, null, 30);
        CutFinder finder = finder(true);
        store.set(Fault.BAD_READ, 0.01).set(Fault.MISSING, 0.01);
        assertEquals(bases.getLast().end(), finder.find(0).end());
        assertTrue(store.count(Fault.BAD_READ) + store.count(Fault.MISSING) > 0);
        store.set(Fault.DOWN, 1);
        assertThrows(StoreException.class, () -> finder.find(0));
    }

    @Test
    void aChangedCertificateIsDamageUnlessASoundCopyIsBesideIt() {
        List<Base> bases = old.archive(0, null, 2);
        Cut.Certified newest = finder(true).find(0).certified();
        byte[] stored = old.memory.objects().get(newestCertificate());
        stored[stored.length - 5] ^= 1;
        Cut older = finder(true).find(0);
        assertEquals(bases.getFirst().end(), older.end());
        assertNotNull(older.damage());

        new Catalog(store, 0).put(newest.certificate(), old.random);
        assertEquals(bases.getLast().end(), finder(true).find(0).end());
        assertNull(finder(true).find(0).damage());
    }

    @Test
    void aGapInTheDirectoryIsDamageAndSoIsAShardThatIsAheadOfIt() {
        old.order(new Change.Remark("a"));
        old.order(new Change.Remark("b"));
        old.archive(0, null, 1);
        store.hide(name -> name.contains("/directory/0000000000000003"));
        assertEquals(2, directory().directory().version());
        assertTrue(directory().damage().contains("gap after version 2"));

        store.hide(name -> name.contains("/directory/0000000000000004"));
        assertNull(directory().damage());
        assertTrue(finder(true).find(0).damage().contains("needs version 4"));
    }

    @Test
    void aTenantThatWasDeletedAfterAGapInTheDirectoryStaysDeleted() {
        old.raiseLevel(Build.THIRD_LEVEL);
        old.raiseLevel(Build.FOURTH_LEVEL);
        old.order(new Change.SetArchive(ArchiveLocation.folder("/archive")));
        old.order(new Change.CreateTenant("gone", Id128.random(old.random), 1, 0));
        old.order(new Change.SetFrozen("gone", true));
        old.order(new Change.Remark("in the gap"));
        long gap = old.directory.version();
        old.order(new Change.DeleteTenant("gone"));
        assertTrue(directory().directory().rules().isDeleted("gone"));

        store.hide(name -> name.contains(folderOf(old.directory) + "/directory/%016x".formatted(gap)));
        ArchivedDirectory cut = directory();
        assertTrue(cut.damage().contains("gap after version " + (gap - 1)), cut.damage());
        Directory restored = restore(cut, 3).directory();
        KnownBug.shows("the tenant is back",
                () -> assertTrue(restored.rules().isDeleted("gone"), "the tenant is back"));
    }

    @Test
    void retiredKeysCannotOutgrowWhatKeysInForceHaveSigned() {
        Base shared = old.archive(0, null, 1).getLast();
        old.retireKeys();
        assertTrue(finder(true).find(0).signersRetired());

        old.keyEpoch = 2;
        Base honest = old.archive(0, shared, 1).getLast();
        old.keyEpoch = 1;
        old.archive(0, shared, 3);
        old.archive(0, honest, 1);
        Cut cut = finder(true).find(0);
        assertEquals(honest.end(), cut.end());
        assertNull(cut.damage());
        assertFalse(cut.signersRetired());
        assertEquals(2, cut.forks().stream().filter(note -> note.contains("signed by retired keys")).count());
    }

    @Test
    void anEraRetiresEveryOldKeyAndCanItselfBeRestored() {
        Base last = old.archive(0, null, 3).getLast();
        Directory first = restore(directory(), 5).directory();
        assertEquals(List.of(4, 5, 6, 7, 8), first.topology().members().stream().map(NodeEntry::id).toList());
        // The last is a node that the archive never heard of.
        IntStream.of(1, 3, 4, 9).forEach(node -> assertTrue(first.isRetired(node, KeyRank.of(0, 9))));
        assertEquals(5, first.voters(0, first.settledGeneration(0)).size());

        Directory second = restore(directory(), 1).directory();
        assertEquals(2, EraChoice.number(second.eras().term()));
        assertFalse(second.eras().passOverAnother());
        assertEquals(last.end().index(), second.eras().all().getLast().cut(0).index());
        assertNull(second.eras().loser(0, 1, last.end().index()));
        assertNotNull(second.eras().loser(0, first.eras().term(), last.end().index() + 1));
        assertNull(second.eras().loser(0, second.eras().term(), last.end().index() + 1));

        store.hide(name -> name.contains(folderOf(second) + "/certificates/"));
        assertTrue(finder(true).find(0).damage().contains("no longer proves that much"));
    }

    @Test
    void damageBelowAnEarlierRestoresCutEndsOnlyThatShardAndLosesTheTokensBetween() {
        List<Base> bases = old.archive(0, null, 3);
        Base sound = old.archive(1, null, 2).getLast();
        restore(directory(), 3);
        store.hide(old.volumeOf(bases.get(1))::equals);

        Restored second = restore(directory(), 3);
        assertEquals(List.of(bases.getFirst().end(), sound.end()), second.cuts().stream().map(Cut::end).toList());
        assertTrue(second.cuts().getFirst().damage().contains(old.volumeOf(bases.get(1))));
        assertFalse(second.cuts().getFirst().signersRetired());
        assertEquals(bases.getFirst().end().index(), second.directory().eras().loser(0, 1, 100).index());
    }

    @Test
    void whatARestoreCutOffIsNoSecondHistoryUntilTheOldClusterGoesOn() {
        List<Base> bases = old.archive(0, null, 3);
        store.hide(old.volumeOf(bases.getLast())::equals);
        restore(directory(), 3);
        assertEquals(bases.get(1).end(), finder(true).find(0).end());
        assertNull(finder(true).find(0).damage());

        old.archive(0, null, 1);
        assertRefused("two histories", this::directory);
    }

    @Test
    void anOrderThatTheOldClusterTookAfterARestoreIsASecondHistory() {
        restore(directory(), 3);
        old.order(new Change.Remark("as a revocation would be"));
        assertRefused("two histories", this::directory);
    }

    @Test
    void whatARunningClusterAddsDuringACheckIsNotDamage() {
        Base first = old.archive(0, null, 1).getLast();
        CutFinder finder = finder(true);
        old.order(new Change.Remark("after the directory was read"));
        old.archive(0, first, 2);
        assertEquals(first.end(), finder.find(0).end());
        assertNull(finder.find(0).damage());
    }

    private String folderOf(Directory directory) {
        return new Catalog(store, directory.eras().term()).name();
    }

    @Test
    void aDrillDoesNotPassForTheClusterThatWentOn() {
        Base atTheDrill = old.archive(0, null, 1).getLast();
        restore(directory(), 3);
        Base later = old.archive(0, atTheDrill, 1).getLast();
        assertRefused("two histories", this::directory);

        Restored real = restore(EraChoice.read(store, old.cluster, new HistoryChoice(0, List.of(), null)), 3);
        assertEquals(later.end(), real.cuts().getFirst().end());
        assertEquals(2, EraChoice.number(real.directory().eras().term()));
        assertTrue(real.directory().eras().passOverAnother());
        assertRefused("two histories", this::directory);
    }

    @Test
    void theOldClusterRefusesAnErasOrder() {
        Restored drill = restore(directory(), 3);
        EventBatch order = (EventBatch) drill.directoryLog().getLast().first().body();
        old.order(new Change.Remark("so that the order has the index that it was made for"));
        old.submit(order.unsequenced().events().getFirst().data());
        assertTrue(old.directory.audit().getLast().refusal().contains("only in the cluster that was restored"));
        assertEquals(3, old.directory.topology().members().size());
        assertEquals(1, old.directory.topology().authorities().size());
    }

    @Test
    void anEraKeepsTheOrderThatRemovedTheDirectorysMajorityAndTheGenerationsThatItOrdered() {
        old.order(new Change.AddNode(OldCluster.specs(4, 1).getFirst()));
        old.order(Change.RemoveNode.byForce(1), Change.RemoveNode.byForce(2), new Change.Remark("beside them"));
        int ordered = old.directory.orderedGeneration(0);
        assertTrue(ordered > 0);

        Directory restored = restore(directory(), 3).directory();
        assertEquals(List.of(5, 6, 7),
                restored.topology().placement(Shards.DIRECTORY).current().stream().sorted().toList());
        assertEquals(old.directory.audit(), restored.audit().subList(0, restored.audit().size() - 1));
        assertEquals(old.directory.voters(0, ordered), restored.voters(0, ordered));
        assertNotNull(restored.handoversTo(restored.settledGeneration(Shards.DIRECTORY)));
        assertEquals(restored.position(), directory().directory().position());
    }

    /** Both restores give out node 4. The drill's planting was first cut short, before the era's own record. */
    @Test
    void aSeedGoesOnInItsOwnFolderAndIsRefusedInADrills(@TempDir Path folder) throws IOException {
        old.archive(0, null, 2);
        ArchivedDirectory archived = directory();
        Seed drill = restore(archived, 1).seed(4);
        Seed real = restore(archived, 3).seed(4);
        Seed begun = new Seed(drill.archive(), drill.deltas().subList(0, 1), drill.replicas().subList(0, 2));
        for (Seed planted : List.of(begun, drill, drill)) {
            plant(planted, folder);
            String message = assertThrows(IOException.class, () -> plant(real, folder)).getMessage();
            assertTrue(message.contains("data folder " + folder) && message.contains("drill"), message);
        }
    }

    /** A node that refills a new disk from a directory base stores the older deltas after the newer. */
    @Test
    void aSeedKnowsItsOwnFolderWithTheRecordsInAnotherOrder(@TempDir Path folder) throws IOException {
        old.archive(0, null, 2);
        Seed seed = restore(directory(), 1).seed(4);
        assertTrue(seed.deltas().size() > 1);
        plant(new Seed(seed.archive(), seed.deltas().reversed(), seed.replicas()), folder);
        assertDoesNotThrow(() -> plant(seed, folder));
    }

    private void plant(Seed seed, Path folder) throws IOException {
        seed.plant(FileDisk.open(folder), old.cluster, 4, StoreSettings.forMemory(16 << 20));
    }

    @Test
    void aSeedThatWasChangedOnItsWayIsRefused() {
        old.archive(0, null, 1);
        byte[] seed = restore(directory(), 3).seed(4).encode();
        assertEquals(3, Seed.decode(old.cluster, seed).replicas().size());
        seed[seed.length / 2] ^= 1;
        assertThrows(MalformedException.class, () -> Seed.decode(old.cluster, seed));
    }
}
