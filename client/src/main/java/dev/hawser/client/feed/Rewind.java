package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Moves a cursor back to the cut in each shard where a restore or a recovery lost its place, and leaves it in the others. */
record Rewind(FeedShards shards, Cursor cursor, Scheduler scheduler) {
    CompletableFuture<String> run() {
        return from(0).thenApply(done -> cursor.text());
    }

    private CompletableFuture<Void> from(int first) {
        int end = Math.min(shards.width(), first + FeedShards.WINDOW);
        CompletableFuture<Void> window = CompletableFuture
                .allOf(IntStream.range(first, end).mapToObj(cursor::place).filter(place -> place.seen().index() > 0)
                        .map(this::check).toArray(CompletableFuture<?>[]::new));
        return end == shards.width() ? window : window.thenComposeAsync(done -> from(end), scheduler);
    }

    private CompletableFuture<Void> check(Cursor.Place place) {
        return shards.ask(place, 0, FeedShards.ANY_PREFIX).thenCompose(reply -> {
            if (reply instanceof Reply.Failure lost && lost.code() == ErrorCode.LOST_IN_RESTORE
                    && lost.version() < place.seen().index()) {
                // The cut's own hash is fetched, so that a later restore could not lose the new place unnoticed.
                return shards.askAnchor(place.slot(), lost.version()).thenAccept(page -> cursor.moveTo(Cursor.Place
                        .after(place.slot(), Feeds.expect(Reply.FeedPage.class, page).anchorAt(lost.version()))));
            }
            Feeds.expect(Reply.FeedPage.class, reply);
            return CompletableFuture.completedFuture(null);
        });
    }
}
