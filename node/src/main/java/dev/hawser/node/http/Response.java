package dev.hawser.node.http;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An endpoint's answer.
 *
 * @param rest the endless remainder of the body, or null if {@code body} is all of it
 */
record Response(int status, String contentType, byte[] body, Map<String, String> headers, @Nullable Chunks rest) {
    /** Asked for the next chunk only when the last one has been sent, which is what holds back a slow reader. */
    interface Chunks {
        /** Completes with an empty array at the end. */
        CompletableFuture<byte[]> next();

        void close();
    }

    static Response json(int status, byte[] body) {
        return new Response(status, "application/json", body, Map.of(), null);
    }

    static Response text(String text) {
        return new Response(200, "text/plain; charset=utf-8", text.getBytes(StandardCharsets.UTF_8), Map.of(), null);
    }
}
