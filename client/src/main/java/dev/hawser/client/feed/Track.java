package dev.hawser.client.feed;

import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.LinkWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One reader's way through one source: the pages held for it, and where the next ones start. Under its owner's lock. */
final class Track {
    /** A page ends with the append that takes it past its size. */
    private static final int LARGEST_PAGE_BYTES = Limits.PAGE_BYTES + Limits.APPEND_BYTES;
    private static final long PAGE_LIFE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The memory that all tracks share. */
    static final class Budget {
        private long left;

        Budget(long bytes) {
            left = bytes;
        }

        boolean take(long bytes) {
            boolean fits = bytes <= left;
            left -= fits ? bytes : 0;
            return fits;
        }

        void give(long bytes) {
            left += bytes;
        }
    }

    /** A request and its answer. */
    static final class Page {
        final long after;
        final int limit;
        final CompletableFuture<Reply> reply = new CompletableFuture<>();
        private final long askedAt = System.nanoTime();
        private long arrivedAt = askedAt;
        private long charged;
        private boolean inFlight;

        Page(long after, int limit) {
            this.after = after;
            this.limit = limit;
        }
    }

    private final Budget budget;
    /** By the position that each starts after. */
    private final NavigableMap<Long, Page> pages = new TreeMap<>();
    private final LinkWindow ahead = new LinkWindow();
    private long usedAt = System.nanoTime();
    private long lastAfter = Long.MAX_VALUE;
    private long lastThrough;

    private int limit;
    private long stride = 1;
    private int depth = 1;

    Track(Budget budget) {
        this.budget = budget;
    }

    long usedAt() {
        return usedAt;
    }

    /** The page most likely to cover a position. A reader that has to wait for it gets more fetched at once. */
    @Nullable
    Page nearest(long after) {
        Map.Entry<Long, Page> nearest = pages.floorEntry(after);
        if (nearest == null) {
            return null;
        }
        if (nearest.getValue().inFlight) {
            depth = Math.min(LinkWindow.MOST, depth + 1);
        } else if (System.nanoTime() - nearest.getValue().arrivedAt > PAGE_LIFE_NANOS) {
            clear();
            return null;
        }
        return nearest.getValue();
    }

    /** The reader, at {@code after}, is given {@code page}, which answered {@code read}. Returns what to fetch now. */
    List<Page> advance(Page read, Reply.FeedPage page, long after) {
        usedAt = System.nanoTime();
        // One page is no reason to think that the reader wants another.
        boolean goesOn = after >= lastAfter && after <= lastThrough;
        if (!goesOn) {
            clear();
        }
        lastAfter = after;
        lastThrough = page.through();
        drop(pages.headMap(read.after));
        if (read.limit >= limit) {
            limit = read.limit;
            long span = page.through() - read.after;
            // Pages that end by their count alone are all alike. Others vary, and an overlap costs less than a gap.
            stride = Math.max(1, span == limit && page.events().size() == limit ? span : span - span / 10);
        }
        return goesOn && page.more() ? plan(read, page) : List.of();
    }

    private List<Page> plan(Page read, Reply.FeedPage page) {
        List<Page> wanted = new ArrayList<>();
        // The reader may take only part of this page.
        if (!pages.containsKey(read.after) && !hold(read, StoredEvent.memory(page.events()))) {
            return wanted;
        }
        while (pages.size() <= Math.min(depth, ahead.allowed())) {
            Page next = new Page(pages.size() == 1 ? page.through() : pages.lastKey() + stride, limit);
            if (pages.containsKey(next.after) || !hold(next, LARGEST_PAGE_BYTES)) {
                break;
            }
            next.inFlight = true;
            wanted.add(next);
        }
        return wanted;
    }

    /** A page is paid for until it has come, even if the reader has left by then. */
    void arrived(Page page, long bytes) {
        long kept = page.equals(pages.get(page.after)) ? bytes : 0;
        budget.give(page.charged - kept);
        page.charged = kept;
        page.inFlight = false;
        page.arrivedAt = System.nanoTime();
        ahead.ended(page.askedAt, bytes > 0);
    }

    void clear() {
        drop(pages);

        limit = 0;
        depth = 1;
    }

    private boolean hold(Page page, long bytes) {
        if (!budget.take(bytes)) {
            return false;
        }
        page.charged = bytes;
        pages.put(page.after, page);
        return true;
    }

    private void drop(Map<Long, Page> some) {
        for (Page page : some.values()) {
            budget.give(page.inFlight ? 0 : page.charged);
        }
        some.clear();
    }
}
