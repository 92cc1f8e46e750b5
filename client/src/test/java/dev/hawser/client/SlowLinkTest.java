package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Request;
import dev.hawser.transport.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each member's replies reach the client at 400 kB a second. */
class SlowLinkTest extends ClientFixture {
    private static final int PAUSE_MILLIS = 20;

    private volatile int uploadPauseMillis;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<ServerSocket> relays = new ArrayList<>();

    @BeforeEach
    void narrow() throws IOException {
        for (int node : cluster.members) {
            ServerSocket relay = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
            String target = cluster.node(node).address;
            relays.add(relay);
            cluster.node(node).address = "127.0.0.1:" + relay.getLocalPort();
            run(() -> {
                while (true) {
                    Socket near = relay.accept();
                    Socket far = new Socket();
                    far.connect(Addresses.resolve(target));
                    run(() -> pass(near, far, () -> uploadPauseMillis));
                    run(() -> pass(far, near, () -> PAUSE_MILLIS));
                }
            });
        }
        client.append("t", "s", List.of(Event.binary("large", "", new byte[800_000])));
    }

    @AfterEach
    void closeRelays() throws IOException {
        threads.shutdownNow();
        for (ServerSocket relay : relays) {
            relay.close();
        }
    }

    @Test
    void aPageThatIsArrivingIsNotAskedOfAnotherNode() {
        int fewest = Integer.MAX_VALUE;
        // A relay that is kept from its core looks like a silent node.
        for (int read = 0; read < 5 && fewest > 1; read++) {
            int before = cluster.got(Request.Read.class).size();
            client.read("t", "s", ReadOptions.forward());
            fewest = Math.min(fewest, cluster.got(Request.Read.class).size() - before);
        }
        assertEquals(1, fewest);
    }

    @Test
    void aRequestThatANodeSitsOnIsAskedOfAnotherThoughPagesKeepArriving() {
        cluster.script = (node, request) -> node == 1 && request instanceof Request.Append ? MockCluster.SILENCE : null;
        cluster.leader = 2;
        // Too large to be hedged.
        CompletableFuture<?> append = client.appendAsync("t", "other",
                List.of(Event.binary("a", "", new byte[70_000])));
        CompletableFuture<?> page = client.atNode(1).readAsync("t", "s", ReadOptions.forward());
        while (!append.isDone()) {
            CompletableFuture<?> next = client.atNode(1).readAsync("t", "s", ReadOptions.forward());
            page.join();
            page = next;
        }
        append.join();
    }

    @Test
    void aReadWithAShortDeadlineIsAskedOfAnotherNodeInTimeThoughPagesKeepArriving() {
        cluster.script = (node, request) -> node == 2 && request instanceof Request.Read ? MockCluster.SILENCE : null;
        try (HawserClient near = HawserClient.connect(cluster.profile(2), PATIENT.withNearNode(2))) {
            List.of(1, 2, 3).forEach(node -> near.atNode(node).locate("t"));
            CompletableFuture<?> page = near.atNode(1).readAsync("t", "s", ReadOptions.forward());
            CompletableFuture<?> small = near.withTimeout(Duration.ofMillis(4900)).readAsync("t", "small",
                    ReadOptions.forward());
            while (!small.isDone()) {
                CompletableFuture<?> next = near.atNode(1).readAsync("t", "s", ReadOptions.forward());
                page.join();
                page = next;
            }
            small.join();
        }
        assertTrue(cluster.got(Request.Read.class).contains(2));
    }

    @Test
    void anAppendThatIsStillLeavingIsSentToNoOtherNode() throws InterruptedException {
        List<String> sent = new CopyOnWriteArrayList<>();
        onAppend((node, request) -> {
            sent.add(((Request.Append) request).stream());
            return null;
        });
        uploadPauseMillis = PAUSE_MILLIS;
        int fewest = Integer.MAX_VALUE;
        // A relay that is kept from its core looks like a silent node.
        for (int append = 0; append < 5 && fewest > 1; append++) {
            String stream = "slow-" + append;
            client.append("t", stream, List.of(Event.binary(stream, "", new byte[800_000])));
            // A copy would have arrived by then.
            Thread.sleep(2000);
            fewest = Math.min(fewest, Collections.frequency(sent, stream));
        }
        assertEquals(1, fewest, "nodes that were sent it");
    }

    private void run(Callable<?> task) {
        var unused = threads.submit(task);
    }

    private static int pass(Socket from, Socket to, IntSupplier pauseMillis) throws IOException, InterruptedException {
        try (from; to) {
            byte[] buffer = new byte[8000];
            for (int read; (read = from.getInputStream().read(buffer)) > 0;) {
                to.getOutputStream().write(buffer, 0, read);
                Thread.sleep(pauseMillis.getAsInt());
            }
            return 0;
        }
    }
}
