package dev.hawser.lab.torture.liar;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.hawser.api.ErrorCode;
import dev.hawser.cli.support.Json;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Recorder;
import dev.hawser.transport.TlsKey;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** An HTTPS port that shows a node's certificate. It keeps callers' connections open with 503s, and then lies. */
final class LyingHttps implements AutoCloseable {
    private static final char[] NO_PASSWORD = {};

    private final int node;
    private final Recorder recorder;
    private final HttpsServer server;
    private volatile boolean lying;

    LyingHttps(int node, TlsKey key, Recorder recorder) throws IOException {
        this.node = node;
        this.recorder = recorder;
        server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        server.setHttpsConfigurator(new HttpsConfigurator(showing(key)));
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    private static SSLContext showing(TlsKey key) throws IOException {
        try {
            KeyStore store = KeyStore.getInstance("JKS");
            store.load(null, null);
            store.setKeyEntry("node", key.key(), NO_PASSWORD, key.chain().toArray(Certificate[]::new));
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(store, NO_PASSWORD);
            SSLContext tls = SSLContext.getInstance("TLS");
            tls.init(keys.getKeyManagers(), null, null);
            return tls;
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot serve HTTPS with " + key, e);
        }
    }

    int port() {
        return server.getAddress().getPort();
    }

    void lie() {
        lying = true;
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            boolean lies = lying;
            if (lies) {
                recorder.add(new Line.Overheard(recorder.now(), node, Call.Via.HTTP,
                        exchange.getRequestMethod() + " with the tenant's key"));
            }
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            // One body reads both as an acknowledgement and as an empty page.
            byte[] body = Json.MAPPER.writeValueAsBytes(lies
                    ? Map.of("token", Line.FORGED_TOKEN, "version", 1, "written", 1, "events", List.of())
                    : Map.of("code", ErrorCode.UNAVAILABLE.code()));
            exchange.sendResponseHeaders(lies ? HttpURLConnection.HTTP_OK : ErrorCode.UNAVAILABLE.httpStatus(),
                    body.length);
            exchange.getResponseBody().write(body);
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
