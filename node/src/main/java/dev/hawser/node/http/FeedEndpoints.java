package dev.hawser.node.http;

import dev.hawser.api.Request;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Positions;
import dev.hawser.client.feed.ReadAhead;
import dev.hawser.pools.Resource;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Feeds, as pages or as server-sent events, and their named positions. */
final class FeedEndpoints {
    private static final List<String> POSITION_FIELDS = List.of("cursor", "expected_version");

    private final Backend backend;
    private final Feeds.Sender sender;
    private final HttpLimits limits;

    FeedEndpoints(Backend backend, HttpLimits limits, ReadAhead ahead) {
        sender = ahead.over(backend::send);
        this.backend = backend;
        this.limits = limits;
    }

    CompletableFuture<Response> ofAllTenants(HttpCall call) {
        return serve(call, FeedScope.ofAllTenants());
    }

    CompletableFuture<Response> ofTenant(HttpCall call) {
        return serve(call, FeedScope.ofTenant(call.tenant()));
    }

    CompletableFuture<Response> ofStream(HttpCall call) {
        return serve(call, FeedScope.ofStream(call.tenant(), call.name("stream name", 4)));
    }

    CompletableFuture<Response> loadPosition(HttpCall call) {
        Positions positions = feeds(call).positions(call.tenant());
        call.target().allow();
        return positions.loadAsync(call.name("position name", 4)).thenApplyAsync(FeedEndpoints::position, call.loop());
    }

    CompletableFuture<Response> savePosition(HttpCall call) {
        Positions positions = feeds(call).positions(call.tenant());
        call.target().allow();
        record Save(String cursor, long expectedVersion) {}
        Save save = BodyReader.read(call.body(), body -> {
            String cursor = null;
            long expected = Request.Append.ANY_VERSION;
            BodyReader.Fields fields = body.object("the body", POSITION_FIELDS);
            for (String field = fields.next(); field != null; field = fields.next()) {
                if (field.equals("cursor")) {
                    cursor = body.string(field);
                } else {
                    expected = body.version(field);
                }
            }
            if (cursor == null) {
                throw body.refuse("the body needs cursor, a string that a feed returned");
            }
            return new Save(cursor, expected);
        });
        return positions.saveAsync(call.name("position name", 4), save.cursor(), save.expectedVersion())
                .thenApplyAsync(FeedEndpoints::position, call.loop());
    }

    private Feeds feeds(HttpCall call) {
        return new Feeds(request -> backend.send(request).thenApply(call::keep), call.key(), backend.cluster(),
                call.loop());
    }

    private CompletableFuture<Response> serve(HttpCall call, FeedScope scope) {
        String key = call.key();
        call.target().allow("cursor", "limit", "accept_loss");
        int limit = call.target().limit();
        String cursor = call.target().text("cursor");
        FeedLease lease = new FeedLease(sender, call.reservation());
        Executor bulk = backend.bulk(call.reservation().payer());
        // A new one looks up the feed's shards, and so checks the key, before it takes any page that was read ahead.
        Feeds feeds = new Feeds(lease, key, backend.cluster(), bulk);
        if (!EventStream.isAskedFor(call.headers())) {
            call.reserve(Resource.BULK_READS, 1);
            return from(call, feeds, scope, cursor, start -> feeds.pageAsync(scope, start, limit))
                    .thenApply(batch -> Response.page(page(batch, EventJson.Breaks.KEPT)));
        }
        // A client that reconnects repeats its first URL, so the header is the newer of the two.
        String lastSeen = call.headers().get(EventStream.LAST_ID, "");
        CompletableFuture<Response> opened;
        try {
            call.reserve(Resource.STREAMS, 1);
            opened = from(call, feeds, scope, lastSeen.isEmpty() ? cursor : lastSeen,
                    start -> feeds.followAsync(scope, start))
                    .thenApply(
                            follower -> new EventStream(follower, lease, scope, limits.heartbeat(), bulk).response());
        } catch (Problem refusal) {
            opened = CompletableFuture.failedFuture(refusal);
        }
        return opened.exceptionally(error -> EventStream.refuse(call.headers(), Problem.from(error, false)));
    }

    /** Reads from the cursor, or from the cut if a restore lost its place and the caller accepts that. */
    private static <T> CompletableFuture<T> from(HttpCall call, Feeds feeds, FeedScope scope, @Nullable String cursor,
            Function<@Nullable String, CompletableFuture<T>> read) {
        String accept = Objects.requireNonNullElse(call.target().text("accept_loss"), "false");
        if (!accept.equals("true") && !accept.equals("false")) {
            throw Problem.badRequest("accept_loss is true or false, not " + Problem.quote(accept));
        }
        return cursor == null || accept.equals("false")
                ? read.apply(cursor)
                : feeds.acceptLossAsync(scope, cursor).thenCompose(read);
    }

    static List<ByteBuffer> page(FeedBatch batch, EventJson.Breaks breaks) {
        return EventJson.page(batch.events(), true, breaks, json -> {
            json.writeStringField("cursor", batch.cursor());
            json.writeBooleanField("more", batch.more());
        });
    }

    private static Response position(Positions.Saved saved) {
        return Response.json(200, JsonWriting.object(256, json -> {
            json.writeStringField("cursor", saved.cursor());
            json.writeNumberField("version", saved.version());
        }));
    }
}
