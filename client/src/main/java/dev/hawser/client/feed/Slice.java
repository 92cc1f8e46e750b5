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
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What one shard's page adds for a reader.
 *
 * @param places for each event, the place just after it
 * @param ends for each event, whether it is the last that the feed carries of its append
 * @param end the place after the whole page, which may lie past other tenants' entries
 * @param filtered whether it has passed what a reader should not have to pass again: events of other types, or a long stretch that
 *     its filter left out
 * @param bare whether the page had no event or gap at all
 * @param unranked the entries that have no place within them. Below level 5 a feed by time counts only the events that it admits,
 *     which nobody knows of removed ones.
 */
record Slice(List<StoredEvent> events, List<Cursor.Place> places, BitSet ends, Cursor.Place end, boolean more,
        boolean filtered, boolean bare, List<Gap> gaps, Set<Long> unranked) implements Fetched {
    /** A filtered feed's place is worth a save once in so many entries. That save is only one, so the saves come to rest. */
    private static final int STRETCH = 1024;

    /** Drops what the reader at {@code from} has seen, and what the feed does not carry. */
    static Slice of(Cursor.Place from, Reply.FeedPage page, FeedScope scope) {
        List<StoredEvent> all = page.events();
        List<StoredEvent> events = new ArrayList<>();
        List<Cursor.Place> places = new ArrayList<>();
        BitSet ends = new BitSet();
        int shown = 0;
        boolean ranked = false;
        Map<Long, List<Gap>> gaps = page.gaps().isEmpty()
                ? Map.of()
                : page.gaps().stream().collect(Collectors.groupingBy(Gap::index));
        Set<Long> unranked = scope.filter().hasTimes() && page.ranks().isEmpty() ? gaps.keySet() : Set.of();
        boolean filtered = !scope.filter().isEmpty() && page.through() / STRETCH > from.after() / STRETCH;
        for (int i = 0; i < all.size(); i++) {
            StoredEvent event = all.get(i);
            shown = i == 0 || page.endsEntry(i - 1) ? 1 : shown + 1;
            int rank = gaps.isEmpty() ? shown : rank(shown, gaps.getOrDefault(event.index(), List.of()));
            // An entry's first stream needs no rank unless its times leave something out, and earlier releases can read that place.
            ranked = !page.ranks().isEmpty() && (page.ranks().get(i) != shown
                    || (shown > 1 && (ranked || !event.stream().equals(all.get(i - 1).stream()))));
            boolean seen = event.index() == from.after() + 1 && (from.isRanked()
                    ? !from.isBefore(Cursor.Place.atRank(from.slot(), from.seen(), page.ranks().get(i)))
                    : rank <= from.skip());
            if (!seen && scope.carries(event)) {
                events.add(event);
                Anchor entry = page.anchorAt(event.index());
                if (page.endsEntry(i)) {
                    places.add(Cursor.Place.after(from.slot(), entry));
                } else if (ranked) {
                    places.add(Cursor.Place.atRank(from.slot(), entry, page.ranks().get(i)));
                } else if (unranked.isEmpty() || !unranked.contains(event.index())) {
                    places.add(Cursor.Place.within(from.slot(), entry, rank));
                } else {
                    places.add(event.index() == from.after() + 1
                            ? from
                            : Cursor.Place.after(from.slot(), page.anchorAt(event.index() - 1)));
                }
            } else if (!seen) {
                filtered |= !event.stream().startsWith(Limits.RESERVED_PREFIX);
                if (page.endsEntry(i) && !events.isEmpty() && events.get(events.size() - 1).index() == event.index()) {
                    places.set(places.size() - 1, Cursor.Place.after(from.slot(), page.anchorAt(event.index())));
                }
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
                page.gaps(), unranked);
    }

    /** Removed events count, so that a place within an entry means the same before and after a removal. */
    private static int rank(int shown, List<Gap> ofEntry) {
        return shown + ofEntry.stream().filter(gap -> gap.after() < shown).mapToInt(Gap::events).sum();
    }

    /** Whether it has nothing to tell a reader. */
    boolean isEmpty() {
        return events.isEmpty() && gaps.isEmpty();
    }

    /** A stretch that had no event for the reader. */
    static Slice passedTo(Cursor.Place end) {
        return new Slice(List.of(), List.of(), new BitSet(), end, false, true, false, List.of(), Set.of());
    }

    /** At most {@code count} events, which must be one or more, and if {@code whole} the rest of the last one's append. */
    Slice first(int count, boolean whole) {
        int kept = whole && count < events.size() ? ends.nextSetBit(count - 1) + 1 : count;
        while (kept < events.size() && events.get(kept).index() == events.get(kept - 1).index()
                && unranked.contains(events.get(kept).index())) {
            kept++;
        }
        long last = kept < events.size() ? events.get(kept - 1).index() : 0;
        return kept >= events.size()
                ? this
                : new Slice(events.subList(0, kept), places.subList(0, kept), ends, places.get(kept - 1), true,
                        filtered, false,
                        gaps.stream().filter(gap -> gap.index() <= last).toList(), unranked);
    }

    /** What is left without its first events. */
    Slice after(int count) {
        return new Slice(events.subList(count, events.size()), places.subList(count, places.size()),
                ends.get(count, events.size()), end, more, filtered, false,
                gaps.stream().filter(gap -> gap.index() > events.get(count - 1).index()).toList(), unranked);
    }
}
