package dev.hawser.node.http;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Writes stored events as JSON, for replies and for the command line. One thread uses each. */
public final class EventJson {
    /** Enough to be worth handing to another core. */
    private static final int PIECE_BYTES = 128 << 10;
    /** About what an event takes beside its data. */
    private static final int FIELD_BYTES = 256;

    /** What becomes of a tab or a line break between a payload's tokens. */
    public enum Breaks {
        KEPT, SPACES,
        /** For server-sent events: a line break starts a new data line, so none can start another field. */
        DATA_LINES
    }

    private record Piece(int from, int to, int bytes) {
        ByteBuffer encode(ObjIntConsumer<EventJson> write) {
            // Leaves room for base64, or for cursors.
            EventJson json = new EventJson(bytes + bytes / 3);
            for (int i = from; i < to; i++) {
                write.accept(json, i);
            }
            return ByteBuffer.wrap(json.out.array(), 0, json.out.size());
        }
    }

    private final WireWriter out;
    private long second = Long.MIN_VALUE;
    private String secondText = "";

    private EventJson(int capacity) {
        out = new WireWriter(capacity);
    }

    /** One event as an object on one line, with its origin. */
    public static String line(StoredEvent event) {
        WireWriter out = new EventJson(FIELD_BYTES + event.event().data().length).text("{")
                .fields(event, true, Breaks.SPACES).text("}").out;
        return new String(out.array(), 0, out.size(), StandardCharsets.UTF_8);
    }

    /** Calls {@code write} with the place of each event. That takes longer than fetching them, so cores share it. */
    public static List<ByteBuffer> pieces(List<StoredEvent> events, ObjIntConsumer<EventJson> write) {
        List<Piece> pieces = new ArrayList<>();
        for (int to = 0; to < events.size();) {
            int from = to;
            int bytes = 0;
            while (to < events.size() && bytes < PIECE_BYTES) {
                bytes += FIELD_BYTES + events.get(to++).event().data().length;
            }
            pieces.add(new Piece(from, to, bytes));
        }
        return pieces.size() == 1
                ? List.of(pieces.getFirst().encode(write))
                : pieces.parallelStream().map(piece -> piece.encode(write)).toList();
    }

    /** An object of the events, and then of other fields. */
    static List<ByteBuffer> page(List<StoredEvent> events, boolean withOrigin, Breaks breaks, Json.Fields others) {
        List<ByteBuffer> page = new ArrayList<>();
        page.add(ByteBuffer.wrap("{\"events\":[".getBytes(StandardCharsets.US_ASCII)));
        page.addAll(pieces(events,
                (json, i) -> json.text(i == 0 ? "{" : ",{").fields(events.get(i), withOrigin, breaks).text("}")));
        byte[] end = Json.object(256, others);
        page.add(
                ByteBuffer.allocate(end.length + 1).put((byte) ']').put((byte) ',').put(end, 1, end.length - 1).flip());
        return page;
    }

    /** Adds text as it is. */
    public EventJson text(String text) {
        out.raw(text.getBytes(StandardCharsets.UTF_8));
        return this;
    }

    /** Adds an event, without its braces. Feeds mix streams, so they ask for the origin. */
    public EventJson fields(StoredEvent stored, boolean withOrigin, Breaks breaks) {
        Event event = stored.event();
        if (withOrigin) {
            text("\"tenant\":\"").escaped(stored.tenant()).text("\",\"stream\":\"").escaped(stored.stream())
                    .text("\",");
        }
        text("\"version\":").text(Long.toString(stored.version())).text(",\"id\":\"").escaped(event.id());
        text("\",\"type\":\"").escaped(event.type()).text("\",\"time\":\"").time(stored.timeMillis());
        // The flag is only the writer's claim: a Java client can set it on any bytes.
        JsonText.Kind kind = event.json() ? JsonText.kind(event.data()) : JsonText.Kind.NOT_JSON;
        if (kind == JsonText.Kind.NOT_JSON) {
            text("\",\"data_base64\":\"").out.raw(Base64.getEncoder().encode(event.data())).u8('"');
        } else if (kind == JsonText.Kind.ONE_LINE || breaks == Breaks.KEPT) {
            text("\",\"data\":").out.raw(event.data());
        } else {
            text("\",\"data\":").withoutBreaks(event.data(), breaks);
        }
        return this;
    }

    private EventJson escaped(String text) {
        out.raw(JsonStringEncoder.getInstance().quoteAsUTF8(text));
        return this;
    }

    /** As {@link Instant#toString} would, which is too slow to call for every event. */
    private void time(long millis) {
        if (millis / 1000 != second) {
            second = millis / 1000;
            secondText = Instant.ofEpochSecond(second).toString().replace("Z", "");
        }
        int part = (int) (millis % 1000);
        text(secondText);
        if (part > 0) {
            out.u8('.').u8('0' + part / 100).u8('0' + part / 10 % 10).u8('0' + part % 10);
        }
        out.u8('Z');
    }

    private void withoutBreaks(byte[] json, Breaks breaks) {
        int start = 0;
        for (int i = 0; i < json.length; i++) {
            if (json[i] == '\n' || json[i] == '\r' || (json[i] == '\t' && breaks == Breaks.SPACES)) {
                out.raw(json, start, i - start);
                start = i + 1;
                if (breaks == Breaks.SPACES) {
                    out.u8(' ');
                } else if (json[i] == '\r' || i == 0 || json[i - 1] != '\r') {
                    text("\ndata: ");
                }
            }
        }
        out.raw(json, start, json.length - start);
    }
}
