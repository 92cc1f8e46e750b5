package dev.hawser.protocol.log;

import dev.hawser.api.Limits;
import dev.hawser.protocol.ids.Id128;

/**
 * What a tenant has appended to some of a log. Saved positions do not count.
 *
 * @param bytes of the events' data and metadata
 */
public record Usage(long events, long bytes) {
    public static final Usage NONE = new Usage(0, 0);

    /** The tenant's part of one entry. */
    public static Usage of(EntryView entry, Id128 tenant) {
        Usage usage = NONE;
        if (entry.tenantId().equals(tenant) && !entry.stream().startsWith(Limits.RESERVED_PREFIX)) {
            for (long version = entry.firstVersion(); entry.has(version); version++) {
                usage = usage.plus(new Usage(1, entry.stored(version).event().size()));
            }
        }
        return usage;
    }

    public Usage plus(Usage other) {
        return new Usage(events + other.events, bytes + other.bytes);
    }
}
