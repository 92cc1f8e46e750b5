package dev.hawser.node.http;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Request;
import java.io.IOException;
import java.util.List;

/**
 * The body of an append.
 *
 * @param firstIdIsNew whether this node made the first event's id
 */
record AppendBody(long expectedVersion, List<Event> events, boolean firstIdIsNew) {
    private record Read(Event event, boolean idIsNew) {}

    private static final List<String> FIELDS = List.of("expected_version", "events");

    static AppendBody parse(byte[] bytes) {
        return BodyReader.read(bytes, AppendBody::read);
    }

    private static AppendBody read(BodyReader body) throws IOException {
        long expected = Request.Append.ANY_VERSION;
        List<Read> events = null;
        BodyReader.Fields fields = body.object("the body", FIELDS);
        for (String field = fields.next(); field != null; field = fields.next()) {
            if (field.equals("events")) {
                events = body.array(field, Limits.APPEND_EVENTS, AppendBody::event);
            } else {
                expected = body.version(field);
            }
        }
        if (events == null) {
            throw body.refuse("the body needs events, an array");
        }
        return new AppendBody(expected, events.stream().map(Read::event).toList(),
                !events.isEmpty() && events.getFirst().idIsNew);
    }

    private static Read event(BodyReader body) throws IOException {
        EventFields event = new EventFields();
        BodyReader.Fields fields = body.object("an event", EventFields.NAMES);
        for (String field = fields.next(); field != null; field = fields.next()) {
            event.read(field, body);
        }
        return new Read(event.toEvent(body), event.id == null);
    }
}
