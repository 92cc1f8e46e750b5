package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Pass;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.transport.KeyWear;
import dev.hawser.testkit.KnownBug;
import io.netty.handler.ssl.SslContext;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class RenewalTest extends ClientFixture {
    private final AtomicInteger sendsOfSlow = new AtomicInteger();

    @BeforeAll
    static void wearSoon() {
        System.setProperty(KeyWear.RENEW_AFTER, "100000");
    }

    @AfterAll
    static void wearAsUsual() {
        System.clearProperty(KeyWear.RENEW_AFTER);
    }

    @Test
    void aWornConnectionIsReplacedAndStillDeliversWhatItOwes() throws Exception {
        AtomicBoolean held = new AtomicBoolean();
        onAppend((node, request) -> held.getAndSet(true) ? null : MockCluster.SILENCE);
        CompletableFuture<Reply.Appended> slow = client.appendAsync("t", "slow", event("slow"));
        await(held::get);

        int before = cluster.node(1).connections.get();
        int appends = 0;
        while (cluster.node(1).connections.get() < before + 3) {
            assertTrue(++appends < 5000, "the connection is not renewed");
            client.append("t", "s", List.of(Event.binary("e" + appends, "T", new byte[10_000])));
        }
        assertFalse(slow.isDone());
        cluster.node(1).answerLate();
        assertEquals(1, slow.join().version());
        // On a busy machine a late append is also offered to another node, which only points back.
        assertEquals(appends + 1, Collections.frequency(cluster.got(Request.Append.class), 1), "none was sent again");
    }

    @Test
    void aNodeWithANewKeyIsDialledAgainAndNothingIsSentTwice() throws Exception {
        CompletableFuture<Reply.Appended> slow = holdAnAppendAndMoveToANewKey();
        cluster.node(1).answerLate();
        assertEquals(1, slow.join().version());
        assertEquals(1, sendsOfSlow.get());
        await(() -> !cluster.node(1).port.moveSomeBelow(2, 1));
    }

    @Test
    void whatTheOldConnectionOwesIsNotBelievedOnceItsKeyIsRetired() throws Exception {
        CompletableFuture<Reply.Appended> slow = holdAnAppendAndMoveToANewKey();
        cluster.node(1).keyFloor = 2;
        cluster.routesVersion = 2;
        client.atNode(2).routes();
        cluster.node(1).answerLate();
        assertEquals(1, slow.join().version());
        assertEquals(2, sendsOfSlow.get());
    }

    @Test
    void anOldConnectionThatOwesAnAnswerDoesNotHoldUpTheRotation() throws Exception {
        CompletableFuture<Reply.Appended> slow = holdAnAppendAndMoveToANewKey();
        assertEquals(1, slow.join().version());
        assertEquals(2, sendsOfSlow.get());
    }

    /** The node shows no new key, so the client's renewal does not end. */
    @Test
    void aNodeWaitsForAClientThatHasSaidThatItWillRenew() throws Exception {
        client.append("t", "s", event("a"));
        int before = cluster.node(1).connections.get();
        assertTrue(cluster.node(1).port.moveSomeBelow(2, 1));
        await(() -> cluster.node(1).connections.get() > before);
        client.append("t", "s", event("b"));
        onAppend((node, request) -> node == 1 && sendsOfSlow.incrementAndGet() == 1 ? MockCluster.SILENCE : null);
        CompletableFuture<Reply.Appended> slow = client.appendAsync("t", "slow", event("slow"));
        await(() -> sendsOfSlow.get() == 1);
        Thread.sleep(1100);
        assertTrue(cluster.node(1).port.moveSomeBelow(2, 1));
        cluster.node(1).answerLate();
        assertEquals(1, slow.join().version());
        assertEquals(1, sendsOfSlow.get());
    }

    /** Its peers hang up once its old key is retired, and a strict append that they owed would end as unknown. */
    @Test
    void aServerWithANewKeyOfItsOwnDialsAgain() throws Exception {
        AtomicReference<SslContext> tls = new AtomicReference<>(cluster.profile().tls());
        try (HawserClient forwarder = forwarder(tls)) {
            forwarder.append("t", "s", event("a"));
            int before = cluster.node(1).connections.get();
            tls.set(cluster.profile().tls());
            forwarder.append("t", "s", event("b"));
            await(() -> cluster.node(1).connections.get() > before);
        }
    }

    /** So its next append goes out under the old key, and may meet the retirement. */
    @Test
    void butNotWhileItIsIdle() throws Exception {
        AtomicReference<SslContext> tls = new AtomicReference<>(cluster.profile().tls());
        try (HawserClient forwarder = forwarder(tls)) {
            forwarder.append("t", "s", event("a"));
            int before = cluster.node(1).connections.get();
            tls.set(cluster.profile().tls());
            Thread.sleep(1000);
            KnownBug.shows("it keeps the old connection",
                    () -> assertTrue(cluster.node(1).connections.get() > before, "it keeps the old connection"));
        }
    }

    private HawserClient forwarder(AtomicReference<SslContext> tls) {
        return HawserClient.forwarding(cluster.profile().cluster(), tls::get,
                () -> cluster.answer(1, new Request.ProveRoutes(Request.ProveRoutes.NOTHING)),
                PATIENT.withRoutes(cluster::routes)).withKey(MockCluster.KEY);
    }

    /** Returns once the client sends under the new key, while the old connection still owes an answer. */
    private CompletableFuture<Reply.Appended> holdAnAppendAndMoveToANewKey() throws InterruptedException {
        AtomicLong rankShown = new AtomicLong();
        onAppend((node, request) -> {
            rankShown.set(Pass.parse(request.key()).rank());
            boolean isSlow = node == 1 && ((Request.Append) request).stream().equals("slow");
            return isSlow && sendsOfSlow.incrementAndGet() == 1 ? MockCluster.SILENCE : null;
        });
        CompletableFuture<Reply.Appended> slow = client.appendAsync("t", "slow", event("slow"));
        await(() -> sendsOfSlow.get() == 1);
        cluster.node(1).useKey(2);
        assertTrue(cluster.node(1).port.moveSomeBelow(2, 1));
        for (int i = 0; rankShown.get() < 2; i++) {
            assertTrue(i < 300, "the client did not move before its connection wore out");
            client.append("t", "s", event("e" + i));
            Thread.sleep(10);
        }
        assertFalse(slow.isDone());
        return slow;
    }
}
