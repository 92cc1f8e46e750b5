package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.node.Await;
import dev.hawser.node.http.HttpCluster.Answer;
import dev.hawser.peer.gate.Rejection;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Holds the manual's examples, the OpenAPI file and the alert rules against a running node. */
@Timeout(120)
class ManualTest {
    private static final Path DOCS = Path.of("../docs");
    private static HttpCluster cluster;
    private static JsonNode openApi;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new HttpCluster(folder, 3, 2);
        openApi = new YAMLMapper().readTree(DOCS.resolve("reference/openapi.yaml").toFile());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** In the manual an ellipsis is any value, and TOKEN and CURSOR are the last that a reply gave. */
    @Test
    void theExamplesGetTheRepliesShown() throws IOException {
        String key = cluster.tenant("acme", 1);
        List<String> blocks = find("(?s)```http\n(.*?)```", Files.readString(DOCS.resolve("reference/http-api.md")));
        assertFalse(blocks.isEmpty());
        Map<String, String> last = new HashMap<>(Map.of("token", "", "cursor", ""));
        for (int i = 0; i < blocks.size(); i += 2) {
            String[] request = blocks.get(i).replace("TOKEN", last.get("token")).replace("CURSOR", last.get("cursor"))
                    .split("\\s+", 3);
            String[] shown = blocks.get(i + 1).split("\n\n", 2);
            Answer answer = exchange(key, request[0], request[1], request[2]);
            assertEquals(shown[0].substring(0, 3), String.valueOf(answer.status()), answer.body());
            assertTrue(HttpCluster.JSON.readTree(shown[1]).equals(
                    (wanted, got) -> wanted.asText().equals("…") || wanted.equals(got) ? 0 : 1, answer.json()),
                    answer.body());
            last.replaceAll((field, earlier) -> answer.json().path(field).asText(earlier));
        }
    }

    @Test
    void theOpenApiFileHasEveryRouteAndDescribesItsReplies() throws IOException {
        Set<String> described = new TreeSet<>();
        openApi.get("paths").properties().forEach(path -> path.getValue().fieldNames()
                .forEachRemaining(method -> described.add(method.toUpperCase(Locale.ROOT) + " " + path.getKey())));
        assertEquals(new TreeSet<>(HttpServer.assemble(cluster.nodes.node(1), () -> null).endpoints().operations()),
                described);

        cluster.tenant("x", 1);
        cluster.nodes.admin().append("x", "x", List.of(Event.json("x", "", "1")));
        Await.until("ready", () -> cluster.get(1, "", "/readyz").status() == 200);
        for (String operation : described) {
            if (operation.startsWith("GET ")) {
                String path = operation.substring(4).replaceAll("\\{\\w+}", "x");
                String target = path.replace("/receipt", "/receipt?id=x");
                assertEquals(200, exchange(cluster.nodes.founded().admin().key(), "GET", target, "").status(), path);
                boolean open = operation("GET", path).path("security").toString().equals("[]");
                assertEquals(open ? 200 : 401, exchange("", "GET", path, "").status(), path);
            }
        }
        String codes = openApi.at("/components/schemas/Problem/properties/code/x-extensible-enum").toString();
        Stream.of(ErrorCode.values()).filter(code -> code != ErrorCode.MISROUTED)
                .forEach(code -> assertTrue(codes.contains('"' + code.code() + '"'), code.code()));
    }

    /** Some generated clients read any other number as floating point, and so spoil a receipt when they save it. */
    @Test
    void theOpenApiFileGivesEachFieldOfAReceiptItsType() {
        String key = cluster.tenant("proved", 1);
        cluster.nodes.admin().append("proved", "s", List.of(Event.json("a", "", "1").withMetadata("{}")));
        cluster.get(1, key, "/v1/tenants/proved/streams/s/receipt?id=a").json().properties().forEach(field -> {
            JsonNode schema = resolved(resolved(operation("GET", "/v1/tenants/t/streams/s/receipt")
                    .at("/responses/200/content/application~1json/schema")).path("properties").path(field.getKey()));
            assertEquals(field.getValue().isNumber() ? "integer" : field.getValue().isBoolean() ? "boolean" : "string",
                    schema.path("type").asText(), field.getKey());
        });
    }

    private static JsonNode resolved(JsonNode schema) {
        return schema.has("$ref") ? openApi.at(schema.get("$ref").asText().substring(1)) : schema;
    }

