package dev.hawser.client.feed;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.FeedFilter;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.LinkWindow;
import dev.hawser.client.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the pages that a reader is about to ask for. Committed events never change, so any page that covers the
 * position asked for will do, and a wrong guess costs only time. Only a fresh answer ever says that there is no more.
 *
 * <p>It is shared by many readers and holds at most its budget. What nobody asks for is dropped within seconds, and
 * no page is used for long, since its events may be removed.
 */
public final class ReadAhead {
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** Readers of small pages would not gain, and are too many to remember. */
    private static final int SMALL_PAGE_BYTES = 32 << 10;
    private static final int TRACK_BYTES = 4 << 10;

    /** A sequence of events, such as a shard's feed. Equal sources give the same events to the same credential. */
    public interface Source {
        /** A {@link Reply.FeedPage} of events after a position, from any replica, or a refusal. */
        CompletableFuture<Reply> guess(long after, int limit);

        /** Where an event stands. Events that share a position are never parted. */
        long position(StoredEvent event);
    }

    private record Shard(Feeds.Sender sender, String key, @Nullable String tenant, @Nullable String stream,
            FeedFilter filter, int id) implements Source {
        @Override
        public CompletableFuture<Reply> guess(long after, int limit) {
            return sender.send(new Request.Feed(key, tenant, stream, id, after, limit, FeedShards.ANY_PREFIX,
                    Anchor.START, filter, null));
        }

        @Override
        public long position(StoredEvent event) {
            return event.index();
        }
    }

    private final Map<Source, Track> tracks = new HashMap<>();
    private final Track.Budget budget;
    private final Scheduler scheduler;
    private boolean sweeping;
    private long clearings;

    /** For a server. */
    public ReadAhead(long bytes) {
        this(bytes, Scheduler.over(Runnable::run));
    }

    ReadAhead(long bytes, Scheduler scheduler) {
        this.scheduler = scheduler;
        budget = new Track.Budget(bytes);
    }

    /** The sender, with its feeds read ahead for the program that has the key. */
    Feeds.Sender over(Feeds.Sender sender) {
        return over(sender, (feed, held) -> CompletableFuture.completedFuture(held));
    }

    /**
     * The same for a server's callers. Before it gives a page, the shard is asked for nothing after that page's end, with the caller's
     * key. So it judges the key, the page's history and the stream's erasure as they are now.
     */
    public Feeds.Sender forCallers(Feeds.Sender sender) {
        return over(sender, (feed, held) -> sender
                .send(new Request.Feed(feed.key(), feed.tenant(), feed.stream(), feed.shard(), held.through(), 0,
                        FeedShards.ANY_PREFIX, held.anchorAt(held.through()), feed.filter(), feed.token()))
                .thenCompose(verdict -> verdict instanceof Reply.Failure
                        ? sender.send(feed)
                        : CompletableFuture.completedFuture(held)));
    }

    private Feeds.Sender over(Feeds.Sender sender,
            BiFunction<Request.Feed, Reply.FeedPage, CompletableFuture<Reply>> give) {
        return request -> {
            // A follower of many shards fetches them side by side already.
            if (!(request instanceof Request.Feed feed) || feed.limit() == 0 || feed.mostBytes() != 0
                    || feed.waitMillis() == FeedShards.ANY_PREFIX) {
                return sender.send(request);
            }
            Shard shard = new Shard(sender, feed.key(), feed.tenant(), feed.stream(), feed.filter(), feed.shard());
            // No replica has compared a guess with what this reader saw, so the page itself must show it. Only a node can
            // judge a place that has no fingerprint, since that is lost if it is past a restore's cut.
            long askedAt = System.nanoTime();
            return take(shard, feed.after(), feed.limit()).thenCompose(held -> held != null
                    && feed.seen().fingerprint() != Anchor.UNKNOWN
                    && feed.seen().equals(held.anchorAt(feed.seen().index()))
                            ? give.apply(feed, held)
                            : sender.send(feed).thenApply(reply -> {
                                if (reply instanceof Reply.FeedPage page && !isLinkFull(askedAt)) {
                                    fetched(shard, feed.after(), feed.limit(), page);
                                }
                                return reply;
                            }));
        };
    }

