package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EventJsonTest {
    @Test
    void timesAreThoseOfTheJdk() {
        List<StoredEvent> events = LongStream.of(0, 7, 50, 999, 1000, 1_799_171_668_495L, 1_799_171_668_000L, 1L << 61)
                .mapToObj(millis -> stored(millis, "1")).toList();
        assertEquals(events.stream().map(event -> "\"version\":1,\"id\":\"é\\\"\",\"type\":\"\",\"time\":\""
                + Instant.ofEpochMilli(event.timeMillis()) + "\",\"data\":1").collect(Collectors.joining()),
                text(events, EventJson.Breaks.KEPT));
    }

    @Test
    void breaksInAPayloadAreKeptOrReplaced() {
        List<StoredEvent> events = List.of(stored(0, "\n[1,\r\n\t2\r]\n"));
        assertTrue(text(events, EventJson.Breaks.KEPT).endsWith(":\n[1,\r\n\t2\r]\n"));
        assertTrue(text(events, EventJson.Breaks.SPACES).endsWith(": [1,   2 ] "));
        assertTrue(text(events, EventJson.Breaks.DATA_LINES).endsWith(":\ndata: [1,\ndata: \t2\ndata: ]\ndata: "));
    }

    private static StoredEvent stored(long millis, String json) {
        return new StoredEvent("t", "s", 1, 1, millis, Event.json("é\"", "", json));
    }

    private static String text(List<StoredEvent> events, EventJson.Breaks breaks) {
        return EventJson.pieces(events, (json, i) -> json.fields(events.get(i), false, breaks)).stream()
                .map(StandardCharsets.UTF_8::decode).collect(Collectors.joining());
    }
}
