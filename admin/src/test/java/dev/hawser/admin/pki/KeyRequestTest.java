package dev.hawser.admin.pki;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class KeyRequestTest {
    @Test
    void anotherNodesHostIsLeftOutHoweverItIsWritten() {
        KeyRequest request = new KeyRequest(null,
                KeyRequest.parseNames("hawser.example.net, Log2.example, 192.0.2.3, [2001:db8:0:0::4], 192.0.2.9"));
        assertEquals(List.of("hawser.example.net", "192.0.2.9"),
                request.without(List.of("LOG2.example", "192.0.2.3", "2001:db8::4")).names());
    }
}
