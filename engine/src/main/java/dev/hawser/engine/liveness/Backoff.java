package dev.hawser.engine.liveness;

/**
 * Keeps a bad verdict standing for a while after its cause has gone. A node that is in trouble only while it leads
 * would take and shed its shards for ever, so the time doubles with each relapse.
 */
final class Backoff {
    private static final int MOST_DOUBLINGS = 7;

    private final long shortestNanos;
    private NodeHealth held = NodeHealth.WELL;
    private long until;
    private int relapses = -1;

    Backoff(long shortestNanos, long now) {
        this.shortestNanos = shortestNanos;
        until = now;
    }

    /** Takes what is wrong now, or {@link NodeHealth#WELL}, and returns the verdict that stands. */
    NodeHealth hold(NodeHealth found, long now) {
        if (now - until >= 0) {
            held = NodeHealth.WELL;
        }
        if (found != NodeHealth.WELL) {
            if (held == NodeHealth.WELL) {
                boolean soon = now - until < shortestNanos << MOST_DOUBLINGS;
                relapses = soon ? Math.min(relapses + 1, MOST_DOUBLINGS) : 0;
            }
            held = found;
            until = now + (shortestNanos << relapses);
        }
        return held;
    }

    /** Has the next relapse count twice. */
    void lengthenNext() {
        relapses += relapses < 0 ? 0 : 1;
    }

    void cutShort(long now) {
        until = now - Math.max(0, now - until);
    }
}
