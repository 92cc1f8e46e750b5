package dev.hawser.lab.bench;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;

/** Appends and reads in their HTTP form, written from the manual. It shares no code with the server. */
public final class HttpForms {
    private HttpForms() {}

    public static String target(Request.Append append) {
        return path(append.tenant(), append.stream());
    }

    public static String target(Request.Read read) {
        return path(read.tenant(), read.stream()) + "?limit=" + read.limit()
                + (read.from() == 0 ? "" : "&from=" + read.from()) + (read.backward() ? "&direction=backward" : "")
                + (read.token() == null ? "" : "&token=" + encode(read.token()));
    }

    public static byte[] body(Request.Append append) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        writeBody(append, body);
        return body.toByteArray();
    }

    static void writeBody(Request.Append append, OutputStream out) {
        try (JsonGenerator json = Json.MAPPER.createGenerator(out)) {
            json.writeStartObject();
            if (append.expectedVersion() != Request.Append.ANY_VERSION) {
                json.writeNumberField("expected_version", append.expectedVersion());
            }
            json.writeArrayFieldStart("events");
            for (Event event : append.events()) {
                write(json, event);
            }
            json.writeEndArray();
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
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
        json.writeEndObject();
    }

    /** A JSON payload comes back as the tree prints it, which is byte for byte only if it is compact and has no decimals. */
    public static Reply reply(Request request, int status, JsonNode body) {
        if (status >= 300) {
            ErrorCode code = Stream.of(ErrorCode.values())
                    .filter(each -> each.code().equals(body.path("code").asText()) && each.httpStatus() == status)
                    .findFirst().orElse(ErrorCode.BAD_REQUEST);
            return new Reply.Failure(code, body.path("detail").asText(), 0, body.path("current_version").asLong());
        }
        if (!(request instanceof Request.Read read)) {
            return appended(body);
        }
        List<StoredEvent> events = new ArrayList<>();
        for (JsonNode fields : body.required("events")) {
            String id = fields.required("id").asText();
            String type = fields.required("type").asText();
            Event event = fields.has("data")
                    ? Event.json(id, type, fields.get("data").toString())
                    : Event.binary(id, type, Base64.getDecoder().decode(fields.required("data_base64").asText()));
            events.add(new StoredEvent(read.tenant(), read.stream(), fields.required("version").asLong(), 0, 0,
                    event.withMetadata(fields.has("metadata") ? fields.get("metadata").toString() : null)));
        }
        return new Reply.Page(events, body.path("next").asLong(), body.path("head").asLong(),
                body.required("token").asText(), body.path("served_by").asInt());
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
