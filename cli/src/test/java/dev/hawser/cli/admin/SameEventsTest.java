package dev.hawser.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.cli.Main;
import dev.hawser.cli.support.JdkHttps;
import dev.hawser.cli.support.Json;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Profile;
import dev.hawser.client.ReadOptions;
import dev.hawser.client.text.JsonText;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The Java client, HTTP and the command accept the same events, and refuse the others for the same cause. */
class SameEventsTest {
    private static final String WRITTEN = "written 1";
    private static final String DUPLICATE = "written 0";

    /** @param outcome {@link #WRITTEN}, or a pattern that each refusal must contain */
    record Case(String stream, Event event, String outcome) {
        @Override
        public String toString() {
            return "%.20s %.20s %.20s %.30s".formatted(stream, event.id(), event.type(),
                    event.hasMetadata() ? event.metadataText() : event.text());
        }
    }

    /** Returns "written N", or the refusal's message. */
    private interface Way {
        String append(String tenant, String stream, Event event) throws Exception;
    }

    private static final Map<String, Way> WAYS = Map.of("java", SameEventsTest::byJava, "http", SameEventsTest::byHttp,
            "command", SameEventsTest::byCommand);

    private static OperatedCluster cluster;
    private static Profile profile;
    private static HawserClient client;
    private static HttpClient http;
    private static int streams;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        cluster = new OperatedCluster(dir, 1, 1, Map.of());
        WAYS.keySet().forEach(tenant -> cluster.ok("tenant create " + tenant));
        cluster.ok("tenant create traced");
        profile = Profile.load(cluster.profile);
        client = HawserClient.connect(profile);
        http = JdkHttps.client(profile);
    }

    @AfterAll
    static void stop() {
        http.close();
        client.close();
        cluster.close();
    }

    static List<Case> cases() throws IOException {
        List<Case> cases = new ArrayList<>();
        int most = Limits.APPEND_BYTES;
        Stream.of("null", "-0.0e+00", "1E400", "9".repeat(5000), "\"\"", "\"é 請求 🧾 \\u0000 \\ud800 \uFFFD \u2028\"",
                "[ 1 ,\r\n\t2 ]", "{\"a\":1,\"a\":2}", "{\"\":{}}", "{\"" + "k".repeat(60_000) + "\":1}",
                nested(JsonText.MAX_DEPTH), '"' + "x".repeat(most - 2) + '"')
                .forEach(json -> cases.add(data(json.getBytes(UTF_8), true, WRITTEN)));
        Map.ofEntries(Map.entry("NaN", "JSON has no number NaN"),
                Map.entry("{\"a\": -Infinity}", "JSON has no number -Infinity"),
                Map.entry("{\"a\": None}", "None is not a JSON value"),
                Map.entry("{\"a\": été}", "été is not a JSON value"),
                Map.entry("{'a': 1}", "JSON quotes with \", not with '"),
                Map.entry("{“a”: 1}", "JSON quotes with \", not with “"),
                Map.entry("{\"a\": 1,\n}", "line 2, column 1: .*a comma too many"),
                Map.entry("[1,]", "a comma too many"), Map.entry("[1 /* one */]", "JSON has no comments"),
                Map.entry("[+1]", "plus signs"), Map.entry("[01]", "Leading zeroes"),
                Map.entry("\"a\nb\"", "has to be escaped"), Map.entry("\"C:\\Users\"", "character escape 'U'"),
                Map.entry("[\uFEFF1]", "a byte-order mark"), Map.entry("{} {}", "not valid JSON"),
                Map.entry("[[1]", "not valid JSON"), Map.entry("", "empty|not valid JSON"),
                Map.entry(nested(JsonText.MAX_DEPTH + 1), "at most 1000 levels"),
                Map.entry('"' + "x".repeat(most - 1) + '"', "at most 1048576 bytes"),
                Map.entry("9".repeat(most + 1), "at most 1048576 bytes"))
                .forEach((json, cause) -> cases.add(data(json.getBytes(UTF_8), true, cause)));
        Stream.of("\"é\"".getBytes(ISO_8859_1), "{}".getBytes(UTF_16), new byte[]{'"', (byte) 0xC0, (byte) 0xA2, '"'})
                .forEach(bytes -> cases.add(data(bytes, true, "not UTF-8")));
        Stream.of(new byte[0], new byte[]{0, -1}, "\uFEFF{".getBytes(UTF_8), gzip("{}"), new byte[most])
                .forEach(bytes -> cases.add(data(bytes, false, WRITTEN)));
        cases.add(data(new byte[most + 1], false, "at most 1048576 bytes"));

        for (String name : List.of(" ", " padded ", "a/b?c#d%2F+&=;", "\"quoted\"", "back\\slash",
                "line\nbreak\t\u007f",
                "-x", "--json", "--id=1", "--", "@file", "${env:HOME}", "...", "null", "请求 🧾", "e\u0301", "\uFEFFmark",
                "é".repeat(Limits.NAME_BYTES / 2))) {
            cases.add(new Case(name, Event.json(name, name, "1"), WRITTEN));
        }
        String tooLong = "é".repeat(Limits.NAME_BYTES / 2) + "x";
        cases.addAll(List.of(new Case(tooLong, Event.json("e", "", "1"), "stream name is longer than 256 bytes"),
                new Case("$hawser/x", Event.json("e", "", "1"), "are reserved"),
                named(tooLong, "", "event id is longer than 256 bytes"),
                named("e", tooLong, "event type is longer than 256 bytes"), named("", "", "event id is empty"),
                named("\uD83E", "", "event id is not valid Unicode"),
                named("e", "\uDDFE", "event type is not valid Unicode")));
        cases.addAll(metadataCases());
        return cases;
    }

    private static List<Case> metadataCases() {
        List<Case> cases = new ArrayList<>();
        Stream.of("{}", "{ \"b\" : 1.50,\r\n\t\"a\":\"é 🧾 \\ud800\",\"a\":[null] }", object(Limits.METADATA_BYTES),
                "{\"a\":" + nested(JsonText.MAX_DEPTH - 1) + "}")
                .forEach(json -> cases.add(metadata(json, 1, WRITTEN)));
        Map.of("[]", "must be a JSON object.* an array", "\"{}\"", "must be a JSON object.* a string", " -1",
                "must be a JSON object.* a number", "true", "must be a JSON object.* true", "{\"a\": NaN}",
                "JSON has no number NaN", "{'a': 1}", "JSON quotes with", "{} {}", "not valid JSON|a second value", " ",
                "empty|not valid JSON", "{\"a\":" + nested(JsonText.MAX_DEPTH) + "}", "at most 1000 levels",
                object(Limits.METADATA_BYTES + 1), "metadata holds at most 16384 bytes")
                .forEach((json, cause) -> cases.add(metadata(json, 1, cause)));
        cases.add(metadata("{}", Limits.APPEND_BYTES - 2, WRITTEN));
        cases.add(metadata("{}", Limits.APPEND_BYTES - 1, "at most 1048576 bytes of data and metadata"));
        return cases;
    }

    private static Case metadata(String json, int dataBytes, String outcome) {
        return new Case("s" + ++streams, Event.binary("e", "T", new byte[dataBytes]).withMetadata(json), outcome);
    }

    /** Mostly of letters that take two bytes. */
    private static String object(int bytes) {
        return "{\"a\":\"" + "é".repeat(bytes / 2 - 4) + "x".repeat(bytes % 2) + "\"}";
    }

    private static Case data(byte[] data, boolean json, String outcome) {
        return new Case("s" + ++streams, new Event("e", "T", data, json), outcome);
    }

    private static Case named(String id, String type, String outcome) {
        return new Case("s" + ++streams, Event.json(id, type, "1"), outcome);
    }

    private static String nested(int depth) {
        return "[".repeat(depth) + "]".repeat(depth);
    }

    @ParameterizedTest
    @MethodSource("cases")
    void allThreeAgree(Case each) throws Exception {
        for (String way : WAYS.keySet()) {
            String outcome = WAYS.get(way).append(way, each.stream, each.event);
            assertTrue(outcome.matches("(?s).*(" + each.outcome + ").*"), way + ": " + outcome);
            assertFalse(outcome.matches("(?s).*(Feature|enable|Constraints|`).*"), way + ": " + outcome);
            if (each.outcome.equals(WRITTEN)) {
                assertEquals(each.event,
                        client.read(way, each.stream, ReadOptions.forward()).events().getFirst().event(), way);
                String page = send(request(way, each.stream).GET()).body();
                assertEquals(!each.event.json(), page.contains("\"data_base64\""), way);
                assertEquals(each.event.hasMetadata(), page.contains("\"metadata\":" + each.event.metadataText()), way);
            }
        }
    }

    @Test
    void aRetryIsRecognisedWhicheverWayItComes() throws Exception {
        assertEquals(WRITTEN, byCommand("java", "retried", Event.json("a", "", "\uFEFF {\"n\": 1}\r\n")));
        Event same = Event.json("a", "", "{\"n\": 1}");
        for (Way way : WAYS.values()) {
            assertEquals(DUPLICATE, way.append("java", "retried", same));
            assertEquals(DUPLICATE, way.append("java", "retried", Event.json("a", "", "{\"n\":1}")));
            assertEquals("the stream already has the id 'a' with other content",
                    way.append("java", "retried", Event.json("a", "", "{\"n \": 1}")));
        }
        assertEquals(1, client.append("java", "retried", 0, List.of(same, Event.json("b", "", "2"))).written());
        HttpResponse<String> more = post("java", "retried",
                """
                        {"expected_version": 1, "events": [{"id": "b", "data": 2}, {"id": "c", "data": 3}, {"id": "d", "data": 4}]}"""
                        .getBytes(UTF_8));
        JsonNode reply = Json.MAPPER.readTree(more.body());
        assertEquals(List.of(201, 4, 2, false), List.of(more.statusCode(), reply.get("version").asInt(),
                reply.get("written").asInt(), reply.get("duplicate").asBoolean()));
    }

    @Test
    void aRetryMayHaveOtherMetadataAndTheFirstIsShownEverywhere(@TempDir Path dir) throws Exception {
        String first = "{ \"try\": 1.0 }";
        Event event = Event.json("a", "", "1");
        assertEquals(WRITTEN, byHttp("traced", "s", event.withMetadata(first)));
        for (Way way : WAYS.values()) {
            assertEquals(DUPLICATE, way.append("traced", "s", event.withMetadata("{\"try\": 2}")));
            assertEquals(DUPLICATE, way.append("traced", "s", event));
        }
        assertEquals(1,
                client.append("traced", "s", List.of(event, Event.json("b", "", "2").withMetadata("{}"))).written());
        assertEquals(List.of("1\ta\t\t1\t" + first, "2\tb\t\t2\t{}"),
                cluster.ok("read traced s").out().lines().toList());

        cluster.ok("receipt traced s 1 --out " + dir.resolve("receipt"));
        cluster.ok("export traced --out " + dir.resolve("export"));
        HttpRequest.Builder feed = request("traced", "s");
        feed.uri(feed.build().uri().resolve("../../feed"));
        List<String> outputs = new ArrayList<>(List.of(send(feed).body()));
        try (Stream<String> lines = http.send(feed.header("Accept", "text/event-stream").build(),
                HttpResponse.BodyHandlers.ofLines()).body()) {
            outputs.add(lines.filter(line -> line.contains("\"id\":\"a\"")).findFirst().orElseThrow());
        }
        Stream.of("read traced s --json", "read traced --json", "verify --events " + dir.resolve("receipt"),
                "verify --events " + dir.resolve("export")).forEach(line -> outputs.add(cluster.ok(line).out()));
        outputs.forEach(output -> assertTrue(output.contains("\"data\":1,\"metadata\":" + first + "}"), output));
    }

    @Test
    void inputInAnotherFormIsRefusedByItsName() throws Exception {
        String body = "{\"events\": [{\"data\": 1}]}";
        Map.of("compressed with gzip", gzip(body), "UTF-16, not UTF-8", body.getBytes(UTF_16LE))
                .forEach((cause, bytes) -> Stream
                        .of(outcome(post("http", "s", bytes)), byJava("java", "s", new Event("e", "", bytes, true)),
                                byCommand("command", "s", new Event("e", "", bytes, true)))
                        .forEach(outcome -> assertTrue(outcome.contains(cause), outcome)));

        ByteArrayOutputStream deflated = new ByteArrayOutputStream();
        try (DeflaterOutputStream out = new DeflaterOutputStream(deflated)) {
            out.write(body.getBytes(UTF_8));
        }
        String outcome = outcome(send(request("http", "s").header("Content-Encoding", "deflate")
                .POST(HttpRequest.BodyPublishers.ofByteArray(deflated.toByteArray()))));
        assertTrue(outcome.contains("compressed with deflate"), outcome);
    }

    @Test
    void halfACharacterIsNotStoredAsAQuestionMark() {
        assertThrows(IllegalArgumentException.class, () -> Event.json("e", "", "\"\uD83E\""));
        assertThrows(IllegalArgumentException.class, () -> Event.json("e", "", "1").withMetadata("{\"\uD83E\":1}"));
    }

    @Test
    void everyKindOfReplyIsDated() throws Exception {
        Instant before = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        URI node = request("http", "s").build().uri();
        List<HttpRequest.Builder> requests = List.of(request("http", "s"),
                request("http", "s").POST(HttpRequest.BodyPublishers.ofString("{")),
                request("http", "s").header("X-Long", "x".repeat(100_000)),
                request("http", "s").uri(node.resolve("feed")).header("Accept", "text/event-stream"),
                HttpRequest.newBuilder(node), HttpRequest.newBuilder(node.resolve("/healthz")));
        for (HttpRequest.Builder request : requests) {
            var reply = http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
            reply.body().close();
            String date = reply.headers().firstValue("Date").orElse("");
            assertTrue(date.matches("\\w{3}, \\d\\d \\w{3} \\d{4} \\d\\d:\\d\\d:\\d\\d GMT"), reply + ": " + date);
            Instant sent = ZonedDateTime.parse(date, DateTimeFormatter.RFC_1123_DATE_TIME).toInstant();
            assertFalse(sent.isBefore(before) || sent.isAfter(Instant.now()), date);
        }
    }

    private static String byJava(String tenant, String stream, Event event) {
        try {
            return "written " + client.append(tenant, stream, List.of(event)).written();
        } catch (HawserException refusal) {
            return refusal.getMessage();
        }
    }

    private static String byHttp(String tenant, String stream, Event event) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        body.writeBytes(("{\"events\": [{\"id\": " + quoted(event.id()) + ", \"type\": " + quoted(event.type())
                + (event.json() ? ", \"data\": " : ", \"data_base64\": ")).getBytes(UTF_8));
        body.writeBytes(
                event.json()
                        ? event.data()
                        : Json.write(Base64.getEncoder().encodeToString(event.data())).getBytes(UTF_8));
        body.writeBytes(
                ((event.hasMetadata() ? ", \"metadata\": " + event.metadataText() : "") + "}]}").getBytes(UTF_8));
        return outcome(post(tenant, stream, body.toByteArray()));
    }

    private static String quoted(String text) {
        StringBuilder json = new StringBuilder("\"");
        text.chars().forEach(unit -> json.append("\\u%04x".formatted(unit)));
        return json + "\"";
    }

    private static String byCommand(String tenant, String stream, Event event) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        List<String> line = new ArrayList<>(List.of("append", "--json", "--profile=" + cluster.profile,
                "--id=" + event.id(), "--type=" + event.type(), "--format=" + (event.json() ? "json" : "binary")));
        if (event.hasMetadata()) {
            line.add("--metadata=" + event.metadataText());
        }
        line.addAll(List.of("--", tenant, stream));
        Main.run(new ByteArrayInputStream(event.data()), out, out, line.toArray(String[]::new));
        return outcome(out.toString(UTF_8), "error");
    }

    private static HttpRequest.Builder request(String tenant, String stream) {
        String address = cluster.running(1).engine().directory().topology().node(1).spec().http();
        return HttpRequest
                .newBuilder(URI.create("https://" + address + "/v1/tenants/" + tenant + "/streams/"
                        + URLEncoder.encode(stream, UTF_8).replace("+", "%20") + "/events"))
                .header("Authorization", "Bearer " + profile.key());
    }

    private static HttpResponse<String> post(String tenant, String stream, byte[] body) {
        return send(request(tenant, stream).POST(HttpRequest.BodyPublishers.ofByteArray(body)));
    }

    private static HttpResponse<String> send(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    }

    private static String outcome(HttpResponse<String> reply) {
        return outcome(reply.body(), "detail");
    }

    private static String outcome(String reply, String causeField) {
        JsonNode fields = assertDoesNotThrow(() -> Json.MAPPER.readTree(reply));
        return fields.has("written") ? "written " + fields.get("written") : fields.path(causeField).asText(reply);
    }

    private static byte[] gzip(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
