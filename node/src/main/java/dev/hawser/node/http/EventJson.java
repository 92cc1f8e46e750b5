package dev.hawser.node.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Base64;
import java.util.List;

/** Stored events as JSON, for replies and for the command line. */
public final class EventJson {
    private EventJson() {}

    static int sizeHint(List<StoredEvent> events) {
        return 256 + events.stream()
                .mapToInt(stored -> stored.event().data().length * (stored.event().json() ? 3 : 4) / 3 + 256).sum();
    }

    /** One event as an object. Its payload keeps any line breaks. */
    public static byte[] of(StoredEvent stored, boolean withOrigin) {
        return Json.object(sizeHint(List.of(stored)), (json, raw) -> writeFields(stored, withOrigin, json, raw));
    }

    /** Writes the {@code events} field. Feeds mix streams, so they ask for each event's origin. */
    static void writeAll(List<StoredEvent> events, boolean withOrigin, JsonGenerator json, OutputStream raw)
            throws IOException {
        json.writeArrayFieldStart("events");
        for (StoredEvent stored : events) {
            json.writeStartObject();
            writeFields(stored, withOrigin, json, raw);
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static void writeFields(StoredEvent stored, boolean withOrigin, JsonGenerator json, OutputStream raw)
            throws IOException {
        Event event = stored.event();
        if (withOrigin) {
            json.writeStringField("tenant", stored.tenant());
            json.writeStringField("stream", stored.stream());
        }
        json.writeNumberField("version", stored.version());
        json.writeStringField("id", event.id());
        json.writeStringField("type", event.type());
        json.writeStringField("time", Instant.ofEpochMilli(stored.timeMillis()).toString());
        // The flag is only the writer's claim: a Java client can set it on any bytes.
        if (event.json() && JsonText.isValue(event.data())) {
            json.writeFieldName("data");
            json.writeRawValue("");
            json.flush();
            raw.write(event.data());
        } else {
            // The JDK's encoder is several times faster than Jackson's.
            byte[] base64 = Base64.getEncoder().encode(event.data());
            json.writeFieldName("data_base64");
            json.writeRawUTF8String(base64, 0, base64.length);
        }
    }
}
