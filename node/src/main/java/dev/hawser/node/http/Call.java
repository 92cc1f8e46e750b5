package dev.hawser.node.http;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One whole HTTP request.
 *
 * @param loop the connection's thread. Replies are encoded there, never on the engine's.
 */
record Call(Target target, HttpHeaders headers, byte[] body, Executor loop) {
    static @Nullable String credentials(HttpHeaders headers, String scheme) {
        String value = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        int length = scheme.length();
        return value.regionMatches(true, 0, scheme, 0, length) && value.startsWith(" ", length)
                ? value.substring(length).strip()
                : null;
    }

    String key() {
        String key = credentials(headers, "Bearer");
        if (key == null || key.isEmpty()) {
            throw Problem.of(ErrorCode.UNAUTHENTICATED, "send the header Authorization: Bearer KEY");
        }
        return key;
    }

    /** From a path that starts {@code /v1/tenants/T}. */
    String tenant() {
        return name("tenant name", 2);
    }

    String name(String what, int segment) {
        String name = target.path().get(segment);
        String problem = Limits.nameProblem(what, name);
        if (problem != null) {
            throw Problem.badRequest(problem);
        }
        return name;
    }
}
