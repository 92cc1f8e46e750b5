package dev.hawser.node.http.status;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.testkit.Programs;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatusPageTest {
    private final ClusterStatus status = TroubledCluster.status();

    @Test
    void sixHundredNodesMakeAShortPageWithNoMarkupOfTheirs() {
        String overview = page().overview();
        assertEquals(600, overview.splitWithDelimiters("#node-", -1).length / 2);
        assertTrue(overview.splitWithDelimiters("<tr", -1).length / 2 < 80);
        for (String wanted : List.of("Needs attention", "578 of 600 nodes up", "300 shards moving", "nodes 421-600",
                ">0.25 ms<",
                ">77</td><td class=\"number\">400</td><td class=\"number\">250 ms<",
                "node 8</td><td class=\"\">bad_signature")) {
            assertTrue(overview.contains(wanted), wanted);
        }
        assertTrue(page().allNodes().contains("id=\"node-600\""));
        assertFalse(overview.contains("<img") || page().allNodes().contains("<img"));
    }

    /** Leaves its screenshot in {@code target}. */
    @Test
    void aBrowserShowsItWithinItsContentSecurityPolicy(@TempDir Path folder) throws Exception {
        String chromium = Programs.findOrSkip("chromium");
        byte[] page = page().overview().getBytes(StandardCharsets.UTF_8);
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/status",
                exchange -> {
                    exchange.getResponseHeaders().add("content-security-policy", StatusPage.CONTENT_SECURITY_POLICY);
                    exchange.sendResponseHeaders(200, page.length);
                    exchange.getResponseBody().write(page);
                    exchange.close();
                });
        List<String> command = new ArrayList<>(List.of(chromium, "--headless", "--disable-gpu",
                "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
                "--disable-sync", "--enable-logging=stderr", "--user-data-dir=" + folder.resolve("profile"),
                "--window-size=1400,2000", "--screenshot=target/status-600.png", "--dump-dom",
                "http://127.0.0.1:" + server.getAddress().getPort() + "/status"));
        if (System.getProperty("user.name").equals("root")) {
            command.add("--no-sandbox");
        }
        server.start();
        Path output = folder.resolve("output");
        Process browser = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile()).start();
        try {
            assertTrue(browser.waitFor(2, TimeUnit.MINUTES));
        } finally {
            browser.destroy();
            server.stop(0);
        }
        String seen = Files.readString(output);
        assertTrue(seen.contains("&lt;img src=x id=injected&gt;</bdi>"), seen);
        assertFalse(seen.contains("Content Security Policy"), seen);
    }

    private StatusPage page() {
        return new StatusPage(status, "0123456789abcdef", Instant.EPOCH);
    }
}
