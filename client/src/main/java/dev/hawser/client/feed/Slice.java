package dev.hawser.client.feed;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import java.util.ArrayList;
import java.util.List;

/**
 * What one shard's page adds for a reader.
 *
 * @param places for each event, the place just after it
 * @param end the place after the whole page, which may lie past other tenants' entries
 * @param filtered whether events of other types were passed
 * @param bare whether the page had no event at all
 */
record Slice(List<StoredEvent> events, List<Cursor.Place> places, Cursor.Place end, boolean more, boolean filtered,
        boolean bare) implements Fetched {
    /** Drops what the reader at {@code from} has seen, and what the feed does not carry. */
    static Slice of(Cursor.Place from, Reply.FeedPage page, FeedScope scope) {
        List<StoredEvent> all = page.events();
        List<StoredEvent> events = new ArrayList<>();
        List<Cursor.Place> places = new ArrayList<>();
        int rank = 0;
        boolean filtered = false;
        for (int i = 0; i < all.size(); i++) {
            StoredEvent event = all.get(i);
            rank = i > 0 && all.get(i - 1).index() == event.index() ? rank + 1 : 1;
            boolean seen = event.index() == from.after() + 1 && rank <= from.skip();
            if (!seen && scope.carries(event)) {
                boolean endsEntry = i + 1 == all.size() || all.get(i + 1).index() != event.index();
                events.add(event);
                Anchor entry = page.anchorAt(event.index());
                places.add(endsEntry
                        ? Cursor.Place.after(from.slot(), entry)
                        : Cursor.Place.within(from.slot(), entry, rank));
            } else if (!seen) {
                filtered |= !event.stream().startsWith(Limits.RESERVED_PREFIX);
            }
        }
        // A page that ends before the entry that the reader is inside must not move it back.
        Cursor.Place end = page.through() >= from.seen().index()
                ? Cursor.Place.after(from.slot(), page.anchorAt(page.through()))
                : from;
        return new Slice(events, places, end, page.more(), filtered, all.isEmpty());
    }

    /** A stretch that had only events of other types. */
    static Slice passedTo(Cursor.Place end) {
        return new Slice(List.of(), List.of(), end, false, true, false);
    }

    /** At most {@code count} events, which must be one or more. */
    Slice first(int count) {
        return count >= events.size()
                ? this
                : new Slice(events.subList(0, count), places.subList(0, count), places.get(count - 1), true, filtered,
                        false);
    }
}
