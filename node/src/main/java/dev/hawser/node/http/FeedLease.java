package dev.hawser.node.http;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.feed.Feeds;
import dev.hawser.pools.Footprint;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a feed reader's reservation as large as the events that have been fetched for it and not yet sent. A page that
 * does not fit is dropped as an overload, and fetched again later.
 */
final class FeedLease implements Feeds.Sender {
    private static final int SHORT_PAGE_EVENTS = 8;

    private final Feeds.Sender sender;
    private final Reservation reservation;
    private volatile ToIntFunction<StoredEvent> added = _ -> 0;
    private long fetched;
    private long sending;

    FeedLease(Feeds.Sender sender, Reservation reservation) {
        this.sender = sender;
        this.reservation = reservation;
    }

    /** For a reader whose events grow by so many bytes on their way. Call it before any is fetched. */
    void addToEach(ToIntFunction<StoredEvent> bytes) {
        added = bytes;
    }

    @Override
    public CompletableFuture<Reply> send(Request request) {
        return sender.send(request instanceof Request.Feed feed ? affordable(feed) : request);
    }

    @Override
    public Reply.@Nullable Failure hold(List<StoredEvent> events) {
        long bytes = bytes(events);
        synchronized (this) {
            if (bytes > 0 && !reservation.resize(Resource.BYTES, fetched + sending + bytes)) {
                return reservation.refusal(Resource.BYTES);
            }
            fetched += bytes;
            return null;
        }
    }

    @Override
    public void release(List<StoredEvent> events) {
        long bytes = bytes(events);
        synchronized (this) {
            if (bytes > 0) {
                fetched -= bytes;
                reservation.resize(Resource.BYTES, Math.min(fetched + sending, reservation.amount(Resource.BYTES)));
            }
        }
    }

    /** These events, of those that are held, are now on their way to the reader. */
    void handedOver(List<StoredEvent> events) {
        long bytes = bytes(events);
        synchronized (this) {
            sending += bytes;
            fetched -= bytes;
        }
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

    private long bytes(List<StoredEvent> events) {
        return HttpLimits.COPIES * (Footprint.of(events) + events.stream().mapToLong(added::applyAsInt).sum());
    }
}
