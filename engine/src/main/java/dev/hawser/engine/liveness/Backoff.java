package dev.hawser.engine.liveness;

import dev.hawser.engine.loop.Settings;
import dev.hawser.engine.loop.Timeouts;

/**
 * How long a node stands aside. A node that is in trouble only while it leads would take and shed its shards for ever,
 * so the time doubles with each relapse.
 */
final class Backoff {
    private static final int MAX_DOUBLINGS = 7;

    private final long shortestNanos;
    private long until;
    private int relapses = -1;

    Backoff(Settings settings, long now) {
        shortestNanos = new Timeouts(settings.failureNanos()).shortestBackoff();
        until = now;
    }

    /** Call it for as long as the trouble lasts. */
    void startOrExtend(long now) {
        if (!isActive(now)) {
            boolean soon = now - until < shortestNanos << MAX_DOUBLINGS;
            relapses = soon ? Math.min(relapses + 1, MAX_DOUBLINGS) : 0;
        }
        until = now + (shortestNanos << relapses);
    }

    boolean isActive(long now) {
        return now - until < 0;
    }
}
