package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hawser.node.Await;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.runtime.NodeContext;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The first caller starts the watch that ends sessions at a rotation or a revocation, so it must not be too early for that. */
@Timeout(120)
class EarlyCallerTest {
    @Test
    void aCallerIsServedBeforeTheThreadThatOpenedThePortRunsAgain(@TempDir Path folder) throws Exception {
        try (HttpCluster cluster = new HttpCluster(folder, 3, 1)) {
            cluster.nodes.stopNode(3);
            NodeConfig spare = cluster.nodes.config(3);
            NodeContext node = cluster.nodes.node(1);
            NodeContext atSparePort = (NodeContext) Proxy.newProxyInstance(getClass().getClassLoader(),
                    new Class<?>[]{NodeContext.class},
                    (_, method,
                            arguments) -> method.getName().equals("config") ? spare : method.invoke(node, arguments));

            CompletableFuture<Boolean> mayBind = new CompletableFuture<>();
            node.threads().network().forEach(loop -> loop.execute(mayBind::join));
            FutureTask<HttpServer> opened = new FutureTask<>(() -> new HttpServer(atSparePort));
            Thread opener = Thread.startVirtualThread(opened);
            AtomicBoolean served = new AtomicBoolean();
            try {
                Await.until("it waits for the port", () -> opener.getState() == Thread.State.WAITING);
                takeEveryCarrierUntil(served);
                mayBind.complete(true);
                assertEquals("HTTP/1.1 200", firstCall(cluster, URI.create("https://" + spare.listenHttp())));
                assertFalse(opened.isDone());
            } finally {
                mayBind.complete(true);
                served.set(true);
                opened.get().close();
            }
        }
    }

    /** No virtual thread runs meanwhile. */
    private static void takeEveryCarrierUntil(AtomicBoolean over) throws InterruptedException {
        int carriers = Runtime.getRuntime().availableProcessors();
        CountDownLatch taken = new CountDownLatch(carriers);
        for (int i = 0; i < carriers; i++) {
            Thread.startVirtualThread(() -> {
                taken.countDown();
                while (!over.get()) {
                    Thread.onSpinWait();
                }
            });
        }
        taken.await();
    }

    /** On a bare socket, since a client of HTTP would try again. */
    private static String firstCall(HttpCluster cluster, URI port) throws IOException, InterruptedException {
        while (true) {
            try (Socket socket = cluster.http.sslContext().getSocketFactory().createSocket(port.getHost(),
                    port.getPort())) {
                socket.getOutputStream().write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                return new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII);
            } catch (ConnectException notOpenYet) {
                Thread.sleep(10);
            }
        }
    }
}
