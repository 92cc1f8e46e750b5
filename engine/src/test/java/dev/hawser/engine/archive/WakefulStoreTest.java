package dev.hawser.engine.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WakefulStoreTest {
    @Test
    void aJobUploadsNothingAfterALongPause() {
        MemoryStore store = new MemoryStore();
        AtomicLong pauses = new AtomicLong(7);
        ObjectStore job = new WakefulStore(store, pauses::get);
        job.put("before", Content.of(new byte[1]));

        pauses.incrementAndGet();
        assertThrows(StoreException.class, () -> job.put("after", Content.of(new byte[1])));
        assertThrows(StoreException.class, () -> job.putAll(Map.of("after", Content.of(new byte[1]))));
        assertEquals(Set.of("before"), store.objects().keySet());
    }
}
