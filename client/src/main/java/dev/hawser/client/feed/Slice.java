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
 */
record Slice(List<StoredEvent> events, List<Cursor.Place> places, Cursor.Place end, boolean more) {
    /** Drops what the reader at {@code from} has seen, and saved positions, or saving one would itself be news. */
    static Slice of(Cursor.Place from, Reply.FeedPage page) {
        List<StoredEvent> all = page.events();
        List<StoredEvent> events = new ArrayList<>(all.size());
        List<Cursor.Place> places = new ArrayList<>(all.size());
        int rank = 0;
        for (int i = 0; i < all.size(); i++) {
            StoredEvent event = all.get(i);
            rank = i > 0 && all.get(i - 1).index() == event.index() ? rank + 1 : 1;
            boolean seen = event.index() == from.after() + 1 && rank <= from.skip();
            if (!seen && !event.stream().startsWith(Limits.RESERVED_PREFIX)) {
                boolean endsEntry = i + 1 == all.size() || all.get(i + 1).index() != event.index();
                events.add(event);
                Anchor entry = page.anchorAt(event.index());
                places.add(endsEntry
                        ? Cursor.Place.after(from.slot(), entry)
                        : Cursor.Place.within(from.slot(), entry, rank));
            }
        }
        // A page that ends before the entry that the reader is inside must not move it back.
        Cursor.Place end = page.through() >= from.seen().index()
                ? Cursor.Place.after(from.slot(), page.anchorAt(page.through()))
                : from;
        return new Slice(events, places, end, page.more());
    }

    /** At most {@code count} events, which must be one or more. */
    Slice first(int count) {
        return count >= events.size()
                ? this
                : new Slice(events.subList(0, count), places.subList(0, count), places.get(count - 1), true);
    }
}
