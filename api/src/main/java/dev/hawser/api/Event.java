package dev.hawser.api;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One event to append. It shares the arrays that it was made from, and an append stores what they hold when it is called.
 *
 * @param id unique in its stream; a retry with the same id returns the first result
 * @param data the payload, which comes back byte for byte
 * @param json whether the payload is one JSON value, which HTTP then returns as {@code data}
 * @param metadata one JSON object in UTF-8, or no bytes. It is signed and comes back byte for byte, but a retry may
 *        have other metadata, and the first is kept.
 */
public record Event(String id, String type, byte[] data, boolean json, byte[] metadata) {
    private static final byte[] NO_METADATA = {};

    /** An event without metadata. */
    public Event(String id, String type, byte[] data, boolean json) {
        this(id, type, data, json, NO_METADATA);
    }

    /** Throws {@link IllegalArgumentException} if the text has half of a surrogate pair, which UTF-8 cannot hold. */
    public static Event json(String id, String type, String json) {
        return new Event(id, type, utf8("data", json), true);
    }

    public static Event binary(String id, String type, byte[] data) {
        return new Event(id, type, data, false);
    }

    /**
     * This event with a JSON object as its metadata, or with none for null. Throws {@link IllegalArgumentException} if
     * the text is empty or has half of a surrogate pair. Other faults are refused when it is appended.
     */
    public Event withMetadata(@Nullable String object) {
        if (object != null && object.isEmpty()) {
            throw new IllegalArgumentException("the event's metadata is empty; give a JSON object, or leave it out");
        }
        return new Event(id, type, data, json, object == null ? NO_METADATA : utf8("metadata", object));
    }

    private static byte[] utf8(String what, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        // The encoder writes a question mark for it.
        if (!new String(bytes, StandardCharsets.UTF_8).equals(text)) {
            throw new IllegalArgumentException(
                    "the event's " + what + " is not valid Unicode: it has half of a surrogate pair");
        }
        return bytes;
    }

    public boolean hasMetadata() {
        return metadata.length > 0;
    }

    /** The metadata as text, or null if there is none. */
    public @Nullable String metadataText() {
        return hasMetadata() ? new String(metadata, StandardCharsets.UTF_8) : null;
    }

    /** The payload as UTF-8 text. */
    public String text() {
        return new String(data, StandardCharsets.UTF_8);
    }

    /** The bytes that count towards the size of an append or a page. */
    public int size() {
        return data.length + metadata.length;
    }

    /**
     * Whether this is a retry of a stored event. Metadata does not count, nor does white space around JSON: the command
     * keeps a file's last line break, and an HTTP body cannot.
     */
    public boolean repeats(Event stored) {
        return id.equals(stored.id) && type.equals(stored.type) && json == stored.json
                && (Arrays.equals(data, stored.data) || (json && trimmed().equals(stored.trimmed())));
    }

    private String trimmed() {
        return new String(data, StandardCharsets.ISO_8859_1).trim();
    }

    public void write(WireWriter out) {
        writeWithoutMetadata(out).bytes(metadata);
    }

    /** As format 1 stores it. */
    public WireWriter writeWithoutMetadata(WireWriter out) {
        return out.string(id).string(type).bool(json).bytes(data);
    }

    public static Event read(WireReader in) {
        Event event = readWithoutMetadata(in);
        int length = in.smallNumber();
        return length == 0 ? event : new Event(event.id, event.type, event.data, event.json, in.raw(length));
    }

    public static Event readWithoutMetadata(WireReader in) {
        String id = in.string();
        String type = in.string();
        boolean json = in.bool();
        return new Event(id, type, in.bytes(), json);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Event event && id.equals(event.id) && type.equals(event.type) && json == event.json
                && Arrays.equals(data, event.data) && Arrays.equals(metadata, event.metadata);
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }

    @Override
    public String toString() {
        return "Event[" + id + ", " + type + ", " + data.length + " bytes"
                + (hasMetadata() ? ", " + metadata.length + " of metadata]" : "]");
    }
}
