package dev.hawser.engine.liveness;

import java.util.Arrays;
import java.util.stream.IntStream;

/** The last five seconds of one delay, as the worst of each tenth of a second. */
final class Delays {
    private static final int RECENT = 10;
    private static final int SPELL = 8;
    private static final int SPELLS = 6;

    private final long[] samples = new long[SPELL * SPELLS];
    private int next;

    void add(long nanos) {
        samples[next] = nanos;
        next = (next + 1) % samples.length;
    }

    /** The delay that has filled most of the last second, or has kept recurring. A pause that comes once is neither. */
    long lasting() {
        long recurring = IntStream.range(0, SPELLS).mapToLong(spell -> reachedBy(1, spell * SPELL, SPELL)).min()
                .orElseThrow();
        return Math.max(reachedBy(RECENT / 2 + 1, 0, RECENT), recurring);
    }

    /**
     * The same, but it rises three samples sooner and falls three later. So when all nodes slow down together, each hears
     * of the others' delay before its own has lasted.
     */
    long lately() {
        return Math.max(lasting(), reachedBy(RECENT / 2 - 2, 0, RECENT));
    }

    private long reachedBy(int howMany, int fromAge, int count) {
        long[] some = new long[count];
        Arrays.setAll(some, age -> samples[Math.floorMod(next - 1 - fromAge - age, samples.length)]);
        Arrays.sort(some);
        return some[count - howMany];
    }
}
