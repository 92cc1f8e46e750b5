package dev.hawser.node.http;

import dev.hawser.api.ErrorCode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An endpoint's answer.
 *
 * @param body in pieces, so that a large one is never copied just to join it
 * @param rest the endless remainder of the body, or null if {@code body} is all of it
 */
record Response(int status, String contentType, List<ByteBuffer> body, Map<String, String> headers,
        @Nullable Chunks rest) {
    private static final String JSON = "application/json";
    private static final String CONNECTION = "connection";

    /** Asked for the next chunk only when the last one has been sent, which is what holds back a slow reader. */
    interface Chunks {
        /** Completes with no pieces at the end. */
        CompletableFuture<List<ByteBuffer>> next();

        void close();
    }

    Response(int status, String contentType, byte[] body, Map<String, String> headers) {
        this(status, contentType, List.of(ByteBuffer.wrap(body)), headers, null);
    }

    static Response json(int status, byte[] body) {
        return new Response(status, JSON, body, Map.of());
    }

    static Response page(List<ByteBuffer> pieces) {
        return new Response(200, JSON, pieces, Map.of(), null);
    }

    static Response text(String text) {
        return new Response(200, "text/plain; charset=utf-8", text.getBytes(StandardCharsets.UTF_8), Map.of());
    }

    Response withHeader(String name, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(name, value);
        return new Response(status, contentType, body, more, rest);
    }

    /** For a reply whose status does not show that one of its writes has an unknown outcome. */
    Response withUnknownOutcome() {
        return withHeader(CONNECTION, "close");
    }

    /** A write of unknown outcome may yet commit, and would then follow those that were pipelined behind it. */
    boolean endsConnection() {
        return status == ErrorCode.OUTCOME_UNKNOWN.httpStatus() || headers.containsKey(CONNECTION);
    }

    /** All but {@link #body}, for a reply that waits with its body elsewhere. */
    Response withoutBody() {
        return new Response(status, contentType, List.of(), headers, rest);
    }

    static int length(List<ByteBuffer> pieces) {
        int length = 0;
        for (ByteBuffer piece : pieces) {
            length += piece.remaining();
        }
        return length;
    }
}
