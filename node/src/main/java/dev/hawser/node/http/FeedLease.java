package dev.hawser.node.http;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.feed.Feeds;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One feed reader's share of the memory for fetched events. A reader's own window bounds it, but hundreds of stalled
 * readers would still fill the heap. A page that does not fit is dropped as an overload, and fetched again later.
 */
final class FeedLease implements Feeds.Sender {
    /** Needs no share, so readers that keep up go on while others hold all the memory. */
    private static final long FREE_BYTES = 128 << 10;
    private static final int SHORT_PAGE_EVENTS = 8;

    private final Feeds.Sender sender;
    private final AtomicLong available;
    private final long limit;
    private long fetched;
    private long sending;
    private long taken;
    private boolean closed;

    /** {@code available} is what all the node's readers have left of {@code limit}. */
    FeedLease(Feeds.Sender sender, AtomicLong available, long limit) {
        this.sender = sender;
        this.available = available;
        this.limit = limit;
    }

    @Override
    public CompletableFuture<Reply> send(Request request) {
        return sender.send(request instanceof Request.Feed feed ? affordable(feed) : request)
                .thenApply(reply -> reply instanceof Reply.FeedPage page && !admit(page)
                        ? Reply.Failure.of(ErrorCode.OVERLOADED,
                                "this node is holding too many events for feed readers; retry")
                        : reply);
    }

    /** All that was fetched is now on its way to the reader. */
    synchronized void handedOver() {
        sending += fetched;
        fetched = 0;
    }

    /** The reader has taken what was handed over. */
    synchronized void sent() {
        sending = 0;
        resize(fetched);
    }

    synchronized void close() {
        closed = true;
        resize(0);
    }

    /** Short pages while memory is short: a stalled reader then fills its window and stops, instead of retrying. */
    private Request affordable(Request.Feed feed) {
        return available.get() > limit / 2 || feed.limit() <= SHORT_PAGE_EVENTS
                ? feed
                : feed.withLimit(SHORT_PAGE_EVENTS);
    }

    private boolean admit(Reply.FeedPage page) {
        long bytes = StoredEvent.memory(page.events());
        synchronized (this) {
            boolean fits = !closed && resize(fetched + sending + bytes);
            fetched += fits ? bytes : 0;
            return fits;
        }
    }

    private boolean resize(long bytes) {
        long more = (closed ? 0 : Math.max(0, bytes - FREE_BYTES)) - taken;
        if (available.addAndGet(-more) < 0 && more > 0) {
            available.addAndGet(more);
            return false;
        }
        taken += more;
        return true;
    }
}
