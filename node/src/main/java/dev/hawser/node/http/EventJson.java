package dev.hawser.node.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.hawser.api.Event;
import dev.hawser.api.Gap;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.text.JsonText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Writes stored events as JSON, for replies and for the command line. One thread uses each. */
public final class EventJson {
    /** Enough to be worth handing to another core. */
    private static final int PIECE_BYTES = 128 << 10;
    /** About what an event takes beside its data. */
    private static final int FIELD_BYTES = 256;
    /** Escapes can triple a text, and a line must fit {@link Lines#LONGEST_BYTES}. */
    private static final int EXACT_TEXT_BYTES = 256 << 10;

    /** What becomes of a tab or a line break between a payload's tokens. */
    public enum Breaks {
        KEPT,
        /** For JSON Lines. If the line would not give a payload back exactly, its text or its {@link Spacing} goes beside it. */
        SPACES,
        /** For server-sent events: a line break starts a new data line, so none can start another field. */
        DATA_LINES;

        /** At most so many bytes are added to a payload by {@link #DATA_LINES}. */
        static int dataLineBytes(byte[] data) {
            int breaks = 0;
            for (byte each : data) {
                breaks += each == '\n' || each == '\r' ? 1 : 0;
            }
            return breaks * "data: ".length();
        }

        byte[] applyTo(byte[] data) {
            if (this == KEPT) {
                return data;
            }
            // Latin-1 keeps every byte.
            String json = new String(data, StandardCharsets.ISO_8859_1);
            if (json.indexOf('\n') < 0 && json.indexOf('\r') < 0 && json.indexOf('\t') < 0) {
                return data;
            }
            String shown = this == SPACES
                    ? json.replace('\n', ' ').replace('\r', ' ').replace('\t', ' ')
                    : json.replace("\r\n", "\n").replace('\r', '\n').replace("\n", "\ndata: ");
            return shown.getBytes(StandardCharsets.ISO_8859_1);
        }
    }

    /** Writes the event at a place in a list. */
    public interface Each {
        void write(EventJson json, int place) throws IOException;
    }

