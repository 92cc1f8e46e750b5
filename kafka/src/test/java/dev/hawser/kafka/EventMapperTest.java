package dev.hawser.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import java.util.Map;
import org.apache.kafka.connect.header.Headers;
import org.junit.jupiter.api.Test;

class EventMapperTest {
    /** Nodes do not parse what comes to the client port, so a client of another make can store such metadata. */
    @Test
    void metadataThatIsNotTextKeepsItsBytes() {
        Event event = new Event("id", "Paid", new byte[]{'1'}, true, new byte[]{'{', -4, '}'}, null);
        Headers headers = new EventMapper("out").map(new StoredEvent("acme", "a", 1, 1, 0, event), Map.of())
                .headers();
        assertNull(headers.lastWithName("hawser.metadata"));
        assertEquals("e/x9", headers.lastWithName("hawser.metadata_base64").value());
    }
}
