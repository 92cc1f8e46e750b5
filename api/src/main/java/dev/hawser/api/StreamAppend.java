package dev.hawser.api;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * One stream's part of a call that appends to several.
 *
 * @param expectedVersion 0 for an empty stream, or {@link Request.Append#ANY_VERSION}
 */
public record StreamAppend(String stream, long expectedVersion, List<Event> events) {
    /** At any version. */
    public StreamAppend(String stream, List<Event> events) {
        this(stream, Request.Append.ANY_VERSION, events);
    }

    /** For an atomic append: writes nothing to the stream, and requires it to be at this version. */
    public static StreamAppend check(String stream, long expectedVersion) {
        return new StreamAppend(stream, expectedVersion, List.of());
    }

    /** Laid out as a stored section is, so that a node can copy it and write the first version over the expected one. */
    public void write(WireWriter out) {
        out.i64(expectedVersion).string(stream).list(events, Event::writeWithTime);
    }

    /** {@code tenantBytes} is the length of the tenant's name, as it is encoded. */
    static StreamAppend read(WireReader in, int tenantBytes) {
        long expected = in.i64();
        WireReader.require(expected >= Request.Append.ANY_VERSION && expected < WireReader.MAX_NUMBER,
                "bad expected version");
        int streamAt = in.position();
        return new StreamAppend(in.string(), expected, new EncodedEvents(in, tenantBytes + in.position() - streamAt));
    }
}
