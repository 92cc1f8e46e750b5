package dev.hawser.lab.bench.features;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.Json;
import dev.hawser.lab.bench.HttpForms;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the JSON that HTTP and the command have in common. */
final class Printed {
    record Batch(int events, String ticket) {}

    private Printed() {}

    static Reply.Appended appended(byte[] json) throws IOException {
        return HttpForms.appended(Json.MAPPER.readTree(json));
    }

    /** The events of these pages. Those that name no origin are given this one. */
    static List<StoredEvent> events(List<byte[]> pages, String tenant, String stream) throws IOException {
        List<StoredEvent> events = new ArrayList<>();
        for (byte[] page : pages) {
            try (JsonParser parser = Json.MAPPER.createParser(page)) {
                parser.nextToken();
                parser.nextValue();
                while (parser.nextToken() == JsonToken.START_OBJECT) {
                    events.add(event(parser, page, tenant, stream));
                }
            }
        }
        return events;
    }

    /** The fields that follow a page's events, found without reading the events. */
    static JsonNode afterEvents(byte[] page) throws IOException {
        int end = page.length - 1;
        while (page[end] != ']') {
            end--;
        }
        return Json.MAPPER.readTree("{" + new String(page, end + 2, page.length - end - 2, StandardCharsets.UTF_8));
    }

    /** A worker's batch. Its events are counted by a search, since no invoice has a field of that name. */
    static Batch batch(byte[] page) {
        String text = new String(page, StandardCharsets.ISO_8859_1);
        int events = 0;
        for (int at = text.indexOf("{\"tenant\":"); at >= 0; at = text.indexOf("{\"tenant\":", at + 1)) {
            events++;
        }
        int ticket = text.lastIndexOf("\"ticket\":\"") + "\"ticket\":\"".length();
        return new Batch(events, text.substring(ticket, text.indexOf('"', ticket)));
    }

    private static StoredEvent event(JsonParser parser, byte[] page, String tenant, String stream) throws IOException {
        Map<String, String> fields = new HashMap<>();
        byte[] data = {};
        while (parser.nextValue() != JsonToken.END_OBJECT) {
            if (parser.currentName().equals("data")) {
                int from = (int) parser.currentTokenLocation().getByteOffset();
                data = Arrays.copyOfRange(page, from, (int) parser.skipChildren().currentLocation().getByteOffset());
            } else {
                fields.put(parser.currentName(), parser.getText());
            }
        }
        return new StoredEvent(fields.getOrDefault("tenant", tenant), fields.getOrDefault("stream", stream),
                Long.parseLong(fields.getOrDefault("version", "0")), 0, 0,
                new Event(fields.getOrDefault("id", ""), fields.getOrDefault("type", ""), data, true));
    }
}
