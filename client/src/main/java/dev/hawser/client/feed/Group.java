package dev.hawser.client.feed;

import dev.hawser.api.Limits;
import java.time.Duration;

/**
 * A feed that workers share, and how one worker takes part.
 *
 * @param tenant keeps the group's position
 * @param name that of the position
 * @param fromEnd whether a group that has no position yet begins at the feed's end
 * @param limit the most events in one batch
 * @param patience how long the others let an event wait for this worker, while it saves nothing
 */
public record Group(String tenant, String name, FeedScope scope, boolean fromEnd, int limit, Duration patience) {
    public static final Duration PATIENCE = Duration.ofSeconds(4);
    public static final Duration LEAST_PATIENCE = Duration.ofSeconds(2);
    public static final Duration MOST_PATIENCE = Duration.ofHours(1);

    public Group {
        if (limit < 1 || limit > Limits.PAGE_EVENTS) {
            throw new IllegalArgumentException("a batch holds 1 to " + Limits.PAGE_EVENTS + " events, not " + limit);
        }
        if (patience.compareTo(LEAST_PATIENCE) < 0 || patience.compareTo(MOST_PATIENCE) > 0) {
            throw new IllegalArgumentException("a worker's patience is 2 to 3600 s, not " + patience);
        }
    }

    /** The tenant's whole feed, from its beginning. */
    public static Group of(String tenant, String name) {
        return new Group(tenant, name, FeedScope.ofTenant(tenant), false, Limits.PAGE_EVENTS, PATIENCE);
    }

    public Group withScope(FeedScope feed) {
        return new Group(tenant, name, feed, fromEnd, limit, patience);
    }

    public Group startingAtEnd() {
        return new Group(tenant, name, scope, true, limit, patience);
    }

    public Group withLimit(int events) {
        return new Group(tenant, name, scope, fromEnd, events, patience);
    }

    public Group withPatience(Duration time) {
        return new Group(tenant, name, scope, fromEnd, limit, time);
    }
}
