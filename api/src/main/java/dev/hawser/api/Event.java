package dev.hawser.api;

import dev.hawser.wire.EventEncoding;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One event to append. It shares the arrays that it was made from, and an append stores what they hold when it is called.
 *
 * @param id unique in its stream; a retry with the same id returns the first result
 * @param data the payload, which comes back byte for byte
 * @param json whether the payload is one JSON value, which HTTP then returns as {@code data}
 * @param metadata one JSON object in UTF-8, or no bytes. It is signed and comes back byte for byte, but a retry may
 *        have other metadata, and the first is kept.
 * @param occurredAt when it happened, by the caller's word, or null. Like metadata it is signed, and a retry may have another.
 */
public record Event(String id, String type, byte[] data, boolean json, byte[] metadata, @Nullable Instant occurredAt) {
    private static final byte[] NO_METADATA = {};

    /** Throws {@link IllegalArgumentException} for a time outside the years 0 to 9999, which RFC 3339 cannot write. */
    public Event {
        if (occurredAt != null && !EventEncoding.holds(occurredAt)) {
            throw new IllegalArgumentException("the event's occurred_at must be in the years 0000 to 9999, in UTC");
        }
    }

    /** An event without a time of its own. */
    public Event(String id, String type, byte[] data, boolean json, byte[] metadata) {
        this(id, type, data, json, metadata, null);
    }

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
        return new Event(id, type, data, json, object == null ? NO_METADATA : utf8("metadata", object), occurredAt);
    }

    /** This event with the time at which it happened, or with none for null. */
    public Event withOccurredAt(@Nullable Instant time) {
        return new Event(id, type, data, json, metadata, time);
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
     * Whether this is a retry of a stored event. Its metadata and time do not count. Nor does white space between the
     * tokens of JSON, which each language's library writes in its own way.
     */
    public boolean repeats(Event stored) {
        return id.equals(stored.id) && type.equals(stored.type) && json == stored.json
                && (Arrays.equals(data, stored.data) || (json && Arrays.equals(compact(), stored.compact())));
    }

    /** The least {@link #size} of a stored event that this one could repeat. */
    public int leastSize() {
        return json ? compact().length : data.length;
    }

    /** The data without white space outside its strings. No parser would keep its numbers and escapes as written. */
    private byte[] compact() {
        WireWriter out = new WireWriter(data.length);
        boolean quoted = false;
        boolean escaped = false;
        for (byte each : data) {
            if (quoted || (each != ' ' && each != '\t' && each != '\n' && each != '\r')) {
                out.u8(each);
            }
            quoted ^= each == '"' && !escaped;
            escaped = quoted && each == '\\' && !escaped;
        }
        return out.toBytes();
    }

    /** As an entry stores it. Without a time of its own, these are the bytes of {@link #write}. */
    public void writeWithTime(WireWriter out) {
        int flags = (json ? EventEncoding.JSON : 0) | (occurredAt == null ? 0 : EventEncoding.TIMED);
        out.string(id).string(type).u8(flags).bytes(data).bytes(metadata);
        if (occurredAt != null) {
            EventEncoding.writeTime(occurredAt, out);
        }
    }

    public static Event readWithTime(WireReader in) {
        String id = in.string();
        String type = in.string();
        int flags = EventEncoding.readFlags(in);
        byte[] data = in.bytes();
        int length = in.smallNumber();
        return new Event(id, type, data, (flags & EventEncoding.JSON) != 0, length == 0 ? NO_METADATA : in.raw(length),
                (flags & EventEncoding.TIMED) == 0
                        ? null
                        : EventEncoding.readTime(in));
    }

    /** Leaves out its time, which a client or node from before format 4 cannot read. */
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
                && Arrays.equals(data, event.data) && Arrays.equals(metadata, event.metadata)
                && Objects.equals(occurredAt, event.occurredAt);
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
