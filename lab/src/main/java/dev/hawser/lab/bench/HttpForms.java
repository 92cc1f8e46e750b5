package dev.hawser.lab.bench;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamAppend;
import dev.hawser.api.StreamHead;
import dev.hawser.cli.support.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;

/** Appends and reads in their HTTP form, written from the manual. It shares no code with the server. */
public final class HttpForms {
    private HttpForms() {}

    public static String target(Request.Write write) {
        return switch (write) {
            case Request.Append _,Request.Erase _ -> path(write.tenant(), write.stream());
            case Request.Batch _ -> "/v1/tenants/" + encode(write.tenant()) + "/batch";
            case Request.Atomic _ -> "/v1/tenants/" + encode(write.tenant()) + "/appends";
        };
    }

    public static String target(Request.Read read) {
        if (read.id() != null) {
            return path(read.tenant(), read.stream()) + "/" + encode(read.id())
                    + (read.token() == null ? "" : "?token=" + encode(read.token()));
        }
        return path(read.tenant(), read.stream()) + "?limit=" + read.limit()
                + (read.from() == 0 ? "" : "&from=" + read.from()) + (read.backward() ? "&direction=backward" : "")
                + (read.token() == null ? "" : "&token=" + encode(read.token()));
    }

    public static byte[] body(Request.Write append) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        writeBody(append, body);
        return body.toByteArray();
    }

    static void writeBody(Request.Write write, OutputStream out) {
        try (JsonGenerator json = Json.MAPPER.createGenerator(out)) {
            json.writeStartObject();
            if (write instanceof Request.Append) {
                writeFields(json, write.appends().getFirst());
            } else {
                json.writeArrayFieldStart("appends");
                for (StreamAppend append : write.appends()) {
                    json.writeStartObject();
                    json.writeStringField("stream", append.stream());
                    writeFields(json, append);
                    json.writeEndObject();
                }
                json.writeEndArray();
            }
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void writeFields(JsonGenerator json, StreamAppend append) throws IOException {
        if (append.expectedVersion() != Request.Append.ANY_VERSION) {
            json.writeNumberField("expected_version", append.expectedVersion());
        }
        json.writeArrayFieldStart("events");
        for (Event event : append.events()) {
            write(json, event);
        }
        json.writeEndArray();
    }

    private static void write(JsonGenerator json, Event event) throws IOException {
        json.writeStartObject();
        json.writeStringField("id", event.id());
        json.writeStringField("type", event.type());
        if (event.json()) {
            json.writeFieldName("data");
            json.writeRawValue(event.text());
        } else {
            byte[] base64 = Base64.getEncoder().encode(event.data());
            json.writeFieldName("data_base64");
            json.writeRawUTF8String(base64, 0, base64.length);
        }
        if (event.hasMetadata()) {
            json.writeFieldName("metadata");
            json.writeRawValue(event.metadataText());
        }
        if (event.occurredAt() != null) {
            json.writeStringField("occurred_at", event.occurredAt().toString());
        }
        json.writeEndObject();
    }

    /** A JSON payload comes back as the tree prints it, which is byte for byte only if it is compact and has no decimals. */
    public static Reply reply(Request request, int status, JsonNode body) {
        if (request instanceof Request.Read read && read.id() != null && (status == 200 || body.has("served_by"))) {
            // This form has neither a head nor a token.
            return new Reply.Page(status == 200 ? List.of(stored(read, body)) : List.of(), 0,
                    body.path("version").asLong(), "", body.path("served_by").asInt());
        }
        if (status >= 300) {
            ErrorCode code = Stream.of(ErrorCode.values())
                    .filter(each -> each.code().equals(body.path("code").asText()) && each.httpStatus() == status)
                    .findFirst().orElse(ErrorCode.BAD_REQUEST);
            return new Reply.Failure(code, body.path("detail").asText(), 0, body.path("current_version").asLong(),
                    body.path("conflicts").valueStream().map(each -> new StreamHead(each.required("stream").asText(),
                            each.required("current_version").asLong())).toList());
        }
        if (request instanceof Request.Atomic) {
            return new Reply.Atomic(body.required("versions").valueStream().map(JsonNode::asLong).toList(),
                    body.required("token").asText(), body.required("duplicate").asBoolean());
        }
        if (request instanceof Request.Batch batch) {
            return new Reply.Batch(body.required("results").valueStream()
                    .map(result -> reply(batch.item(0), result.required("status").asInt(), result)).toList());
        }
        if (!(request instanceof Request.Read read)) {
            return appended(body);
        }
        return new Reply.Page(body.required("events").valueStream().map(fields -> stored(read, fields)).toList(),
                body.path("next").asLong(), body.path("head").asLong(),
                body.required("token").asText(), body.path("served_by").asInt());
    }

    private static StoredEvent stored(Request.Read read, JsonNode fields) {
        String id = fields.required("id").asText();
        String type = fields.required("type").asText();
        Event event = fields.has("data")
                ? Event.json(id, type, fields.get("data").toString())
                : Event.binary(id, type, Base64.getDecoder().decode(fields.required("data_base64").asText()));
        JsonNode time = fields.path("occurred_at");
        boolean timed = time.isTextual() && !time.equals(fields.get("time"));
        return new StoredEvent(read.tenant(), read.stream(), fields.required("version").asLong(), 0, 0,
                event.withMetadata(fields.has("metadata") ? fields.get("metadata").toString() : null)
                        .withOccurredAt(timed ? Instant.parse(time.asText()) : null));
    }

    /** The command prints the same fields. */
    public static Reply.Appended appended(JsonNode body) {
        return new Reply.Appended(body.required("version").asLong(), body.required("token").asText(),
                body.required("written").asInt());
    }

    private static String path(String tenant, String stream) {
        return "/v1/tenants/" + encode(tenant) + "/streams/" + encode(stream) + "/events";
    }

    private static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
