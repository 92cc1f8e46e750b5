package dev.hawser.api;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * A committed event.
 *
 * @param index where its entry stands in its shard's log
 * @param timeMillis the leader's clock when it was appended; informative, and never used for order
 */
public record StoredEvent(String tenant, String stream, long version, long index, long timeMillis, Event event) {
    public void write(WireWriter out) {
        event.write(out.string(tenant).string(stream).number(version).number(index).number(timeMillis));
    }

    public static StoredEvent read(WireReader in) {
        return new StoredEvent(in.string(), in.string(), in.number(), in.number(), in.number(), Event.read(in));
    }
}
