package dev.hawser.storage.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class PendingRunsTest {
    private final PendingRuns runs = new PendingRuns(0);
    private final Queue<Integer> held = new ArrayDeque<>();
    private long lastIndex;

    @Test
    void aBacklogsMemoryComesBackThoughTheNodeIsNeverIdle() {
        int stuck = runs.hold(Integer.MAX_VALUE, new long[32], 0);
        pass(50_000, 50_000);
        assertTrue(runs.slots() >= 50_000);

        for (int tick = 0; tick < 20; tick++) {
            pass(3_000 + tick, 100);
            runs.shrink();
        }

        assertTrue(runs.slots() < 1_000, runs.slots() + " slots");
        assertEquals(Integer.MAX_VALUE, runs.firstIndex(stuck));
    }

    private void pass(int entries, int mostHeld) {
        for (int entry = 0; entry < entries; entry++) {
            held.add(runs.hold(++lastIndex, new long[32], 0));
            while (held.size() > mostHeld) {
                assertEquals(lastIndex - held.size() + 1, runs.firstIndex(held.element()));
                runs.release(held.remove());
            }
        }
    }
}
