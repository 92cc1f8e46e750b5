package dev.hawser.client.feed;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.HawserException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Looks once at what lies beyond a cursor, and keeps no event. */
final class Survey {
    private static final int ENDS_AT_ONCE = 256;
    private static final long MOST_BYTES = 32 << 20;

    private final FeedShards shards;
    private final Cursor cursor;
    private final Executor executor;
    private final ArrayDeque<Cursor.Place> due = new ArrayDeque<>();
    private long events;
    private long gaps;
    private long bytes;
    private @Nullable Instant oldest;

    Survey(FeedShards shards, Cursor cursor, Executor executor) {
        this.shards = shards;
        this.cursor = cursor;
        this.executor = executor;
    }

    /** Moves the cursor to the end of every shard. */
    CompletableFuture<String> end() {
        return endFrom(0).thenApply(done -> cursor.text());
    }

    private CompletableFuture<Void> endFrom(int first) {
        int end = Math.min(shards.width(), first + ENDS_AT_ONCE);
        CompletableFuture<Void> window = CompletableFuture
                .allOf(IntStream.range(first, end).mapToObj(this::endOf).toArray(CompletableFuture<?>[]::new));
        return end == shards.width() ? window : window.thenComposeAsync(done -> endFrom(end), executor);
    }

    private CompletableFuture<Void> endOf(int slot) {
        return shards.sender().send(new Request.Feed(shards.key(), shards.scope().tenant(), shards.scope().stream(),
                shards.ids().get(slot), Cursor.END, 0, 0, Anchor.START)).thenAccept(reply -> {
                    Reply.FeedPage page = Feeds.expect(Reply.FeedPage.class, reply);
                    if (page.through() == Cursor.END) {
                        throw HawserException.of(Reply.Failure.of(ErrorCode.UNAVAILABLE,
                                "a node of an earlier release cannot find the end of a feed; finish the upgrade"));
                    }
                    cursor.moveTo(Cursor.Place.after(slot, page.anchorAt(page.through())));
                });
    }

    /** Counts until it has met about {@code most} events and gaps. */
    CompletableFuture<Lag> lag(int most) {
        IntStream.range(0, shards.width()).mapToObj(cursor::place).forEach(due::add);
        return count(most, this::add);
    }

    /** Whether, in these slots, a reader would get an event or a gap on its way to {@code end}. */
    CompletableFuture<Boolean> findsEventBefore(Cursor end, IntPredicate slots) {
        IntStream.range(0, shards.width()).filter(slots).mapToObj(cursor::place)
                .filter(place -> place.isBefore(end.place(place.slot()))).forEach(due::add);
        return count(1, tally -> {
            Cursor.Place last = end.place(tally.end().slot());
            // Only the end of a gap is known, and it may begin anywhere before that.
            if (tally.gaps() > 0 || (tally.events() > 0 && !last.isBefore(tally.first()))) {
                events++;
            } else if (tally.more() && tally.end().isBefore(last)) {
                due.add(tally.end());
            }
        }).thenApply(lag -> lag.events() > 0);
    }

    private CompletableFuture<Lag> count(int most, Consumer<Tally> add) {
        if (due.isEmpty() || events + gaps >= most || (events > 0 && bytes >= MOST_BYTES)) {
            return CompletableFuture.completedFuture(new Lag(events, !due.isEmpty(), oldest));
        }
        // Even to find one event, many saved positions may have to be passed.
        int limit = Math.min(Limits.PAGE_EVENTS, 100 + most);
        List<CompletableFuture<Fetched>> wave = new ArrayList<>();
        while (!due.isEmpty() && wave.size() < FeedShards.WINDOW) {
            wave.add(shards.count(due.remove(), limit));
        }
        return CompletableFuture.allOf(wave.toArray(CompletableFuture<?>[]::new)).thenComposeAsync(done -> {
            wave.forEach(reply -> add.accept(reply.join().expect(Tally.class)));
            return count(most, add);
        }, executor);
    }

    private void add(Tally tally) {
        Instant first = tally.oldest();
        oldest = oldest == null || (first != null && first.isBefore(oldest)) ? first : oldest;
        events += tally.events();
        gaps += tally.gaps();
        bytes += tally.bytes();
        if (tally.more()) {
            due.add(tally.end());
        }
    }
}
