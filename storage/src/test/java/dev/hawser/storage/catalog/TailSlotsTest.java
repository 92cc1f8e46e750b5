package dev.hawser.storage.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TailSlotsTest {
    @Test
    void itAgreesWithAListAsItGrowsAndDrains() {
        TailSlots tail = StoredReplica.empty(Hash.ZERO, 0, 1, new PendingRuns(0));
        List<Integer> model = new ArrayList<>();
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 20_000; step++) {
            if (model.isEmpty() || random.nextInt(10) < (step % 500 < 100 ? 7 : 4)) {
                tail.addSlot(step);
                model.add(step);
            } else if (random.nextInt(4) == 0) {
                assertEquals(model.removeLast(), tail.removeLastSlot());
            } else {
                assertEquals(model.removeFirst(), tail.firstSlot());
                tail.removeFirstSlot();
            }
            assertEquals(model, IntStream.range(0, tail.tailRuns()).mapToObj(tail::slot).toList());
        }
    }
}
