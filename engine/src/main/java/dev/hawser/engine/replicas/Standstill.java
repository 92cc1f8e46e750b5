package dev.hawser.engine.replicas;

import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Loop;

/** How long a replica has waited, with no break, at one commit. */
final class Standstill {
    /** Among congested nodes sound replicas wait too, and their questions would add to the load. */
    private static final int CONGESTED_WAITS = 5;

    private final Loop loop;
    private final FailureDetector failureDetector;
    private long commit = -1;
    private long firstSeen;
    private long lastSeen;
    private boolean taken;

    Standstill(Loop loop, FailureDetector failureDetector) {
        this.loop = loop;
        this.failureDetector = failureDetector;
    }

    /** The replica is waiting now, with this commit. */
    void seenAt(long committed) {
        long now = loop.now();
        if (commit != committed || now - lastSeen > 2 * loop.timeouts.stragglers()) {
            commit = committed;
            firstSeen = now;
            taken = false;
        }
        lastSeen = now;
    }

    /** True once for each standstill, when it has lasted longer than a sound replica's would. */
    boolean takeIfLong() {
        long usual = loop.timeouts.stragglers() * (failureDetector.congestion() ? CONGESTED_WAITS : 1);
        if (taken || lastSeen - firstSeen <= usual) {
            return false;
        }
        taken = true;
        return true;
    }
}
