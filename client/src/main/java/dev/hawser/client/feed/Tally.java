package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.api.StoredEvent;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Slice} without its events.
 *
 * @param gaps a reader must be told of these, so they wait for one as events do
 * @param first the place just after its first event, or its end if it has none
 */
record Tally(int events, int gaps, long bytes, @Nullable Instant oldest, Cursor.Place first, Cursor.Place end,
        boolean more) implements Fetched {
    static Tally of(Slice slice) {
        List<StoredEvent> events = slice.events();
        return events.isEmpty()
                ? new Tally(0, slice.gaps().size(), 0, null, slice.end(), slice.end(), slice.more())
                : new Tally(events.size(), slice.gaps().size(), StoredEvent.dataBytes(events),
                        Instant.ofEpochMilli(events.get(0).timeMillis()), slice.places().get(0), slice.end(),
                        slice.more());
    }
}
