package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.pools.Footprint;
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
        stalled.handedOver(events(MIB));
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
    void whatIsFetchedBehindABatchIsStillHeldOnceThatIsSent() {
        FeedLease lease = lease();
        assertTrue(fetch(lease, 2048));
        assertTrue(fetch(lease, MIB));
        lease.handedOver(events(2048));
        lease.sent();
        assertEquals(HttpLimits.COPIES * Footprint.of(events(MIB)), pools.get(Resource.BYTES).used());
    }

    @Test
    void pagesAreShortWhileMemoryIsShort() {
        List<Integer> limits = new ArrayList<>();
        FeedLease lease = new FeedLease(request -> {
            limits.add(((Request.Feed) request).limit());
            return CompletableFuture.completedFuture(new Reply.FeedPage(List.of(), 0, false));
        }, reserve());
        Request request = new Request.Feed("key", "t", null, 0, 0, 500, 0);
        lease.send(request).join();
        assertTrue(fetch(lease(), MIB));
        assertTrue(fetch(lease(), MIB));
        lease.send(request).join();
        assertEquals(List.of(500, 8), limits);
    }

    private FeedLease lease() {
        return new FeedLease(_ -> new CompletableFuture<>(), reserve());
    }

    private Reservation reserve() {
        reservations.add(pools.open(Payer.tenant("t")));
        return reservations.getLast();
    }

    private static boolean fetch(FeedLease lease, int bytes) {
        return lease.hold(events(bytes)) == null;
    }

    private static List<StoredEvent> events(int bytes) {
        return List.of(new StoredEvent("t", "s", 1, 1, 0, Event.binary("id", "", new byte[bytes])));
    }
}
