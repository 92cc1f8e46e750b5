package dev.hawser.engine.liveness;

/**
 * Keeps a bad verdict standing for a while after its cause has gone. A node that is in trouble only while it leads
 * would take and shed its shards for ever, so the time doubles with each relapse.
 */
final class Backoff {
    private final long shortestNanos;
    private final int mostDoublings;
    private NodeHealth held = NodeHealth.WELL;
    private long until;
    private int relapses = -1;

    Backoff(long shortestNanos, int mostDoublings, long now) {
        this.shortestNanos = shortestNanos;
        this.mostDoublings = mostDoublings;
        until = now;
    }

    /** Takes what is wrong now, or {@link NodeHealth#WELL}, and returns the verdict that stands. */
    NodeHealth hold(NodeHealth found, long now) {
        if (now - until >= 0) {
            held = NodeHealth.WELL;
        }
        if (found != NodeHealth.WELL && !found.outranks(held)) {
            if (held == NodeHealth.WELL) {
                boolean soon = now - until < shortestNanos << mostDoublings;
                relapses = soon ? Math.min(relapses + 1, mostDoublings) : 0;
            }
            held = found;
            until = now + (shortestNanos << relapses);
        }
        return held;
    }
}
