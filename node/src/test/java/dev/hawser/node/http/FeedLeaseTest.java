package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FeedLeaseTest {
    private static final int MIB = 1 << 20;

    private final AtomicLong available = new AtomicLong(2 * MIB);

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
        stalled.close();
        other.close();
        assertFalse(fetch(stalled, MIB));
        assertEquals(2 * MIB, available.get());
    }

    @Test
    void pagesAreShortWhileMemoryIsShort() {
        List<Integer> limits = new ArrayList<>();
        FeedLease lease = new FeedLease(request -> {
            limits.add(((Request.Feed) request).limit());
            return CompletableFuture.completedFuture(new Reply.FeedPage(List.of(), 0, false));
        }, available, 2 * MIB);
        Request request = new Request.Feed("key", "t", null, 0, 0, 500, 0);
        lease.send(request).join();
        assertTrue(fetch(lease(), 3 * MIB / 2));
        lease.send(request).join();
        assertEquals(List.of(500, 8), limits);
    }

    /** Its sender answers with one event, as long as the request's {@code after}. */
    private FeedLease lease() {
        return new FeedLease(request -> CompletableFuture.completedFuture(new Reply.FeedPage(List.of(
                new StoredEvent("t", "s", 1, 1, 0,
                        Event.binary("id", "", new byte[(int) ((Request.Feed) request).after()]))),
                1, false)), available, 2 * MIB);
    }

    private static boolean fetch(FeedLease lease, int bytes) {
        return lease.send(new Request.Feed("key", "t", null, 0, bytes, 1, 0)).join() instanceof Reply.FeedPage;
    }
}
