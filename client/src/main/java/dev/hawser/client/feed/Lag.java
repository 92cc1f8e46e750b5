package dev.hawser.client.feed;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The events that a cursor has not passed.
 *
 * @param more whether the count stopped early: at about {@link #MOST} events and gaps, or at 32 MiB of them
 * @param oldest when the oldest of those counted was appended, or null if there are none
 */
public record Lag(long events, boolean more, @Nullable Instant oldest) {
    public static final int MOST = 10_000;
}
