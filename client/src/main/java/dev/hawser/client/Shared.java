package dev.hawser.client;

import dev.hawser.api.Retirements;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What all of a client's I/O threads have in common.
 *
 * @param retirements those that the profile knows of
 * @param lastAnswers by address
 * @param leaders by shard
 * @param linkBusyAt when replies were last arriving without a break, or {@link #NEVER}
 * @param uplinkBusyAt the same for requests that were leaving
 */
record Shared(String cluster, List<String> seeds, Retirements retirements, ClientOptions options,
        Locations locations, Passes passes, AtomicLong heldBytes, Map<String, LastAnswer> lastAnswers,
        Map<Integer, Leaders.Seen> leaders, AtomicLong linkBusyAt, AtomicLong uplinkBusyAt) {
    static final long NEVER = Long.MIN_VALUE;
    private static final long BUSY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    Shared(String cluster, List<String> seeds, Retirements retirements, ClientOptions options, Locations locations) {
        this(cluster, seeds, retirements, options, locations, new Passes(),
                new AtomicLong(), new ConcurrentHashMap<>(), new ConcurrentHashMap<>(), new AtomicLong(NEVER),
                new AtomicLong(NEVER));
    }

    /** Whether a link that was last busy then still counts as busy. */
    static boolean isBusy(long busyAt, long now) {
        return busyAt != NEVER && now - busyAt < BUSY_NANOS;
    }
}
