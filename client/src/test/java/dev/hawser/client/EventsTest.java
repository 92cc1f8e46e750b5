package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.UUID;
import org.junit.jupiter.api.Test;

class EventsTest {
    @Test
    void generatedIdsAreUuidsThatRise() throws InterruptedException {
        String last = "";
        for (int i = 0; i < 20; i++) {
            String id = Events.newId();
            assertTrue(id.compareTo(last) > 0, id + " after " + last);
            assertEquals(7, UUID.fromString(id).version());
            last = id;
            Thread.sleep(2);
        }
    }
}
