package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.client.Events;
import dev.hawser.client.HawserException;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import dev.hawser.directory.records.Access;
import dev.hawser.node.http.HttpCluster.Answer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader that resumes never skips, goes back or gives up without being told. */
@Timeout(180)
class ResumeTest {
    private static final int NODES = 3;
    private static Path folder;
    private static HttpCluster cluster;

    @BeforeAll
    static void start(@TempDir Path temporary) throws Exception {
        folder = temporary.resolve("cluster");
        cluster = new HttpCluster(Files.createDirectory(folder), NODES, 2);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aCursorIsRefusedOnceAnOlderCopyOfTheClusterIsPutBack() throws IOException {
        String key = cluster.tenant("copied", 1);
        append("copied", 3);
        String early = cursor(key, "/v1/tenants/copied/feed");
        Path copy = folder.resolveSibling("copy");
        stopAll();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(folder.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
        startAll();
        append("copied", 10);
        String lost = cursor(key, "/v1/tenants/copied/feed");
        stopAll();
        Files.move(folder, folder.resolveSibling("lost"));
        Files.move(copy, folder);
        startAll();

        assertRefusedEverywhere(key, lost);
        append("copied", 20);
        assertRefusedEverywhere(key, lost);
        assertEquals(20, cluster.get(1, key, "/v1/tenants/copied/feed?cursor=" + early).json().get("events").size());
    }

    @Test
    void aFeedStartsAtItsEndAndKeepsToItsTypes() {
        String key = cluster.tenant("typed", 2);
        String feed = "/v1/tenants/typed/feed";
        append("typed", 3);
        String end = cursor(key, feed + "?start=end");
        cluster.post(1, key, "/v1/tenants/typed/streams/s/events", """
                {"events": [{"type": "A", "data": 1}, {"type": "B", "data": 2}, {"type": "C", "data": 3},
                            {"type": "A", "data": 4}]}""");
        assertEquals(List.of("1", "2", "3", "4"),
                cluster.get(2, key, feed + "?start=end&cursor=" + end).json().findValuesAsText("data"));
        assertEquals(List.of("1", "3", "4"),
                cluster.get(2, key, feed + "?type=A&type=C").json().findValuesAsText("data"));
        String afterB = cursor(key, feed + "?type=B&type=C&limit=1");
        assertEquals(List.of("3", "4"),
                cluster.get(3, key, feed + "?cursor=" + afterB).json().findValuesAsText("data"));
        assertEquals(400, cluster.get(1, key, feed + "?start=now").status());
    }

    @Test
    void aCallerThatClosesItsHalfOfTheConnectionGetsItsReplies() throws IOException {
        String key = cluster.tenant("half", 1);
        String body = "{\"events\": [{\"data\": 1}]}";
        String head = " HTTP/1.1\r\nAuthorization: Bearer " + key + "\r\n";
        String append = "POST /v1/tenants/half/streams/s/events" + head + "Content-Length: " + body.length()
                + "\r\n\r\n" + body;
        for (int appends : List.of(0, 1, 3, 100)) {
            String replies = halfClosed(append.repeat(appends) + append.substring(0, 10 * (appends % 2)));
            assertEquals(appends, replies.split("HTTP/1.1 201", -1).length - 1, replies);
        }
        // More than the sockets hold.
        cluster.nodes.admin().append("half", "big", List.of(Events.binary("", new byte[1 << 20])));
        String pages = halfClosed(("GET /v1/tenants/half/streams/big/events" + head + "\r\n").repeat(8));
        assertEquals(8, pages.split("served_by", -1).length - 1);
        assertTrue(halfClosed("GET /v1/tenants/half/feed" + head + "Accept: text/event-stream\r\n\r\n")
                .startsWith("HTTP/1.1 200"));
    }

    /** So Python's asyncio closes. The node could take the open socket for a caller that still waits. */
    @ParameterizedTest
    @ValueSource(strings = {"GET /v1/tenants/T/feed", "POST /v1/tenants/T/groups/g/next?wait=30"})
    void aCallerThatClosesTlsAndKeepsItsSocketEndsItsWait(String call) throws IOException {
        String tenant = "closing-" + call.length();
        String request = call.replace("/T/", "/" + tenant + "/") + " HTTP/1.1\r\nAuthorization: Bearer "
                + cluster.tenant(tenant, 1) + "\r\nAccept: text/event-stream\r\n\r\n";
        URI node = cluster.request(1, "", "/").build().uri();
        try (Socket tcp = new Socket(node.getHost(), node.getPort()) {
            @Override
            public void shutdownOutput() {}
        };
                SSLSocket tls = (SSLSocket) cluster.http.sslContext().getSocketFactory().createSocket(tcp,
                        node.getHost(),
                        node.getPort(), false)) {
            tls.startHandshake();
            tls.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            tls.shutdownOutput();
            tls.setSoTimeout(40_000);
            // Up to the first sign of a wait that went on: a stream's comment when it is idle, or a group's reply.
            assertEquals(Optional.empty(), new BufferedReader(
                    new InputStreamReader(tls.getInputStream(), StandardCharsets.US_ASCII)).lines()
                    .filter(line -> line.startsWith(": idle") || line.startsWith("content-length")).findFirst());
        }
    }

    /** All that the node sends until it closes. */
    private static String halfClosed(String requests) throws IOException {
        URI node = cluster.request(1, "", "/").build().uri();
        try (SSLSocket socket = (SSLSocket) cluster.http.sslContext().getSocketFactory().createSocket(node.getHost(),
                node.getPort())) {
            socket.startHandshake();
            socket.getOutputStream().write(requests.getBytes(StandardCharsets.US_ASCII));
            socket.shutdownOutput();
            socket.setSoTimeout(40_000);
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
        }
    }

    @Test
    void anEventStreamThatStartsAtTheEndSaysWhereThatIs() {
        String key = cluster.tenant("latest", 1);
        append("latest", 3);
        String feed = "/v1/tenants/latest/feed?start=end";
        String id = "id: " + cursor(key, feed);
        assertEquals(List.of(": following", id, ""), firstLines(cluster.request(1, key, feed), 3));
        assertEquals(List.of(": following", id, ""),
                firstLines(cluster.request(1, key, feed).header("Cache-Control", "no-cache"), 3));
        assertEquals(List.of(": following", id, "event: start", "data:", ""),
                firstLines(cluster.request(1, key, feed).header("Pragma", "no-cache"), 5));
    }

    private static List<String> firstLines(HttpRequest.Builder request, int count) {
        try (Stream<String> lines = cluster.http
                .sendAsync(request.header("Accept", "text/event-stream").build(), HttpResponse.BodyHandlers.ofLines())
                .join().body()) {
            return lines.limit(count).toList();
        }
    }

    @Test
    void aWorkerGoesOnAtAnyNodeAndItsGroupIsListedResetAndDeleted() {
        String key = cluster.tenant("shared", 2);
        String tenant = "/v1/tenants/shared";
        String next = tenant + "/groups/g/next?wait=0&limit=2";
        append("shared", 3);
        Answer first = cluster.post(1, key, next, "");
        assertEquals(List.of("1", "2"), first.json().findValuesAsText("version"));
        assertEquals(List.of("3"), cluster.get(2, key, tenant + "/positions").json().findValuesAsText("lag"));
        Answer second = cluster.post(2, key, next, ticket(first));
        assertEquals(List.of("3"), second.json().findValuesAsText("version"));
        // As after a reply that was lost.
        assertEquals(List.of("3"), cluster.post(3, key, next, ticket(first)).json().findValuesAsText("version"));
        assertEquals(List.of("1"), cluster.get(2, key, tenant + "/positions").json().findValuesAsText("lag"));

        assertEquals(200, cluster.post(1, key, tenant + "/positions/g/reset?start=beginning", "").status());
        Answer fenced = cluster.post(1, key, next, ticket(second));
        assertTrue(fenced.json().get("fenced").asBoolean());
        assertEquals(List.of("1"), fenced.json().findValuesAsText("version"));
        assertEquals(200, cluster.post(1, key, tenant + "/groups/g/leave", ticket(fenced)).status());
        assertEquals("[]", cluster.get(2, key, tenant + "/positions").json().findValue("workers").toString());
        assertEquals(400, cluster.post(1, key, next, "{\"ticket\": \"abc\"}").status());
        assertEquals(403, cluster.post(1, cluster.key(Access.READ, "shared"), next, "").status());

        assertEquals(200, cluster.send(cluster.request(1, key, tenant + "/positions/g").DELETE()).status());
        assertEquals(0, cluster.get(2, key, tenant + "/positions").json().get("positions").size());
        assertEquals(404, cluster.post(1, key, tenant + "/positions/g/reset?start=end", "").status());
        assertEquals(0, cluster.post(1, key, next + "&start=end&stream=s", "").json().get("events").size());
    }

    private static String ticket(Answer batch) {
        return "{\"ticket\": " + batch.json().get("ticket") + "}";
    }

    private static void assertRefusedEverywhere(String key, String cursor) {
        String path = "/v1/tenants/copied/feed";
        assertEquals("400 bad_token", cluster.get(1, key, path + "?cursor=" + cursor).problem());
        assertEquals("400 bad_token", cluster.send(eventSource(2, key, path + "?cursor=" + cursor)).problem());
        assertEquals("400 bad_token",
                cluster.send(eventSource(3, key, path).header("Last-Event-ID", cursor)).problem());
        Feeds feeds = Feeds.of(cluster.nodes.admin());
        FeedScope scope = FeedScope.ofTenant("copied");
        assertEquals(ErrorCode.BAD_TOKEN,
                assertThrows(HawserException.class, () -> feeds.page(scope, cursor, 100)).code());
        assertEquals(ErrorCode.BAD_TOKEN, assertThrows(HawserException.class, () -> {
            try (Follower follower = feeds.follow(scope, cursor)) {
                follower.next(Duration.ofSeconds(30));
            }
        }).code());
    }

    @Test
    void aPositionTakesOnlyCursorsOfItsOwnFeed() {
        String key = cluster.tenant("own", 1);
        String neighbour = cluster.tenant("neighbour", 1);
        append("own", 1);
        String good = cursor(key, "/v1/tenants/own/feed");
        String ofStream = cursor(key, "/v1/tenants/own/streams/s/feed");
        String ofAll = cursor(cluster.key(Access.READ), "/v1/feed");
        assertEquals(200, save(key, "own/positions/p", good, "").status());
        for (String foreign : List.of("null", good + "A", cursor(neighbour, "/v1/tenants/neighbour/feed"),
                cursor(neighbour, "/v1/tenants/neighbour/streams/s/feed"))) {
            assertEquals("400 bad_token", save(key, "own/positions/p", foreign, "").problem());
            assertEquals("400 bad_token", save(key, "own/positions/new", foreign, "").problem());
        }
        for (String other : List.of(ofStream, ofAll)) {
            assertEquals("400 bad_token", save(key, "own/positions/p", other, "").problem());
            assertEquals("400 bad_token", save(key, "own/positions/p", other, ",\"expected_version\":1").problem());
        }
        assertEquals("{\"cursor\":\"" + good + "\",\"version\":1}",
                cluster.get(2, key, "/v1/tenants/own/positions/p").body());

        assertEquals(200, save(key, "own/positions/all", ofAll, "").status());
        assertEquals(200, save(key, "own/positions/stream", ofStream, "").status());
        assertEquals("400 bad_token",
                save(key, "own/positions/stream", cursor(key, "/v1/tenants/own/streams/t/feed"), "").problem());
    }

    @Test
    void aPositionGoesBackOnlyForACallerWhoNamesItsVersion() {
        String key = cluster.tenant("stale", 2);
        String writeOnly = cluster.key(Access.WRITE, "stale");
        List<Event> pair = List.of(Events.json("", "1"), Events.json("", "2"));
        cluster.nodes.admin().append("stale", "s", pair);
        String behind = cursor(key, "/v1/tenants/stale/feed?limit=1");
        String ahead = cursor(key, "/v1/tenants/stale/feed");
        String path = "stale/positions/p";
        assertEquals("1", save(writeOnly, path, behind, "").text("version"));
        assertEquals("2", save(writeOnly, path, ahead, "").text("version"));
        assertEquals("3", save(writeOnly, path, ahead, "").text("version"));

        Answer conflict = save(writeOnly, path, behind, "");
        assertEquals("409 version_conflict", conflict.problem());
        assertEquals("3", conflict.text("current_version"));
        assertEquals(ErrorCode.VERSION_CONFLICT, assertThrows(HawserException.class,
                () -> Feeds.of(cluster.nodes.admin()).positions("stale").save("p", behind)).code());
        assertEquals(ahead, cluster.get(1, key, "/v1/tenants/" + path).text("cursor"));

        assertEquals("4", save(key, path, behind, ",\"expected_version\":3").text("version"));
        assertEquals(behind, cluster.get(1, key, "/v1/tenants/" + path).text("cursor"));
    }

    @Test
    void readingBackwardEndsBelowTheFirstVersion() {
        String key = cluster.tenant("back", 1);
        append("back", 2);
        String path = "/v1/tenants/back/streams/s/events?direction=backward";
        Answer past = cluster.get(1, key, path + "&from=0");
        assertTrue(past.body().startsWith("{\"events\":[],\"next\":null,\"head\":2,"), past.body());
        assertEquals(List.of("2", "1"), cluster.get(1, key, path).json().findValuesAsText("version"));
        assertEquals(List.of("1", "2"), cluster.get(1, key, "/v1/tenants/back/streams/s/events?from=0").json()
                .findValuesAsText("version"));
    }

    @Test
    void nothingNewIsNamedWithDotsThatAUrlWouldDrop() {
        String key = cluster.tenant("dots", 1);
        String cursor = cursor(key, "/v1/tenants/dots/feed");
        for (String name : List.of(".", "..")) {
            assertEquals(ErrorCode.BAD_REQUEST, assertThrows(HawserException.class,
                    () -> cluster.nodes.admin().append("dots", name, List.of(Events.json("", "1")))).code());
            assertEquals("400 bad_request",
                    save(key, "dots/positions/" + name.replace(".", "%2E"), cursor, "").problem());
        }
        for (String name : List.of("...", "../a")) {
            assertEquals(1, cluster.nodes.admin().append("dots", name, List.of(Events.json("", "1"))).version());
        }
    }

    @Test
    void anEventSourceIsNotTurnedAwayWhileTheClusterRestarts() throws IOException {
        String key = cluster.tenant("browser", 1);
        append("browser", 1);
        String path = "/v1/tenants/browser/feed";
        stopAll();
        try {
            cluster.nodes.startNode(1);
            try (ServerSentEvents early = new ServerSentEvents(cluster, cluster.request(1, key, path))) {
                assertNull(early.next());
            }
        } finally {
            cluster.nodes.startNode(2);
            cluster.nodes.startNode(3);
            cluster.nodes.awaitWritable();
        }
        try (ServerSentEvents again = new ServerSentEvents(cluster, cluster.request(1, key, path))) {
            assertEquals(1, again.next().data().get("version").asInt());
        }
    }

    private static HttpRequest.Builder eventSource(int node, String key, String path) {
        return cluster.request(node, key, path).header("Accept", EventStream.TYPE).header("Cache-Control", "no-cache");
    }

    private static Answer save(String key, String path, String cursor, String moreFields) {
        return cluster.send(cluster.request(1, key, "/v1/tenants/" + path)
                .PUT(HttpRequest.BodyPublishers.ofString("{\"cursor\":\"" + cursor + "\"" + moreFields + "}")));
    }

    private static String cursor(String key, String path) {
        return cluster.get(1, key, path).text("cursor");
    }

    private static void append(String tenant, int times) {
        for (int i = 0; i < times; i++) {
            cluster.nodes.admin().append(tenant, "s", List.of(Events.json("", "1")));
        }
    }

    private static void stopAll() {
        for (int node = 1; node <= NODES; node++) {
            cluster.nodes.stopNode(node);
        }
    }

    private static void startAll() throws IOException {
        for (int node = 1; node <= NODES; node++) {
            cluster.nodes.startNode(node);
        }
        cluster.nodes.awaitWritable();
    }
}
