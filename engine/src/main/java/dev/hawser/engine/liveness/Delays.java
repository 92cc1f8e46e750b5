package dev.hawser.engine.liveness;

import java.util.Arrays;

/** The last few seconds of one wait, sampled once a heartbeat. */
final class Delays {
    private final long[] samples = new long[32];
    private int next;

    /** Returns the wait that a quarter of the recent samples reach, so that one pause does not count. */
    long add(long nanos) {
        samples[next] = nanos;
        next = (next + 1) % samples.length;
        long[] sorted = samples.clone();
        Arrays.sort(sorted);
        return sorted[sorted.length * 3 / 4];
    }
}
