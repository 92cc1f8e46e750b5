package dev.hawser.kafka;

import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.text.NotText;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.header.ConnectHeaders;
import org.apache.kafka.connect.header.Headers;
import org.apache.kafka.connect.source.SourceRecord;

/** Makes a Kafka record of an event. Its key is the stream, so that a stream keeps its order in one partition. */
final class EventMapper {
    static final String PLACEHOLDERS = "{tenant} and {type}";

    private static final Pattern TOPIC = Pattern.compile("[a-zA-Z0-9._-]{1,249}");
    private static final String TENANT = "hawser.tenant";
    private static final String STREAM = "hawser.stream";
    private static final String VERSION = "hawser.version";

    private final Template<StoredEvent> topic;

    EventMapper(String topic) {
        this.topic = new Template<>(topic, EventMapper::field);
    }

    /** Throws {@link IllegalArgumentException} if no event would give a name that Kafka takes, or an event could give any. */
    static void requireTopic(String text) {
        if (text.startsWith("{type}")) {
            throw new IllegalArgumentException(
                    "put a prefix before {type}, or whoever appends an event can write to any topic, Connect's own too");
        }
        StoredEvent plainest = new StoredEvent("a", "a", 1, 1, 0, Event.json("a", "a", "1"));
        if (!TOPIC.matcher(new EventMapper(text).topic.fill(plainest)).matches()) {
            throw new IllegalArgumentException(
                    "a topic's name has 1 to 249 ASCII letters, digits, dots, underscores and hyphens");
        }
    }

    private static Function<StoredEvent, String> field(String name) {
        return switch (name) {
            case "tenant" -> StoredEvent::tenant;
            case "type" -> stored -> stored.event().type();
            default -> throw new IllegalArgumentException(
                    "there is no placeholder {" + name + "}; there are " + PLACEHOLDERS);
        };
    }

    SourceRecord map(StoredEvent stored, Map<String, String> offset) {
        Event event = stored.event();
        Headers headers = new ConnectHeaders().addString(TENANT, stored.tenant()).addString(STREAM, stored.stream())
                .addString(VERSION, Long.toString(stored.version())).addString("hawser.id", event.id())
                .addString("hawser.type", event.type()).addString("hawser.format", event.json() ? "json" : "binary")
                .addString("hawser.time", Instant.ofEpochMilli(stored.timeMillis()).toString());
        if (event.hasMetadata() && NotText.problem(event.metadata()) == null) {
            headers.addString("hawser.metadata", event.metadataText());
        } else if (event.hasMetadata()) {
            headers.addString("hawser.metadata_base64", Base64.getEncoder().encodeToString(event.metadata()));
        }
        if (event.occurredAt() != null) {
            headers.addString("hawser.occurred_at", event.occurredAt().toString());
        }
        // The producer sets the timestamp. Kafka deletes records for an old one, and refuses one that is ahead.
        return new SourceRecord(CursorOffset.PARTITION, offset, topic.fill(stored), null, Schema.STRING_SCHEMA,
                stored.stream(), Schema.BYTES_SCHEMA, event.data(), null, headers);
    }
}
