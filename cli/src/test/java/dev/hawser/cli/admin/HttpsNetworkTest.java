package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpsServer;
import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.NodeChains;
import dev.hawser.admin.pki.SecretKeys;
import dev.hawser.cli.support.JdkHttps;
import dev.hawser.cli.support.Json;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.transport.Der;
import dev.hawser.transport.TlsKey;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** HTTPS among an operator's own names, certificates and proxy. */
@Timeout(180)
class HttpsNetworkTest {
    private static final Authority OUTSIDER = Authority.create();
    private static OperatedCluster cluster;
    private static String key;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        cluster = new OperatedCluster(dir, 3, 2, Map.of("https-names", "hawser.example.net"));
        key = cluster.ok("tenant create acme --json").json().get("key").asText();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void nodesAreListedOnlyByANodeThatIsInTouch() throws Exception {
        try (HttpClient http = JdkHttps.client(cluster.dir)) {
            HttpRequest list = request(address(1), "/v1/nodes").build();
            assertEquals(Stream.of(1, 2, 3).map(node -> "https://" + address(node)).toList(),
                    Json.MAPPER.readTree(send(http, list).body()).findValuesAsText("http"));
            assertEquals(401, send(http,
                    request(address(1), "/v1/nodes").setHeader("Authorization", "Bearer guess").build()).statusCode());
            cluster.stop(2, 3);
            try {
                cluster.await("the lease ends", () -> send(http, list).statusCode() == 503);
            } finally {
                cluster.start(2, 3);
                cluster.awaitAtRest();
            }
        }
    }

    @Test
    void aNodeTakesNewNamesAndThenTheOperatorsCertificate() throws Exception {
        Path config = cluster.bundle(3).resolve("node.conf");
        String usual = Files.readString(config);
        restart(config, usual.replace("hawser.example.net", "hawser.example.net, More.example.net"));
        cluster.awaitSaying("lacks its host or one of its `https-names`");
        cluster.ok("keys rotate --node 3");
        assertTrue(cluster.running(3).keys().names("hawser.example.net"), "approved when it was founded");
        assertFalse(cluster.running(3).keys().names("more.example.net"), "only the node's word");
        cluster.ok("keys rotate --node 3 --https-names hawser.example.net,More.example.net");
        assertTrue(cluster.ok("keys rotate --node 3").err().contains("more.example.net"));
        assertTrue(cluster.running(3).keys().names("more.example.net"));
        assertFalse(cluster.run("status").out().contains("https-names"));

        Path own = cluster.bundle(3);
        Authority renewer = Authority.create();
        writeCertificate(own, OUTSIDER, 3600);
        restart(config,
                usual.replaceFirst("https-names.*", "https-certificate = fullchain.pem\nhttps-key = privkey.pem"));

        assertTrue(isTrusted(OUTSIDER));

        Files.writeString(own.resolve("fullchain.pem"),
                Files.readString(own.resolve("fullchain.pem")).substring(0, 99));
        cluster.awaitSaying("fullchain.pem is cut short");
        assertTrue(isTrusted(OUTSIDER));
        writeCertificate(own, renewer, -3600);
        cluster.awaitSaying("fullchain.pem is valid from");
        assertTrue(isTrusted(OUTSIDER));
        writeCertificate(own, renewer, 30 * 86_400);
        cluster.await("the renewal is shown", () -> isTrusted(renewer));
        assertFalse(isTrusted(OUTSIDER));
        cluster.await("the alarm ends", () -> !cluster.run("status").out().contains("fullchain.pem"));

        Files.writeString(config, usual + "https-key = privkey.pem\n");
        cluster.stop(3);
        assertTrue(assertThrows(IOException.class, () -> cluster.start(3)).getMessage().contains("give both"));
        Files.writeString(config, usual);
        cluster.start(3);
        cluster.awaitAtRest();
    }

