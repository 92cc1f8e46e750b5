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

    /** A random UUID. */
    public static String newId() {
        return UUID.randomUUID().toString();
    }
}
