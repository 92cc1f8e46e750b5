package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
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
        FeedBatch batch = new FeedBatch(start, taken, more || !slices.isEmpty());
        from = batch.end();
        // Later batches say nothing of what has been committed meanwhile.
        more = true;
        return batch;
    }
}
