package dev.hawser.admin.pki;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.KeyRank;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyNamesTest {
    private static final int[] EPOCHS = {1, 2, 15, 16, 17, 33, 255, 256, 300, 70_000};

    @Test
    void exactlyTheRetiredKeysAreExcluded() {
        Random random = new Random(1);
        for (int round = 0; round < 30; round++) {
            long usual = rank(random);
            int rarity = 1 + random.nextInt(300);
            List<Long> floors = Stream
                    .generate(() -> random.nextInt(rarity) > 0
                            ? usual
                            : random.nextBoolean() ? KeyRank.NONE_VALID : rank(random))
                    .limit(1 + random.nextInt(600)).toList();
            Set<String> excluded = Set.copyOf(KeyNames.below(floors, KeyRank.of(1, 0)));
            for (int probe = 0; probe < 2000; probe++) {
                int node = 1 + random.nextInt(floors.size() + 20);
                long rank = rank(random);
                assertEquals(node <= floors.size() && rank < floors.get(node - 1),
                        KeyNames.of(node, rank).stream().flatMap(KeyNamesTest::domains).anyMatch(excluded::contains),
                        "node " + node + ", rank " + rank);
            }
        }
    }

    private static long rank(Random random) {
        return KeyRank.of(1 + random.nextInt(2), EPOCHS[random.nextInt(EPOCHS.length)] + random.nextInt(2));
    }

    private static Stream<String> domains(String name) {
        return Stream.iterate(name, rest -> rest.contains("."), rest -> rest.substring(rest.indexOf('.') + 1));
    }
}
