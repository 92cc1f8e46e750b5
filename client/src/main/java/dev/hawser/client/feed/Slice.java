package dev.hawser.client.feed;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.Gap;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * What one shard's page adds for a reader.
 *
 * @param places for each event, the place just after it
 * @param ends for each event, whether it is the last that the feed carries of its append
 * @param end the place after the whole page, which may lie past other tenants' entries
 * @param filtered whether it has passed what a reader should not have to pass again: events of other types, or a long stretch that
 *     its filter left out
 * @param bare whether the page had no event or gap at all
 */
record Slice(List<StoredEvent> events, List<Cursor.Place> places, BitSet ends, Cursor.Place end, boolean more,
        boolean filtered, boolean bare, List<Gap> gaps) implements Fetched {
    /** A filtered feed's place is worth a save once in so many entries. That save is only one, so the saves come to rest. */
    private static final int STRETCH = 1024;

    /** Drops what the reader at {@code from} has seen, and what the feed does not carry. */
    static Slice of(Cursor.Place from, Reply.FeedPage page, FeedScope scope) {
        List<StoredEvent> all = page.events();
        List<StoredEvent> events = new ArrayList<>();
        List<Cursor.Place> places = new ArrayList<>();
        BitSet ends = new BitSet();
        int rank = 0;
        boolean filtered = !scope.filter().isEmpty() && page.through() / STRETCH > from.after() / STRETCH;
        for (int i = 0; i < all.size(); i++) {
            StoredEvent event = all.get(i);
            rank = i == 0 || page.endsEntry(i - 1) ? 1 : rank + 1;
            boolean seen = event.index() == from.after() + 1 && rank <= from.skip();
            if (!seen && scope.carries(event)) {
                events.add(event);
                Anchor entry = page.anchorAt(event.index());
                places.add(page.endsEntry(i)
                        ? Cursor.Place.after(from.slot(), entry)
                        : Cursor.Place.within(from.slot(), entry, rank));
            } else if (!seen) {
                filtered |= !event.stream().startsWith(Limits.RESERVED_PREFIX);
            }
            if (!events.isEmpty() && page.endsAppend(i)) {
                ends.set(events.size() - 1);
            }
        }
        // A page that ends before the entry that the reader is inside must not move it back.
        Cursor.Place end = page.through() >= from.seen().index()
                ? Cursor.Place.after(from.slot(), page.anchorAt(page.through()))
                : from;
        return new Slice(events, places, ends, end, page.more(), filtered, all.isEmpty() && page.gaps().isEmpty(),
                page.gaps());
    }

    /** Whether it has nothing to tell a reader. */
    boolean isEmpty() {
        return events.isEmpty() && gaps.isEmpty();
    }

    /** A stretch that had no event for the reader. */
    static Slice passedTo(Cursor.Place end) {
        return new Slice(List.of(), List.of(), new BitSet(), end, false, true, false, List.of());
    }

    /** At most {@code count} events, which must be one or more, and if {@code whole} the rest of the last one's append. */
    Slice first(int count, boolean whole) {
        int kept = whole && count < events.size() ? ends.nextSetBit(count - 1) + 1 : count;
        return kept >= events.size()
                ? this
                : new Slice(events.subList(0, kept), places.subList(0, kept), ends, places.get(kept - 1), true,
                        filtered, false,
                        gaps.stream().filter(gap -> gap.index() <= events.get(kept - 1).index()).toList());
    }

    /** What is left without its first events. */
    Slice after(int count) {
        return new Slice(events.subList(count, events.size()), places.subList(count, places.size()),
                ends.get(count, events.size()), end, more, filtered, false,
                gaps.stream().filter(gap -> gap.index() > events.get(count - 1).index()).toList());
    }
}
