package dev.hawser.stores;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The contract holds even if every page of a listing ends early. */
class FaultyStoreTest extends StoreContract {
    private final MemoryStore memory = new MemoryStore();
    private final AtomicLong slept = new AtomicLong();
    private final FaultyStore store = new FaultyStore(memory, new SplittableRandom(1), slept::addAndGet);

    @Override
    protected ObjectStore store() {
        return store.set(Fault.SHORT_LISTING, 1);
    }

    private FaultyStore only(Fault fault) {
        store.heal();
        return store.set(fault, 1);
    }

    @Test
    void eachFaultDoesWhatItSays() {
        Content content = Content.of(bytes(100));
        fails(Kind.UNAVAILABLE, () -> only(Fault.DOWN).put("down", content));
        fails(Kind.FULL, () -> only(Fault.FULL).put("full", content));
        only(Fault.LOST_WRITE).put("lost", content);
        fails(Kind.UNAVAILABLE, () -> only(Fault.LOST_REPLY).put("kept", content));
        only(Fault.BAD_WRITE).put("bad", content);
        assertEquals(List.of("bad", "kept"), List.copyOf(memory.objects().keySet()));
        assertFalse(Arrays.equals(bytes(100), memory.objects().get("bad")));

        fails(Kind.MISSING, () -> only(Fault.MISSING).get("kept", 0, 100));
        assertFalse(Arrays.equals(bytes(100), only(Fault.BAD_READ).get("kept", 0, 100)));
        assertArrayEquals(bytes(100), only(Fault.SLOW).get("kept", 0, 100));
        assertTrue(slept.get() > 0);
        assertEquals(List.of(new ObjectStore.Item("kept", 100)), store.hide("bad"::equals).listAll("", ""));
    }
}
