package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserException;
import dev.hawser.client.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Shows a reader's credential and cursor to its shards, so that a refusal comes before the first batch, or before a save. */
final class Opening {
    /** A shard that takes this much longer than the first is left to refuse later, and holds up no other. */
    private static final int PATIENCE_MILLIS = 3000;
    private static final int PLACES_AT_ONCE = 256;

    private Opening() {}

    static CompletableFuture<Void> check(FeedShards shards, Cursor start, Scheduler scheduler) {
        List<Cursor.Place> places = IntStream.range(0, shards.width()).mapToObj(start::place)
                .filter(place -> place.slot() == 0 || place.seen().index() > 0).toList();
        CompletableFuture<Void> checked = new CompletableFuture<>();
        AtomicInteger answers = new AtomicInteger();
        for (Cursor.Place place : places) {
            CompletableFuture<Void> unused = shards.ask(place, 0, FeedShards.ANY_PREFIX).thenAccept(reply -> {
                if (reply instanceof Reply.Failure failure && !failure.code().isPassing()) {
                    checked.completeExceptionally(HawserException.of(failure));
                }
                int count = answers.incrementAndGet();
                if (count == places.size()) {
                    checked.complete(null);
                } else if (count == 1) {
                    Future<?> timer = scheduler.schedule(() -> checked.complete(null), PATIENCE_MILLIS);
                    CompletableFuture<Void> ignored = checked.whenComplete((done, error) -> timer.cancel(false));
                }
            });
        }
        return checked;
    }

    /**
     * Whether every one of these places is shown to be in its shard's log. It is not if a shard does not answer.
     *
     * @throws HawserException if a shard refuses a place, as one that a restore lost, or asks for patience
     */
    static boolean confirms(FeedShards shards, List<Cursor.Place> places) {
        boolean all = true;
        for (int from = 0; all && from < places.size(); from += PLACES_AT_ONCE) {
            for (CompletableFuture<Reply> reply : places.stream().skip(from).limit(PLACES_AT_ONCE)
                    .map(place -> shards.ask(place, 0, FeedShards.ANY_PREFIX)).toList()) {
                if (Feeds.await(reply) instanceof Reply.Failure failure) {
                    if (!failure.code().isPassing() || failure.code() == ErrorCode.OVERLOADED) {
                        throw HawserException.of(failure);
                    }
                    all = false;
                }
            }
        }
        return all;
    }
}
