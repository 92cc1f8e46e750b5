package dev.hawser.lab.torture.history;

import dev.hawser.api.Event;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/** An event, with a checksum in place of its type and payload. */
public record Item(String id, long sum) {
    public static Item of(Event event) {
        CRC32C sum = new CRC32C();
        sum.update(event.type().getBytes(StandardCharsets.UTF_8));
        sum.update(event.json() ? 1 : 0);
        sum.update(event.data());
        return new Item(event.id(), sum.getValue());
    }

    /** Extends the digest of a stream's events by this one. A stream with none has digest 0. */
    public long after(long digest) {
        return (digest * 0x9E3779B97F4A7C15L + id.hashCode()) * 0xC2B2AE3D27D4EB4FL + sum;
    }
}
