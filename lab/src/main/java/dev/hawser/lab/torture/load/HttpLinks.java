package dev.hawser.lab.torture.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.JdkHttps;
import dev.hawser.cli.support.Json;
import dev.hawser.client.Profile;
import dev.hawser.directory.topology.NodeSpec;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;

/** Makes appends and reads over HTTPS as its manual describes them, with the JDK's own client. */
final class HttpLinks implements AutoCloseable {
    private final ReadWriteLock renewal = new ReentrantReadWriteLock();
    private volatile HttpClient http;

    HttpLinks(Profile profile) throws IOException, GeneralSecurityException {
        http = JdkHttps.client(profile);
    }

    /** Returns once no request under the old trust is in flight, and its connections are closed. */
    void renewTrust(Path trustFolder) throws IOException {
        HttpClient renewed;
        try {
            renewed = JdkHttps.client(trustFolder);
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot use the trust files in " + trustFolder, e);
        }
        renewal.writeLock().lock();
        try {
            http.shutdownNow();
            http = renewed;
        } finally {
            renewal.writeLock().unlock();
        }
    }

    Reply send(NodeSpec node, Request request, Duration limit) throws InterruptedException {
        HttpRequest.Builder message = switch (request) {
            case Request.Append append -> to(node, append.tenant(), append.stream(), "")
                    .POST(HttpRequest.BodyPublishers.ofString(body(append)));
            case Request.Read read -> to(node, read.tenant(), read.stream(), query(read));
            default -> throw new IllegalArgumentException("only appends and reads go over HTTP");
        };
        renewal.readLock().lock();
        try {
            HttpResponse<byte[]> response = http.send(
                    message.header("Authorization", "Bearer " + request.key()).timeout(limit).build(),
                    HttpResponse.BodyHandlers.ofByteArray());
            return reply(request, response.statusCode(), Json.MAPPER.readTree(response.body()));
        } catch (ConnectException e) {
            return Reply.Failure.of(ErrorCode.UNAVAILABLE, "not sent");
        } catch (IOException e) {
            return Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, e.toString());
        } finally {
            renewal.readLock().unlock();
        }
    }

    private static HttpRequest.Builder to(NodeSpec node, String tenant, String stream, String query) {
        return HttpRequest.newBuilder(URI.create("https://" + node.http() + "/v1/tenants/" + encode(tenant)
                + "/streams/" + encode(stream) + "/events" + query));
    }

    private static String query(Request.Read read) {
        return "?limit=" + read.limit() + (read.from() == 0 ? "" : "&from=" + read.from())
                + (read.backward() ? "&direction=backward" : "")
                + (read.token() == null ? "" : "&token=" + encode(read.token()));
    }

    private static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    /** The workload's JSON payloads are all numbers, which a JSON tree keeps byte for byte. */
    private static String body(Request.Append append) {
        ObjectNode body = Json.MAPPER.createObjectNode();
        if (append.expectedVersion() != Request.Append.ANY_VERSION) {
            body.put("expected_version", append.expectedVersion());
        }
        ArrayNode events = body.putArray("events");
        for (Event event : append.events()) {
            ObjectNode fields = events.addObject().put("id", event.id()).put("type", event.type());
            if (event.json()) {
                fields.put("data", Long.parseLong(event.text()));
            } else {
                fields.put("data_base64", event.data());
            }
            if (event.hasMetadata()) {
                fields.putRawValue("metadata", new RawValue(event.metadataText()));
            }
        }
        return body.toString();
    }

    private static Reply reply(Request request, int status, JsonNode body) throws IOException {
        if (status >= 300) {
            ErrorCode code = Stream.of(ErrorCode.values())
                    .filter(each -> each.code().equals(body.path("code").asText()) && each.httpStatus() == status)
                    .findFirst().orElse(ErrorCode.BAD_REQUEST);
            return new Reply.Failure(code, body.path("detail").asText(), 0, body.path("current_version").asLong());
        }
        String token = body.path("token").asText();
        if (!(request instanceof Request.Read read)) {
            return new Reply.Appended(body.path("version").asLong(), token, body.path("written").asInt());
        }
        List<StoredEvent> events = new ArrayList<>();
        for (JsonNode fields : body.path("events")) {
            String id = fields.path("id").asText();
            String type = fields.path("type").asText();
            Event event = fields.has("data")
                    ? Event.json(id, type, fields.path("data").toString())
                    : Event.binary(id, type, fields.path("data_base64").binaryValue());
            events.add(new StoredEvent(read.tenant(), read.stream(), fields.path("version").asLong(), 0, 0,
                    event.withMetadata(fields.has("metadata") ? fields.get("metadata").toString() : null)));
        }
        return new Reply.Page(events, body.path("next").asLong(), body.path("head").asLong(), token,
                body.path("served_by").asInt());
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
