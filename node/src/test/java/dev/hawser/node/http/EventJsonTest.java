package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class EventJsonTest {
    @Test
    void breaksInAPayloadAreKeptOrReplaced() {
        List<StoredEvent> events = List.of(stored(0, "\n[1,\r\n\t2\r]\n"));
        assertTrue(text(events, EventJson.Breaks.KEPT).endsWith(":\n[1,\r\n\t2\r]\n}"));
        assertTrue(text(events, EventJson.Breaks.SPACES).endsWith(": [1,   2 ] }"));
        assertTrue(text(events, EventJson.Breaks.DATA_LINES).endsWith(":\ndata: [1,\ndata: \t2\ndata: ]\ndata: }"));
    }

    @Test
    void metadataCannotEndALineOrAddAField() {
        assertTrue(withMetadata("{\n}").endsWith("\"metadata\":{\ndata: }}"));
        assertTrue(withMetadata("{},\"version\":9").endsWith("\"metadata_base64\":\"e30sInZlcnNpb24iOjk=\"}"));
        assertTrue(withMetadata("[]").endsWith("\"metadata_base64\":\"W10=\"}"));
    }

    private static String withMetadata(String metadata) {
        return text(List.of(new StoredEvent("t", "s", 1, 1, 0, Event.json("e", "", "1").withMetadata(metadata))),
                EventJson.Breaks.DATA_LINES);
    }

    private static StoredEvent stored(long millis, String json) {
        return new StoredEvent("t", "s", 1, 1, millis, Event.json("é\"", "", json));
    }

    private static String text(List<StoredEvent> events, EventJson.Breaks breaks) {
        return EventJson.pieces(events, (json, i) -> json.event(events.get(i), false, breaks, null)).stream()
                .map(StandardCharsets.UTF_8::decode).collect(Collectors.joining());
    }
}
