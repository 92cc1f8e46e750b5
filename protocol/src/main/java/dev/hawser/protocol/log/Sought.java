package dev.hawser.protocol.log;

import dev.hawser.protocol.ids.Id128;
import org.jspecify.annotations.Nullable;

/**
 * The events that a feed looks for, as far as an index can tell them apart. An event's time is when it occurred, or else
 * its entry's, in milliseconds since 1970, rounded down. Both ends are included.
 *
 * @param tenant null for any
 */
public record Sought(@Nullable Id128 tenant, long sinceMillis, long lastMillis) {
    public static Sought atAnyTime(@Nullable Id128 tenant) {
        return new Sought(tenant, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    /** Whether events whose times span these may include one. */
    public boolean mayLieIn(long leastMillis, long greatestMillis) {
        return leastMillis <= lastMillis && greatestMillis >= sinceMillis;
    }
}
