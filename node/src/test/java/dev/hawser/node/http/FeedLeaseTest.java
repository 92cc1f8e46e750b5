package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import dev.hawser.node.Await;
import dev.hawser.pools.Footprint;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FeedLeaseTest {
    private static final int MIB = 1 << 20;

    /** A tenant's share holds two pages of 1 MiB, at three copies each. */
    private final Pools pools = new Pools(_ -> 10L * MIB);
    private final List<Reservation> reservations = new ArrayList<>();
    private volatile int eventBytes;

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
    void whatIsDroppedUnreadIsGivenBack() {
        FeedLease lease = lease();
        assertTrue(fetch(lease, 2048));
        assertTrue(fetch(lease, MIB));
        lease.release(events(MIB));
        assertEquals(HttpLimits.COPIES * Footprint.of(events(2048)), pools.get(Resource.BYTES).used());
    }

    @Test
    void whatAFollowerFetchesAheadIsHeld() {
        eventBytes = MIB;
        try (Follower _ = new Feeds(lease(), "key", "c", ForkJoinPool.commonPool()).follow(FeedScope.ofTenant("t"),
                null)) {
            Await.until("its page is charged", () -> pools.get(Resource.BYTES).used() > (long) HttpLimits.COPIES * MIB);
        }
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

    /** A client leaves a node that is cut off only once it is told. */
    @Test
    void aStreamTellsOfTroubleWithoutWaitingForItsHeartbeat() throws Exception {
        FeedLease cutOff = new FeedLease(request -> CompletableFuture.completedFuture(request instanceof Request.Feed
                ? Reply.Failure.of(ErrorCode.UNAVAILABLE, "cut off")
                : new Reply.Located(new ShardRange(0, 1, 1))), reserve());
        FeedScope scope = FeedScope.ofTenant("t");
        try (Follower follower = new Feeds(cutOff, "key", "c", ForkJoinPool.commonPool()).follow(scope, null)) {
            EventStream stream = new EventStream(follower, cutOff, scope, 1, 1, _ -> new CompletableFuture<>(),
                    () -> 0, Duration.ofDays(1), Runnable::run);
            assertEquals(": retrying a shard\n\n",
                    StandardCharsets.UTF_8.decode(stream.next().get(1, TimeUnit.MINUTES).getFirst()).toString());
        }
    }

    /** Over one shard, which holds one event. */
    private FeedLease lease() {
        return new FeedLease(request -> CompletableFuture.completedFuture(request instanceof Request.Feed
                ? new Reply.FeedPage(events(eventBytes), 1, false)
                : new Reply.Located(new ShardRange(0, 1, 1))), reserve());
    }

    private Reservation reserve() {
        reservations.add(pools.open(Payer.tenant("t")));
        return reservations.getLast();
    }

    private boolean fetch(FeedLease lease, int bytes) {
        eventBytes = bytes;
        try {
            return new Feeds(lease, "key", "c", ForkJoinPool.commonPool()).page(FeedScope.ofTenant("t"), null, 1)
                    .events().size() == 1;
        } catch (HawserException refusal) {
            assertEquals(ErrorCode.OVERLOADED, refusal.code());
            return false;
        }
    }

    private static List<StoredEvent> events(int bytes) {
        return List.of(new StoredEvent("t", "s", 1, 1, 0, Event.binary("id", "", new byte[bytes])));
    }
}
