package dev.hawser.node.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.hawser.api.FeedFilter;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.Events;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Lag;
import dev.hawser.client.feed.Positions;
import dev.hawser.pools.Resource;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Named positions. What takes many requests blocks, on a virtual thread. */
public final class PositionEndpoints {
    private static final List<String> POSITION_FIELDS = List.of("cursor", "expected_version");
    private static final String REQUEST_ID = "Hawser-Request-Id";

    private final Backend backend;

    PositionEndpoints(Backend backend) {
        this.backend = backend;
    }

    CompletableFuture<Response> list(HttpCall call) {
        call.target().allow("after", "limit");
        call.reserve(Resource.BULK_READS, 1);
        // The events that are counted are let go as they arrive, but names and cursors are kept.
        Feeds.Sender sender = request -> backend.send(request)
                .thenApply(reply -> reply instanceof Reply.FeedPage ? reply : call.keep(reply));
        Positions positions = new Feeds(sender, call.key(), backend.cluster(),
                backend.bulk(call.reservation().payer())).positions(call.tenant());
        return blocking(() -> {
            Positions.Page page = positions.list(call.target().text("after"), call.target().limit());
            return Response.json(200, listing(page));
        });
    }

    CompletableFuture<Response> delete(HttpCall call) {
        Positions positions = feeds(call).positions(call.tenant());
        call.target().allow();
        return blocking(() -> {
            boolean deleted = positions.delete(call.name("position name", 4));
            return Response.json(200, JsonWriting.object(32, json -> json.writeBooleanField("deleted", deleted)));
        });
    }

    CompletableFuture<Response> reset(HttpCall call) {
        Positions positions = feeds(call).positions(call.tenant());
        call.target().allow("start", "cursor", "accept_loss");
        String name = call.name("position name", 4);
        String cursor = call.target().text("cursor");
        boolean acceptsLoss = call.target().choice("accept_loss", "false", "true");
        if (Stream.of(call.target().text("start") != null, cursor != null, acceptsLoss).filter(given -> given)
                .count() != 1) {
            throw Problem.badRequest("give one of start=beginning, start=end, cursor and accept_loss=true");
        }
        return blocking(() -> {
            Positions.Saved saved = cursor != null
                    ? positions.reset(name, cursor)
                    : acceptsLoss
                            ? positions.acceptLoss(name)
                            : positions.reset(name, FeedEndpoints.startsAtEnd(call.target()));
            if (saved == null) {
                throw new Problem(404, "not_found", "there is no such position");
            }
            return position(saved);
        });
    }

    static CompletableFuture<Response> blocking(Supplier<Response> work) {
        return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
    }

    /** As JSON, which the command prints too. */
    public static byte[] listing(Positions.Page page) {
        return JsonWriting.object(256 * (page.positions().size() + 1), json -> {
            json.writeArrayFieldStart("positions");
            for (Positions.Status status : page.positions()) {
                write(json, status);
            }
            json.writeEndArray();
            json.writeStringField("next", page.next());
        });
    }

    private static void write(JsonGenerator json, Positions.Status status) throws IOException {
        FeedScope scope = status.scope();
        Lag lag = status.lag();
        json.writeStartObject();
        json.writeStringField("name", status.name());
        json.writeStringField("cursor", status.cursor());
        json.writeNumberField("version", status.version());
        json.writeStringField("stream", scope == null ? null : scope.stream());
        json.writeBooleanField("all_tenants", scope != null && scope.tenant() == null);
        FeedFilter filter = scope == null ? FeedFilter.NONE : scope.filter();
        json.writeStringField("prefix", filter.prefix().isEmpty() ? null : filter.prefix());
        json.writeStringField("since", Objects.toString(filter.since(), null));
        json.writeStringField("until", Objects.toString(filter.until(), null));
        json.writeObjectField("lag", lag == null ? null : lag.events());
        json.writeBooleanField("lag_capped", lag != null && lag.more());
        json.writeStringField("oldest_unread", lag == null ? null : Objects.toString(lag.oldest(), null));
        json.writeFieldName("workers");
        json.writeArray(status.workers().stream().mapToInt(load -> load).toArray(), 0, status.workers().size());
        json.writeEndObject();
    }

    CompletableFuture<Response> load(HttpCall call) {
        Positions positions = feeds(call).positions(call.tenant());
        call.target().allow();
        return positions.loadAsync(call.name("position name", 4)).thenApplyAsync(PositionEndpoints::position,
                call.loop());
    }

    CompletableFuture<Response> save(HttpCall call) {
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
        return positions
                .saveAsync(call.name("position name", 4), save.cursor(), save.expectedVersion(), requestId(call))
                .thenApplyAsync(PositionEndpoints::position, call.loop());
    }

    /** A header, because nodes of earlier releases refuse a field that they do not know. */
    private static UUID requestId(HttpCall call) {
        String given = call.headers().get(REQUEST_ID);
        try {
            return UUID.fromString(given == null ? Events.newId() : given);
        } catch (IllegalArgumentException malformed) {
            throw Problem.badRequest(REQUEST_ID + " must be a UUID");
        }
    }

    private Feeds feeds(HttpCall call) {
        return new Feeds(request -> backend.send(request).thenApply(call::keep), call.key(), backend.cluster(),
                call.loop());
    }

    private static Response position(Positions.Saved saved) {
        return Response.json(200, JsonWriting.object(256, json -> {
            json.writeStringField("cursor", saved.cursor());
            json.writeNumberField("version", saved.version());
        }));
    }
}
