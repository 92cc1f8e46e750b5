package dev.hawser.client.feed;

import dev.hawser.api.Reply;
import dev.hawser.client.HawserException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Fills one page from a feed's shards, a few at a time and in turn, each with an equal share of the room left. */
final class Pager {
    /** Passing over other tenants' entries finds no events, so a page is bounded in time too. */
    private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Shards shards;
    private final Executor executor;
    private final Cursor start;
    private final Cursor reached;
    private final ArrayDeque<Integer> unfinished = new ArrayDeque<>();
    private final List<Slice> slices = new ArrayList<>();
    private final long began = System.nanoTime();
    private final int limit;
    private int count;
    private long bytes;

    Pager(Shards shards, Cursor start, int limit, Executor executor) {
        this.shards = shards;
        this.start = start;
        this.reached = start.copy();
        this.limit = limit;
        this.executor = executor;
        for (int i = 0; i < shards.width(); i++) {
            unfinished.add((start.turn() + i) % shards.width());
        }
    }

    CompletableFuture<FeedBatch> fill() {
        int wave = Math.min(Shards.WINDOW, unfinished.size());
        int share = (limit - count + wave - 1) / wave;
        List<CompletableFuture<Reply>> replies = unfinished.stream().limit(wave)
                .map(slot -> shards.ask(reached.place(slot), share, 0)).toList();
        return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
                .thenComposeAsync(done -> absorb(replies), executor);
    }

    private CompletableFuture<FeedBatch> absorb(List<CompletableFuture<Reply>> replies) {
        Reply.Failure trouble = null;
        for (int i = 0; i < replies.size() && !full(); i++) {
            int slot = unfinished.remove();
            Reply reply = replies.get(i).join();
            if (reply instanceof Reply.Failure failure) {
                if (!Shards.isPassing(failure)) {
                    throw HawserException.of(failure);
                }
                trouble = failure;
                unfinished.add(slot);
            } else {
                take(Slice.of(reached.place(slot), (Reply.FeedPage) reply).first(limit - count));
            }
        }
        if (trouble != null && count == 0) {
            throw HawserException.of(trouble);
        }
        if (unfinished.isEmpty()) {
            return CompletableFuture.completedFuture(new FeedBatch(start, slices, false));
        }
        if (trouble == null && !full() && System.nanoTime() - began < LONGEST_NANOS) {
            return fill();
        }
        start.turnTo(unfinished.element());
        return CompletableFuture.completedFuture(new FeedBatch(start, slices, true));
    }

    private void take(Slice slice) {
        slices.add(slice);
        reached.moveTo(slice.end());
        count += slice.events().size();
        bytes += slice.bytes();
        if (slice.more()) {
            unfinished.add(slice.end().slot());
        }
    }

    private boolean full() {
        return count == limit || bytes >= Feeds.PAGE_BYTES;
    }
}
