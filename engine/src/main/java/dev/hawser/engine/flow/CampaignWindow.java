package dev.hawser.engine.flow;

import java.util.ArrayDeque;

/**
 * Limits how many elections a node runs at once. Thousands together queue behind each other's signatures until all
 * time out, and their retries then keep the queue full. Each win frees a place, so the pace is the machines' own.
 */
public final class CampaignWindow {
    private static final int PLACES = 256;
    /** A stand-in waits until the shards that prefer this node have had their turn. */
    private static final int PLACES_FOR_STAND_INS = 64;

    private final long holdNanos;
    private final ArrayDeque<Long> takenAt = new ArrayDeque<>();

    /** A campaign that does not win gives its place back after {@code holdNanos}. */
    public CampaignWindow(long holdNanos) {
        this.holdNanos = holdNanos;
    }

    public boolean take(boolean preferred, long now) {
        while (!takenAt.isEmpty() && now - takenAt.getFirst() > holdNanos) {
            takenAt.removeFirst();
        }
        return takenAt.size() < (preferred ? PLACES : PLACES_FOR_STAND_INS) && takenAt.add(now);
    }

    public void won() {
        takenAt.pollFirst();
    }
}
