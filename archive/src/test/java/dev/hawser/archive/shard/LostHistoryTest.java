package dev.hawser.archive.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.topology.Era;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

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
        assertFalse(removing.purge().hasOtherHistory(), "nothing has been given up since the last purge");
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
