package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.Limits;
import dev.hawser.client.Events;
import dev.hawser.client.ReadOptions;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.client.Passes;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.node.Await;
import dev.hawser.node.http.HttpCluster.Answer;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Seven nodes, so that some hold no replica of a shard. */
@Timeout(120)
class HttpClusterTest {
    private static final int NODES = 7;
    private static HttpCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new HttpCluster(folder, NODES, 12);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void everyNodeTakesAppendsAndReplicasAnswerTokenReadsThemselves() {
        String key = cluster.tenant("any", 1);
        String path = "/v1/tenants/any/streams/s/events";
        int shard = cluster.nodes.admin().locate("any").first();
        Await.until("moves that another test ordered are over", () -> cluster.nodes.nodes().stream()
                .noneMatch(node -> node.engine().directory().topology().placement(shard).moving()));
        List<Integer> members = cluster.nodes.node(1).engine().directory().topology().placement(shard).current();
        for (int node = 1; node <= NODES; node++) {
            String body = "{\"expected_version\":" + (node - 1) + ",\"events\":[{\"id\":\"e" + node
                    + "\",\"data\":1}]}";
            Answer first = cluster.post(node, key, path, body);
            assertEquals(201, first.status(), first.body());
            Answer repeat = cluster.post(node % NODES + 1, key, path, body);
            assertEquals(200, repeat.status());
            assertEquals(first.body().replace("false,\"written\":1", "true,\"written\":0"), repeat.body());

            Answer read = cluster.get(node, key, path + "?direction=backward&limit=1&token=" + first.text("token"));
            assertEquals(node, read.json().at("/events/0/version").asInt(), read.body());
            assertEquals(members.contains(node), read.json().get("served_by").asInt() == node);
        }
        assertEquals("409 id_conflict",
                cluster.post(1, key, path, "{\"events\":[{\"id\":\"e1\",\"data\":2}]}").problem());
    }

    @Test
    void namesAndDataComeBackUnchanged() {
        String key = cluster.tenant("株式会社 a/b", 1);
        String data = "{ \"b\" : 1.10,\r\n \"a\":\"\\u00e9 🧾\", \"b\":-0 }";
        for (String stream : List.of("請求/7", "a+b", "a b", "a%2Fb", "?#&=", "🧾", "\"\n<")) {
            String path = "/v1/tenants/" + encode("株式会社 a/b") + "/streams/" + encode(stream) + "/events";
            assertEquals(201,
                    cluster.post(1, key, path, "\uFEFF{\"expected_version\":0,\"events\":[{\"data\":" + data + "}]}")
                            .status());
            assertTrue(cluster.get(2, key, path).body().contains("\"data\":" + data + "}"));
            assertEquals(data, cluster.nodes.admin().read("株式会社 a/b", stream, ReadOptions.forward()).events().getFirst()
                    .event().text());
        }
    }

    @Test
    void aKeyLearnsNothingOfOtherTenants() {
        String mine = cluster.tenant("mine", 1);
        String theirs = cluster.tenant("theirs", 1);
        String token = cluster.post(1, theirs, "/v1/tenants/theirs/streams/s/events", event(1)).text("token");
        String cursor = cluster.get(1, theirs, "/v1/tenants/theirs/feed").text("cursor");
        for (String rest : List.of("/streams/s/events", "/feed", "/feed?cursor=" + cursor, "/positions/p")) {
            Answer real = cluster.get(3, mine, "/v1/tenants/theirs" + rest);
            assertEquals("403 forbidden", real.problem());
            assertEquals(real, cluster.get(3, mine, "/v1/tenants/nobody" + rest));
            assertEquals("401 unauthenticated", cluster.get(3, "wrong", "/v1/tenants/theirs" + rest).problem());
            assertEquals("401 unauthenticated", cluster.get(3, "", "/v1/tenants/theirs" + rest).problem());
        }
        assertEquals("403 forbidden", cluster.post(1, mine, "/v1/tenants/theirs/streams/s/events", event(1)).problem());
        assertEquals("403 forbidden", cluster.get(1, mine, "/v1/feed").problem());
        assertEquals("403 forbidden",
                cluster.send(cluster.request(1, mine, "/v1/feed").header("Accept", "text/event-stream")).problem());
        assertEquals("400 bad_token",
                cluster.get(1, mine, "/v1/tenants/mine/streams/s/events?token=" + token).problem());
        assertEquals("400 bad_token", cluster.get(1, mine, "/v1/tenants/mine/feed?cursor=" + cursor).problem());
        assertFalse(cluster.get(1, "", "/metrics").body().contains("theirs"));
    }

