package dev.hawser.node.http;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Guard;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.pools.Footprint;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One whole HTTP request.
 *
 * @param loop the connection's thread. Replies are encoded there, never on the engine's.
 * @param isAwaited whether the caller's connection is still open in both directions. Any thread may ask.
 * @param reservation lasts until the reply has left
 */
record HttpCall(Target target, HttpHeaders headers, byte[] body, Executor loop, BooleanSupplier isAwaited,
        Reservation reservation) {
    /** Only these, because some programs put a character set in that header. */
    private static final Set<String> COMPRESSIONS = Set.of("gzip", "x-gzip", "deflate", "br", "zstd", "compress");

    HttpCall {
        String coding = headers.get(HttpHeaderNames.CONTENT_ENCODING, "").toLowerCase(Locale.ROOT);
        if (body.length > 0 && COMPRESSIONS.contains(coding)) {
            throw Problem.badRequest("the body is compressed with " + coding + "; send it without Content-Encoding");
        }
    }

    static @Nullable String credentials(HttpHeaders headers, String scheme) {
        String value = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        int length = scheme.length();
        return value.regionMatches(true, 0, scheme, 0, length) && value.startsWith(" ", length)
                ? value.substring(length).strip()
                : null;
    }

    /** The key that a request shows as a bearer or as a password, or the empty string. */
    static String anyKey(HttpHeaders headers) {
        String basic = credentials(headers, "Basic");
        if (basic == null) {
            return Objects.requireNonNullElse(credentials(headers, "Bearer"), "");
        }
        try {
            String pair = new String(Base64.getDecoder().decode(basic), StandardCharsets.UTF_8);
            return pair.substring(pair.indexOf(':') + 1).strip();
        } catch (IllegalArgumentException notBase64) {
            return "";
        }
    }

    /** Takes this much more for the call, or refuses it. */
    void reserve(Resource resource, long amount) {
        if (!reservation.add(resource, amount)) {
            throw Problem.of(reservation.refusal(resource));
        }
    }

    /** The reply, once there is memory to make a response of it, or else a refusal. Call it as the reply arrives. */
    Reply keep(Reply reply) {
        return reservation.add(Resource.BYTES, HttpLimits.COPIES * Footprint.of(reply))
                ? reply
                : reservation.refusal(Resource.BYTES);
    }

    String key() {
        String key = credentials(headers, "Bearer");
        if (key == null || key.isEmpty()) {
            throw Problem.of(ErrorCode.UNAUTHENTICATED, "send the header Authorization: Bearer KEY");
        }
        return key;
    }

    /** What the header {@code Hawser-History} requires of an append. Below level 5 a leader may not know guards. */
    Guard guard(Backend backend) {
        String name = headers.get("hawser-history");
        try {
            int history = name == null ? Anchor.UNKNOWN : Integer.parseUnsignedInt(name);
            return backend.isUpgraded() ? Guard.ofName(history) : Guard.NONE;
        } catch (NumberFormatException e) {
            throw Problem.badRequest("Hawser-History must be 1, or the history in a refusal");
        }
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