    record Piece(int from, int to, int bytes) {
        private ByteBuffer encode(Each each) {
            // Leaves room for base64, or for cursors.
            Output out = new Output(bytes + bytes / 3);
            try (JsonGenerator generator = JsonWriting.generator(out)) {
                EventJson json = new EventJson(generator, out);
                for (int i = from; i < to; i++) {
                    each.write(json, i);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return out.written();
        }
    }

    private static final class Output extends ByteArrayOutputStream {
        Output(int capacity) {
            super(capacity);
        }

        /** Not a copy. */
        ByteBuffer written() {
            return ByteBuffer.wrap(buf, 0, count);
        }
    }

    private final JsonGenerator json;
    private final ByteArrayOutputStream out;
    private byte[] base64 = {};

    private EventJson(JsonGenerator json, ByteArrayOutputStream out) {
        this.json = json;
        this.out = out;
    }

    /** One event as an object on one line, with its origin. */
    public static String line(StoredEvent event) {
        return StandardCharsets.UTF_8
                .decode(pieces(List.of(event), (json, _) -> json.event(event, true, Breaks.SPACES, null)).getFirst())
                .toString();
    }

    /** Calls {@code write} with the place of each event. That takes longer than fetching them, so cores share it. */
    public static List<ByteBuffer> pieces(List<StoredEvent> events, Each write) {
        return pieces(events, PIECE_BYTES, _ -> 0, write);
    }

    /** @param added about how much {@code write} puts around and into an event */
    static List<ByteBuffer> pieces(List<StoredEvent> events, int pieceBytes, ToIntFunction<StoredEvent> added,
            Each write) {
        List<Piece> pieces = cut(events, Integer.MAX_VALUE, pieceBytes, added, _ -> true);
        return pieces.size() == 1
                ? List.of(pieces.getFirst().encode(write))
                : pieces.parallelStream().map(piece -> piece.encode(write)).toList();
    }

    /** Each piece ends at {@code limit} events, or with the one that takes it to its size, or else at the next after which it may. */
    static List<Piece> cut(List<StoredEvent> events, int limit, int pieceBytes, ToIntFunction<StoredEvent> added,
            IntPredicate mayEndAfter) {
        List<Piece> pieces = new ArrayList<>();
        for (int to = 0; to < events.size();) {
            int from = to;
            int bytes = 0;
            while (to < events.size() && ((to - from < limit && bytes < pieceBytes) || !mayEndAfter.test(to - 1))) {
                StoredEvent event = events.get(to++);
                bytes += FIELD_BYTES + event.event().size() + added.applyAsInt(event);
            }
            pieces.add(new Piece(from, to, bytes));
        }
        return pieces;
    }

    /** An object of the events, and then of other fields. */
    static List<ByteBuffer> page(List<StoredEvent> events, JsonWriting.Fields others) {
        return page(events, (json, i) -> json.event(events.get(i), false, Breaks.KEPT, null), others);
    }

    /** The same for a stretch of a feed's batch. The first has the batch's gaps. */
    static List<ByteBuffer> page(FeedBatch batch, int from, int to, Breaks breaks, JsonWriting.Fields others) {
        return page(batch.events().subList(from, to), (json, i) -> json.event(batch, from + i, breaks, null), json -> {
            List<Gap> gaps = from == 0 ? batch.gaps() : List.of();
            if (!gaps.isEmpty()) {
                json.writeArrayFieldStart("gaps");
                for (Gap gap : gaps) {
                    json.writeRawValue(gap(gap));
                }
                json.writeEndArray();
            }
            others.write(json);
        });
    }

    /** A gap as an object, on one line. */
    public static String gap(Gap gap) {
        return new String(JsonWriting.object(128, json -> {
            json.writeStringField("tenant", gap.tenant());
            json.writeStringField("stream", gap.stream());
            json.writeStringField("reason", gap.reason().code());
        }), StandardCharsets.UTF_8);
    }

    private static List<ByteBuffer> page(List<StoredEvent> events, Each event, JsonWriting.Fields others) {
        List<ByteBuffer> page = new ArrayList<>();
        page.add(ByteBuffer.wrap("{\"events\":[".getBytes(StandardCharsets.US_ASCII)));
        page.addAll(pieces(events,
                (json, i) -> event.write(json.text(i == 0 ? "" : ","), i)));
        byte[] end = JsonWriting.object(256, others);
        page.add(
                ByteBuffer.allocate(end.length + 1).put((byte) ']').put((byte) ',').put(end, 1, end.length - 1).flip());
        return page;
    }

    /** Adds text as it is. */
    public EventJson text(String text) throws IOException {
        return raw(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Adds an event as an object. Feeds mix streams, so they ask for the origin. */
    public EventJson event(StoredEvent stored, boolean withOrigin, Breaks breaks, @Nullable String cursor)
            throws IOException {
        json.writeStartObject();
        fields(stored, withOrigin, cursor);
        payloads(stored.event(), breaks);
        json.writeEndObject();
        return this;
    }

    /** Adds one of a feed's events, which also says whether its append ends with it. */
    public EventJson event(FeedBatch batch, int position, Breaks breaks, @Nullable String cursor) throws IOException {
        json.writeStartObject();
        fields(batch.events().get(position), true, cursor);
        json.writeBooleanField("ends_append", batch.endsAppend(position));
        payloads(batch.events().get(position).event(), breaks);
        json.writeEndObject();
        return this;
    }

    private void fields(StoredEvent stored, boolean withOrigin, @Nullable String cursor) throws IOException {
        Event event = stored.event();
        if (cursor != null) {
            json.writeStringField("cursor", cursor);
        }
        if (withOrigin) {
            json.writeStringField("tenant", stored.tenant());
            json.writeStringField("stream", stored.stream());
        }
        json.writeNumberField("version", stored.version());
        json.writeStringField("id", event.id());
        json.writeStringField("type", event.type());
        String time = Instant.ofEpochMilli(stored.timeMillis()).toString();
        json.writeStringField("time", time);
        json.writeStringField("occurred_at", event.occurredAt() == null ? time : event.occurredAt().toString());
    }

    private void payloads(Event event, Breaks breaks) throws IOException {
        // That either is JSON is only the writer's claim: nodes do not parse what comes to the client port.
        payload("data", event.data(), event.json() && JsonText.problem(event.data()) == null, breaks);
        if (event.hasMetadata()) {
            payload("metadata", event.metadata(), JsonText.objectProblem(event.metadata()) == null, breaks);
        }
    }

    private void payload(String field, byte[] bytes, boolean isJson, Breaks breaks) throws IOException {
        if (isJson) {
            byte[] shown = breaks.applyTo(bytes);
            if (breaks == Breaks.SPACES && (!Arrays.equals(shown, bytes) || Spacing.isWhite(bytes[0])
                    || Spacing.isWhite(bytes[bytes.length - 1]))) {
                exactly(field, bytes);
            }
            json.writeFieldName(field);
            json.writeRawValue("");
            raw(shown);
        } else {
            int length = 4 * Math.ceilDiv(bytes.length, 3);
            if (base64.length < length) {
                base64 = new byte[length];
            }
            json.writeFieldName(field + "_base64");
            json.writeRawUTF8String(base64, 0, Base64.getEncoder().encode(bytes, base64));
        }
    }

    private void exactly(String field, byte[] bytes) throws IOException {
        if (bytes.length <= EXACT_TEXT_BYTES) {
            json.writeStringField(field + "_text", new String(bytes, StandardCharsets.UTF_8));
        } else {
            json.writeStringField(field + "_spacing", Spacing.of(bytes));
        }
    }

    /** The generator takes raw text only as characters. */
    private EventJson raw(byte[] bytes) throws IOException {
        json.flush();
        out.writeBytes(bytes);
        return this;
    }
}
