package dev.hawser.cli.events;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.Terminal;
import dev.hawser.wire.WireReader;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An event on one line. {@code withOrigin} adds its tenant and stream, for output that mixes streams. */
public final class EventText {
    private EventText() {}

    /** Tab-separated, for people: version, id, type and data. */
    public static String plain(StoredEvent stored, boolean withOrigin) {
        Event event = stored.event();
        String text = WireReader.utf8(event.data());
        String data = text == null
                ? "(" + event.data().length + " bytes)"
                : event.json() ? oneLine(text) : text.stripTrailing();
        return Stream.concat(withOrigin ? Stream.of(stored.tenant(), stored.stream()) : Stream.of(),
                Stream.of(Long.toString(stored.version()), event.id(), event.type(), data)).map(Terminal::printable)
                .collect(Collectors.joining("\t"));
    }

    static String quote(String text) {
        return "\"" + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + "\"";
    }

    /** In JSON these characters can only be spacing. */
    private static String oneLine(String json) {
        return json.strip().replace('\n', ' ').replace('\r', ' ').replace('\t', ' ');
    }
}
