package dev.hawser.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import java.util.Map;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.header.Headers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventMapperTest {
    /** Nodes do not parse what comes to the client port, so a client of another make can store such metadata. */
    @Test
    void metadataThatIsNotTextKeepsItsBytes() {
        Event event = new Event("id", "Paid", new byte[]{'1'}, true, new byte[]{'{', -4, '}'}, null);
        Headers headers = new EventMapper("out", false).map(new StoredEvent("acme", "a", 1, 1, 0, event), Map.of())
                .headers();
        assertNull(headers.lastWithName("hawser.metadata"));
        assertEquals("e/x9", headers.lastWithName("hawser.metadata_base64").value());
    }

    @ParameterizedTest
    @CsvSource({"{tenant}-{type}, a.b, a-b", "x-{type}.{tenant}, a-b, a.b", "{tenant}--{type}, a-b, a-",
            "{type}__{tenant}.x, a_b, _b"})
    void aTenantIsCopiedOnlyIfNoTypeOfAnotherGivesItsTopic(String topic, String apart, String shared) {
        EventMapper mapper = new EventMapper(topic, true);
        Event event = Event.json("id", "Paid", "1");
        assertEquals(topic.replace("{tenant}", apart).replace("{type}", "Paid"),
                mapper.map(new StoredEvent(apart, "a", 1, 1, 0, event), Map.of()).topic());
        assertThrows(ConnectException.class, () -> mapper.map(new StoredEvent(shared, "a", 1, 1, 0, event), Map.of()));
    }
}
