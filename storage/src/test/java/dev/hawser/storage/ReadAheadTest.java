package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.SealedBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two shards lie mixed in a log that is only on the disk. */
class ReadAheadTest {
    private static final int ENTRIES = 200;

    private final List<SealedBatch> written = new ArrayList<>();
    private SteppedStore node;

    @BeforeEach
    void fill() throws IOException {
        node = new SteppedStore(1);
        Batches batches = new Batches(1);
        LogPosition[] last = {Batches.origin(0), Batches.origin(1)};
        for (int i = 0; i < 2 * ENTRIES; i++) {
            SealedBatch batch = batches.next(i % 2, last[i % 2], 1000 + i);
            last[i % 2] = batch.last().position();
            node.store.append(batch);
            node.store.commit(i % 2, batch.last().index());
            node.settle();
            if (i % 2 == 0) {
                written.add(batch);
            }
        }
        node.start();
    }

    @Test
    void itGivesEveryEntryUpToTheLastThatIsWanted() {
        LongFunction<EntryView> ahead = node.store.readAhead(0, ENTRIES - 1);
        for (int index = 1; index < ENTRIES; index++) {
            assertEquals(written.get(index - 1).last().position(), ahead.apply(index).position());
        }
        assertNull(ahead.apply(ENTRIES));
    }

    @Test
    void theNextEntriesComeWithTheFirst() {
        LongFunction<EntryView> ahead = node.store.readAhead(0, ENTRIES);
        assertEquals(1, ahead.apply(1).position().index());
        node.damage(written.get(49));
        assertEquals(written.get(49).last().position(), ahead.apply(50).position());
    }

    @Test
    void aDamagedEntryIsLeftToTheReadThatReportsIt() {
        node.damage(written.get(1));
        LongFunction<EntryView> ahead = node.store.readAhead(0, ENTRIES);
        assertNull(ahead.apply(2));
        assertThrows(DamagedException.class, () -> node.store.view(0, 2));
        assertEquals(written.get(2).last().position(), ahead.apply(3).position());
    }
}