    /** A guess for each of many shards would then keep the pages that are wanted from their deadlines. */
    private boolean isLinkFull(long askedAt) {
        return scheduler.isLinkBusy() && System.nanoTime() - askedAt > LinkWindow.QUICK_NANOS;
    }

    /** The events after a position if they were guessed. If not, fetch them and call {@link #fetched}. */
    public CompletableFuture<Reply.@Nullable FeedPage> take(Source source, long after, int limit) {
        Track.Page held;
        synchronized (this) {
            Track track = tracks.get(source);
            held = track == null ? null : track.nearest(after);
        }
        if (held == null) {
            return CompletableFuture.completedFuture(null);
        }
        return held.reply.thenApply(reply -> {
            if (!(reply instanceof Reply.FeedPage page) || page.through() <= after) {
                return null;
            }
            advance(source, held, page, after);
            return part(source, page, after, limit);
        });
    }

    /** Notes a page that a reader had to fetch for itself. */
    public void fetched(Source source, long after, int limit, Reply.FeedPage page) {
        Track.Page fresh = new Track.Page(after, limit);
        fresh.reply.complete(page);
        synchronized (this) {
            if (!page.more()) {
                forget(source);
            } else if (!tracks.containsKey(source) && StoredEvent.memory(page.events()) > SMALL_PAGE_BYTES
                    && budget.take(TRACK_BYTES)) {
                tracks.put(source, new Track(budget));
                sweepLater();
            }
        }
        advance(source, fresh, page, after);
    }

    /** Guesses go out after the lock is released: their answers may come on a thread that must never wait. */
    private void advance(Source source, Track.Page read, Reply.FeedPage page, long after) {
        Track track;
        List<Track.Page> wanted;
        synchronized (this) {
            track = tracks.get(source);
            if (track == null) {
                return;
            }
            wanted = track.advance(read, page, after);
        }
        for (Track.Page next : wanted) {
            CompletableFuture<Reply> unused = source.guess(next.after, next.limit).whenComplete((reply, error) -> {
                synchronized (this) {
                    track.arrived(next, reply instanceof Reply.FeedPage got ? StoredEvent.memory(got.events()) : 0);
                }
                next.reply.complete(error == null ? reply : Reply.Failure.of(ErrorCode.UNAVAILABLE, error.toString()));
            });
        }
    }

    private static Reply.FeedPage part(Source source, Reply.FeedPage page, long after, int limit) {
        List<StoredEvent> events = page.events();
        int from = 0;
        while (from < events.size() && source.position(events.get(from)) <= after) {
            from++;
        }
        int to = Math.min(events.size(), from + limit);
        while (to < events.size() && source.position(events.get(to)) == source.position(events.get(to - 1))) {
            to++;
        }
        long through = to == events.size() ? page.through() : source.position(events.get(to - 1));
        int first = from;
        int end = to;
        return page.part(place -> place >= first && place < end, after, through, true);
    }

    /** Drops every page that it holds. */
    public synchronized void clear() {
        clearings++;
        List.copyOf(tracks.keySet()).forEach(this::forget);
    }

    /** How often it has been cleared, for others that hold pages and must drop them then too. */
    public synchronized long clearings() {
        return clearings;
    }

    private void forget(Source source) {
        Track track = tracks.remove(source);
        if (track != null) {
            track.clear();
            budget.give(TRACK_BYTES);
        }
    }

    private void sweepLater() {
        if (!sweeping && !tracks.isEmpty()) {
            sweeping = true;
            Future<?> unused = scheduler.schedule(this::sweep, TimeUnit.NANOSECONDS.toMillis(IDLE_NANOS));
        }
    }

    private synchronized void sweep() {
        long now = System.nanoTime();
        tracks.entrySet().stream().filter(each -> scheduler.isClosed() || now - each.getValue().usedAt() >= IDLE_NANOS)
                .map(Map.Entry::getKey)
                .toList().forEach(this::forget);
        sweeping = false;
        sweepLater();
    }
}
