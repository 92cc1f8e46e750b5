package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a worker has fetched and not yet handed out. A page takes a few round trips whatever its size, so a worker that is behind,
 * and whose handler is quick, fetches several batches at once: journal/wide-feeds.md.
 */
final class Stock {
    private static final int MOST_BATCHES = 8;
    /** A handler that takes longer over a page is not held up by round trips. */
    private static final int FRESH_MILLIS = 1000;

    private final boolean wholeAppends;
    private final ArrayDeque<Slice> slices = new ArrayDeque<>();
    /** Where the slices begin. */
    private @Nullable Cursor from;
    /** The slots that have had events of this page handed out. */
    private final BitSet served = new BitSet();
    /** Whose turn it is after the whole page, and for how many pages it has been. */
    private int turn;
    private int pagesInTurn;
    private boolean more;
    private long fetchedAt;
    private int lastPageEvents;

    Stock(boolean wholeAppends) {
        this.wholeAppends = wholeAppends;
    }

    /** How many batches the next page should hold: room for twice the last one's events. */
    int batches(int limit) {
        return Math.max(1, Math.min((2 * lastPageEvents + limit - 1) / limit, MOST_BATCHES));
    }

    /** Returns the page's first batch, and keeps the rest. */
    FeedBatch fill(FeedBatch page, int limit, long now) {
        slices.addAll(page.slices());
        served.clear();
        turn = page.start().turn();
        pagesInTurn = page.start().pagesInTurn();
        more = page.more();
        fetchedAt = now;
        lastPageEvents = page.events().size();
        return cut(page.start(), limit);
    }

    /** The next batch of those slots that are still read, and whose reader stands where their slices begin. Null if they have none. */
    @Nullable
    FeedBatch take(Cursor reader, IntPredicate reads, int limit, long now) {
        Cursor start = from;
        if (start == null || Math.abs(now - fetchedAt) > FRESH_MILLIS) {
            slices.clear();
            lastPageEvents = 0;
            return null;
        }
        slices.removeIf(slice -> {
            int slot = slice.end().slot();
            return !reads.test(slot) || !start.place(slot).equals(reader.place(slot));
        });
        if (slices.stream().allMatch(slice -> slice.events().isEmpty())) {
            slices.clear();
            return null;
        }
        return cut(reader.copy(), limit);
    }

    private FeedBatch cut(Cursor start, int limit) {
        List<Slice> taken = new ArrayList<>();
        for (int room = limit; !slices.isEmpty() && (room > 0 || slices.element().events().isEmpty());) {
            Slice next = slices.remove();
            Slice first = next.events().isEmpty() ? next : next.first(room, wholeAppends);
            if (first.events().size() < next.events().size()) {
                slices.addFirst(next.after(first.events().size()));
            }
            taken.add(first);
            room -= first.events().size();
        }
        slotsOf(taken).forEach(served::set);
        // The rest may be dropped, so a shard keeps its turn until it has had some of it.
        slotsOf(slices).filter(slot -> !served.get(slot)).findFirst().ifPresentOrElse(slot -> start.turnTo(slot, 0),
                () -> start.turnTo(turn, pagesInTurn));
        FeedBatch batch = new FeedBatch(start, taken, more || !slices.isEmpty());
        from = batch.end();
        // Later batches say nothing of what has been committed meanwhile.
        more = true;
        return batch;
    }

    private static IntStream slotsOf(Collection<Slice> some) {
        return some.stream().filter(slice -> !slice.events().isEmpty()).mapToInt(slice -> slice.end().slot());
    }
}
