package dev.hawser.node.http;

import dev.hawser.api.ErrorCode;
import dev.hawser.client.HawserClient;
import dev.hawser.node.admin.AdminClient;
import dev.hawser.node.http.status.StatusPage;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Serves the status page to admins. It asks the other nodes with the caller's key, which each checks. */
final class StatusEndpoint implements Router.Endpoint {
    private final Backend backend;
    private final HawserClient client;

    StatusEndpoint(Backend backend, HawserClient client) {
        this.backend = backend;
        this.client = client;

    }

    @Override
    public CompletableFuture<Response> serve(Call call) {
        String key = key(call);
        Backend.Caller caller = backend.identify(key);
        if (caller != Backend.Caller.ADMIN) {
            throw Problem.of(caller == Backend.Caller.KNOWN ? ErrorCode.FORBIDDEN : ErrorCode.UNAUTHENTICATED,
                    "the status page takes an admin key: give it as the password, with any user name")
                    .withHeader("www-authenticate", "Basic realm=\"Hawser status\", charset=\"UTF-8\"");
        }
        call.target().allow("view");
        String view = call.target().text("view");
        if (view != null && !view.equals("nodes")) {
            throw Problem.badRequest("view must be nodes or left out, not " + Problem.quote(view));
        }
        return new AdminClient(client.withKey(key)).status().thenApplyAsync(status -> {
            StatusPage page = new StatusPage(status, backend.cluster(), Instant.now());
            return new Response(200, "text/html; charset=utf-8",
                    (view == null ? page.overview() : page.allNodes()).getBytes(StandardCharsets.UTF_8),
                    Map.of("content-security-policy", StatusPage.CONTENT_SECURITY_POLICY));
        }, backend.bulk());
    }

    /** Only this page takes a password. A browser resends one unasked, which would let other sites write events. */
    private static String key(Call call) {
        String basic = Call.credentials(call.headers(), "Basic");
        if (basic == null) {
            return Objects.requireNonNullElse(Call.credentials(call.headers(), "Bearer"), "");
        }
        try {
            String pair = new String(Base64.getDecoder().decode(basic), StandardCharsets.UTF_8);
            return pair.substring(pair.indexOf(':') + 1).strip();
        } catch (IllegalArgumentException notBase64) {
            return "";
        }
    }
}
