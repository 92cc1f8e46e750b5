package dev.hawser.cli.events;

import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Where a read without {@code --follow} stops, however fast events keep coming. Shards that answer are read while it is sought. */
final class FeedEnd {
    private final Feeds feeds;
    private final FeedScope scope;
    private CompletableFuture<String> search;

    FeedEnd(Feeds feeds, FeedScope scope) {
        this.feeds = feeds;
        this.scope = scope;
        search = feeds.endAsync(scope);
    }

    /** Null until every shard has answered. */
    @Nullable
    String ifKnown() {
        if (search.isCompletedExceptionally()) {
            search = feeds.endAsync(scope);
        }
        return search.state() == Future.State.SUCCESS ? search.resultNow() : null;
    }

    /** Throws if a shard does not answer. */
    String await() {
        String found = search.exceptionally(_ -> null).join();
        return found != null ? found : feeds.end(scope);
    }
}
