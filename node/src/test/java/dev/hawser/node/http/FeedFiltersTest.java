package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.directory.records.Access;
import dev.hawser.node.Await;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Feeds by prefix, time and token, and where their appends end. An event's type is its id's first letter. */
@Timeout(120)
class FeedFiltersTest {
    private static HttpCluster cluster;

    private record Tenant(String name, String key) {
        static Tenant create(String name, int shards) {
            return new Tenant(name, cluster.tenant(name, shards));
        }

        String path(String rest) {
            return "/v1/tenants/" + name + rest;
        }

        /** Returns the token, and only when the next append will have a later time. */
        String append(String stream, String... ids) {
            String token = cluster.post(1, key, path("/streams/" + stream + "/events"),
                    Stream.of(ids).map(id -> "{\"id\":\"%s\",\"type\":\"%.1s\",\"data\":1}".formatted(id, id))
                            .collect(Collectors.joining(",", "{\"events\":[", "]}")))
                    .text("token");
            long now = System.currentTimeMillis();
            Await.until("the clock moves", () -> System.currentTimeMillis() > now);
            return token;
        }

        HttpCluster.Answer get(String rest) {
            return cluster.get(1, key, path(rest));
        }

        /** Every page, with a bar between them. */
        String pages(String query) {
            List<String> pages = new ArrayList<>();
            JsonNode page = null;
            do {
                page = get(query + (page == null ? "" : "&cursor=" + page.get("cursor").asText())).json();
                pages.add(ids(page));
            } while (page.required("more").asBoolean());
            pages.remove("");
            return String.join(" | ", pages);
        }
    }

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new HttpCluster(folder, 1, 4);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void sinceIsIncludedAndUntilIsNot() {
        Tenant t = Tenant.create("times", 1);
        Stream.of("a1", "a2", "a3", "a4").forEach(id -> t.append("s", id));
        List<String> at = t.get("/feed").json().findValuesAsText("time");
        assertEquals("a2. | a3.", t.pages("/feed?limit=1&since=" + at.get(1) + "&until=" + at.get(3)));
        assertEquals("a3. a4.", t.pages("/streams/s/feed?since=" + at.get(2).replace("Z", "+00:00")));
        assertEquals("", t.pages("/feed?since=" + at.get(1) + "&until=" + at.get(1)));
        for (String bad : List.of("since=2026-03-01", "until=", "since=2026-03-01T00:00:00",
                "prefix=" + "x".repeat(257),
                "until=%2B10000-01-01T00:00:00Z", "since=" + at.get(1) + "&until=" + at.get(0))) {
            assertEquals("400 bad_request", t.get("/feed?" + bad).problem(), bad);
        }
    }

    @Test
    void aCursorAPositionAndAGroupKeepToTheirFilter() {
        Tenant t = Tenant.create("bound", 1);
        t.append("inv-1", "a1");
        t.append("acct", "a2");
        t.append("inv-2", "a3");
        assertEquals("a1. | a3.", t.pages("/feed?limit=1&prefix=inv-"));
        String cursor = t.get("/feed?limit=1&prefix=inv-").text("cursor");
        assertTrue(t.get("/feed?cursor=" + cursor).text("detail").contains("read with prefix 'inv-'"));
        assertEquals("400 bad_token", t.get("/feed?prefix=i&cursor=" + cursor).problem());

        assertEquals(200, save(t, cursor).status());
        assertEquals("400 bad_token", save(t, t.get("/feed").text("cursor")).problem());
        JsonNode position = t.get("/positions").json().get("positions").get(0);
        assertEquals("inv- 1", position.get("prefix").asText() + " " + position.get("lag"));
        assertEquals("400 bad_token", cluster.post(1, t.key, t.path("/groups/p/next?wait=0"), "").problem());
        assertEquals("a3.", ids(cluster.post(1, t.key, t.path("/groups/p/next?prefix=inv-"), "").json()));
    }

