package dev.hawser.cli.events;

import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.feed.Feeds;
import dev.hawser.protocol.log.Entry;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fetches several pages of a shard at once. Where a page starts is known only from the one before, so it guesses
 * from the last page's span, a little short. Committed entries never change, so any page that covers the position asked
 * for will do, and a wrong guess costs only time. Only a fresh answer ever says that the feed has no more.
 */
final class ReadAhead implements Feeds.Sender {
    private final Feeds.Sender sender;
    private final int depth;
    /** By shard, and then by the index that each page starts after. */
    private final Map<Integer, NavigableMap<Long, CompletableFuture<Reply>>> pages = new HashMap<>();

    /** For one feed and one reader. It holds up to {@code depth} pages of each shard beyond the current one. */
    ReadAhead(Feeds.Sender sender, int depth) {
        this.sender = sender;
        this.depth = depth;
    }

    @Override
    public CompletableFuture<Reply> send(Request request) {
        if (!(request instanceof Request.Feed feed) || feed.limit() == 0) {
            return sender.send(request);
        }
        Map.Entry<Long, CompletableFuture<Reply>> nearest = nearest(feed);
        return nearest == null ? fetch(feed) : nearest.getValue().thenCompose(reply -> {
            if (!(reply instanceof Reply.FeedPage page) || page.through() <= feed.after()) {
                return fetch(feed);
            }
            guessAfter(feed, nearest.getKey(), page);
            return CompletableFuture.completedFuture(new Reply.FeedPage(
                    page.events().stream().filter(event -> event.index() > feed.after()).toList(), page.through(),
                    true));
        });
    }

    private synchronized Map.@Nullable Entry<Long, CompletableFuture<Reply>> nearest(Request.Feed feed) {
        Map.Entry<Long, CompletableFuture<Reply>> nearest = pagesOf(feed).floorEntry(feed.after());
        if (nearest != null) {
            pagesOf(feed).headMap(nearest.getKey()).clear();
        }
        return nearest;
    }

    private CompletableFuture<Reply> fetch(Request.Feed feed) {
        return ask(feed, feed.after(), feed.waitMillis()).thenApply(reply -> {
            if (reply instanceof Reply.FeedPage page) {
                keep(feed, page);
            }
            return reply;
        });
    }

    private synchronized void keep(Request.Feed feed, Reply.FeedPage page) {
        pagesOf(feed).headMap(feed.after()).clear();
        pagesOf(feed).put(feed.after(), CompletableFuture.completedFuture(page));
        guessAfter(feed, feed.after(), page);
    }

    private synchronized void guessAfter(Request.Feed feed, long start, Reply.FeedPage page) {
        NavigableMap<Long, CompletableFuture<Reply>> held = pagesOf(feed);
        long span = page.through() - start;
        while (page.more() && span > 0 && held.size() <= depth) {
            long after = held.lastKey() == start ? page.through() : held.lastKey() + span - span / 10;
            // Waiting 1 ms rather than 0 spares the round trip to a majority.
            held.put(after, ask(feed, after, 1));
        }
    }

    private CompletableFuture<Reply> ask(Request.Feed feed, long after, int waitMillis) {
        return sender.send(new Request.Feed(feed.key(), feed.tenant(), feed.stream(), feed.shard(), after,
                depth > 1 ? Limits.PAGE_EVENTS : feed.limit(), waitMillis));
    }

    private NavigableMap<Long, CompletableFuture<Reply>> pagesOf(Request.Feed feed) {
        return pages.computeIfAbsent(feed.shard(), _ -> new TreeMap<>());
    }
}
