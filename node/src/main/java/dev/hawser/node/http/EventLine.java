package dev.hawser.node.http;

import dev.hawser.api.Event;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** A line of a file to import: an event as an append's body has it, with its tenant and stream. */
public record EventLine(String tenant, String stream, Event event) {
    private static final List<String> FIELDS = Stream.concat(Stream.of("tenant", "stream"), EventFields.NAMES.stream())
            .toList();

    /** Reads lines. Thread-safe. */
    public static final class Parser {
        private final List<String> known;

        /** Other fields than an event's are refused, unless they are {@code ignored}. */
        public Parser(List<String> ignored) {
            known = Stream.concat(FIELDS.stream(), ignored.stream()).toList();
        }

        /** Throws {@link IllegalArgumentException} with the cause, and any column. */
        public EventLine parse(byte[] line) {
            try {
                return BodyReader.read("the line", line, this::read);
            } catch (Problem bad) {
                throw new IllegalArgumentException(String.valueOf(bad.getMessage()).replaceFirst("^line 1, ", ""));
            }
        }

        private EventLine read(BodyReader body) throws IOException {
            String tenant = null;
            String stream = null;
            EventFields event = new EventFields();
            BodyReader.Fields fields = body.object("the line", known);
            for (String field = fields.next(); field != null; field = fields.next()) {
                switch (field) {
                    case "tenant" -> tenant = body.stringOrNumber(field);
                    case "stream" -> stream = body.stringOrNumber(field);
                    case "id" -> event.id = body.stringOrNumber(field);
                    case "type", "data", "data_base64", "metadata" -> event.read(field, body);
                    default -> body.rawValue();
                }
            }
            if (tenant == null || stream == null) {
                throw Problem.badRequest("the line needs a " + (tenant == null ? "tenant" : "stream"));
            }
            if (event.id == null) {
                throw Problem.badRequest("the line needs an id, by which a second run knows that it is stored");
            }
            return new EventLine(tenant, stream, event.toEvent(body));
        }
    }
}
