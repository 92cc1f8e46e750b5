package dev.hawser.engine.liveness;

import java.util.Arrays;

/** The last few seconds of one wait, sampled once a heartbeat. */
final class Delays {
    private static final int NEWEST = 12;

    private final long[] samples = new long[32];
    private int next;

    /** Returns the wait that a quarter of the recent samples reach, so that one pause does not count. */
    long add(long nanos) {
        samples[next] = nanos;
        next = (next + 1) % samples.length;
        return upperQuartile(samples.clone());
    }

    /** The same of the newest samples only. It rises three times sooner, and also by chance. */
    long lately() {
        long[] newest = new long[NEWEST];
        Arrays.setAll(newest, age -> samples[Math.floorMod(next - 1 - age, samples.length)]);
        return upperQuartile(newest);
    }

    private static long upperQuartile(long[] values) {
        Arrays.sort(values);
        return values[values.length * 3 / 4];
    }
}
