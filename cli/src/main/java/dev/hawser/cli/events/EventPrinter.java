package dev.hawser.cli.events;

import dev.hawser.api.StoredEvent;
import dev.hawser.cli.Terminal;
import dev.hawser.node.http.EventJson;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writes events to standard output. As JSON they make one object, as HTTP would give it, or else a line each. */
final class EventPrinter {
    enum Format {
        PLAIN, JSON, RAW
    }

    private static final String OPENING = "{\"events\":[";

    private final Terminal terminal;
    private final Format format;
    private final boolean fromFeed;
    private final boolean mixesStreams;
    private boolean opened;

    EventPrinter(Terminal terminal, Format format, boolean fromFeed, boolean mixesStreams) {
        this.terminal = terminal;
        this.format = format;
        this.fromFeed = fromFeed;
        this.mixesStreams = mixesStreams;
    }

    /** Adds to the object. */
    void print(List<StoredEvent> events) {
        for (byte[] text : EventJson.each(events.size(), i -> render(events.get(i)))) {
            writeIfJson(opened ? "," : OPENING);
            terminal.write(text);
            opened = true;
        }
    }

    /** Closes the object after these fields. */
    void end(String fields) {
        writeIfJson((opened ? "" : OPENING) + "]," + fields + "}\n");
    }

    /** Prints a line for each event, with the cursor after it if there is one. */
    void printLines(List<StoredEvent> events, IntFunction<@Nullable String> cursors) {
        EventJson.each(events.size(), i -> {
            byte[] text = render(events.get(i));
            if (format != Format.JSON) {
                return text;
            }
            String cursor = cursors.apply(i);
            byte[] start = utf8(cursor == null ? "{" : "{\"cursor\":\"" + cursor + "\",");
            return ByteBuffer.allocate(start.length + text.length).put(start).put(text, 1, text.length - 1)
                    .put((byte) '\n').array();
        }).forEach(terminal::write);
    }

    private byte[] render(StoredEvent event) {
        return switch (format) {
            case RAW -> event.event().data();
            case JSON -> EventJson.line(event, fromFeed);
            case PLAIN -> utf8(EventText.plain(event, mixesStreams) + "\n");
        };
    }

    private void writeIfJson(String text) {
        if (format == Format.JSON) {
            terminal.write(utf8(text));
        }
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
