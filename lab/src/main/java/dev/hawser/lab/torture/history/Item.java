package dev.hawser.lab.torture.history;

import dev.hawser.api.Event;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An event, with checksums in place of its content. Items are equal if one is a retry of the other, whatever their metadata.
 *
 * @param sum of its type and payload
 * @param metadataSum of its metadata and its own time; 0 if it has neither
 */
public record Item(String id, long sum, long metadataSum) {
    public static Item of(Event event) {
        CRC32C sum = new CRC32C();
        sum.update(event.type().getBytes(StandardCharsets.UTF_8));
        sum.update(event.json() ? 1 : 0);
        sum.update(event.data());
        CRC32C metadataSum = new CRC32C();
        metadataSum.update(event.metadata());
        metadataSum.update(Objects.toString(event.occurredAt(), "").getBytes(StandardCharsets.UTF_8));
        return new Item(event.id(), sum.getValue(), metadataSum.getValue());
    }

    /** Extends the digest of a stream's events by this one. A stream with none has digest 0. */
    public long after(long digest) {
        return (digest * 0x9E3779B97F4A7C15L + id.hashCode()) * 0xC2B2AE3D27D4EB4FL + sum + (metadataSum << 32);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Item item && id.equals(item.id) && sum == item.sum;
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }
}
