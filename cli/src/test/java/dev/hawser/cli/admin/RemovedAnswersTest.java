package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamAppend;
import dev.hawser.api.StreamHead;
import dev.hawser.cli.support.Json;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Profile;
import dev.hawser.client.ReadOptions;
import dev.hawser.client.TenantUsage;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import dev.hawser.client.feed.Worker;
import dev.hawser.engine.requests.PositionLags;
import dev.hawser.testkit.KnownBug;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** What each call answers after an erasure, an expiry and a deletion. It is the same before and after the purge. */
@ExtendWith(ShortWaits.class)
@Timeout(400)
class RemovedAnswersTest {
    private static final String GONE = "must-go";
    private static final List<String> KEPT = List.of("kept 1", "kept 2", "kept 3", "log-a 4", "log-a 5");
    private static final Set<String> GAPS = Set.of("acme user erased", "acme log-a expired", "acme log-b expired");
    private static final List<StreamAppend> ATOMIC = List.of(part("log-b", gone("b1")), part("kept", kept("k2")));

    @TempDir
    Path dir;
    private OperatedCluster cluster;
    private HawserClient client;
    private HttpClient https;
    private String eraser;
    private int rounds;
    /** By feed, a cursor from before the removals that lies inside an entry, after its erased event. */
    private final Map<FeedScope, String> inside = new HashMap<>();

    @Test
    void everyCallSaysWhatIsMissing() throws Exception {
        try (var started = new OperatedCluster(dir.resolve("cluster"), 3, 1, Map.of());
                var connected = HawserClient.connect(Profile.load(started.profile))) {
            cluster = started;
            client = connected.withTimeout(Duration.ofSeconds(60));
            try (InputStream root = Files.newInputStream(cluster.dir.resolve("ca.pem"))) {
                https = HttpsCaller.trusting(CertificateFactory.getInstance("X.509").generateCertificate(root));
            }
            appendAndRemove();
            checkAll("hidden");
            cluster.ok("archive purge");
            checkAll("gone");
            checkOtherEventsWithPurgedIds();
            cluster.stop(1, 2, 3);
            cluster.start(1, 2, 3);
            cluster.awaitAtRest();
            checkAll("gone");
            assertEquals(2, client.append("acme", "log-b", 1, List.of(kept("b2"))).version());
        }
    }

    @Test
    void theCommandTellsOfALaterGapInTheSameStreamAsItFollows() throws Exception {
        try (var started = new OperatedCluster(dir.resolve("cluster"), 1, 1, Map.of());
                var connected = HawserClient.connect(Profile.load(started.profile))) {
            cluster = started;
            createTenant();
            connected.append("acme", "log", List.of(gone("first")));
            // More than a batch holds.
            for (int thousand = 0; thousand < 3; thousand++) {
                connected.append("acme", "kept", IntStream.range(thousand * 1000, thousand * 1000 + 1000)
                        .mapToObj(number -> kept("k" + number)).toList());
            }
            connected.append("acme", "log", List.of(gone("second")));
            connected.append("acme", "kept", List.of(kept("last")));
            cluster.ok("retention set acme --prefix log --max-age 1s --yes");
            cluster.await("they expire", () -> connected.read("acme", "log", ReadOptions.forward()).events().isEmpty());
            String told = cluster.ok("read acme --follow --limit 3001").err();
            assertEquals(2, told.lines().filter(line -> line.contains("passed over expired events")).count(), told);
        }
    }

    @Test
    void anErasedStreamThatHadNoEventsIsListed() throws Exception {
        try (var started = new OperatedCluster(dir.resolve("cluster"), 1, 1, Map.of())) {
            cluster = started;
            createTenant();
            cluster.ok("stream erase acme empty --yes");
            cluster.refused("read acme empty", "erased");
            assertEquals(List.of("stream empty hidden"), erasures("acme"));
            // The purge trims the log, so only the archive can name it now.
            cluster.ok("archive purge");
            assertEquals(List.of("stream empty gone"), erasures("acme"));
            assertTrue(cluster.ok("stream list acme").out().contains("empty"));
        }
    }

