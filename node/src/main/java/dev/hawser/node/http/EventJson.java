package dev.hawser.node.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;

/** Writes stored events into replies. */
final class EventJson {
    private EventJson() {}

    static int sizeHint(List<StoredEvent> events) {
        return 256 + events.stream().mapToInt(stored -> stored.event().data().length + 192).sum();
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

    static void writeFields(StoredEvent stored, boolean withOrigin, JsonGenerator json, OutputStream raw)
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
        if (event.json() && Json.isValue(event.data())) {
            json.writeFieldName("data");
            json.writeRawValue("");
            json.flush();
            raw.write(event.data());
        } else {
            json.writeBinaryField("data_base64", event.data());
        }
    }
}
