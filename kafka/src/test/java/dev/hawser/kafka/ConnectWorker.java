package dev.hawser.kafka;

import static dev.hawser.kafka.Await.eventually;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.cli.cluster.Ports;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;

/** A distributed Connect worker, with the built plugin unpacked into its plugin path. */
final class ConnectWorker implements AutoCloseable {
    static final ObjectMapper JSON = new ObjectMapper();

    final KafkaProcess process;
    final String url = "http://127.0.0.1:" + Ports.freeBase(1);
    private final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    ConnectWorker(Path dir, Broker broker, List<String> jvmOptions, boolean exactlyOnce) throws Exception {
        Path plugins = Files.createDirectories(dir.resolve("plugins"));
        assertEquals(0,
                new ProcessBuilder(System.getProperty("java.home") + "/bin/jar", "xf", System.getProperty("plugin"))
                        .directory(plugins.toFile()).start().waitFor());
        Path settings = Files.writeString(dir.resolve("worker.properties"), """
                bootstrap.servers=%1$s
                listeners=%2$s
                plugin.path=%3$s
                plugin.discovery=service_load
                exactly.once.source.support=%4$s
                group.id=workers-%4$s
                config.storage.topic=configs-%4$s
                offset.storage.topic=offsets-%4$s
                status.storage.topic=status-%4$s
                config.storage.replication.factor=1
                offset.storage.replication.factor=1
                status.storage.replication.factor=1
                offset.storage.partitions=1
                status.storage.partitions=1
                key.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter=org.apache.kafka.connect.json.JsonConverter
                offset.flush.interval.ms=500
                scheduled.rebalance.max.delay.ms=0
                """.formatted(broker.address, url, plugins, exactlyOnce ? "enabled" : "disabled"));
        process = new KafkaProcess(dir.resolve("worker.log"), jvmOptions,
                "org.apache.kafka.connect.cli.ConnectDistributed", settings.toString());
    }

    /** Asks until the worker is ready. Throws {@link IllegalArgumentException} if it refuses the request. */
    JsonNode call(String method, String path, Object body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + path)).header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body == null ? "" : JSON.writeValueAsString(body)))
                .build();
        AtomicReference<JsonNode> result = new AtomicReference<>();
        eventually(() -> {
            process.requireAlive();
            HttpResponse<String> reply = assertDoesNotThrow(
                    () -> http.send(request, HttpResponse.BodyHandlers.ofString()));
            if (reply.statusCode() == 400) {
                throw new IllegalArgumentException(reply.body());
            }
            assertTrue(reply.statusCode() < 300, reply.body());
            result.set(JSON.readTree(reply.body()));
        });
        return result.get();
    }

    void put(String name, Map<String, String> settings) throws Exception {
        call("PUT", "/connectors/" + name + "/config", settings);
    }

    JsonNode status(String name) throws Exception {
        return call("GET", "/connectors/" + name + "/status", null);
    }

    void stop(String name) throws Exception {
        call("PUT", "/connectors/" + name + "/stop", null);
        eventually(() -> {
            JsonNode status = status(name);
            assertEquals("STOPPED", status.at("/connector/state").asText());
            assertEquals(0, status.get("tasks").size());
        });
    }

    void resume(String name) throws Exception {
        call("PUT", "/connectors/" + name + "/resume", null);
    }

    /** Returns the trace. */
    String awaitFailure(String name, String cause) throws Exception {
        eventually(() -> assertEquals("FAILED", status(name).at("/tasks/0/state").asText()));
        String trace = status(name).at("/tasks/0/trace").asText();
        assertTrue(trace.contains(cause), trace);
        return trace;
    }

    void deleteConnectors() throws Exception {
        for (JsonNode name : call("GET", "/connectors", null)) {
            call("DELETE", "/connectors/" + name.asText(), null);
        }
    }

    @Override
    public void close() {
        process.close();
        http.close();
    }
}