    @Test
    void theLastEventThatAFeedCarriesOfAnAppendSaysSo() throws Exception {
        Tenant t = Tenant.create("ends", 1);
        t.append("s", "a1", "a2", "b3");
        t.append("s", "b4", "a5");
        assertEquals("a1 a2 | b3. b4 | a5.", t.pages("/feed?limit=2"));
        assertEquals("a1 | a2. | a5.", t.pages("/feed?limit=1&type=a"));
        assertEquals("a1 a2 b3. | b4 a5.", t.pages("/feed?limit=1&whole_appends=true"));
        assertEquals("a1 a2 b3.",
                ids(cluster.post(1, t.key, t.path("/groups/g/next?limit=1&whole_appends=true"), "").json()));
        try (ServerSentEvents events = new ServerSentEvents(cluster,
                cluster.request(1, t.key, t.path("/feed?prefix=new")))) {
            t.append("s", "a6");
            t.append("newer", "a7", "a8");
            assertEquals("a7 a8.", id(events.next().data()) + " " + id(events.next().data()));
        }
    }

    @Test
    void aCursorInsideAnAtomicAppendResumesUnderEachFilter() {
        Tenant t = Tenant.create("atomic", 1);
        assertEquals(201,
                cluster.post(1, t.key, t.path("/appends"),
                        """
                                {"appends": [
                                  {"stream": "x", "events": [{"id": "a", "data": 1}, {"id": "b", "data": 1, "occurred_at": "1999-01-01T00:00:00Z"}]},
                                  {"stream": "y1", "events": [{"id": "c", "data": 1}, {"id": "d", "data": 1, "occurred_at": "1999-01-01T00:00:00Z"}]},
                                  {"stream": "y2", "events": [{"id": "e", "data": 1}]}]}""")
                        .status());
        assertEquals("a b | c d | e.", t.pages("/feed?limit=2"));
        assertEquals("a b c d e.", t.pages("/feed?limit=2&whole_appends=true"));
        assertEquals("c | d | e.", t.pages("/feed?limit=1&prefix=y"));
        assertEquals("c | d.", t.pages("/streams/y1/feed?limit=1"));
        assertEquals("b | d.", t.pages("/feed?limit=1&until=2000-01-01T00:00:00Z"));
    }

    @Test
    void aTokenMustBeOneOfTheFeedsTenant() {
        Tenant t = Tenant.create("wide", 4);
        Tenant other = Tenant.create("other", 1);
        List<String> tokens = Stream.of("a", "b", "c", "d", "e", "f").map(name -> t.append(name, name)).toList();
        String all = cluster.key(Access.ADMIN);
        for (String token : tokens) {
            assertEquals("a.", t.pages("/streams/a/feed?token=" + token));
            assertEquals("400 bad_token", other.get("/feed?token=" + token).problem());
            assertEquals(200, cluster.get(1, all, "/v1/feed?token=" + token).status());
            String edited = token.substring(0, 20) + (token.charAt(20) == 'A' ? 'B' : 'A') + token.substring(21);
            assertEquals("400 bad_token", cluster.get(1, all, "/v1/feed?token=" + edited).problem());
        }
        assertEquals("400 bad_token", t.get("/feed?token=null").problem());
    }

    private static HttpCluster.Answer save(Tenant t, String cursor) {
        return cluster.send(cluster.request(1, t.key, t.path("/positions/p"))
                .PUT(HttpRequest.BodyPublishers.ofString("{\"cursor\":\"" + cursor + "\"}")));
    }

    private static String ids(JsonNode page) {
        return page.required("events").valueStream().map(FeedFiltersTest::id).collect(Collectors.joining(" "));
    }

    /** With a full stop if its append ends. */
    private static String id(JsonNode event) {
        return event.get("id").asText() + (event.required("ends_append").asBoolean() ? "." : "");
    }
}
