package dev.hawser.node.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamHead;
import dev.hawser.client.Passes;
import dev.hawser.client.StreamList;
import dev.hawser.client.feed.ReadAhead;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Appends to a stream, reads it, and lists a tenant's streams. */
final class StreamEndpoints {
    private static final int SHORT_PAGE_BYTES = 64 << 10;

    private final Backend backend;
    private final StreamPages pages;

    StreamEndpoints(Backend backend, ReadAhead ahead) {
        pages = new StreamPages(backend, ahead);
        this.backend = backend;
    }

    CompletableFuture<Response> append(HttpCall call) {
        String key = call.key();
        call.target().allow();
        AppendBody body = AppendBody.parse(call.body());
        Request.Append append = new Request.Append(key, call.tenant(), call.name("stream name", 4),
                body.expectedVersion(), body.events(), call.guard(backend));
        Reply.Failure refusal = Limits.check(append);
        if (refusal != null) {
            throw Problem.of(refusal);
        }
        return backend.write(append, !body.firstIdIsNew())
                .thenApplyAsync(written -> written.respond(Reply.Appended.class, done -> appended(body.told(done))),
                        call.loop());
    }

    CompletableFuture<Response> erase(HttpCall call) {
        String key = call.key();
        call.target().allow();
        Request.Erase erase = new Request.Erase(key, call.tenant(), call.name("stream name", 4));
        return backend.write(Passes.sign(erase, backend.cluster(), backend.dateOf(erase)), true)
                .thenApplyAsync(written -> written.respond(Reply.Erased.class,
                        done -> Response.json(200, JsonWriting.object(192, json -> {
                            json.writeStringField("token", done.token());
                            json.writeBooleanField("had_events", done.hadEvents());
                            json.writeBooleanField("duplicate", done.duplicate());
                        }))), call.loop());
    }

    CompletableFuture<Response> read(HttpCall call) {
        String key = call.key();
        Target target = call.target();
        target.allow("from", "limit", "direction", "token");
        boolean backward = backward(target);
        long from = target.number("from", 0, 0);
        // No version is at or below 0, but in a request 0 means that none was given.
        boolean empty = backward && from == 0 && target.text("from") != null;
        Request.Read read = new Request.Read(key, call.tenant(), call.name("stream name", 4),
                empty ? Request.Read.PAST_THE_END : from, target.limit(), backward && !empty, target.text("token"));
        return pages.read(read).thenCompose(reply -> {
            Reply.Page page = Problem.expect(Reply.Page.class, call.keep(reply));
            return CompletableFuture.supplyAsync(() -> page(page),
                    StoredEvent.memory(page.events()) > SHORT_PAGE_BYTES
                            ? backend.bulk(call.reservation().payer())
                            : call.loop());
        });
    }

    CompletableFuture<Response> event(HttpCall call) {
        String key = call.key();
        call.target().allow("token");
        String id = call.name("event id", 6);
        return backend
                .send(Request.Read.byId(key, call.tenant(), call.name("stream name", 4), id,
                        call.target().text("token")))
                .thenApply(call::keep).thenApplyAsync(reply -> {
                    Reply.Page page = Problem.expect(Reply.Page.class, reply);
                    if (page.events().isEmpty()) {
                        throw new Problem(404, "not_found", "the stream has no event with the id " + Problem.quote(id))
                                .withNumber("served_by", page.servedBy());
                    }
                    return Response.page(EventJson.pieces(page.events(),
                            (json, place) -> json.event(page.events().get(place), false, EventJson.Breaks.KEPT, null)));
                }, call.loop());
    }

    CompletableFuture<Response> list(HttpCall call) {
        String key = call.key();
        Target target = call.target();
        target.allow("prefix", "limit", "after");
        return StreamList.fetch(
                request -> backend.send(request).thenApply(call::keep).thenApplyAsync(kept -> kept, call.loop()), key,
                call.tenant(), Objects.requireNonNullElse(target.text("prefix"), ""), target.text("after"),
                target.limit()).thenApply(StreamEndpoints::listing);
    }

    CompletableFuture<Response> receipt(HttpCall call) {
        String key = call.key();
        Target target = call.target();
        target.allow("version", "id");
        long version = target.number("version", 0, 0);
        String id = target.text("id");
        if ((version == 0) == (id == null)) {
            throw Problem.badRequest("name the event with either version, from 1, or id");
        }
        return backend.send(Request.Call.receipt(key, call.tenant(), call.name("stream name", 4), version, id))
                .thenApply(reply -> Response.json(200, Problem.expect(Reply.Result.class, call.keep(reply)).body()));
    }

    private static boolean backward(Target target) {
        String direction = target.text("direction");
        return switch (direction) {
            case null -> false;
            case "forward" -> false;
            case "backward" -> true;
            default ->
                throw Problem.badRequest("direction must be forward or backward, not " + Problem.quote(direction));
        };
    }

    private static Response appended(Reply.Appended appended) {
        return Response.json(status(appended), JsonWriting.object(192, json -> writeFields(appended, json)));
    }

    static int status(Reply.Appended appended) {
        return appended.duplicate() ? 200 : 201;
    }

    static void writeFields(Reply.Appended appended, JsonGenerator json) throws IOException {
        json.writeNumberField("version", appended.version());
        json.writeStringField("token", appended.token());
        json.writeBooleanField("duplicate", appended.duplicate());
        json.writeNumberField("written", appended.written());
    }

    private static Response listing(StreamList page) {
        return Response.json(200, JsonWriting.object(64 * (page.streams().size() + 1), json -> {
            json.writeArrayFieldStart("streams");
            for (StreamHead stream : page.streams()) {
                json.writeStartObject();
                json.writeStringField("name", stream.name());
                json.writeNumberField("version", stream.version());
                if (stream.erased()) {
                    json.writeBooleanField("erased", true);
                }
                json.writeEndObject();
            }
            json.writeEndArray();
            json.writeStringField("next", page.next());
        }));
    }

    private static Response page(Reply.Page page) {
        return Response.page(EventJson.page(page.events(), json -> {
            if (page.next() == 0) {
                json.writeNullField("next");
            } else {
                json.writeNumberField("next", page.next());
            }
            json.writeNumberField("head", page.head());
            if (page.firstKept() != 0) {
                json.writeNumberField("first_kept", page.firstKept());
            }
            json.writeStringField("token", page.token());
            json.writeNumberField("served_by", page.servedBy());
        }));
    }
}
