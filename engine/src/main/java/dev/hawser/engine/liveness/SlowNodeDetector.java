package dev.hawser.engine.liveness;

import dev.hawser.engine.loop.Settings;
import java.util.Arrays;

/**
 * Judges whether this node is so much slower than its peers that others should lead its shards. The test is relative,
 * so when all are busy nobody stands aside. It leaves out the event loop's own queue: that follows the shards that a
 * node leads, so handing them over would only pass the delay on.
 */
final class SlowNodeDetector {
    private static final int TIMES_SLOWER = 4;
    /** A commit does not wait for its leader's disk, which matters only once writes pile up. */
    private static final int DISK_DISCOUNT = 10;

    private final long harmless;
    /** When all slow down together, it takes up to this long to hear so. */
    private final long newsNanos;
    private final Backoff backoff;
    private final Delays syncs = new Delays();
    private long delay;
    private long keptUpAt;

    SlowNodeDetector(Settings settings, long now) {
        long failureNanos = settings.failureNanos();
        // A hand-over holds up a shard for about eight flushes, so it cannot pay for a shorter delay.
        harmless = Math.max(failureNanos / 60, 8 * 1000 * settings.maxLingerMicros());
        newsNanos = failureNanos / 2;
        backoff = new Backoff(settings, now);
        keptUpAt = now;
    }

    /**
     * Call once a heartbeat.
     *
     * @param roundTrips the usual one of each link
     * @param peerDelays what each peer gives as its own {@link #delay()}
     */
    void observe(long[] roundTrips, long syncWait, long[] peerDelays, long now) {
        // A slow link is slow from both ends. The node at fault is the one that finds most of its links slow.
        delay = Math.max(nth(roundTrips, (roundTrips.length - 1) / 2), syncs.add(syncWait) / DISK_DISCOUNT);
        if (delay <= harmless || peerDelays.length == 0
                || delay / TIMES_SLOWER <= nth(peerDelays, peerDelays.length / 2)) {
            keptUpAt = now;
        } else if (now - keptUpAt > newsNanos) {
            backoff.startOrExtend(now);
        }
    }

    long delay() {
        return delay;
    }

    boolean isLagging(long now) {
        return backoff.isActive(now);
    }

    private static long nth(long[] values, int n) {
        return Arrays.stream(values).sorted().skip(Math.max(0, n)).findFirst().orElse(0);
    }
}
