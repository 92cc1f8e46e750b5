package dev.hawser.node.http;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Request;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.UUID;

/** The body of an append. */
record AppendBody(long expectedVersion, List<Event> events) {
    private static final List<String> FIELDS = List.of("expected_version", "events");
    private static final List<String> EVENT_FIELDS = List.of("id", "type", "data", "data_base64", "metadata");

    static AppendBody parse(byte[] bytes) {
        return BodyReader.read(bytes, AppendBody::read);
    }

    private static AppendBody read(BodyReader body) throws IOException {
        long expected = Request.Append.ANY_VERSION;
        List<Event> events = null;
        BodyReader.Fields fields = body.object("the body", FIELDS);
        for (String field = fields.next(); field != null; field = fields.next()) {
            if (field.equals("events")) {
                events = body.array(field, Limits.APPEND_EVENTS, AppendBody::event);
            } else {
                expected = body.version(field);
            }
        }
        if (events == null) {
            throw body.refuse("the body needs events, an array");
        }
        return new AppendBody(expected, events);
    }

    private static Event event(BodyReader body) throws IOException {
        String id = null;
        String type = "";
        byte[] json = null;
        byte[] binary = null;
        byte[] metadata = {};
        BodyReader.Fields fields = body.object("an event", EVENT_FIELDS);
        for (String field = fields.next(); field != null; field = fields.next()) {
            switch (field) {
                case "id" -> id = body.isNull() ? null : body.string(field);
                case "type" -> type = body.isNull() ? "" : body.string(field);
                case "data" -> json = body.rawValue();
                case "metadata" -> metadata = body.isNull() ? metadata : body.rawObject(field);
                default -> binary = body.isNull() ? null : base64(body, body.string(field));
            }
        }
        if (json != null && binary != null) {
            throw body.refuse("an event has both data and data_base64; send one");
        }
        byte[] data = json != null ? json : binary;
        if (data == null) {
            throw body.refuse("an event needs data (any JSON value) or data_base64");
        }
        return new Event(id != null ? id : UUID.randomUUID().toString(), type, data, json != null, metadata);
    }

    private static byte[] base64(BodyReader body, String text) {
        try {
            // The base64 command wraps its output.
            return Base64.getDecoder().decode(text.replace("\n", "").replace("\r", ""));
        } catch (IllegalArgumentException e) {
            throw body.refuse("data_base64 is not standard base64: " + e.getMessage());
        }
    }
}