    @Test
    void theOperatorsCertificatesAreRenewedWhileANodeIsDown(@TempDir Path dir) throws Exception {
        Authority renewer = Authority.create();
        try (var own = new OperatedCluster(dir, 3, 1, Map.of())) {
            String bearer = "Bearer " + own.ok("tenant create acme --json").json().get("key").asText();
            for (int node = 1; node <= 3; node++) {
                own.stop(node);
                writeCertificate(own.bundle(node), OUTSIDER, 30 * 86_400);
                Files.writeString(own.bundle(node).resolve("node.conf"),
                        "https-certificate = fullchain.pem\nhttps-key = privkey.pem\n", StandardOpenOption.APPEND);
                own.start(node);
                own.awaitAtRest();
            }

            own.stop(3);
            for (int node : new int[]{1, 2}) {
                String address = address(own, node);
                writeCertificate(own.bundle(node), renewer, 30 * 86_400);
                own.await("the renewal is shown", () -> isTrusted(address, renewer));
                assertFalse(isTrusted(address, OUTSIDER));
                awaitAppend(own, address, renewer, bearer);
            }

            Path late = own.bundle(3);
            Files.copy(own.bundle(1).resolve("fullchain.pem"), late.resolve("fullchain.pem"),
                    StandardCopyOption.REPLACE_EXISTING);
            String refusal = assertThrows(IOException.class, () -> own.start(3)).getMessage();
            assertTrue(refusal.contains("privkey.pem"), refusal);
            writeCertificate(late, OUTSIDER, -3600);
            own.start(3);
            own.awaitSaying("fullchain.pem");
            own.awaitAtRest();
            writeCertificate(late, renewer, 30 * 86_400);
            own.await("the renewal is shown", () -> isTrusted(address(own, 3), renewer));
            awaitAppend(own, address(own, 3), renewer, bearer);
            own.await("it is healthy", () -> own.run("status --check").exit() == 0);
            assertEquals("111", own.ok("read acme s --raw --node 3").out());
        }
    }

    private static void awaitAppend(OperatedCluster at, String address, Authority issuer, String authorization)
            throws Exception {
        HttpRequest append = request(address, "/v1/tenants/acme/streams/s/events")
                .setHeader("Authorization", authorization)
                .POST(HttpRequest.BodyPublishers.ofString("{\"events\": [{\"id\": \"" + address + "\", \"data\": 1}]}"))
                .build();
        try (HttpClient http = HttpsCaller.trusting(issuer.ca())) {
            at.await("an append at " + address, () -> send(http, append).statusCode() / 100 == 2);
        }
    }

    @Test
    @ExtendWith(ShortWaits.class)
    void aNodeThatWasDownGetsANewNameWhenItIsBack() throws Exception {
        String naming = " --https-names hawser.example.net,late.example.net";
        cluster.stop(2);
        try {
            cluster.refused("keys rotate --all" + naming, "node 2");
            assertTrue(Stream.of(1, 3).allMatch(node -> cluster.running(node).keys().names("late.example.net")));
        } finally {
            cluster.start(2);
            cluster.awaitAtRest();
        }
        cluster.ok("keys rotate --node 2" + naming);
        assertTrue(cluster.running(2).keys().names("late.example.net"));
    }

    @Test
    @ExtendWith(ShortWaits.class)
    void anAddedNodeGetsTheNamesThatMostOthersHave(@TempDir Path dir) throws Exception {
        try (var grown = new OperatedCluster(dir, 3, 1, Map.of("https-names", "front.example.net"))) {
            // Node 2's names are only in its bundle, and node 1's in the directory.
            grown.ok("keys rotate --node 1 --https-names front.example.net,own.example.net");
            grown.ok("keys rotate --node 3 --https-names other.example.net");
            grown.ok("node add --host 127.0.0.1 --zone x --port " + grown.sparePort + " --out " + grown.bundle(4));
            grown.start(4);
            assertTrue(grown.running(4).keys().names("front.example.net"));
            assertFalse(grown.running(4).keys().names("own.example.net"));
        }
    }

