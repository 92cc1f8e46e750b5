package dev.hawser.client;

import dev.hawser.api.Event;
import java.util.UUID;

/** Makes events with generated ids. Keep the event: appending it again is a retry, and a new one is not. */
public final class Events {
    private Events() {}

    public static Event json(String type, String json) {
        return Event.json(newId(), type, json);
    }

    public static Event binary(String type, byte[] data) {
        return Event.binary(newId(), type, data);
    }

    /**
     * A UUID of version 7: the time in milliseconds, and 74 random bits. Ids that rise are known to be new without a look at
     * a stream's archived events.
     */
    public static String newId() {
        UUID random = UUID.randomUUID();
        return new UUID(System.currentTimeMillis() << 16 | 0x7000 | (random.getMostSignificantBits() & 0xFFF),
                random.getLeastSignificantBits()).toString();
    }
}
