package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SealedBatch;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexPaceTest {
    private static final int MEMTABLE_EVENTS = 1 << 13;
    private static final int MERGE_WIDTH = 4;

    private int blockingSteps;

    /** On a node with no time to spare, where a job that has taken a step goes on only if it is late. */
    @Test
    void filesAndMergesKeepUpWithTheRowsAStepAtATime() throws IOException {
        SteppedStore node = new SteppedStore(1);
        node.settings = new StoreSettings(1 << 20, 1 << 16, 1 << 16, 1 << 22, MEMTABLE_EVENTS, MERGE_WIDTH, 1 << 30,
                1 << 14,
                1 << 14, 600, 4, Long.SIZE);
        node.start();
        Runnable[] resume = {() -> {}};
        node.store.paceWith((urgency, step, next) -> {
            boolean worked = step.run();
            blockingSteps += worked && urgency == Urgency.BLOCKING ? 1 : 0;
            Runnable earlier = resume[0];
            resume[0] = !worked ? earlier : () -> {
                earlier.run();
                next.run();
            };
            return worked;
        });
        Batches batches = new Batches(1);
        LogPosition last = Batches.origin(0);
        int allBlockingSteps = 0;
        for (int events = 0; events < (2 * MERGE_WIDTH - 1) * MEMTABLE_EVENTS; events += 64) {
            SealedBatch batch = Batches.of(0, 1, last, List.of(batches.eventBatch("s", events + 1, 64, 0)));
            last = batch.last().position();
            node.store.append(batch);
            node.store.commit(0, last.index());
            if (events % MEMTABLE_EVENTS == 0) {
                // The least share: one step of each job, for each memtable.
                Runnable due = resume[0];
                resume[0] = () -> {};
                due.run();
            }
            blockingSteps = 0;
            node.settle();
            // One of a file, one of a merge, and the snapshot.
            assertTrue(blockingSteps <= 3, blockingSteps + " steps at once");
            allBlockingSteps += blockingSteps;
        }
        assertTrue(allBlockingSteps > 0);
        assertEquals(3 + 6, node.files("index-").size(), "one merged file of keys, two after it, and six of positions");
        assertEquals(1, node.store.findVersion(0, Batches.streamKey("s"), 1));
    }
}
