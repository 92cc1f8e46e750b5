package dev.hawser.engine.requests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.ids.Id128;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProposalsTest {
    private static final int SHARDS = 4;

    private final Proposals table = new Proposals(SHARDS, 0x9E3779B97F4A7C15L);

    private final class Leader implements Proposals.Tenure {
        final Map<Id128, Long> written = new HashMap<>();
        final long name;
        long last;
        long committed;
        long forgotten;

        Leader(int shard) {
            name = table.begin(shard, this);
        }

        @Override
        public boolean forgets(long index) {
            forgotten = index <= committed ? Math.max(forgotten, index) : forgotten;
            return index <= committed;
        }

        void write(Id128 key) {
            written.put(key, ++last);
            table.put(name, key, last, 7 * last);
        }

        void assertKeepsAllButTheForgotten() {
            written.forEach((key, index) -> {
                int row = table.find(name, key);
                if (row != Proposals.NONE || index > forgotten) {
                    assertEquals(List.of(index, 7 * index), List.of(table.index(row), table.version(row)));
                }
            });
        }
    }

    @Test
    void aRowStaysUntilItsLeaderLetsItGoWhileTheTableGrowsAndShrinks() {
        SplittableRandom random = new SplittableRandom(1);
        List<Leader> leaders = IntStream.range(0, SHARDS).mapToObj(Leader::new).toList();
        for (int step = 1; step <= 100_000; step++) {
            int shard = random.nextInt(SHARDS);
            Leader leader = leaders.get(shard);
            leader.write(new Id128(random.nextInt(3), random.nextInt(5000)));
            boolean stalled = shard == 0 && step < 40_000;
            leader.committed = stalled || random.nextInt(20) > 0 ? leader.committed : leader.last;
            if (step % 5000 == 0) {
                leaders.forEach(Leader::assertKeepsAllButTheForgotten);
            }
        }
        leaders.forEach(leader -> assertTrue(leader.last - leader.forgotten < 1000, "the table stayed large"));
    }

    @Test
    void aShardsNextTenureFindsNothingOfTheLastAndOutlivesItsLateEnd() {
        Leader earlier = new Leader(1);
        earlier.write(new Id128(1, 2));
        Leader later = new Leader(1);
        assertEquals(Proposals.NONE, table.find(later.name, new Id128(1, 2)));

        table.end(earlier.name);
        IntStream.range(0, 3000).forEach(key -> later.write(new Id128(0, key)));
        later.assertKeepsAllButTheForgotten();
        assertEquals(Proposals.NONE, table.find(earlier.name, new Id128(1, 2)));
    }
}