    @Test
    void theNginxRecipePassesEventsAndChecksTheNodes(@TempDir Path folder) throws Exception {
        writeCertificate(folder, OUTSIDER, 3600);
        Files.copy(cluster.dir.resolve("ca.pem"), folder.resolve("ca.pem"));
        String front = "127.0.0.1:" + cluster.sparePort;
        String stream = "/v1/tenants/acme/streams/a%2Fb";
        HttpRequest list = request(front, "/v1/nodes").build();
        List<String> oneDead = List.of("127.0.0.1:" + (cluster.sparePort + 1), address(1), address(2));
        try (Nginx nginx = new Nginx(folder, cluster.sparePort, oneDead);
                HttpClient http = HttpsCaller.trusting(OUTSIDER.ca())) {
            assertEquals(200, firstStatus(http, list), nginx.errors());
            try (Stream<String> lines = http.send(request(front, stream + "/feed").header("Accept", "text/event-stream")
                    .build(), HttpResponse.BodyHandlers.ofLines()).body()) {
                Iterator<String> feed = lines.filter(line -> line.startsWith("data:")).iterator();
                for (String data : List.of("small", "large".repeat(40_000))) {
                    HttpResponse<String> appended = send(http, request(front, stream + "/events")
                            .POST(HttpRequest.BodyPublishers.ofString("{\"events\": [{\"data\": \"" + data + "\"}]}"))
                            .build());
                    assertEquals(2, appended.statusCode() / 100, appended.body());
                    String line = feed.next();
                    assertTrue(line.contains("\"a/b\"") && line.contains(data));
                }
            }
            assertEquals("bad_request", Json.MAPPER.readTree(send(http,
                    request(front, "/v1/nodes?long=" + "x".repeat(50_000)).build()).body()).get("code").asText());
        }

        cluster.ok("keys rotate --authority");
        try (Nginx nginx = new Nginx(folder, cluster.sparePort, oneDead);
                HttpClient http = HttpsCaller.trusting(OUTSIDER.ca())) {
            assertEquals(200, firstStatus(http, list), nginx.errors());
        }

        TlsKey retired = cluster.running(1).keys().https();
        cluster.ok("keys rotate --node 1");
        Files.copy(cluster.dir.resolve("ca.pem"), folder.resolve("ca.pem"), StandardCopyOption.REPLACE_EXISTING);
        HttpsServer stale = HttpsCaller.serve(retired);
        try (Nginx nginx = new Nginx(folder, cluster.sparePort, List.of("127.0.0.1:" + stale.getAddress().getPort()));
                HttpClient http = HttpsCaller.trusting(OUTSIDER.ca())) {
            assertEquals(502, firstStatus(http, list));
            assertTrue(nginx.errors().contains("excluded subtree"), nginx.errors());
        } finally {
            stale.stop(0);
        }
    }

    private static void restart(Path config, String text) throws Exception {
        cluster.stop(3);
        Files.writeString(config, text);
        cluster.start(3);
        cluster.await("node 3 is current", () -> cluster.running(3).engine().isCurrent());
    }

    private static int firstStatus(HttpClient http, HttpRequest request) throws Exception {
        int[] status = new int[1];
        cluster.await("nginx listens", () -> {
            try {
                status[0] = send(http, request).statusCode();
                return true;
            } catch (ConnectException starting) {
                return false;
            }
        });
        return status[0];
    }

    private static void writeCertificate(Path folder, Authority issuer, int secondsLeft) throws IOException {
        SecretKeys secrets = SecretKeys.generate();
        Files.writeString(folder.resolve("fullchain.pem"), Der.pem(NodeChains.of(issuer.issue(Hash.ZERO, 1, 1,
                secrets.publicKeys(), List.of("127.0.0.1"), Instant.now().plusSeconds(secondsLeft))).https()));
        Files.writeString(folder.resolve("privkey.pem"),
                Der.pem("PRIVATE KEY", secrets.tls().getPrivate().getEncoded()));
    }

    private static boolean isTrusted(Authority issuer) throws Exception {
        return isTrusted(address(3), issuer);
    }

    private static boolean isTrusted(String address, Authority issuer) throws Exception {
        try (HttpClient http = HttpsCaller.trusting(issuer.ca())) {
            return send(http, request(address, "/healthz").build()).statusCode() == 200;
        } catch (SSLHandshakeException refused) {
            return false;
        }
    }

    private static String address(int node) {
        return address(cluster, node);
    }

    private static String address(OperatedCluster of, int node) {
        return of.running(1).engine().directory().topology().node(node).spec().http();
    }

    private static HttpRequest.Builder request(String address, String path) {
        return HttpRequest.newBuilder(URI.create("https://" + address + path)).header("Authorization", "Bearer " + key);
    }

    private static HttpResponse<String> send(HttpClient http, HttpRequest request) throws Exception {
        return http.send(request, HttpResponse.BodyHandlers.ofString());
    }
}
