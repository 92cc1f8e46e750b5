package dev.hawser.node.http;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import java.io.IOException;
import java.util.List;

/**
 * The body of an append, or one of several appends in a body.
 *
 * @param stream empty if the path names it
 * @param firstIdIsNew whether this node made the first event's id
 * @param madeIds all the ids that it made, in order
 */
record AppendBody(String stream, long expectedVersion, List<Event> events, boolean firstIdIsNew, List<String> madeIds) {
    private record Read(Event event, boolean idIsNew) {}

    private static final List<String> FIELDS = List.of("expected_version", "events");
    private static final List<String> FIELDS_WITH_STREAM = List.of("stream", "expected_version", "events");

    static AppendBody parse(byte[] bytes) {
        return BodyReader.read(bytes, body -> read(body, "the body", FIELDS));
    }

    /** The body of a batch, or of an atomic append. */
    static List<AppendBody> parseSeveral(byte[] bytes) {
        return BodyReader.readAppends(bytes, body -> {
            List<AppendBody> appends = null;
            BodyReader.Fields fields = body.object("the body", List.of("appends"));
            while (fields.next() != null) {
                appends = body.array("appends", Limits.BATCH_APPENDS,
                        item -> read(item, "an append", FIELDS_WITH_STREAM));
            }
            if (appends == null) {
                throw body.refuse("the body needs appends, an array");
            }
            return appends;
        });
    }

    /** Stored events must come first, so if the first is new, all are, and a duplicate is this node's own retry. */
    Reply.Appended told(Reply.Appended done) {
        return firstIdIsNew ? new Reply.Appended(done.version(), done.token(), events.size()) : done;
    }

    StreamAppend toAppend() {
        return new StreamAppend(stream, expectedVersion, events);
    }

    private static AppendBody read(BodyReader body, String what, List<String> known) throws IOException {
        boolean alone = !known.contains("stream");
        String stream = alone ? "" : null;
        long expected = Request.Append.ANY_VERSION;
        List<Read> events = alone ? null : List.of();
        BodyReader.Fields fields = body.object(what, known);
        for (String field = fields.next(); field != null; field = fields.next()) {
            switch (field) {
                case "stream" -> stream = body.string(field);
                case "events" -> events = body.array(field, Limits.APPEND_EVENTS, AppendBody::event);
                default -> expected = body.version(field);
            }
        }
        if (stream == null) {
            throw body.refuse("an append needs a stream");
        }
        if (events == null) {
            throw body.refuse("the body needs events, an array");
        }
        return new AppendBody(stream, expected, events.stream().map(Read::event).toList(),
                !events.isEmpty() && events.getFirst().idIsNew,
                events.stream().filter(Read::idIsNew).map(read -> read.event.id()).toList());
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
