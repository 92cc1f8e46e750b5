package dev.hawser.client.feed;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The places that a worker has left for the group's saved ones, until their shards have shown that they still have them. Its handler has
 * seen the events up to there, so if a recovery lost one, it must get that refusal and none of the shard's new events.
 */
final class Doubts implements Feeds.Sender {
    /** A shard that takes longer judges its place when it is next asked for anything. */
    private static final int PATIENCE_MILLIS = 1000;
    private static final int SLOW_MILLIS = 300;
    private static final Reply.Failure SLOW = Reply.Failure.of(ErrorCode.UNAVAILABLE, "no answer yet");
    private static final CompletableFuture<Reply.@Nullable Failure> SOUND = CompletableFuture.completedFuture(null);

    private final FeedShards shards;
    /** By the shard's id. */
    private final Map<Integer, Cursor.Place> open = new ConcurrentHashMap<>();

    Doubts(FeedShards shards) {
        this.shards = shards;
    }

    /** The same shards, of which each first judges the place that is in doubt. */
    FeedShards guarded() {
        return new FeedShards(this, shards.key(), shards.scope(), shards.ids());
    }

    /** The worker goes from one cursor to another. Further on is no better, since the log may have grown anew. */
    void leave(Cursor from, Cursor to) {
        IntStream.range(0, from.width()).mapToObj(from::place)
                .filter(place -> place.seen().index() > 0 && !place.seen().equals(to.place(place.slot()).seen()))
                .forEach(this::add);
    }

    void add(Cursor.Place place) {
        open.putIfAbsent(shards.ids().get(place.slot()), place);
    }

    /** @throws HawserException if a shard that answers soon refuses its place */
    void judge() {
        List<CompletableFuture<Reply.@Nullable Failure>> verdicts = places().stream().map(this::ask).toList();
        Feeds.endsWithin(CompletableFuture.allOf(verdicts.toArray(CompletableFuture<?>[]::new)), PATIENCE_MILLIS);
        for (CompletableFuture<Reply.@Nullable Failure> verdict : verdicts) {
            Reply.Failure failure = verdict.getNow(SLOW);
            if (failure != null && !failure.code().isPassing()) {
                throw HawserException.of(failure);
            }
        }
    }

    List<Cursor.Place> places() {
        return List.copyOf(open.values());
    }

    void clear() {
        open.clear();
    }

    /** The refusal, or null. A place that is trimmed needs the archive, so if that is slow, it will do that nothing was lost since. */
    private CompletableFuture<Reply.@Nullable Failure> ask(Cursor.Place place) {
        Anchor seen = place.seen();
        CompletableFuture<Reply.@Nullable Failure> exact = shards
                .ask(Cursor.Place.after(place.slot(), seen), 0, 0).<Reply
                .@Nullable Failure>thenApply(reply -> reply instanceof Reply.Failure failure ? failure : null);
        return exact.copy().completeOnTimeout(SLOW, SLOW_MILLIS, TimeUnit.MILLISECONDS).<Reply
                .@Nullable Failure>thenCompose(refusal -> refusal == null || !refusal.code().isPassing()
                        ? exact
                        : shards.askLoss(place.slot(), seen.history()).<Reply
                                .@Nullable Failure>thenCompose(loss -> isKept(seen, loss) ? SOUND : exact)).<Reply
                .@Nullable Failure>thenApply(refusal -> {
                    if (refusal == null) {
                        open.remove(shards.ids().get(place.slot()), place);
                    }
                    return refusal;
                });
    }

    private static boolean isKept(Anchor seen, Reply.Failure loss) {
        return loss.code() == ErrorCode.BAD_TOKEN
                || (loss.code() == ErrorCode.LOST_IN_RESTORE && seen.index() <= loss.version());
    }

    @Override
    public CompletableFuture<Reply> send(Request request) {
        Cursor.Place place = request instanceof Request.Feed feed ? open.get(feed.shard()) : null;
        return place == null
                ? shards.sender().send(request)
                : ask(place).thenCompose(refusal -> refusal == null
                        ? shards.sender().send(request)
                        : CompletableFuture.completedFuture(refusal));
    }

    @Override
    public Reply.@Nullable Failure hold(List<StoredEvent> events) {
        return shards.sender().hold(events);
    }

    @Override
    public void release(List<StoredEvent> events) {
        shards.sender().release(events);
    }
}
