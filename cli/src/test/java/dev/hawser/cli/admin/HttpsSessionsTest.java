package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.cli.support.JdkHttps;
import dev.hawser.client.Profile;
import dev.hawser.transport.KeyWear;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** An HTTPS session outlives neither the certificate that it began with, nor the safe life of its own keys. */
@ExtendWith(ShortWaits.class)
class HttpsSessionsTest {
    private static final String CLOSING = "connection: close";

    @TempDir
    Path dir;
    private OperatedCluster cluster;
    private SSLContext tls;

    private final class Session implements AutoCloseable {
        final SSLSocket socket;
        final BufferedReader in;

        Session() throws IOException {
            URI node = URI.create(HttpsTrustTest.healthOf(cluster, 3));
            socket = (SSLSocket) tls.getSocketFactory().createSocket(node.getHost(), node.getPort());
            socket.setSoTimeout(20_000);
            in = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
        }

        /** Returns the head of the reply. */
        String ask(String request, String header) throws IOException {
            socket.getOutputStream()
                    .write((request + " HTTP/1.1\r\nHost: node\r\n" + header + "\r\nAuthorization: Bearer "
                            + Profile.load(cluster.profile).key() + "\r\n\r\n").getBytes(StandardCharsets.UTF_8));
            String head = in.lines().takeWhile(line -> !line.isEmpty()).collect(Collectors.joining("\n"));
            assertTrue(head.startsWith("HTTP/1.1 200"), head);
            return head;
        }

        boolean isToldToClose() throws IOException {
            return ask("HEAD /healthz", "Padding: " + "x".repeat(2000)).contains(CLOSING);
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }

    @BeforeEach
    void start() throws Exception {
        cluster = new OperatedCluster(dir, 3, 1, Map.of());
        tls = JdkHttps.tls(Profile.load(cluster.profile));
    }

    @AfterEach
    void stop() {
        System.clearProperty(KeyWear.RENEW_AFTER);
        cluster.close();
    }

    @Test
    void everyConnectionIsShownTheCertificateAgain() throws Exception {
        try (Session first = new Session(); Session second = new Session()) {
            assertFalse(first.isToldToClose());
            assertFalse(second.isToldToClose());
            // A resumed session keeps the time of the one that it resumes.
            assertNotEquals(first.socket.getSession().getCreationTime(), second.socket.getSession().getCreationTime());
        }
    }

    @Test
    void aRotationAndARevocationEndOpenConnections() throws Exception {
        try (Session session = new Session()) {
            assertFalse(session.isToldToClose());
            cluster.ok("keys rotate --node 3");
            cluster.await("the caller is told to reconnect", session::isToldToClose);
        }
        try (Session session = new Session()) {
            assertFalse(session.isToldToClose());
            cluster.ok("keys revoke --node 3");
            assertNull(session.in.readLine());
        }
    }

    @Test
    void aWornConnectionEndsAfterAWholeReply() throws Exception {
        System.setProperty(KeyWear.RENEW_AFTER, "20000");
        try (Session session = new Session()) {
            for (int replies = 0; !session.isToldToClose(); replies++) {
                assertTrue(replies < 10);
            }
        }
        cluster.ok("tenant create acme");
        try (Session session = new Session()) {
            session.ask("GET /v1/tenants/acme/feed", "Accept: text/event-stream");
            assertEquals(0, cluster.run(cluster.profile, "7".repeat(20_000).getBytes(StandardCharsets.UTF_8),
                    "append acme s").exit());
            String rest = session.in.lines().limit(100).collect(Collectors.joining("\n"));
            assertTrue(rest.contains("\nid: ") && rest.endsWith("\n0\n"), rest);
        }
    }
}
