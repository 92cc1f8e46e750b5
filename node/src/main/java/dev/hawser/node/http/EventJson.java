package dev.hawser.node.http;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Stored events as JSON, for replies and for the command line. */
public final class EventJson {
    private static final int MOST_ON_ONE_THREAD = 128;

    private EventJson() {}

    /** One event as an object. Its payload keeps any line breaks. Feeds mix streams, so they ask for the origin. */
    public static byte[] of(StoredEvent stored, boolean withOrigin) {
        Event event = stored.event();
        StringBuilder fields = new StringBuilder(256).append('{');
        if (withOrigin) {
            string(fields, "tenant", stored.tenant());
            string(fields, "stream", stored.stream());
        }
        fields.append("\"version\":").append(stored.version()).append(',');
        string(fields, "id", event.id());
        string(fields, "type", event.type());
        string(fields, "time", Instant.ofEpochMilli(stored.timeMillis()).toString());
        // The flag is only the writer's claim: a Java client can set it on any bytes.
        return event.json() && Json.isValue(event.data())
                ? join(fields.append("\"data\":"), event.data(), "}")
                : join(fields.append("\"data_base64\":\""), Base64.getEncoder().encode(event.data()), "\"}");
    }

    /** The same on one line. */
    public static byte[] line(StoredEvent stored, boolean withOrigin) {
        byte[] json = of(stored, withOrigin);
        for (int i = 0; i < json.length; i++) {
            // In JSON these can only be spacing.
            if (json[i] == '\n' || json[i] == '\r' || json[i] == '\t') {
                json[i] = ' ';
            }
        }
        return json;
    }

    /** Encodes items 0 to {@code count - 1}. That takes longer than fetching them, so many share the cores. */
    public static List<byte[]> each(int count, IntFunction<byte[]> encode) {
        IntStream items = IntStream.range(0, count);
        return (count > MOST_ON_ONE_THREAD ? items.parallel() : items).mapToObj(encode).toList();
    }

    /** An object of the events, and then of other fields. */
    static byte[] page(List<StoredEvent> events, boolean withOrigin, Json.Fields others) {
        List<byte[]> encoded = each(events.size(), i -> of(events.get(i), withOrigin));
        byte[] start = "{\"events\":[".getBytes(StandardCharsets.US_ASCII);
        byte[] end = Json.object(256, others);
        int commas = Math.max(0, encoded.size() - 1);
        ByteBuffer page = ByteBuffer
                .allocate(start.length + encoded.stream().mapToInt(each -> each.length).sum() + commas + 1 + end.length)
                .put(start);
        for (byte[] event : encoded) {
            (page.position() == start.length ? page : page.put((byte) ',')).put(event);
        }
        return page.put((byte) ']').put((byte) ',').put(end, 1, end.length - 1).array();
    }

    private static void string(StringBuilder fields, String name, String value) {
        JsonStringEncoder.getInstance().quoteAsString(value, fields.append('"').append(name).append("\":\""));
        fields.append("\",");
    }

    private static byte[] join(StringBuilder before, byte[] data, String after) {
        byte[] start = before.toString().getBytes(StandardCharsets.UTF_8);
        byte[] end = after.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(start.length + data.length + end.length).put(start).put(data).put(end).array();
    }
}