    @Test
    void noFileKeepsWhenAPurgedEventOccurred() throws Exception {
        try (var started = new OperatedCluster(dir.resolve("cluster"), 1, 1, Map.of());
                var connected = HawserClient.connect(Profile.load(started.profile))) {
            cluster = started;
            createTenant();
            Instant born = Instant.parse("1984-03-07T05:43:21.987Z");
            connected.append("acme", "user", List.of(gone("u1").withOccurredAt(born)));
            cluster.ok("stream erase acme user --yes");
            cluster.ok("archive purge");
            cluster.stop(1);
            List<String> forms = Stream.of(ByteOrder.BIG_ENDIAN, ByteOrder.LITTLE_ENDIAN).map(order -> new String(
                    ByteBuffer.allocate(Long.BYTES).order(order).putLong(born.toEpochMilli()).array(),
                    StandardCharsets.ISO_8859_1)).toList();
            Set<String> kinds = new HashSet<>();
            try (Stream<Path> files = Files.walk(dir)) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    if (forms.stream().anyMatch(Files.readString(file, StandardCharsets.ISO_8859_1)::contains)) {
                        kinds.add(file.getFileName().toString().replaceFirst("-.*", ""));
                    }
                }
            }
            assertEquals(Set.of(), kinds);
        }
    }

    @Test
    void noPositionLagsForRemovedEvents() throws Exception {
        try (var started = new OperatedCluster(dir.resolve("cluster"), 1, 1, Map.of());
                var connected = HawserClient.connect(Profile.load(started.profile))) {
            cluster = started;
            createTenant();
            client = connected.withTimeout(Duration.ofSeconds(60));
            Feeds feeds = Feeds.of(client);
            feeds.positions("acme").save("stopped", feeds.end(FeedScope.ofTenant("acme")));
            client.append("acme", "user", List.of(gone("u1")));
            PositionLags lags = cluster.running(1).engine().positionLags();
            assertEquals(1, lags.survey(() -> true).size());

            cluster.ok("stream erase acme user --yes");
            assertEquals(List.of(), lags.survey(() -> true));
            client.append("acme", "other", List.of(gone("o1")));
            assertEquals(1, lags.survey(() -> true).size());

            cluster.ok("tenant delete acme --yes");
            assertEquals(List.of(), lags.survey(() -> true));
        }
    }

    private static Event gone(String id) {
        return Event.json(id, "T", "\"" + GONE + "\"");
    }

    private static Event kept(String id) {
        return Event.json(id, "T", "1");
    }

    private static StreamAppend part(String stream, Event event) {
        return new StreamAppend(stream, Request.Append.ANY_VERSION, List.of(event));
    }

    private void createTenant() {
        cluster.ok("archive set " + dir.resolve("archive"));
        cluster.ok("tenant create acme");
    }

    private void appendAndRemove() throws Exception {
        createTenant();
        cluster.ok("tenant create globex");
        eraser = cluster.ok("credential create acme --erase --json").json().get("key").asText();
        client.append("acme", "log-a", List.of(gone("a1"), gone("a2")));
        client.appendAtomic("acme",
                List.of(part("user", gone("u1")), new StreamAppend("kept", 0, List.of(kept("k0"), kept("k1")))));
        client.append("globex", "s", List.of(gone("g1")));
        client.append("acme", "user", List.of(gone("u2"), gone("u3")));
        client.appendAtomic("acme", ATOMIC);
        client.append("acme", "log-a", List.of(gone("a3")));
        for (FeedScope scope : List.of(FeedScope.ofTenant("acme"), FeedScope.ofTenant("acme").since(Instant.EPOCH))) {
            inside.put(scope, Feeds.of(client).page(scope, null, 3).cursor());
        }
        cluster.ok("receipt acme kept 1 --out " + dir.resolve("before.receipt"));

        cluster.ok("hold add acme --prefix us");
        assertEquals("held", http("DELETE", "streams/user", eraser, 409).get("code").asText());
        cluster.refused("stream erase acme user --yes", "hold");
        cluster.ok("hold release acme --prefix us");
        http("DELETE", "streams/user", client.key(), 403);
        assertEquals(2, cluster.run("stream erase acme user").exit());
        assertEquals(3, client.read("acme", "user", ReadOptions.forward()).events().size());
        assertTrue(http("DELETE", "streams/user", eraser, 200).get("had_events").asBoolean());
        assertTrue(cluster.ok("stream erase acme user --yes --json").json().get("duplicate").asBoolean());

        cluster.ok("tenant delete globex --yes");
        cluster.ok("retention set acme --prefix log- --max-age 1s --yes");
        cluster.await("they expire", () -> client.read("acme", "log-a", ReadOptions.forward()).events().isEmpty());
        cluster.ok("retention clear acme --prefix log-");
        client.append("acme", "log-a", 3, List.of(kept("a4"), kept("a5")));
    }

    private void checkAll(String state) throws Exception {
        rounds++;
        checkReads();
        checkAppends();
        checkFeeds();
        checkHttp();
        checkProofs();
        assertEquals(List.of(new StreamHead("kept", 3), new StreamHead("log-a", 5), new StreamHead("log-b", 1),
                new StreamHead("user", 0)), client.streams("acme", "", null, 10).streams());
        assertEquals(new TenantUsage(12, 5 + 7 * gone("").size(), 5, 5), client.usage("acme"));
        assertTrue(cluster.ok("read acme log-a").err().contains("before 4 have expired"));
        assertTrue(cluster.ok("read acme").err().contains("the erased stream 'user'"));
        assertEquals(3, cluster.ok("read acme --json").json().get("gaps").size());
        assertEquals(List.of("stream user " + state, "prefix log- " + state), erasures("acme"));
        assertEquals(List.of("tenant globex " + state), erasures("globex"));
    }

    private List<String> erasures(String tenant) throws IOException {
        List<String> rows = new ArrayList<>();
        for (String line : cluster.ok("erasure list --json " + tenant).out().lines().toList()) {
            JsonNode row = Json.MAPPER.readTree(line);
            rows.add(row.get("scope").asText() + " " + row.get("name").asText() + " " + row.get("state").asText());
        }
        return rows;
    }

    private static Reply.Failure assertErased(Executable call) {
        HawserException refusal = assertThrows(HawserException.class, call);
        assertEquals(ErrorCode.ERASED, refusal.code(), refusal.getMessage());
        return refusal.failure();
    }

    private void assertPage(String expected, String stream, ReadOptions options) {
        Reply.Page page = client.read("acme", stream, options);
        assertEquals(expected, page.events().stream().map(StoredEvent::version).toList() + " next " + page.next()
                + " kept " + page.firstKept());
    }

    private void checkReads() {
        String erasure = client.withKey(eraser).erase("acme", "user").token();
        for (String token : Arrays.asList(null, erasure)) {
            assertErased(() -> client.read("acme", "user", ReadOptions.backward().withLimit(1).withToken(token)));
            assertErased(() -> client.read("acme", "user", ReadOptions.forward().withToken(token)));
        }
        assertErased(() -> client.read("globex", "s", ReadOptions.forward()));
        assertErased(() -> client.event("acme", "user", "u1"));
        assertErased(() -> client.event("acme", "user", "never"));
        assertEquals(4, assertErased(() -> client.event("acme", "log-a", "a2")).version());
        assertEquals(4, assertErased(() -> client.read("acme", "log-a", ReadOptions.forward().withFrom(3))).version());
        assertPage("[4, 5] next 0 kept 4", "log-a", ReadOptions.forward());
        assertPage("[4] next 5 kept 4", "log-a", ReadOptions.forward().withLimit(1));
        assertPage("[4, 5] next 0 kept 0", "log-a", ReadOptions.forward().withFrom(4));
        assertPage("[5, 4] next 0 kept 4", "log-a", ReadOptions.backward());
        assertPage("[5, 4] next 3 kept 0", "log-a", ReadOptions.backward().withLimit(2));
        assertPage("[] next 0 kept 4", "log-a", ReadOptions.backward().withFrom(2));
        assertPage("[] next 0 kept 2", "log-b", ReadOptions.forward());
        assertPage("[] next 0 kept 2", "log-b", ReadOptions.backward());
        assertPage("[1, 2, 3] next 0 kept 0", "kept", ReadOptions.forward());
    }

    private void checkOtherEventsWithPurgedIds() {
        Function<Event, String> verdict = event -> {
            try {
                return client.append("acme", "log-a", List.of(event)).duplicate() ? "duplicate" : "written";
            } catch (HawserException refusal) {
                return refusal.code().name();
            }
        };
        assertEquals("duplicate",
                verdict.apply(Event.json("a3", "T", "\"" + GONE + "\"").withMetadata("{\"try\": 2}")));
        assertEquals("ID_CONFLICT", verdict.apply(Event.json("a3", "T", "\"" + GONE + ", too\"")));
        KnownBug.shows("but was: <duplicate>", () -> assertEquals("ID_CONFLICT", verdict.apply(kept("a3"))));
    }

    private void checkAppends() {
        assertErased(() -> client.append("acme", "user", List.of(kept("new"))));
        assertErased(() -> client.append("acme", "user", 0, List.of(gone("u2"))));
        assertErased(() -> client.append("globex", "other", List.of(kept("new"))));
        assertErased(
                () -> client.appendAtomic("acme", List.of(part("kept", kept("new")), StreamAppend.check("user", 3))));
        List<Reply> results = client.appendBatch("acme", List.of(part("user", kept("new")), part("log-a", gone("a3"))))
                .results();
        assertEquals(ErrorCode.ERASED, ((Reply.Failure) results.getFirst()).code());
        assertTrue(results.getLast().duplicate());
        Reply.Appended retry = client.append("acme", "log-a", List.of(gone("a2"), gone("a3"), kept("a4")));
        assertEquals("4 0", retry.version() + " " + retry.written());
        Reply.Atomic atomic = client.appendAtomic("acme", ATOMIC);
        assertEquals("[1, 3] true", atomic.versions() + " " + atomic.duplicate());
    }

    private static void assertFeed(List<String> events, Set<String> gaps, UnaryOperator<FeedBatch> next) {
        List<String> gotEvents = new ArrayList<>();
        Set<String> gotGaps = new HashSet<>();
        for (FeedBatch batch = null; batch == null || gotEvents.size() < events.size()
                || (events.isEmpty() && batch.isEmpty() && batch.more());) {
            batch = next.apply(batch);
            batch.events().forEach(event -> gotEvents.add(event.stream() + " " + event.version()));
            assertEquals(events.stream().limit(gotEvents.size()).toList(), gotEvents);
            batch.gaps().forEach(gap -> gotGaps.add(gap.tenant() + " " + gap.stream() + " " + gap.reason().code()));
        }
        assertEquals(events, gotEvents);
        assertEquals(gaps, gotGaps);
    }

    private void assertFeed(List<String> events, Set<String> gaps, FeedScope scope) {
        Feeds feeds = Feeds.of(client);
        for (int limit : List.of(1, 100)) {
            assertFeed(events, gaps, last -> feeds.page(scope, last == null ? null : last.cursor(), limit));
        }
        try (Follower follower = feeds.follow(scope, null)) {
            assertFeed(events, gaps, _ -> follower.next(Duration.ofSeconds(30)));
        }
    }

    private void checkFeeds() {
        assertFeed(KEPT, GAPS, FeedScope.ofTenant("acme"));
        inside.forEach((scope, cursor) -> assertFeed(KEPT, GAPS,
                last -> Feeds.of(client).page(scope, last == null ? cursor : last.cursor(), 1)));
        assertFeed(KEPT, Stream.concat(GAPS.stream(), Stream.of("globex null deleted")).collect(Collectors.toSet()),
                FeedScope.ofAllTenants());
        assertFeed(KEPT.subList(0, 3), Set.of(), FeedScope.ofStream("acme", "kept"));
        assertFeed(KEPT.subList(3, 5), Set.of("acme log-a expired"), FeedScope.ofStream("acme", "log-a"));
        assertFeed(KEPT.subList(3, 5), Set.of("acme null expired"), FeedScope.ofTenant("acme").withPrefix("log-"));
        assertFeed(List.of(), Set.of("acme user erased"), FeedScope.ofTenant("acme").withPrefix("u"));
        assertErased(() -> Feeds.of(client).page(FeedScope.ofStream("acme", "user"), null, 10));
        assertErased(() -> Feeds.of(client).page(FeedScope.ofTenant("globex"), null, 10));
        try (Worker worker = Feeds.of(client).join("acme", "group-" + rounds)) {
            assertFeed(KEPT, GAPS, _ -> worker.next(Duration.ofSeconds(30)));
        }
    }

    private HttpRequest.Builder request(String path, String key) throws IOException {
        String address = cluster.running(1).engine().directory().topology().node(rounds % 3 + 1).spec().http();
        return HttpRequest.newBuilder(URI.create("https://" + address + "/v1/tenants/acme/" + path))
                .header("authorization", "Bearer " + key);
    }

    private JsonNode http(String method, String path, String key, int status) throws Exception {
        HttpRequest request = request(path, key).method(method, HttpRequest.BodyPublishers.noBody()).build();
        List<HttpResponse<String>> replies = new ArrayList<>();
        cluster.await("it answers", () -> replies.add(https.send(request, HttpResponse.BodyHandlers.ofString()))
                && replies.getLast().statusCode() != 503);
        assertEquals(status, replies.getLast().statusCode(), replies.getLast().body());
        return Json.MAPPER.readTree(replies.getLast().body());
    }

    private void checkHttp() throws Exception {
        String key = client.key();
        assertTrue(http("DELETE", "streams/user", eraser, 200).get("duplicate").asBoolean());
        assertEquals("erased", http("GET", "streams/user/events", key, 410).get("code").asText());
        assertEquals(4, http("GET", "streams/log-a/events?from=1", key, 410).get("first_kept").asLong());
        assertEquals(4, http("GET", "streams/log-a/events", key, 200).get("first_kept").asLong());
        assertTrue(http("GET", "streams?prefix=u", key, 200).at("/streams/0/erased").asBoolean());
        String gap = "{\"tenant\":\"acme\",\"stream\":\"user\",\"reason\":\"erased\"}";
        assertEquals("[" + gap + "]", http("GET", "feed?prefix=u", key, 200).get("gaps").toString());
        try (Stream<String> lines = https
                .send(request("feed?prefix=u", key).header("accept", "text/event-stream").build(),
                        HttpResponse.BodyHandlers.ofLines())
                .body()) {
            assertEquals(List.of("event: gap", "data: " + gap),
                    lines.filter(line -> line.matches("(event|data):.*")).limit(2).toList());
        }
    }

    private void checkProofs() throws IOException {
        assertErased(() -> client.receipt("acme", "user", 1));
        assertErased(() -> client.receipt("acme", "log-a", "a1"));
        assertErased(() -> client.receipt("globex", "s", 1));
        cluster.ok("verify " + dir.resolve("before.receipt"));
        cluster.ok("verify " + Files.writeString(dir.resolve("after.receipt"), client.receipt("acme", "kept", 1)));
        Path export = dir.resolve(rounds + ".export");
        cluster.refused("export globex --out " + export, "deleted");
        cluster.ok("export acme --out " + export);
        assertEquals(7, cluster.ok("verify --json " + export).json().get("removed_events").asLong());
        assertFalse(Files.readString(export, StandardCharsets.ISO_8859_1).contains(GONE));
    }
}
