package dev.hawser.lab.torture.history;

import dev.hawser.api.StoredEvent;
import org.jspecify.annotations.Nullable;

/**
 * An event as a read or a feed returned it.
 *
 * @param stream null if it is the stream that was asked for
 * @param index its entry's place in the shard's log, or 0 if the reply does not say
 */
public record Seen(@Nullable StreamName stream, long version, long index, Item item) {
    public static Seen of(StoredEvent event, @Nullable StreamName asked) {
        StreamName stream = new StreamName(event.tenant(), event.stream());
        return new Seen(stream.equals(asked) ? null : stream, event.version(), event.index(), Item.of(event.event()));
    }
}
