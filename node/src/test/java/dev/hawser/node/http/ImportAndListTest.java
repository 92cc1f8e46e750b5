package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Guard;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamHead;
import dev.hawser.client.Events;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HistoryGuard;
import dev.hawser.client.Importer;
import dev.hawser.client.ReadOptions;
import dev.hawser.client.StreamList;
import dev.hawser.directory.records.Access;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ImportAndListTest {
    private static HttpCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new HttpCluster(folder, 3, 8);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static void append(String tenant, List<String> streams) {
        streams.stream().map(name -> cluster.nodes.admin().appendAsync(tenant, name, List.of(Events.json("", "1"))))
                .toList().forEach(CompletableFuture::join);
    }

    private static String lines(String tenant, int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(n -> "{\"tenant\": \"%s\", \"stream\": \"s%d\", \"id\": %d, \"data\": %d}\n"
                        .formatted(tenant, n % 3, n, n))
                .collect(Collectors.joining());
    }

    private static String stoppedAt(HttpCluster.Answer answer) {
        return answer.problem() + " at " + answer.text("line");
    }

    @Test
    void anImportNamesTheLineThatStopsItAndCanBeSentAgain() {
        String key = cluster.tenant("moved", 2);
        cluster.tenant("other", 1);
        String start = lines("moved", 0, 2500);
        assertEquals("401 unauthenticated", cluster.post(1, "hawser_unknown", "/v1/import", start).problem());
        assertEquals("403 forbidden at 1",
                stoppedAt(cluster.post(1, cluster.key(Access.READ, "moved"), "/v1/import", start)));
        assertEquals("400 bad_request at 2501", stoppedAt(
                cluster.post(1, key, "/v1/import", start + "{\"tenant\": 1,\n" + lines("moved", 2501, 4000))));
        assertEquals("403 forbidden at 2501",
                stoppedAt(cluster.post(2, key, "/v1/import", start + lines("other", 0, 9))));
        assertEquals(List.of(), cluster.nodes.admin().streams("other", "", null, 9).streams());
        assertEquals("409 id_conflict at 2501",
                stoppedAt(cluster.post(3, key, "/v1/import", start + lines("moved", 7, 8).replace("7}", "0}"))));

        String saved = "\uFEFF"
                + lines("moved", 0, 4000).replace("\n", "\r\n\r\n").replace("{", "{\"at\": 1, ").strip();
        assertTrue(cluster.post(1, key, "/v1/import", saved).text("detail").contains("the parameter ignore"));
        assertEquals("{\"events\":4000,\"written\":1500,\"skipped\":2500}",
                cluster.post(1, key, "/v1/import?ignore=at,by", saved).body());
        assertTrue(
                cluster.post(1, key, "/v1/import", start.replace("\n", "")).text("detail").contains("--data-binary"));
        assertEquals("0", cluster.post(1, key, "/v1/import", "").text("events"));
        assertEquals(IntStream.range(0, 3000).filter(n -> n % 3 == 0).mapToObj(String::valueOf).toList(), cluster
                .get(2, key, "/v1/tenants/moved/streams/s0/events?limit=1000").json().findValuesAsText("id"));
    }

    /** The last part's history is as a guard would have it if the shard had been recovered since. */
    @Test
    void aPartIsStoredOnlyInTheHistoryOfThePartBefore() {
        String key = cluster.tenant("parts", 1);
        String history = cluster.post(1, key, "/v1/import?history=new", lines("parts", 0, 3)).text("history");
        assertEquals("3", cluster.post(2, key, "/v1/import?history=" + history, lines("parts", 3, 6)).text("written"));
        assertEquals("400 bad_request", cluster.post(1, key, "/v1/import?history=x", lines("parts", 6, 9)).problem());

        HistoryGuard before = new HistoryGuard((_, reply) -> reply.accept(new Reply.History(7, Anchor.ORIGINAL, true)),
                key, false);
        before.learn(cluster.nodes.admin().locateAsync("parts").join().shards()).join();
        for (String part : List.of(lines("parts", 6, 9), "")) {
            assertEquals("410 lost_in_restore",
                    cluster.post(3, key, "/v1/import?history=" + before.text(), part).problem());
        }
        assertEquals(List.of("0", "3"),
                cluster.get(2, key, "/v1/tenants/parts/streams/s0/events").json().findValuesAsText("id"));
    }

    @Test
    void halfOfASurrogatePairInAnExactTextIsRefused() {
        assertEquals("400 bad_request",
                cluster.post(1, cluster.tenant("halves", 1), "/v1/tenants/halves/streams/s/events",
                        "{\"events\": [{\"data_text\": \"\\\"cut \\ud83d\\\"\"}]}").problem());
    }

    @Test
    void importedStreamsShareNoEntrySinceEarlierVerifiersRefuseThose() {
        String key = cluster.tenant("audited", 1);
        assertEquals(200, cluster.post(1, key, "/v1/import", lines("audited", 0, 3)).status());
        HawserClient client = cluster.nodes.admin().withKey(key);
        assertEquals(3, IntStream.range(0, 3)
                .mapToLong(n -> client.read("audited", "s" + n, ReadOptions.backward()).events().getFirst().index())
                .distinct().count());
    }

    @Test
    void anExportsSavesOfPositionsAreLeftOutAndCounted() {
        String save = "{\"tenant\": \"copy\", \"stream\": \"$hawser/position/p\", \"id\": 1, \"type\": \"PositionSaved\","
                + " \"data_base64\": \"QUJD\"}\n";
        assertEquals("{\"events\":2,\"written\":2,\"skipped\":0,\"position_saves\":1}",
                cluster.post(1, cluster.tenant("copy", 1), "/v1/import", save + lines("copy", 0, 2)).body());
    }

    @Test
    void anIgnoredFieldIsLeftOutThoughAnEventCouldHaveIt() {
        String key = cluster.tenant("bare", 1);
        assertEquals(200, cluster.post(1, key, "/v1/import?ignore=metadata,type",
                lines("bare", 0, 1).replace("}", ", \"type\": \"T\", \"metadata\": {\"card\": 1}}")).status());
        JsonNode event = cluster.get(1, key, "/v1/tenants/bare/streams/s0/events").json().get("events").get(0);
        assertEquals("", event.get("type").asText());
        assertFalse(event.has("metadata"));
    }

    @Test
    void aPrintedLineImportsWithItsLineBreaks() {
        String key = cluster.tenant("exact", 1);
        Event event = Event.json("e", "T", "{\r\n\t\"total\": 12.50\n}").withMetadata("{\n}")
                .withOccurredAt(Instant.EPOCH);
        String line = EventJson.line(new StoredEvent("exact", "s", 1, 1, 0, event));
        String path = "/v1/import?ignore=version,time";
        assertEquals(400, cluster.post(1, key, path, line.replace("\"total\": 12.50", "\"total\": 0")).status());
        assertEquals(200, cluster.post(1, key, path, line).status());
        assertEquals(event, cluster.nodes.admin().event("exact", "s", "e").orElseThrow().event());
    }

    @Test
    void aPrintedLineImportsExactlyHoweverLargeOrPaddedItIs() {
        String key = cluster.tenant("padded", 1);
        int items = Limits.APPEND_BYTES / 8 - 4000;
        for (String data : List.of("[" + "\n\t\"a b\", ".repeat(items - items / 8) + "0]\r\n", " {\"a\": 1} ", "1 ",
                "[" + "\"\uD83D\uDE00\",\n".repeat(items) + "0]", "[" + "\"\uD83D\uDE00\",\n".repeat(30_000) + "0]")) {
            Event event = Event.json("e" + data.length(), "T", data).withMetadata(" {}").withOccurredAt(Instant.EPOCH);
            String line = EventJson.line(new StoredEvent("padded", "s", 1, 1, 0, event));
            assertTrue(line.getBytes(StandardCharsets.UTF_8).length <= Lines.LONGEST_BYTES, "the line is too long");
            assertEquals(200, cluster.post(1, key, "/v1/import?ignore=version,time", line).status());
            assertEquals(event, cluster.nodes.admin().event("padded", "s", event.id()).orElseThrow().event());
        }
    }

    @Test
    void anImporterStopsAtAnEventThatIsNotJson() throws InterruptedException {
        Importer importer = new Importer(cluster.nodes.admin().withKey(cluster.tenant("typed", 1)),
                Duration.ofMinutes(1));
        importer.add(1, "typed", "s", Event.json("a", "", "1"));
        assertEquals(2, assertThrows(Importer.RefusedException.class,
                () -> importer.add(2, "typed", "s", Event.json("b", "", "{"))).number());
        assertEquals(List.of(new StreamHead("s", 1)), cluster.nodes.admin().streams("typed", "", null, 9).streams());
    }

    @Test
    void aGuardedAppendIsWrittenOnlyInItsHistory() {
        String key = cluster.tenant("guarded", 1);
        HawserClient client = cluster.nodes.admin();
        int history = ((Reply.History) client.send(new Request.History(key, client.locate("guarded").first())).join())
                .name();
        Request.Append append = new Request.Append(key, "guarded", "s", Request.Append.ANY_VERSION,
                List.of(Event.json("a", "", "1")));
        for (Request elsewhere : List.of(append.guarded(new Guard(history + 1, Anchor.ORIGINAL, false)),
                new Request.Batch(key, "guarded", append.appends(), new Guard(history + 1, Anchor.ORIGINAL, false)))) {
            Reply reply = client.send(elsewhere).join();
            assertEquals(ErrorCode.LOST_IN_RESTORE,
                    ((Reply.Failure) (reply instanceof Reply.Batch batch ? batch.results().get(0) : reply)).code());
        }
        assertEquals(1,
                ((Reply.Appended) client.send(append.guarded(new Guard(history, Anchor.ORIGINAL, false))).join())
                        .written());
    }

    @Test
    void anAppendOrABatchThatNamesAnotherHistoryIsRefusedWithTheRightName() {
        String key = cluster.tenant("named", 8);
        String events = "\"events\": [{\"id\": \"a\", \"data\": 1}]";
        Map<String, String> bodies = Map.of("streams/s/events", "{" + events + "}", "batch", IntStream.range(0, 8)
                .mapToObj(n -> "{\"stream\": \"s" + n + "\", " + events + "}")
                .collect(Collectors.joining(",", "{\"appends\": [", "]}")));
        bodies.forEach((path, body) -> {
            BiFunction<Integer, String, HttpCluster.Answer> send = (node, history) -> cluster.send(cluster
                    .request(node, key, "/v1/tenants/named/" + path).header("Hawser-History", history)
                    .POST(HttpRequest.BodyPublishers.ofString(body)));
            List<String> ones = Collections.nCopies(path.equals("batch") ? 8 : 1, "1");
            for (int node = 1; node <= 3; node++) {
                assertEquals(ones, send.apply(node, "4000000000").json().findValuesAsText("history"));
            }
            assertEquals("400 bad_request", send.apply(1, "new").problem());
            assertEquals(ones, send.apply(1, "1").json().findValuesAsText("written"));
        });
    }

    @Test
    void aKeyLearnsTheLengthOnlyOfItsOwnTenantsShards() {
        String key = cluster.tenant("nosy", 1);
        HawserClient client = cluster.nodes.admin();
        int own = client.locate("nosy").first();
        for (int shard = 0; shard < 8; shard++) {
            for (String asker : List.of(key, cluster.key(Access.WRITE))) {
                Reply.History history = (Reply.History) client.send(new Request.History(asker, shard)).join();
                assertEquals(shard == own || !asker.equals(key), history.last().through() > 0);
            }
        }
    }

    @Test
    void pagesOfAWideTenantLeaveNothingOutEvenIfOneShardHasMost() {
        String key = cluster.tenant("wide", 8);
        ShardRange shards = cluster.nodes.admin().locate("wide");
        List<String> names = IntStream.range(1000, 3000).mapToObj(n -> "s" + n)
                .filter(name -> name.endsWith("00") || shards.shardOf(name) == shards.first()).toList();
        append("wide", names);
        List<String> listed = new ArrayList<>();
        for (String after = ""; after != null;) {
            JsonNode page = cluster.get(2, key, "/v1/tenants/wide/streams?limit=70&after=" + after).json();
            listed.addAll(page.get("streams").findValuesAsText("name"));
            after = page.get("next").textValue();
        }
        assertEquals(names, listed);
    }

    @Test
    void aListingShowsOnlyTheTenantsOwnStreamsWithThePrefix() {
        String key = cluster.tenant("own", 2);
        cluster.tenant("neighbour", 8);
        append("neighbour", List.of("a/0", "a/3"));
        append("own", List.of("!", "$hawser0", "a", "a/1", "a/2", "a/2", "b", "\ud83d\ude00", "\uff21"));
        String cursor = cluster.get(1, key, "/v1/tenants/own/feed").text("cursor");
        cluster.send(cluster.request(1, key, "/v1/tenants/own/positions/p")
                .PUT(HttpRequest.BodyPublishers.ofString("{\"cursor\": \"" + cursor + "\"}")));

        HawserClient client = cluster.nodes.admin().withKey(key);
        assertEquals(List.of("!", "$hawser0", "a", "a/1", "a/2", "b", "\uff21", "\ud83d\ude00"),
                client.streams("own", "", null, 100).streams().stream().map(StreamHead::name).toList());
        assertEquals(new StreamList(List.of(new StreamHead("a/1", 1)), "a/1"), client.streams("own", "a/", "!", 1));
        assertEquals(new StreamList(List.of(new StreamHead("a/2", 2)), null), client.streams("own", "a/", "a/1", 1));
        assertEquals(List.of(new StreamHead("$hawser/position/p", 1)),
                client.streams("own", "$hawser/", null, 9).streams());
        assertEquals("403 forbidden", cluster.get(1, key, "/v1/tenants/neighbour/streams").problem());
        assertEquals("403 forbidden",
                cluster.get(1, cluster.key(Access.WRITE, "own"), "/v1/tenants/own/streams").problem());
        assertEquals("400 bad_request",
                cluster.get(1, key, "/v1/tenants/own/streams?prefix=" + "x".repeat(257)).problem());
    }
}
