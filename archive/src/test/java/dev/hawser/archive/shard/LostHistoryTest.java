package dev.hawser.archive.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.volume.Volume;
import dev.hawser.directory.topology.Era;
import dev.hawser.protocol.archive.ObjectId;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a purge does with objects that its chain of bases does not name. */
class LostHistoryTest {
    private final RemovingShard removing = new RemovingShard();

    @Test
    void aLostHistoryWithoutItsCertificateStopsThePurgeBeforeAnyChange() {
        assertGoesOnlyOnRequest(addLostVolume(true));
    }

    @Test
    void afterARestoreSoDoObjectsWithoutABase() {
        Set<String> lost = addLostVolume(false);
        removing.shard.term = 1L << Era.TERM_BITS;
        assertGoesOnlyOnRequest(lost);

        Set<String> abandoned = addLostVolume(false);
        RemovingShard.Result result = removing.purge();
        assertFalse(result.hasOtherHistory(), "nothing has been given up since the last purge");
        assertNull(result.damage());
        assertTrue(Collections.disjoint(abandoned, removing.stored.keySet()));
    }

    /** A leader may die before or after it has uploaded the chain. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butAnUploadOfWhatTheLogHasIsNoLostHistory(boolean hasChain) {
        SampleShard shard = removing.shard;
        shard.term = 1L << Era.TERM_BITS;
        Volume volume = shard.volume(true, 1, () -> shard.anyEvents(3));
        shard.archive(volume);
        List<String> abandoned = IntStream.rangeClosed(hasChain ? 0 : 1, shard.base.layout().owners().size())
                .mapToObj(number -> {
                    String name = shard.objects.name(new ObjectId(7, number));
                    removing.stored.put(name,
                            removing.stored.get(shard.objects.name(new ObjectId(shard.base.attempt(), number))));
                    return name;
                }).toList();
        removing.erase(0, "s3");

        assertFalse(removing.purge().hasOtherHistory());
        assertTrue(Collections.disjoint(abandoned, removing.stored.keySet()));
    }

    private void assertGoesOnlyOnRequest(Set<String> lost) {
        removing.erase(0, "s3");
        Function<Boolean, RemovingShard.Result> purge = removing.prepare(_ -> {});
        Set<String> before = Set.copyOf(removing.stored.keySet());
        assertTrue(purge.apply(false).hasOtherHistory());
        assertEquals(before, removing.stored.keySet());

        assertNull(purge.apply(true).damage());
        assertTrue(Collections.disjoint(lost, removing.stored.keySet()));
        removing.assertPurged();
    }

    /** Returns the names of its objects. */
    private Set<String> addLostVolume(boolean withBase) {
        RemovingShard other = new RemovingShard();
        Set<String> shared = Set.copyOf(other.stored.keySet());
        other.shard.random.nextLong();
        other.shard.archive(other.shard.volume(true, 1, () -> other.shard.anyEvents(3)));
        Set<String> names = new HashSet<>(other.stored.keySet());
        names.removeIf(name -> shared.contains(name) || (!withBase && name.contains("base-")));
        names.forEach(name -> removing.stored.put(name, other.stored.get(name)));
        return names;
    }
}
