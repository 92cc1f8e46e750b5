package dev.hawser.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecentPositionsTest {
    @Test
    void agreesWithAPlainListThroughBurstsCutsAndShrinking() {
        Random random = new Random(1);
        List<LogPosition> log = new ArrayList<>(List.of(new LogPosition(0, 0, Hash.ZERO)));
        RecentPositions recent = new RecentPositions(log.getFirst());
        int committed = 0;
        for (int step = 0; step < 2000; step++) {
            int tail = log.size() - 1 - committed;
            switch (random.nextInt(4)) {
                case 0 -> committed += random.nextBoolean() ? tail : random.nextInt(tail + 1);
                case 1 -> {
                    log.subList(committed + 1 + random.nextInt(tail + 1), log.size()).clear();
                    recent.cutAfter(log.size() - 1);
                }
                case 2 -> recent.shrink(committed);
                default -> {
                    for (int left = 1 << random.nextInt(6); left > 0; left--) {
                        log.add(new LogPosition(step, log.size(),
                                new Hash(random.nextLong(), 1, 2, random.nextLong())));
                        recent.add(log.getLast(), step % 2 == 0, committed);
                    }
                }
            }
            assertFalse(recent.covers(log.size()));
            for (int index = 1; index < log.size(); index++) {
                assertTrue(index < committed || recent.covers(index));
                if (recent.covers(index)) {
                    assertEquals(log.get(index), recent.get(index));
                    assertTrue(recent.holds(log.get(index)));
                    assertFalse(recent.holds(new LogPosition(log.get(index).term(), index, Hash.ZERO)));
                    assertFalse(recent.holds(new LogPosition(log.get(index).term() + 1, index, log.get(index).hash())));
                    assertEquals(log.get(index).term() % 2 == 0, recent.endsRun(index));
                }
            }
        }
    }
}
