package dev.hawser.node.http;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.pools.Footprint;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a feed reader's reservation as large as the events that have been fetched for it and not yet sent. A page that
 * does not fit is dropped as an overload, and fetched again later.
 */
final class FeedLease implements Feeds.Sender {
    private static final int SHORT_PAGE_EVENTS = 8;

    private final Feeds.Sender sender;
    private final Reservation reservation;
    private final FeedScope scope;
    private long fetched;
    private long sending;

    FeedLease(Feeds.Sender sender, Reservation reservation, FeedScope scope) {
        this.scope = scope;
        this.sender = sender;
        this.reservation = reservation;
    }

    @Override
    public CompletableFuture<Reply> send(Request request) {
        return sender.send(request instanceof Request.Feed feed ? affordable(feed) : request)
                .thenApply(reply -> reply instanceof Reply.FeedPage page && !admit(page)
                        ? reservation.refusal(Resource.BYTES)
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
        reservation.resize(Resource.BYTES, fetched);
    }

    /** Short pages while memory is short: a stalled reader then fills its window and stops, instead of retrying. */
    private Request affordable(Request.Feed feed) {
        boolean plenty = reservation.payersTotal(Resource.BYTES) < reservation.capacity(Resource.BYTES) / 2;
        return plenty || feed.limit() <= SHORT_PAGE_EVENTS ? feed : feed.withLimit(SHORT_PAGE_EVENTS);
    }

    private boolean admit(Reply.FeedPage page) {
        long bytes = HttpLimits.COPIES * Footprint.of(page.events().stream().filter(scope::carries).toList());
        synchronized (this) {
            // Events that the feed does not carry are not kept.
            boolean fits = bytes == 0 || reservation.resize(Resource.BYTES, fetched + sending + bytes);
            fetched += fits ? bytes : 0;
            return fits;
        }
    }
}
