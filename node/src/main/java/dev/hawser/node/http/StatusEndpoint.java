package dev.hawser.node.http;

import dev.hawser.admin.AdminClient;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.HawserClient;
import dev.hawser.directory.Directory;
import dev.hawser.node.http.status.StatusPage;
import dev.hawser.node.runtime.NodeContext;
import dev.hawser.pools.Resource;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Serves the status page to admins and monitors. It asks the other nodes with the caller's key, which each checks. */
final class StatusEndpoint implements Endpoints.Endpoint {
    /** The reports of hundreds of nodes, and the page that is made of them. */
    private static final int PAGE_BYTES = 4 << 20;

    private final NodeContext node;
    private final Backend backend;
    private final HawserClient client;

    StatusEndpoint(NodeContext node, Backend backend, HawserClient client) {
        this.node = node;
        this.backend = backend;
        this.client = client;
    }

    @Override
    public CompletableFuture<Response> serve(HttpCall call) {
        // Only this page takes a password. A browser resends one unasked, which would let other sites write events.
        String key = HttpCall.anyKey(call.headers());
        if (Directory.notBefore(key) <= node.engine().directory().version()) {
            return show(call, key);
        }
        // The key may be on its way here. The engine answers once it knows.
        CompletableFuture<Reply> known = new CompletableFuture<>();
        node.handle(new Request.Routes(key), known::complete);
        return known.thenComposeAsync(reply -> {
            if (reply instanceof Reply.Failure failure && failure.code() != ErrorCode.UNAUTHENTICATED) {
                throw Problem.of(failure);
            }
            return show(call, key);
        }, call.loop());
    }

    private CompletableFuture<Response> show(HttpCall call, String key) {
        Backend.Caller caller = backend.identify(key);
        if (caller != Backend.Caller.ADMIN && caller != Backend.Caller.MONITOR) {
            throw Problem.of(caller == Backend.Caller.KNOWN ? ErrorCode.FORBIDDEN : ErrorCode.UNAUTHENTICATED,
                    "the status page takes an admin or monitor key: give it as the password, with any user name")
                    .withHeader("www-authenticate", "Basic realm=\"Hawser status\", charset=\"UTF-8\"");
        }
        call.target().allow("view");
        String view = call.target().text("view");
        if (view != null && !view.equals("nodes")) {
            throw Problem.badRequest("view must be nodes or left out, not " + Problem.quote(view));
        }
        call.reserve(Resource.BYTES, PAGE_BYTES);
        return new AdminClient(client.withKey(key)).status().thenApplyAsync(status -> {
            StatusPage page = new StatusPage(status, backend.cluster(), Instant.now());
            return new Response(200, "text/html; charset=utf-8",
                    (view == null ? page.overview() : page.allNodes()).getBytes(StandardCharsets.UTF_8),
                    Map.of("content-security-policy", StatusPage.CONTENT_SECURITY_POLICY));
        }, backend.bulk(call.reservation().payer()));
    }
}
