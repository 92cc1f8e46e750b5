package dev.hawser.api;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One event to append.
 *
 * @param id unique in its stream; a retry with the same id returns the first result
 * @param data the payload, which comes back byte for byte; do not change the array after passing it
 * @param json whether the payload is one JSON value, which HTTP then returns as {@code data}
 */
public record Event(String id, String type, byte[] data, boolean json) {
    /** Throws {@link IllegalArgumentException} if the text has half of a surrogate pair, which UTF-8 cannot hold. */
    public static Event json(String id, String type, String json) {
        Event event = new Event(id, type, json.getBytes(StandardCharsets.UTF_8), true);
        // The encoder writes a question mark for it.
        if (!event.text().equals(json)) {
            throw new IllegalArgumentException(
                    "the event's data is not valid Unicode: it has half of a surrogate pair");
        }
        return event;
    }

    public static Event binary(String id, String type, byte[] data) {
        return new Event(id, type, data, false);
    }

    /** The payload as UTF-8 text. */
    public String text() {
        return new String(data, StandardCharsets.UTF_8);
    }

    /** The bytes that count towards the size of an append or a page. */
    public int size() {
        return data.length;
    }

    /**
     * Whether this is a retry of a stored event. White space around JSON does not count: the command keeps a file's
     * last line break, and an HTTP body cannot.
     */
    public boolean repeats(Event stored) {
        return equals(stored) || (json && stored.json && id.equals(stored.id) && type.equals(stored.type)
                && trimmed().equals(stored.trimmed()));
    }

    private String trimmed() {
        return new String(data, StandardCharsets.ISO_8859_1).trim();
    }

    public void write(WireWriter out) {
        out.string(id).string(type).bool(json).bytes(data);
    }

    public static Event read(WireReader in) {
        String id = in.string();
        String type = in.string();
        boolean json = in.bool();
        return new Event(id, type, in.bytes(), json);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Event event && id.equals(event.id) && type.equals(event.type) && json == event.json
                && Arrays.equals(data, event.data);
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }

    @Override
    public String toString() {
        return "Event[" + id + ", " + type + ", " + data.length + " bytes]";
    }
}
