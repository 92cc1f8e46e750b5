package dev.hawser.node.http;

import dev.hawser.api.Event;
import dev.hawser.api.Times;
import dev.hawser.client.Events;
import dev.hawser.client.text.JsonText;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of a new event, as they are read from its object. */
final class EventFields {
    static final List<String> NAMES = List.of("id", "type", "data", "data_base64", "metadata", "occurred_at",
            "data_text", "data_spacing", "metadata_text");
    private static final byte[] NULL = "null".getBytes(StandardCharsets.US_ASCII);

    @Nullable
    String id;
    private String type = "";
    private byte @Nullable [] json;
    private byte @Nullable [] binary;
    private byte[] metadata = {};
    private @Nullable Instant occurredAt;
    private @Nullable String dataText;
    private @Nullable String dataSpacing;
    private @Nullable String metadataText;

    /** Takes the value of one of {@link #NAMES}. */
    void read(String field, BodyReader body) throws IOException {
        switch (field) {
            case "id" -> {
                body.refuseNull(field, "; give the event an id, or leave it out if a retry may write the event twice");
                id = body.string(field);
            }
            case "type" -> type = body.isNull() ? "" : body.string(field);
            case "data" -> json = body.rawValue();
            case "metadata" -> metadata = body.isNull() ? metadata : body.rawObject(field);
            case "occurred_at" -> occurredAt = body.isNull() ? null : time(body, field);
            case "data_text" -> dataText = text(body, field);
            case "data_spacing" -> dataSpacing = body.string(field);
            case "metadata_text" -> metadataText = text(body, field);
            default -> binary = body.isNull() ? null : base64(body, body.string(field));
        }
    }

    /** UTF-8 would have a question mark for half of a surrogate pair. */
    private static String text(BodyReader body, String field) throws IOException {
        String text = body.string(field);
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            throw body.refuse(field + " is not valid Unicode; escape half of a surrogate pair within its JSON too");
        }
        return text;
    }

    Event toEvent(BodyReader body) {
        // Generated clients send a field that can hold any value as null when it is not set.
        if (json != null && binary != null && !Arrays.equals(json, NULL)) {
            throw body.refuse("an event has both data and data_base64; send one");
        }
        byte[] data = binary != null ? binary : json;
        if (data == null && dataText != null) {
            data = dataText.getBytes(StandardCharsets.UTF_8);
            String problem = JsonText.problem(data);
            if (problem != null) {
                throw body.refuse("data_text is not JSON: " + problem);
            }
        } else if (data == null) {
            throw body.refuse("an event needs data (any JSON value) or data_base64");
        }
        return new Event(id != null ? id : Events.newId(), type,
                dataSpacing == null ? exactly("data", data, dataText) : spaced(data, dataSpacing), binary == null,
                exactly("metadata", metadata, metadataText), occurredAt);
    }

    /** A line cannot hold JSON's line breaks, nor a body the white space around a value, so such a value comes twice. An edit of only one of them is refused. */
    private static byte[] exactly(String field, byte[] shown, @Nullable String text) {
        if (text == null) {
            return shown;
        }
        byte[] exact = text.getBytes(StandardCharsets.UTF_8);
        if (!isSameJson(exact, shown)) {
            throw Problem.badRequest(
                    field + "_text differs from " + field + " in more than white space; remove it to store " + field);
        }
        return exact;
    }

    private static byte[] spaced(byte[] shown, String spacing) {
        byte[] exact = Spacing.restore(shown, spacing);
        if (exact == null || !isSameJson(exact, shown)) {
            throw Problem.badRequest("data_spacing does not fit data; remove it to store data as it is given");
        }
        return exact;
    }

    private static boolean isSameJson(byte[] exact, byte[] shown) {
        return JsonText.problem(exact) == null
                && new Event("", "", exact, true).repeats(new Event("", "", shown, true));
    }

    private static Instant time(BodyReader body, String field) throws IOException {
        try {
            return Times.parse(field, body.string(field));
        } catch (IllegalArgumentException e) {
            throw body.refuse(String.valueOf(e.getMessage()));
        }
    }

    private static byte[] base64(BodyReader body, String text) {
        try {
            // The base64 command wraps its output.
            return Base64.getDecoder().decode(text.replace("\n", "").replace("\r", ""));
        } catch (IllegalArgumentException e) {
            throw body.refuse("data_base64 is not standard base64: " + e.getMessage());
        }
    }
}
