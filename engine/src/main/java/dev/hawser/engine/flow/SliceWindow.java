package dev.hawser.engine.flow;

import java.util.ArrayDeque;

/**
 * How many slices of a copy the way to a peer holds with no queue: as many as were credited within its quickest trip. A
 * sender that has a few more than that in flight fills a link of any length, and keeps only those few ahead of live entries.
 */
public final class SliceWindow {
    private static final int MOST_SLICES = 20;

    private final ArrayDeque<Long> creditedAt = new ArrayDeque<>();
    private long tripNanos = Long.MAX_VALUE;
    /** One slice at a time is timed. */
    private boolean timing;
    private long timedId;
    private long timedAt;

    public void sent(long id, long now) {
        if (!timing) {
            timing = true;
            timedId = id;
            timedAt = now;
        }
    }

    public void credited(long id, long now) {
        if (timing && id >= timedId) {
            timing = false;
            tripNanos = Math.min(tripNanos, now - timedAt);
        }
        creditedAt.add(now);
        if (creditedAt.size() > MOST_SLICES) {
            creditedAt.remove();
        }
    }

    public int slices(long now) {
        while (!creditedAt.isEmpty() && now - creditedAt.element() > tripNanos) {
            creditedAt.remove();
        }
        return creditedAt.size();
    }
}