    @Test
    void eachKindOfWorkIsTimed() {
        String key = cluster.tenant("timed", 1);
        cluster.post(1, key, "/v1/tenants/timed/streams/s/events", "{\"events\": [{\"data\": 1}]}");
        cluster.get(1, key, "/v1/tenants/timed/streams/s/events");
        for (String kind : List.of("append", "read", "sync", "loop_turn")) {
            Await.until("some node has timed a " + kind, () -> IntStream.rangeClosed(1, cluster.nodes.nodes().size())
                    .anyMatch(node -> cluster.get(node, "", "/metrics").body()
                            .matches("(?s).*\nhawser_" + kind + "_seconds_count [1-9].*")));
        }
    }

    @Test
    void alertsTheDashboardAndTheManualNameOnlyMetricsThatExist() throws IOException {
        // A counter with labels appears with its first value.
        cluster.nodes.node(2).engine().counters().rejections().count(1, Rejection.BAD_SIGNATURE);
        Await.until("the rejection is counted", () -> cluster.get(2, "", "/metrics").body()
                .matches("(?s).*by_sender_total\\{reason=\"bad_signature\",sender=\"1\"} 1.0.*http_responses_total.*"));
        String scrape = cluster.get(2, "", "/metrics").body();
        Set<String> served = new TreeSet<>(find("# TYPE (\\w+)", scrape));
        served.addAll(find("\n(\\w+)", scrape));
        String rules = Files.readString(Path.of("../dist/src/main/prometheus/alerts.yml"))
                + HttpCluster.JSON.readTree(Path.of("../dist/src/main/grafana/hawser.json").toFile())
                        .findValuesAsText("expr");
        find("(hawser_\\w+)", rules).forEach(name -> assertTrue(served.contains(name), name));
        find("(?:reason|code|le)=~?\"([^\"]+)\"", rules).stream().flatMap(values -> Stream.of(values.split("\\|")))
                .forEach(value -> assertTrue(scrape.contains('"' + value + '"'), value));
        find("`(hawser_\\w+)", Files.readString(DOCS.resolve("reference/metrics.md")))
                .forEach(name -> assertTrue(served.contains(name), name));
    }

    @Test
    void anAlarmFromOffTheLoopReachesTheMetrics() {
        cluster.nodes.node(3).alarms().raise("renew a file");
        Await.until("it is counted", () -> cluster.get(3, "", "/metrics").body()
                .matches("(?s).*\nhawser_alarms_total [1-9].*\nhawser_alarms_active [1-9].*"));
    }

    /** Sends a request, and checks it and its reply against the OpenAPI file. */
    private static Answer exchange(String key, String method, String target, String body) throws IOException {
        JsonNode operation = operation(method, target.replaceFirst("\\?.*", ""));
        find("[?&](\\w+)=", target).forEach(name -> assertTrue(
                operation.findValuesAsText("$ref").contains("#/components/parameters/" + name), name));
        if (!body.isEmpty()) {
            validate(operation.requiredAt("/requestBody/content/application~1json/schema"), body);
        }
        Answer answer = cluster
                .send(cluster.request(1, key, target).method(method, HttpRequest.BodyPublishers.ofString(body)));
        JsonNode response = answer.status() >= 400
                ? openApi.at("/components/responses/Problem")
                : operation.get("responses").required(String.valueOf(answer.status()));
        JsonNode schema = response.get("content").required(answer.contentType().replaceFirst(";.*", "")).get("schema");
        if (answer.contentType().endsWith("json")) {
            validate(schema, answer.body());
        }
        return answer;
    }

    private static JsonNode operation(String method, String path) {
        return openApi.get("paths").properties().stream()
                .filter(each -> path.matches(each.getKey().replaceAll("\\{\\w+}", "[^/]+"))).findFirst().orElseThrow()
                .getValue().required(method.toLowerCase(Locale.ROOT));
    }

    private static void validate(JsonNode schema, String json) throws IOException {
        ObjectNode whole = schema.deepCopy();
        whole.set("components", openApi.get("components"));
        assertEquals(List.of(), SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12).getSchema(whole)
                .validate(HttpCluster.JSON.readTree(json)), json);
    }

    private static List<String> find(String pattern, String text) {
        return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1)).toList();
    }
}
