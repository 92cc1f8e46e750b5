package dev.hawser.cli.events;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.Terminal;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/** An event on one line. {@code withOrigin} adds its tenant and stream, for output that mixes streams. */
public final class EventText {
    private EventText() {}

    /** Tab-separated, for people: version, id, type, data, and metadata if there is any. */
    public static String plain(StoredEvent stored, boolean withOrigin) {
        Event event = stored.event();
        List<String> columns = new ArrayList<>(withOrigin ? List.of(stored.tenant(), stored.stream()) : List.of());
        Collections.addAll(columns, Long.toString(stored.version()), event.id(), event.type(),
                column(event.data(), event.json()));
        if (event.hasMetadata()) {
            columns.add(column(event.metadata(), true));
        }
        return columns.stream().map(Terminal::printable).collect(Collectors.joining("\t"));
    }

    private static String column(byte[] bytes, boolean json) {
        String text = WireReader.utf8(bytes);
        return text == null ? "(" + bytes.length + " bytes)" : json ? oneLine(text) : text.stripTrailing();
    }

    static String quote(String text) {
        return "\"" + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + "\"";
    }

    /** In JSON these characters can only be spacing. */
    private static String oneLine(String json) {
        return json.strip().replace('\n', ' ').replace('\r', ' ').replace('\t', ' ');
    }
}
