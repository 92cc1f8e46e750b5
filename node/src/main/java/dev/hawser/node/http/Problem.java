package dev.hawser.node.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.StreamHead;
import dev.hawser.client.HawserException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;

/** A refusal, as {@code application/problem+json}. Carries no stack trace, so that a flood of them is cheap. */
final class Problem extends RuntimeException {
    private final int status;
    private final String code;
    private final String detail;
    private final Map<String, String> headers = new HashMap<>();
    private final Map<String, Long> numbers = new HashMap<>();
    private List<StreamHead> conflicts = List.of();

    Problem(int status, String code, String detail) {
        super(detail, null, false, false);
        this.status = status;
        this.code = code;
        this.detail = detail;
    }

    static Problem of(ErrorCode code, String detail) {
        ErrorCode shown = code == ErrorCode.MISROUTED ? ErrorCode.UNAVAILABLE : code;
        Problem problem = new Problem(shown.httpStatus(), shown.code(), detail);
        return switch (shown.httpStatus()) {
            case 401 -> problem.withHeader("www-authenticate", "Bearer realm=\"Hawser\"");
            case 429, 503 -> problem.withHeader("retry-after", "1");
            default -> problem;
        };
    }

    static Problem of(Reply.Failure failure) {
        Problem problem = of(failure.code(), failure.message());
        problem.conflicts = failure.conflicts();
        if (failure.code() == ErrorCode.ERASED && failure.version() > 0) {
            return problem.withNumber("first_kept", failure.version());
        } else if (failure.namesHistory()) {
            return problem.withNumber("history", failure.version());
        }
        return failure.code() == ErrorCode.VERSION_CONFLICT && failure.conflicts().isEmpty() && failure.version() >= 0
                ? problem.withNumber("current_version", failure.version())
                : problem;
    }

    static Problem badRequest(String detail) {
        return of(ErrorCode.BAD_REQUEST, detail);
    }

    /** Explains why an endpoint failed. Anything unforeseen is a bug, and may have come after a write. */
    static Problem from(Throwable error, boolean mayHaveWritten) {
        Throwable cause = error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
        if (cause instanceof Problem problem) {
            return problem;
        }
        if (cause instanceof HawserException refusal) {
            return of(refusal.failure());
        }
        System.getLogger(Problem.class.getName()).log(System.Logger.Level.ERROR, "an HTTP request failed", cause);
        return of(mayHaveWritten ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE,
                "the node failed while serving this request; its log has the cause");
    }

    /** Returns the reply as the type that its request calls for, or throws the refusal. */
    static <T extends Reply> T expect(Class<T> type, Reply reply) {
        if (reply instanceof Reply.Failure failure) {
            throw of(failure);
        }
        return type.cast(reply);
    }

    /** Quotes a caller's text for a message, cut short so that an error cannot be made large. */
    static String quote(String text) {
        int most = 64;
        boolean cut = text.codePointCount(0, text.length()) > most;
        return "'" + (cut ? text.substring(0, text.offsetByCodePoints(0, most)) + "..." : text) + "'";
    }

    Problem withHeader(String name, String value) {
        headers.put(name, value);
        return this;
    }

    Problem withNumber(String field, long value) {
        numbers.put(field, value);
        return this;
    }

    int status() {
        return status;
    }

    Response response() {
        return new Response(status, "application/problem+json", JsonWriting.object(256, this::writeFields), headers);
    }

    void writeFields(JsonGenerator json) throws IOException {
        json.writeStringField("title", HttpResponseStatus.valueOf(status).reasonPhrase());
        json.writeNumberField("status", status);
        json.writeStringField("code", code);
        json.writeStringField("detail", detail);
        for (Map.Entry<String, Long> number : numbers.entrySet()) {
            json.writeNumberField(number.getKey(), number.getValue());
        }
        if (!conflicts.isEmpty()) {
            json.writeArrayFieldStart("conflicts");
            for (StreamHead conflict : conflicts) {
                json.writeStartObject();
                json.writeStringField("stream", conflict.name());
                json.writeNumberField("current_version", conflict.version());
                json.writeEndObject();
            }
            json.writeEndArray();
        }
    }
}
