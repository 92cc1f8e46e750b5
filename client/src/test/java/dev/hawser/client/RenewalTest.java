package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.transport.KeyWear;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class RenewalTest extends ClientFixture {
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
        assertEquals(appends + 1, cluster.got(Request.Append.class).size(), "none was sent again");
    }
}