    @Test
    void theLargestAppendFitsAndALargerOneWritesNothing() {
        String key = cluster.tenant("large", 1);
        String path = "/v1/tenants/large/streams/s/events";
        IntFunction<String> binary = size -> "{\"events\":[{\"data_base64\":\""
                + Base64.getEncoder().encodeToString(new byte[size]) + "\"}]}";
        assertEquals("413 too_large", cluster.post(1, key, path, binary.apply(Limits.APPEND_BYTES + 1)).problem());
        assertEquals("413 too_large", cluster.post(1, key, path, binary.apply(8 * Limits.APPEND_BYTES)).problem());
        assertEquals("413 too_large",
                cluster.post(1, key, path, "{\"events\":[" + "{\"data\":1},".repeat(1000) + "{\"data\":1}]}")
                        .problem());
        assertEquals("1", cluster.post(1, key, path, binary.apply(Limits.APPEND_BYTES)).text("version"));
        assertEquals(Limits.APPEND_BYTES,
                Base64.getDecoder()
                        .decode(cluster.get(2, key, path).json().at("/events/0/data_base64").asText()).length);
    }

    @Test
    void aFeedResumesAtAnotherNodeWhileNodesRestartAndAShardMoves() throws IOException {
        String key = cluster.tenant("wide", 12);
        Map<String, Integer> seen = new HashMap<>();
        String cursor = "";
        for (int round = 1; round <= 3; round++) {
            try (ServerSentEvents feed = new ServerSentEvents(cluster,
                    cluster.request(round, key, "/v1/tenants/wide/feed").header("Last-Event-ID", cursor))) {
                cluster.nodes.stopNode(round + 3);
                moveShard(round);
                for (int i = 0; i < 30; i++) {
                    cluster.nodes.admin().append("wide", "s" + i,
                            List.of(Events.json("", "[1,\r\n2]"), Events.json("", "3")));
                }
                cluster.nodes.startNode(round + 3);
                // An odd count stops in the middle of an append.
                for (int i = 0; i < 45; i++) {
                    ServerSentEvents.Message message = feed.next();
                    expectNext(seen, message.data());
                    cursor = message.id();
                }
            }
            cluster.nodes.awaitWritable();
        }
        for (boolean more = true; more;) {
            JsonNode page = cluster.get(NODES, key, "/v1/tenants/wide/feed?limit=7&cursor=" + cursor).json();
            page.required("events").forEach(event -> expectNext(seen, event));
            cursor = page.get("cursor").asText();
            more = page.get("more").asBoolean();
        }
        assertEquals(Collections.nCopies(30, 6), List.copyOf(seen.values()));
    }

    /** A slow link must carry each message within the time for a reply. */
    @Test
    void messagesOfEveryTenantsFeedAreShortAndEachIdResumesAfterItsOwn() throws IOException {
        String service = cluster.key(Access.READ);
        String event = "{\"type\":\"paged\",\"data\":\"" + "x".repeat(20_000) + "\"}";
        cluster.post(1, cluster.tenant("paged", 1), "/v1/tenants/paged/streams/s/events",
                "{\"events\":[" + String.join(",", Collections.nCopies(7, event)) + "]}");
        String path = "/v1/feed?type=paged";
        try (ServerSentEvents feed = new ServerSentEvents(cluster, cluster.request(2, service, path))) {
            ServerSentEvents.Message first = feed.next();
            assertEquals(List.of("1", "2", "3"), first.data().findValuesAsText("version"));
            assertEquals(first.id(), first.data().get("cursor").asText());
            assertTrue(first.data().get("more").asBoolean());
            assertEquals(List.of("4", "5", "6"), feed.next().data().findValuesAsText("version"));
            assertEquals(List.of("7"), feed.next().data().findValuesAsText("version"));
            try (ServerSentEvents resumed = new ServerSentEvents(cluster,
                    cluster.request(3, service, path + "&limit=2").header("Last-Event-ID", first.id()))) {
                assertEquals(List.of("4", "5"), resumed.next().data().findValuesAsText("version"));
                assertEquals(List.of("6", "7"), resumed.next().data().findValuesAsText("version"));
            }
        }
    }

    @Test
    void aServiceFollowsEveryTenantUntilItsKeyIsRevoked() throws IOException {
        String service = cluster.key(Access.READ);
        try (ServerSentEvents feed = new ServerSentEvents(cluster, cluster.request(2, service, "/v1/feed"))) {
            String key = cluster.tenant("newcomer", 1);
            cluster.post(1, key, "/v1/tenants/newcomer/streams/s/events", event(1));
            ServerSentEvents.Message message = feed.next();
            while (!message.data().findValuesAsText("tenant").contains("newcomer")) {
                message = feed.next();
            }
            cluster.nodes.order(new Change.RevokeCredential(BearerKey.parse(service).hash().high()));
            Await.until("all know of the revocation", () -> cluster.nodes.nodes().stream()
                    .allMatch(node -> node.engine().directory().unrevoked(service) == null));
            cluster.post(1, key, "/v1/tenants/newcomer/streams/secret/events", event(1));
            for (; message.event().equals("message"); message = feed.next()) {
                assertFalse(message.data().findValuesAsText("stream").contains("secret"));
            }
            assertEquals("unauthenticated", message.data().get("code").asText());
            assertNull(feed.next());
        }
        Await.until("the stream is released",
                () -> cluster.get(2, "", "/metrics").body().contains("\nhawser_http_event_streams 0.0"));
    }

