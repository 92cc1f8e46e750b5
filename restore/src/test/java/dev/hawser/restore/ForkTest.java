package dev.hawser.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.KeyRank;
import dev.hawser.api.Retirements;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.catalog.DirectoryTree;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.directory.records.Change;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.ids.LogPosition;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive with two histories of a shard, or of the directory. */
class ForkTest {
    private final OldCluster old = new OldCluster();
    private final FaultyStore store = new FaultyStore(old.memory, old.random, _ -> {});

    private static String name(LogPosition end) {
        return end.hash().toString().substring(0, 16);
    }

    private static HistoryChoice naming(String... names) {
        return new HistoryChoice(null, List.of(names), null);
    }

    private ArchivedDirectory directory(HistoryChoice choice) {
        return EraChoice.read(store, old.cluster, choice);
    }

    private Cut cut(HistoryChoice choice, boolean readsVolumes) {
        return new CutFinder(directory(choice), Retirements.NONE, choice, readsVolumes, _ -> {}).find(0);
    }

    private static void assertNames(LogPosition one, LogPosition other, Executable call) {
        String message = assertThrows(ForkException.class, call).getMessage();
        assertTrue(message.contains(name(one)) && message.contains(name(other)), message);
    }

    private LogPosition orders(int count) {
        IntStream.range(0, count).forEach(i -> old.order(new Change.Remark("order " + i)));
        return old.directory.position();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShardsForkIsRefusedUntilABranchIsNamed(boolean readsVolumes) {
        Base shared = old.archive(0, null, 2).getLast();
        LogPosition givenUp = old.archive(0, shared, 5).getLast().end();
        LogPosition kept = old.archive(0, shared, 2).getLast().end();

        assertNames(givenUp, kept, () -> cut(HistoryChoice.NONE, readsVolumes));
        assertNames(givenUp, kept, () -> cut(naming(name(givenUp), name(kept)), readsVolumes));
        assertEquals(givenUp, cut(naming(name(givenUp), HistoryChoice.NEWEST), readsVolumes).end());
        Cut cut = cut(naming(HistoryChoice.NEWEST), readsVolumes);
        assertEquals(kept, cut.end());
        assertNull(cut.damage());
    }

    @Test
    void aBranchOfAtomicAppendsIsDatedByThem() {
        Base shared = old.archive(0, null, 1).getLast();
        old.archive(0, shared, 2);
        old.streams = List.of("s", "t");
        LogPosition kept = old.archive(0, shared, 1).getLast().end();

        assertEquals(kept, cut(naming(HistoryChoice.NEWEST), false).end());
    }

    @Test
    void theRunningClusterSaysWhichBranchIsItsOwn() {
        Base shared = old.archive(0, null, 1).getLast();
        long version = old.directory.version();
        LogPosition directory = orders(1);
        LogPosition own = old.archive(0, shared, 3).getLast().end();
        old.putBack(version);
        old.archive(0, shared, 1);
        orders(3);
        HistoryChoice choice = new HistoryChoice(null, List.of(),
                new HistoryChoice.Live(directory, Map.of(0, own.index())));
        assertEquals(directory, directory(choice).directory().position());
        assertEquals(own, cut(choice, true).end());
    }

    @Test
    void damageOnTheChosenBranchNeverLeadsOntoTheOther() {
        Base shared = old.archive(0, null, 1).getLast();
        old.archive(0, shared, 4);
        List<Base> kept = old.archive(0, shared, 3);
        store.hide(old.volumeOf(kept.getFirst())::equals);
        Cut cut = cut(naming(HistoryChoice.NEWEST), true);
        assertEquals(shared.end(), cut.end());
        assertNotNull(cut.damage());
    }

    @Test
    void aBranchThatHasLostItsLastBaseIsNotTakenForTheNewest() {
        Base shared = old.archive(0, null, 1).getLast();
        Base givenUp = old.archive(0, shared, 2).getLast();
        LogPosition kept = old.archive(0, shared, 1).getLast().end();
        store.hide(new ShardObjects(store, old.cluster, 0).baseName(givenUp.digest())::equals);
        assertNames(givenUp.end(), kept, () -> cut(naming(HistoryChoice.NEWEST), true));
        assertEquals(kept, cut(naming(name(kept)), true).end());
    }

    @Test
    void aBranchWithNothingDatedSinceTheForkIsNotTakenForTheOlder() {
        Base shared = old.archive(0, null, 1).getLast();
        LogPosition givenUp = old.archive(0, shared, 2).getLast().end();
        old.elect();
        old.quiet = true;
        LogPosition kept = old.archive(0, shared, 1).getLast().end();
        assertNames(givenUp, kept, () -> cut(naming(HistoryChoice.NEWEST), true));

        long version = old.directory.version();
        LogPosition ordered = orders(2);
        old.putBack(version);
        old.elect();
        assertNames(ordered, old.directory.position(), () -> directory(naming(HistoryChoice.NEWEST)));
    }

    @Test
    void whatMembersOfAnotherHistoryOfTheDirectorySignedIsNotDamage() {
        Base shared = old.archive(0, null, 1).getLast();
        long version = old.directory.version();
        old.order(new Change.Place(0, 0, List.of(3, 2, 1)));
        old.generation = 1;
        old.archive(0, shared, 3);
        old.putBack(version);
        old.generation = 0;
        orders(1);
        LogPosition kept = old.archive(0, shared, 1).getLast().end();
        Cut cut = cut(naming(HistoryChoice.NEWEST), true);
        assertEquals(kept, cut.end());
        assertNull(cut.damage());
    }

    /** A recovery's command waits for that reading, and a distant store takes a fifth of a second for each call. */
    @Test
    void theDirectorysObjectsAreFetchedTogether() {
        LogPosition last = orders(200);
        AtomicInteger calls = new AtomicInteger();
        ObjectStore counted = (ObjectStore) Proxy.newProxyInstance(getClass().getClassLoader(),
                new Class<?>[]{ObjectStore.class}, (_, method, arguments) -> {
                    calls.incrementAndGet();
                    return method.invoke(old.memory, arguments);
                });
        DirectoryTree tree = new DirectoryTree(new Catalog(counted, 0), old.directory.genesis(), (_, _) -> true);
        assertEquals(last, tree.branches().getFirst().directory().position());
        assertTrue(calls.get() < 20, calls + " calls");
    }

    @Test
    void aLostCertificateMakesNoFork() {
        List<Base> bases = old.archive(0, null, 5);
        store.hide(new Catalog(store, 0).certificates(0).toList().get(2).name()::equals);
        assertEquals(bases.getLast().end(), cut(HistoryChoice.NONE, false).end());
    }

    @Test
    void noNumberOfVolumesByRetiredKeysHidesThoseByKeysInForce() {
        Base shared = old.archive(0, null, 1).getLast();
        old.retireKeys();
        old.keyEpoch = 2;
        LogPosition honest = old.archive(0, shared, 1).getLast().end();
        old.keyEpoch = 1;
        old.archive(0, shared, 260);
        assertEquals(honest, cut(HistoryChoice.NONE, false).end());
    }

    @Test
    void theNewestBranchIsNotTakenUnnamedIfRetiredKeysSignedIt() {
        Base shared = old.archive(0, null, 1).getLast();
        LogPosition honest = old.archive(0, shared, 1).getLast().end();
        old.retireKeys();
        LogPosition stolen = old.archive(0, shared, 2).getLast().end();
        assertNames(honest, stolen, () -> cut(naming(HistoryChoice.NEWEST), true));
        assertTrue(cut(naming(name(honest)), true).signersRetired());
    }

    /** Past 256 versions the longer branch is also in a pack, which covers the other's objects by name. */
    @ParameterizedTest
    @ValueSource(ints = {5, 300})
    void aForkOfTheDirectoryIsRefusedUntilABranchIsNamed(int ordersGivenUp) {
        long shared = orders(1).index();
        LogPosition givenUp = orders(ordersGivenUp);
        old.putBack(shared);
        LogPosition kept = orders(2);

        assertNames(givenUp, kept, () -> directory(HistoryChoice.NONE));
        assertEquals(givenUp, directory(naming(name(givenUp))).directory().position());
        ArchivedDirectory newest = directory(naming(HistoryChoice.NEWEST));
        assertEquals(kept, newest.directory().position());
        assertNull(newest.damage());

        LogPosition era = old.restore(newest, HistoryChoice.NONE, 3).directory().position();
        assertEquals(era, directory(HistoryChoice.NONE).directory().position());
    }

    @Test
    void aCopyFromBeforeARotationIsNotTheNewestDirectory() {
        long shared = old.directory.version();
        old.retireKeys();
        LogPosition real = old.directory.position();
        old.putBack(shared);
        LogPosition copy = orders(4);
        assertNames(real, copy, () -> directory(naming(HistoryChoice.NEWEST)));

        Retirements known = new Retirements(real.index(), 0, Map.of(1, KeyRank.of(0, 2)), Map.of(), Map.of(), 0);
        assertTrue(directory(naming(name(copy))).signersRetired(known));
        assertFalse(directory(naming(name(real))).signersRetired(known));
    }

    @Test
    void aBranchOfTheDirectoryThatHasLostItsStartIsDamage() {
        long shared = old.directory.version();
        orders(5);
        old.putBack(shared);
        Set<String> before = Set.copyOf(old.memory.objects().keySet());
        orders(1);
        List<String> start = old.memory.objects().keySet().stream().filter(name -> !before.contains(name)).toList();
        orders(1);
        store.hide(start::contains);
        assertTrue(directory(HistoryChoice.NONE).damage().contains("earlier versions are missing"));
    }

    @Test
    void twoErasOfOneNumberAreAFork() {
        ArchivedDirectory archived = directory(HistoryChoice.NONE);
        Set<String> before = Set.copyOf(old.memory.objects().keySet());
        LogPosition one = old.restore(archived, HistoryChoice.NONE, 3).directory().position();
        Set<String> first = Set.copyOf(old.memory.objects().keySet());
        store.hide(name -> first.contains(name) && !before.contains(name));
        LogPosition other = old.restore(archived, HistoryChoice.NONE, 3).directory().position();
        store.hide(_ -> false);
        assertNames(one, other, () -> directory(new HistoryChoice(1, List.of(), null)));
    }
}
