package dev.hawser.client.feed;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The places that a worker has left for the group's saved ones, until their shards have shown that they still have them. Its handler has
 * seen the events up to there, so if a recovery lost one, it must get that refusal and none of the shard's new events.
 */
final class Doubts implements Feeds.Sender {
    /** A shard that takes longer judges its place when it is next asked for anything. */
    private static final int PATIENCE_MILLIS = 1000;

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
        List<CompletableFuture<Reply>> verdicts = places().stream().map(this::ask).toList();
        Feeds.endsWithin(CompletableFuture.allOf(verdicts.toArray(CompletableFuture<?>[]::new)), PATIENCE_MILLIS);
        for (CompletableFuture<Reply> verdict : verdicts) {
            if (verdict.getNow(null) instanceof Reply.Failure failure && !failure.code().isPassing()) {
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

    private CompletableFuture<Reply> ask(Cursor.Place place) {
        Anchor seen = place.seen();
        return shards.ask(Cursor.Place.after(place.slot(), seen), 0, 0).thenApply(verdict -> {
            if (!(verdict instanceof Reply.Failure)) {
                open.remove(shards.ids().get(place.slot()), place);
            }
            return verdict;
        });
    }

    @Override
    public CompletableFuture<Reply> send(Request request) {
        Cursor.Place place = request instanceof Request.Feed feed ? open.get(feed.shard()) : null;
        return place == null
                ? shards.sender().send(request)
                : ask(place).thenCompose(verdict -> verdict instanceof Reply.Failure
                        ? CompletableFuture.completedFuture(verdict)
                        : shards.sender().send(request));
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