    @Test
    void positionsAreFencedAndStayOutOfFeeds() {
        String key = cluster.tenant("resume", 2);
        String path = "/v1/tenants/resume/positions/mailer";
        assertEquals("{\"cursor\":null,\"version\":0}", cluster.get(1, key, path).body());
        String cursor = cluster.get(1, key, "/v1/tenants/resume/feed").text("cursor");
        HttpRequest.BodyPublisher save = HttpRequest.BodyPublishers
                .ofString("{\"cursor\":\"" + cursor + "\",\"expected_version\":0}");
        assertEquals(200, cluster.send(cluster.request(2, key, path).PUT(save)).status());
        assertEquals("409 version_conflict", cluster.send(cluster.request(3, key, path).PUT(save)).problem());
        assertEquals(cursor, cluster.get(4, key, path).text("cursor"));
        assertEquals(0, cluster.get(5, key, "/v1/tenants/resume/feed").json().get("events").size());
        assertEquals("400 bad_request",
                cluster.post(1, key, "/v1/tenants/resume/streams/$hawser%2Fx/events", event(1)).problem());
    }

    @Test
    void theStatusPageIsForAdminsAndOnlyItTakesAPassword() {
        String admin = cluster.nodes.founded().admin().key();
        String basic = "Basic " + Base64.getEncoder().encodeToString(("me:" + admin).getBytes(StandardCharsets.UTF_8));
        assertEquals("401 unauthenticated", cluster.get(1, "", "/status").problem());
        assertEquals("403 forbidden", cluster.get(1, cluster.key(Access.READ_WRITE), "/status").problem());
        assertEquals("401 unauthenticated",
                cluster.send(cluster.request(1, "", "/v1/feed").header("Authorization", basic)).problem());
        String page = cluster.send(cluster.request(1, "", "/status").header("Authorization", basic)).body();
        assertTrue(page.contains(" of 7 nodes up") && page.contains("zone-7"), page);
    }

    @Test
    void theStatusPageCallsAKeyUnknownOnlyIfItsNodeCanKnow(@TempDir Path folder) throws Exception {
        try (HttpCluster small = new HttpCluster(folder, 3, 1)) {
            String foreign = Passes.newKey(new SecureRandom()).text(1 << 20);
            Await.until("another cluster's key is refused", () -> small.get(3, foreign, "/status").status() == 401);
            small.nodes.stopNode(3);
            String monitor = small.key(Access.MONITOR);
            small.nodes.stopNode(1);
            small.nodes.stopNode(2);
            small.nodes.startNode(3);
            assertEquals(503, small.get(3, monitor, "/status").status());
        }
    }

    @Test
    void aNodeWithoutAMajorityIsAliveButNotReadyAndRefusesWrites(@TempDir Path folder) throws Exception {
        try (HttpCluster small = new HttpCluster(folder, 3, 2)) {
            String key = small.tenant("t", 1);
            Await.until("ready", () -> small.get(1, "", "/readyz").status() == 200);
            small.nodes.stopNode(2);
            small.nodes.stopNode(3);
            Await.until("not ready", () -> small.get(1, "", "/readyz").status() == 503);
            assertEquals(200, small.get(1, "", "/healthz").status());
            assertEquals("503 unavailable", small.post(1, key, "/v1/tenants/t/streams/s/events", event(1)).problem());
        }
    }

    private static void moveShard(int shard) {
        List<Integer> members = new ArrayList<>(cluster.nodes.founded().genesis().voters(shard));
        members.set(0,
                IntStream.rangeClosed(1, NODES).filter(node -> !members.contains(node)).findFirst().orElseThrow());
        int generation = cluster.nodes.node(1).engine().directory().topology().placement(shard).ordered();
        cluster.nodes.order(new Change.Place(shard, generation, members));
    }

    private static void expectNext(Map<String, Integer> seen, JsonNode event) {
        assertEquals(seen.merge(event.required("stream").asText(), 1, Integer::sum), event.get("version").asInt());
    }

    private static String event(int data) {
        return "{\"events\":[{\"data\":" + data + "}]}";
    }

    private static String encode(String name) {
        return URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20").replace("%2B", "+");
    }
}
