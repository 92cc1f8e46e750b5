package dev.hawser.node.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.StreamAppend;
import dev.hawser.client.HawserException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** The JSON forms of a batch and of an atomic append, for HTTP and the command. */
public final class SeveralAppends {
    static final int RESULT_BYTES = 160;

    private final List<AppendBody> items;

    SeveralAppends(byte[] body) {
        items = AppendBody.parseSeveral(body);
    }

    /** Throws {@link HawserException} for a body that HTTP would refuse. */
    public static SeveralAppends read(InputStream in) throws IOException {
        byte[] body = in.readNBytes(HttpLimits.BODY_BYTES + 1);
        if (body.length > HttpLimits.BODY_BYTES) {
            throw refusal(ErrorCode.TOO_LARGE, "the body is longer than " + HttpLimits.BODY_BYTES + " bytes; split it");
        }
        try {
            return new SeveralAppends(body);
        } catch (Problem bad) {
            throw refusal(
                    bad.status() == ErrorCode.TOO_LARGE.httpStatus() ? ErrorCode.TOO_LARGE : ErrorCode.BAD_REQUEST,
                    String.valueOf(bad.getMessage()));
        }
    }

    private static HawserException refusal(ErrorCode code, String message) {
        return HawserException.of(Reply.Failure.of(code, message));
    }

    public List<StreamAppend> appends() {
        return items.stream().map(AppendBody::toAppend).toList();
    }

    /** The ids with which to repeat the command that read this body. It names those that were made here. */
    public String idsOfARepeat() {
        List<String> made = items.stream().flatMap(item -> item.madeIds().stream()).toList();
        return made.isEmpty()
                ? "the same event ids"
                : "the same event ids (the events that had none got, in order, " + String.join(" ", made) + ")";
    }

    /** Whether every append begins with an id that was made here, so that no earlier request can have written it. */
    boolean areAllNew() {
        return items.stream().allMatch(item -> item.firstIdIsNew() || item.events().isEmpty());
    }

    public byte[] toJson(Reply.Batch reply) {
        return JsonWriting.object(RESULT_BYTES * items.size(), json -> {
            json.writeArrayFieldStart("results");
            for (int i = 0; i < items.size(); i++) {
                writeResult(items.get(i), reply.results().get(i), json);
            }
            json.writeEndArray();
        });
    }

    public byte[] toJson(Reply.Atomic reply) {
        return JsonWriting.object(RESULT_BYTES, json -> {
            json.writeArrayFieldStart("versions");
            for (long version : reply.versions()) {
                json.writeNumber(version);
            }
            json.writeEndArray();
            json.writeStringField("token", reply.token());
            json.writeBooleanField("duplicate", isRetry(reply));
        });
    }

    boolean isRetry(Reply.Atomic reply) {
        return reply.duplicate() && !areAllNew();
    }

    private static void writeResult(AppendBody item, Reply result, JsonGenerator json) throws IOException {
        json.writeStartObject();
        if (result instanceof Reply.Appended done) {
            Reply.Appended told = item.told(done);
            json.writeNumberField("status", StreamEndpoints.status(told));
            StreamEndpoints.writeFields(told, json);
        } else {
            Problem.of((Reply.Failure) result).writeFields(json);
        }
        json.writeEndObject();
    }
}
