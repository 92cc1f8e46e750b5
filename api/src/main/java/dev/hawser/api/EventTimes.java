package dev.hawser.api;

import dev.hawser.wire.EventEncoding;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Events' own times in requests and replies. A page writes its events without them, and then lists them in a field at its
 * end, which a client from before format 4 ignores. So neither side has to know the other's release.
 */
final class EventTimes {
    private EventTimes() {}

    static boolean any(List<Event> events) {
        for (int i = 0; i < events.size(); i++) {
            if (EncodedEvents.Outline.of(events, i).timed()) {
                return true;
            }
        }
        return false;
    }

    static boolean anyStored(List<StoredEvent> events) {
        for (int i = 0; i < events.size(); i++) {
            if (events.get(i).event().occurredAt() != null) {
                return true;
            }
        }
        return false;
    }

    /** Writes nothing unless an event has a time. */
    static void write(List<StoredEvent> events, WireWriter out) {
        if (anyStored(events)) {
            writeAll(events, out);
        }
    }

    /** For a field that another follows. */
    static void writeAll(List<StoredEvent> events, WireWriter out) {
        events.forEach(stored -> out.optional(stored.event().occurredAt(), EventEncoding::writeTime));
    }

    /** The events with the times that follow, if any do. */
    static List<StoredEvent> read(List<StoredEvent> events, WireReader in) {
        if (!in.hasMore()) {
            return events;
        }
        List<StoredEvent> timed = new ArrayList<>(events.size());
        for (StoredEvent stored : events) {
            timed.add(new StoredEvent(stored.tenant(), stored.stream(), stored.version(), stored.index(),
                    stored.timeMillis(), stored.event().withOccurredAt(in.optional(EventEncoding::readTime))));
        }
        WireReader.require(anyStored(timed) || in.hasMore(), "a last field without times is left out");
        return timed;
    }
}
