package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamAppend;
import dev.hawser.client.HawserClient;
import dev.hawser.client.ReadOptions;
import dev.hawser.node.Await;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches, events by id and events' own times, through every node. */
@Timeout(120)
class EventCallsTest {
    private static final String TENANT = "/v1/tenants/t";
    private static HttpCluster cluster;
    private static String key;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new HttpCluster(folder, 3, 4);
        key = cluster.tenant("t", 4);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static HttpCluster.Answer post(int node, String path, String body) {
        return cluster.post(node, key, TENANT + path, body.replace('\'', '"'));
    }

    private static HttpCluster.Answer append(String stream, String event) {
        return post(1, "/streams/" + stream + "/events", "{'events': [" + event + "]}");
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 1", "1, 9"})
    void anyNodeServesABatch(int node, int streams) {
        String items = IntStream.range(0, 3 * streams)
                .mapToObj(i -> "{'stream': 'b%d-%d-%d', 'expected_version': %d, 'events': [{'id': '%d', 'data': 1}]}"
                        .formatted(node, streams, i % streams, i < streams ? 0 : 5, i))
                .collect(Collectors.joining(", ", "{'appends': [", "]}"));
        for (String first : List.of("201", "200")) {
            assertEquals(
                    Stream.of(first, "409", "424").flatMap(status -> Collections.nCopies(streams, status).stream())
                            .toList(),
                    post(node, "/batch", items).json().findValuesAsText("status"));
        }
    }

    @Test
    void anyNodeServesAnAtomicAppend() {
        String narrow = cluster.tenant("narrow", 1);
        for (int node = 1; node <= 3; node++) {
            String body = ("{'appends': [{'stream': 'a', 'expected_version': %1$d, 'events': [{'id': 'N%1$d', 'data': 1}]},"
                    + " {'stream': 'b', 'events': [{'id': 'N%1$d', 'data': 1}]}, {'stream': 'c', 'expected_version': 0}]}")
                    .formatted(node - 1).replace('\'', '"');
            for (int status : List.of(201, 200)) {
                HttpCluster.Answer done = cluster.post(node, narrow, "/v1/tenants/narrow/appends", body);
                assertEquals(status + "[" + node + "," + node + ",0]",
                        done.status() + String.valueOf(done.json().get("versions")));
            }
            assertEquals("[{\"stream\":\"a\",\"current_version\":" + node + "}]",
                    cluster.post(node, narrow, "/v1/tenants/narrow/appends", body.replace('N', 'M')).json()
                            .path("conflicts").toString());
        }
    }

    @Test
    void theNodesThatPassAnAppendOnNameTheOneThatDoesNot() {
        String own = cluster.tenant("led", 1);
        Await.until("two nodes name the third", () -> {
            List<String> named = IntStream.rangeClosed(1, 3)
                    .mapToObj(node -> cluster
                            .post(node, own, "/v1/tenants/led/streams/s/events", "{\"events\": [{\"data\": 1}]}")
                            .leader())
                    .toList();
            int leader = named.indexOf("") + 1;
            return leader > 0 && Collections.frequency(named,
                    cluster.request(leader, own, "").build().uri() + "; scope=tenant") == 2;
        });
    }

    @Test
    void aBadAppendFailsAloneAndABadBodyFailsWhole() {
        assertEquals(List.of("400", "400", "201"), post(2, "/batch",
                "{'appends': [{'stream': 'none'}, {'stream': '', 'events': [{'data': 1}]}, {'stream': 'good', 'events': [{'data': 1}]}]}")
                .json().findValuesAsText("status"));
        for (String body : List.of("{}", "{'appends': []}", "{'appends': [{'events': [{'data': 1}]}]}")) {
            assertEquals(400, post(2, "/batch", body).status(), body);
        }
    }

    @Test
    void anEventIsFoundByItsIdWithItsTime() {
        String token = append("found",
                "{'id': 'a', 'data': 1}, {'id': 'b/c', 'data': 2, 'occurred_at': '1969-12-31 23:00:00.000000001-00:30'}")
                .text("token");
        append("found", "{'id': 'd', 'data': 3}");
        for (int node = 1; node <= 3; node++) {
            for (String query : List.of("", "?token=" + token)) {
                HttpCluster.Answer found = cluster.get(node, key, TENANT + "/streams/found/events/b%2Fc" + query);
                assertEquals(List.of("2", "2", "1969-12-31T23:30:00.000000001Z"),
                        Stream.of("version", "data", "occurred_at").map(found::text).toList());
                HttpCluster.Answer none = cluster.get(node, key, TENANT + "/streams/found/events/b" + query);
                assertTrue(none.status() == 404 && none.json().has("served_by"), none.body());
            }
        }
        HttpCluster.Answer untimed = cluster.get(1, key, TENANT + "/streams/found/events/a");
        assertEquals(untimed.text("time"), untimed.text("occurred_at"));
    }

    @Test
    void aTimeCrossesTheClientPortInEachCall() {
        HawserClient client = cluster.nodes.admin();
        List<Event> events = List.of(Event.json("a", "", "1"), Event.json("b", "", "1").withOccurredAt(Instant.EPOCH),
                Event.json("c", "", "1").withOccurredAt(Instant.ofEpochSecond(5, 6)));
        client.append("t", "java", events.subList(0, 2));
        client.appendBatch("t", List.of(new StreamAppend("java", events.subList(2, 3))));
        assertEquals(events,
                client.read("t", "java", ReadOptions.forward()).events().stream().map(StoredEvent::event).toList());
        assertEquals(events, client.feed("t", "java", client.locate("t").shardOf("java"), 0, 1000, Duration.ZERO)
                .events().stream().map(StoredEvent::event).toList());
        assertEquals(Instant.EPOCH, client.event("t", "java", "b").orElseThrow().occurredAt());
        assertEquals(Optional.empty(), client.event("t", "java", "z"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"'2026-03-01'", "'2026-03-01T09:30:00'", "'2026-02-30T09:30:00Z'",
            "'+12026-03-01T09:30:00Z'", "1772357400"})
    void aTimeThatIsNotRfc3339IsRefused(String time) {
        HttpCluster.Answer answer = append("times", "{'data': 1, 'occurred_at': " + time + "}");
        assertTrue(answer.status() == 400 && answer.text("detail").contains("occurred_at must be"), answer.body());
    }

    @Test
    void aRetryMayDifferInItsTimeAndInWhiteSpaceOutsideStrings() {
        assertEquals(201, append("spaced", "{'id': 'a', 'data': {'k\\\\':[1,2],'q':'\\' x'}}").status());
        assertEquals(200, append("spaced",
                "{'id': 'a', 'data': {'k\\\\': [1,\n 2], 'q': '\\' x' }, 'occurred_at': '2026-03-01T09:30:00Z'}")
                .status());
        assertEquals(409, append("spaced", "{'id': 'a', 'data': {'k\\\\':[1,2],'q':'\\'x'}}").status());
    }
}
