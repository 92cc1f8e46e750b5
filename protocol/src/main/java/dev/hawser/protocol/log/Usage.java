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
        for (int section = 0; section < entry.sections() && entry.tenantId().equals(tenant); section++) {
            if (entry.stream(section).startsWith(Limits.RESERVED_PREFIX)) {
                continue;
            }
            usage = usage.plus(new Usage(entry.events(section), entry.dataBytes(section)));
        }
        return usage;
    }

    public Usage plus(Usage other) {
        return new Usage(events + other.events, bytes + other.bytes);
    }
}
