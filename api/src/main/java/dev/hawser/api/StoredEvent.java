package dev.hawser.api;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Instant;
import java.util.List;

/**
 * A committed event.
 *
 * @param index where its entry stands in its shard's log
 * @param timeMillis the leader's clock when it was appended; informative, and never used for order
 */
public record StoredEvent(String tenant, String stream, long version, long index, long timeMillis, Event event) {
    /** Roughly what the objects around one event take. */
    private static final int OVERHEAD_BYTES = 512;

    /** When it happened: the time that its writer gave or, without one, when it was appended. */
    public Instant occurredAt() {
        return event.occurredAt() != null ? event.occurredAt() : Instant.ofEpochMilli(timeMillis);
    }

    /** The size of these events' data and metadata. */
    public static long dataBytes(List<StoredEvent> events) {
        long bytes = 0;
        for (StoredEvent stored : events) {
            bytes += stored.event().size();
        }
        return bytes;
    }

    /** About the memory that these events hold. */
    public static long memory(List<StoredEvent> events) {
        return dataBytes(events) + (long) OVERHEAD_BYTES * events.size();
    }

    public void write(WireWriter out) {
        event.write(out.string(tenant).string(stream).number(version).number(index).number(timeMillis));
    }

    public static StoredEvent read(WireReader in) {
        return new StoredEvent(in.string(), in.string(), in.number(), in.number(), in.number(), Event.read(in));
    }
}
