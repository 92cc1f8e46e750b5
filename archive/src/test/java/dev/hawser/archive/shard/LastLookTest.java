package dev.hawser.archive.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.purge.LastLook;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.Volume;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.testkit.KnownBug;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge says that events are gone only if it can account for all that the store has. */
class LastLookTest {
    private final RemovingShard removing = new RemovingShard();
    private final SampleShard shard = removing.shard;

    @Test
    void whatItDoesNotKnowIsNamedAndStays() {
        removing.removeOfEachScope();
        for (String name : List.of("shards/3/notes.txt", "purged/3/copies/of-an-object")) {
            removing.stored.put(name, new byte[1]);
            assertTrue(assertThrows(StoreException.class, removing::purge).getMessage().contains(name));
            assertNotNull(removing.stored.remove(name));
        }
        removing.assertPurged();
    }

    /** As when a folder has been copied to a bucket. */
    @Test
    void aHalfWrittenUploadGoesFromAnyStore() {
        removing.removeOfEachScope();
        List<String> names = List.of("shards/3/.a.partial", "purged/3/0000000000000007-1/.b.partial");
        names.forEach(name -> removing.stored.put(name, new byte[1]));
        removing.purge();
        assertTrue(names.stream().noneMatch(removing.stored::containsKey));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlierEditionInPlaceOfALostOneIsPurgedAgain(boolean losesManifest) {
        removing.erase(1, "s5");
        removing.purge();
        Map<String, byte[]> backup = new HashMap<>(removing.stored);
        backup.keySet().retainAll(removing.editions());
        removing.erase(1, "s6");
        removing.purge();

        removing.editions().stream()
                .filter(name -> backup.keySet().stream()
                        .anyMatch(old -> old.startsWith(name.replaceFirst("\\w+$", ""))))
                .forEach(removing.stored::remove);
        removing.stored.putAll(backup);
        removing.stored.keySet().removeIf(name -> losesManifest && name.contains("manifest"));
        assertNotEquals(Set.of(), removing.leftOver());
        removing.purge();
        removing.assertPurged();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListingThatLacksAnObjectIsNotBelieved(boolean bothAreShort) {
        removing.erase(0, "s3");
        Predicate<String> unlisted = name -> name.matches(bothAreShort ? "shards/3/\\w+-1" : "shards/3/\\.a.partial");
        removing.stored.put("shards/3/.a.partial", new byte[1]);
        FaultyStore store = new FaultyStore(shard.memory, shard.random, _ -> {});
        store.unlist(unlisted.and(_ -> bothAreShort));
        Shredder shortOfNames = new Shredder() {
            @Override
            public Page page(String folder, List<String> from) {
                Page page = shard.memory.page(folder, from);
                return new Page(page.copies().stream().filter(copy -> !unlisted.test(copy.name())).toList(),
                        page.next());
            }

            @Override
            public void delete(Copy copy) {
                shard.memory.delete(copy);
            }
        };
        assertThrows(StoreException.class, () -> removing.prepare(store, shortOfNames).apply(false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostBaseStopsOnlyThePurgeOfWhatReachesBackToIt(boolean reachesBack) {
        String lost = shard.objects.baseName(shard.base.previous());
        Set<String> older = Set.copyOf(removing.stored.keySet());
        shard.archive(shard.volume(true, 1, () -> shard.events(SampleShard.tenant(0), "late", 1, new byte[9])));
        removing.erase(0, reachesBack ? "s3" : "late");
        byte[] base = removing.stored.remove(lost);

        RemovingShard.Result result = removing.prepare(_ -> {}).apply(true);
        assertEquals(reachesBack, result.damage() != null);
        assertEquals(reachesBack, !removing.leftOver().isEmpty());
        assertNotEquals(0, result.rewritten());
        removing.stored.put(lost, base);
        assertTrue(older.stream().filter(name -> name.contains("base-")).allMatch(removing.stored::containsKey));
        removing.assertTheRestReads(shard.log());
        removing.audit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostChainNamesWhatMustBeGivenUpAndKeepsNoOtherVolumeFromBeingPurged(boolean hasTheErasure) {
        shard.archive(shard.volume(true, 1, () -> shard.events(SampleShard.tenant(0), "late", 1, new byte[9])));
        long withEvent = shard.base.attempt();
        removing.erase(0, "late");
        removing.erase(1, "s5");
        removing.stored.remove(shard.objects.name(new ObjectId(hasTheErasure ? shard.base.attempt() : withEvent, 0)));

        RemovingShard.Result result = removing.purge();
        assertNotEquals(0, result.rewritten());
        if (!hasTheErasure) {
            String bodies = shard.objects.name(new ObjectId(withEvent, 1));
            assertTrue(String.valueOf(result.damage()).contains(bodies), result.damage());
            removing.stored.remove(bodies);
            result = removing.purge();
        }
        assertNull(result.damage());
        assertEquals(List.of(), List.copyOf(removing.leftOver()));
    }

    /** Then its heads are known to be gone, and the index has its volume and those before it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostBaseStopsNothingIfAPurgeHadBeenOverIt(boolean wasPurged) {
        String lost = shard.objects.baseName(shard.base.previous());
        shard.archive(shard.volume(true, 1, () -> shard.events(SampleShard.tenant(0), "late", 1, new byte[9])));
        removing.erase(0, "late");
        if (wasPurged) {
            removing.purge();
        }
        byte[] base = removing.stored.remove(lost);
        assertNull(removing.purge().damage());

        removing.removeOfEachScope();
        assertEquals(wasPurged, removing.purge().damage() == null);
        assertEquals(wasPurged, removing.leftOver().isEmpty());
        removing.assertTheRestReads(shard.log());
        removing.stored.put(lost, base);
        removing.purge();
        removing.assertPurged();
    }

    @Test
    void eachObjectThatIsPutBackIsFoundAndTheNextPurgeDeletesIt() {
        removing.erase(1, "s5");
        Map<String, byte[]> backup = new TreeMap<>(removing.stored);
        removing.purge();
        backup.putAll(removing.stored);
        removing.removeOfEachScope();
        removing.purge();
        assertNull(objection());
        backup.keySet().removeIf(name -> removing.stored.containsKey(name) || name.contains("manifest"));
        assertTrue(backup.keySet().stream().anyMatch(name -> name.startsWith("purged/")), "an earlier edition");

        backup.forEach((name, bytes) -> {
            removing.stored.put(name, bytes);
            assertTrue(String.valueOf(objection()).contains(name), name);
            removing.purge();
            assertNull(objection());
        });
        removing.assertPurged();
    }

    @Test
    void eachLateObjectOfAnAbandonedUploadIsFound() {
        Set<String> before = Set.copyOf(removing.stored.keySet());
        Volume volume = shard.volume(true, 1, () -> shard.events(SampleShard.tenant(0), "late", 1, new byte[9]));
        shard.archive(volume);
        Map<String, byte[]> late = new TreeMap<>();
        removing.stored.forEach((name, bytes) -> {
            if (!before.contains(name) && !name.contains("base-")) {
                late.put(name.replaceFirst("\\w{16}", "0".repeat(16)), bytes);
            }
        });
        assertTrue(late.size() >= 4, "the chain, the bodies, the index and the heads");
        removing.erase(0, "late");
        removing.purge();

        late.forEach((name, bytes) -> {
            removing.stored.put(name, bytes);
            assertTrue(String.valueOf(objection()).contains(name), name);
            removing.stored.remove(name);
        });
    }

    /** It goes on past the sweep, in the terms from before the recovery or the restore. */
    @Test
    void soIsAVolumeOfAnotherHistory() {
        shard.term = 2;
        removing.erase(0, "s3");
        removing.purge();
        shard.term = 1;
        shard.volume(true, 1, () -> shard.events(SampleShard.tenant(0), "s3", 1, new byte[9])).upload(shard.objects, 7);
        assertNotNull(objection());
    }

    @Test
    void laterVolumesAndAnUploadUnderWayAreAccountedFor() {
        removing.removeOfEachScope();
        removing.purge();
        shard.archive(shard.volume(true, 1, () -> shard.events(SampleShard.tenant(0), "new", 1, new byte[9])));
        shard.volume(true, 1, () -> shard.events(SampleShard.tenant(0), "new", 1, new byte[9])).upload(shard.objects,
                7);
        assertNotNull(removing.stored.remove(shard.objects.name(new ObjectId(7, 0))));
        assertNull(objection());
    }

    @Test
    void nothingIsGoneWithoutTheManifestOrTheStore() {
        removing.removeOfEachScope();
        removing.purge();
        shard.store.set(FaultyStore.Fault.DOWN, 1);
        assertNotNull(objection());
        shard.store.heal();
        removing.stored.keySet().removeIf(name -> name.contains("manifest"));
        assertNotNull(objection());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anObjectThatIsLostHoldsNothingUntilItComesBack(boolean withItsChain) {
        Base large = shard.base;
        Map<String, byte[]> lost = new TreeMap<>();
        for (int number = withItsChain ? 0 : 1; number <= large.layout().owners().size(); number++) {
            String name = shard.objects.name(new ObjectId(large.attempt(), number));
            lost.put(name, removing.stored.remove(name));
        }
        removing.removeOfEachScope();
        assertNull(removing.purge().damage());
        assertEquals(Set.of(), removing.leftOver());
        removing.erase(0, "unused");
        removing.purge();
        assertNull(objection());

        removing.stored.putAll(lost);
        assertNotNull(objection());
        removing.purge();
        assertNull(objection());
        removing.assertPurged();
    }

    /** It is hidden from nodes as by a delete marker, and only a purge may list versions. */
    @Test
    void anOldVersionThatABucketKeepsIsNotCalledGone() {
        removing.erase(1, "s5");
        Map<String, byte[]> backup = new HashMap<>(removing.stored);
        removing.purge();
        backup.keySet().removeAll(removing.stored.keySet());
        removing.stored.putAll(backup);
        assertNotEquals(Set.of(), removing.leftOver());
        ShardObjects ofNodes = new ShardObjects(
                new FaultyStore(shard.memory, shard.random, _ -> {}).hide(backup::containsKey),
                shard.objects.cluster(), shard.objects.shard());
        KnownBug.shows("it is called gone",
                () -> assertNotNull(LastLook.objection(ofNodes, removing.gone), "it is called gone"));
        removing.purge();
        removing.assertPurged();
    }

    private String objection() {
        return LastLook.objection(shard.objects, removing.gone);
    }

    @Test
    void anOriginalThatComesBackMeanwhileFailsIt() {
        removing.erase(1, "s5");
        Map<String, byte[]> copy = new HashMap<>(removing.stored);
        removing.purge();
        removing.erase(2, "s1");
        assertThrows(StoreException.class, () -> removing.prepare(change -> {
            if (change.startsWith("put purged/3/begun")) {
                copy.forEach(removing.stored::putIfAbsent);
            }
        }).apply(false));
    }
}
