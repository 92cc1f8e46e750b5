package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/** Reads an event stream as a browser does. */
final class ServerSentEvents implements AutoCloseable {
    record Message(String event, String id, JsonNode data) {}

    private final InputStream body;
    private final BufferedReader lines;

    ServerSentEvents(HttpCluster cluster, HttpRequest.Builder request) {
        HttpResponse<InputStream> response = cluster.http
                .sendAsync(request.header("Accept", "text/event-stream").build(),
                        HttpResponse.BodyHandlers.ofInputStream())
                .join();
        assertEquals(200, response.statusCode());
        body = response.body();
        lines = new BufferedReader(new InputStreamReader(body, StandardCharsets.UTF_8));
    }

    /** Null at the end. */
    Message next() throws IOException {
        Map<String, String> fields = new HashMap<>();
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            if (line.isEmpty() && !fields.isEmpty()) {
                return new Message(fields.getOrDefault("event", "message"), fields.get("id"),
                        HttpCluster.JSON.readTree(fields.get("data")));
            }
            if (!line.isEmpty() && !line.startsWith(":")) {
                String[] field = line.split(": ?", 2);
                fields.merge(field[0], field[1], (earlier, later) -> earlier + "\n" + later);
            }
        }
        return null;
    }

    @Override
    public void close() throws IOException {
        body.close();
    }
}
