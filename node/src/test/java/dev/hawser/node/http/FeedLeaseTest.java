package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FeedLeaseTest {
    private static final int MIB = 1 << 20;

    /** A tenant's share holds two pages of 1 MiB, at three copies each. */
    private final Pools pools = new Pools(_ -> 10L * MIB);
    private final List<Reservation> reservations = new ArrayList<>();

    @Test
    void aStalledReaderHoldsItsShareUntilItReadsOrLeaves() {
        FeedLease stalled = lease();
        FeedLease other = lease();
        assertTrue(fetch(stalled, MIB));
        stalled.handedOver();
        assertTrue(fetch(stalled, MIB));
        assertFalse(fetch(stalled, MIB));
        assertFalse(fetch(other, MIB));
        assertTrue(fetch(other, 2048));

        stalled.sent();
        assertTrue(fetch(other, MIB));
        reservations.forEach(Reservation::close);
        assertFalse(fetch(stalled, MIB));
        assertEquals(0, pools.get(Resource.BYTES).used());
    }

    @Test
    void pagesAreShortWhileMemoryIsShort() {
        List<Integer> limits = new ArrayList<>();
        FeedLease lease = new FeedLease(request -> {
            limits.add(((Request.Feed) request).limit());
            return CompletableFuture.completedFuture(new Reply.FeedPage(List.of(), 0, false));
        }, reserve(), FeedScope.ofAllTenants());
        Request request = new Request.Feed("key", "t", null, 0, 0, 500, 0);
        lease.send(request).join();
        assertTrue(fetch(lease(), MIB));
        assertTrue(fetch(lease(), MIB));
        lease.send(request).join();
        assertEquals(List.of(500, 8), limits);
    }

    /** Its sender answers with one event, as long as the request's {@code after}. */
    private FeedLease lease() {
        return new FeedLease(request -> CompletableFuture.completedFuture(new Reply.FeedPage(List.of(
                new StoredEvent("t", "s", 1, 1, 0,
                        Event.binary("id", "", new byte[(int) ((Request.Feed) request).after()]))),
                1, false)), reserve(), FeedScope.ofAllTenants());
    }

    private Reservation reserve() {
        reservations.add(pools.open(Payer.tenant("t")));
        return reservations.getLast();
    }

    private static boolean fetch(FeedLease lease, int bytes) {
        return lease.send(new Request.Feed("key", "t", null, 0, bytes, 1, 0)).join() instanceof Reply.FeedPage;
    }
}
