package dev.hawser.node.http;

import dev.hawser.admin.AdminClient;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.HistoryGuard;
import dev.hawser.client.Importer;
import dev.hawser.pools.Resource;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Stores a body of JSON Lines, as the command does a file. */
record ImportEndpoint(Backend backend) implements Endpoints.Endpoint {
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final String FIRST_PART = "new";
    /** What the importer holds for an event beside its bytes, if it has a stream to itself. */
    private static final int EVENT_OVERHEAD_BYTES = 512;
    private static final int SHORTEST_LINE_BYTES = "{'tenant':1,'stream':1,'id':1,'data':1}".length();

    @Override
    public CompletableFuture<Response> serve(HttpCall call) {
        String key = call.key();
        call.target().allow("ignore", "history");
        String ignore = call.target().text("ignore");
        List<String> ignored = ignore == null ? List.of() : List.of(ignore.split(",", -1));
        // One body can make thousands of appends, so a stranger is turned away before any.
        return backend.send(new Request.Call(key, AdminClient.ACCESS, new byte[0])).thenCompose(access -> {
            Problem.expect(Reply.Result.class, access);
            return PositionEndpoints.blocking(() -> store(call, key, ignored));
        });
    }

    private Response store(HttpCall call, String key, List<String> ignored) {
        call.reserve(Resource.CALLS, 1);
        call.reserve(Resource.BYTES, (long) EVENT_OVERHEAD_BYTES * mostEvents(call.body()));
        HistoryGuard guard = new HistoryGuard((request, onReply) -> {
            var _ = backend.send(request).thenAccept(onReply);
        }, key, false);
        String history = call.target().text("history");
        if (history != null && !history.equals(FIRST_PART) && !guard.resume(history)) {
            throw Problem
                    .badRequest("history must be " + FIRST_PART + ", or the history in the reply to the part before");
        }
        Importer importer = new Importer(guard, PATIENCE).withoutBatches();
        long positionSaves;
        try {
            positionSaves = new EventLines(new Lines(call.body()), ignored, "the parameter ignore",
                    backend.bulk(call.reservation().payer())).store(importer);
        } catch (Importer.RefusedException refusal) {
            ErrorCode code = refusal.failure().code();
            throw Problem.of(code, EventLines.explain(refusal) + "Put that right, and send the body again")
                    .withNumber("line", refusal.number());
        } catch (IOException | InterruptedException e) {
            throw new CompletionException(e);
        }
        return Response.json(200, JsonWriting.object(64, json -> {
            json.writeNumberField("events", importer.written() + importer.skipped());
            json.writeNumberField("written", importer.written());
            json.writeNumberField("skipped", importer.skipped());
            if (history != null) {
                json.writeStringField("history", guard.text());
            }
            if (positionSaves > 0) {
                json.writeNumberField("position_saves", positionSaves);
            }
        }));
    }

    private static int mostEvents(byte[] body) {
        int lines = 1;
        for (byte each : body) {
            lines += each == '\n' || each == '\r' ? 1 : 0;
        }
        return Math.min(lines, body.length / SHORTEST_LINE_BYTES);
    }
}
