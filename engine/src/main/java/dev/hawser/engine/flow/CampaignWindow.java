package dev.hawser.engine.flow;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Limits how many elections a node runs at once. Thousands together queue behind each other's signatures until all
 * time out, and their retries then keep the queue full. Each that ends frees a place, so the pace is the machines' own.
 */
public final class CampaignWindow {
    private static final int LEAST_PLACES = 256;
    private static final int MOST_PLACES = 1024;
    /** A failover that does not fit is slow, since stand-ins then compete for the shards that wait, and votes split. */
    private static final int PLACES_PER_CORE = 128;
    /** A stand-in waits until the shards that prefer this node have had their turn. */
    private static final int PLACES_FOR_STAND_INS = 64;

    private final int places;
    private final long holdNanos;
    /** By shard, the oldest first. */
    private final SequencedMap<Integer, Long> takenAt = new LinkedHashMap<>();

    /** An election that does not end gives its place back after {@code holdNanos}. */
    public CampaignWindow(double cores, long holdNanos) {
        places = Math.clamp((long) (cores * PLACES_PER_CORE), LEAST_PLACES, MOST_PLACES);
        this.holdNanos = holdNanos;
    }

    public boolean take(int shard, boolean preferred, long now) {
        while (!takenAt.isEmpty() && now - takenAt.firstEntry().getValue() > holdNanos) {
            takenAt.pollFirstEntry();
        }
        boolean free = takenAt.size() < (preferred ? places : PLACES_FOR_STAND_INS);
        if (free) {
            takenAt.putLast(shard, now);
        }
        return free;
    }

    /** The shard has a leader, on this node or another. */
    public void ended(int shard) {
        takenAt.remove(shard);
    }
}
