package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.Shards;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessesTest {
    private static LongStream keys(List<Integer> nodes) {
        return IntStream.range(Shards.DIRECTORY, 4096).boxed()
                .flatMapToLong(shard -> nodes.stream().mapToLong(node -> Witnesses.grantKey(shard, node)));
    }

    /** A shared key would let one shard's lease on a node stand for another's. */
    @Test
    void noTwoLeasesShareAKey() {
        List<Integer> nodes = List.of(1, 2, 3, 255, 256, 257, 600, 4096, 4097, 65_536, 65_537, Integer.MAX_VALUE);
        assertEquals(4097L * nodes.size(), keys(nodes).distinct().count());
    }

    /** Netty's map is at most half full, takes the low bits of {@link Long#hashCode}, and probes linearly. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5, 60})
    void theKeysSpreadOverTheMap(int nodes) {
        long[] keys = keys(IntStream.rangeClosed(1, nodes).boxed().toList()).toArray();
        int mask = 4 * Integer.highestOneBit(keys.length) - 1;
        BitSet taken = new BitSet();
        long steps = 0;
        for (long key : keys) {
            int home = Long.hashCode(key) & mask;
            int slot = taken.nextClearBit(home);
            taken.set(slot);
            steps += slot - home;
        }
        assertTrue(steps < 2L * keys.length, steps + " steps for " + keys.length + " keys");
    }
}
