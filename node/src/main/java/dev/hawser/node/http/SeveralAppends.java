package dev.hawser.node.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.pools.Resource;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls that append to several streams of a tenant. */
record SeveralAppends(Backend backend) {
    private static final int RESULT_BYTES = 160;

    CompletableFuture<Response> batch(HttpCall call) {
        String key = call.key();
        call.target().allow();
        List<AppendBody> items = AppendBody.parseSeveral(call.body(), Limits.BATCH_APPENDS);
        Request.Batch batch = new Request.Batch(key, call.tenant(), items.stream().map(AppendBody::toAppend).toList());
        Reply.Failure refusal = Limits.check(batch);
        if (refusal != null) {
            throw Problem.of(refusal);
        }
        call.reserve(Resource.BYTES, (long) HttpLimits.COPIES * RESULT_BYTES * items.size());
        boolean allNew = items.stream().allMatch(AppendBody::firstIdIsNew);
        return (allNew ? backend.send(batch) : backend.sendStrictly(batch)).thenApplyAsync(reply -> {
            List<Reply> results = Problem.expect(Reply.Batch.class, reply).results();
            return Response.json(200, JsonWriting.object(RESULT_BYTES * results.size(), json -> {
                json.writeArrayFieldStart("results");
                for (int i = 0; i < results.size(); i++) {
                    writeResult(items.get(i), results.get(i), json);
                }
                json.writeEndArray();
            }));
        }, call.loop());
    }

    private static void writeResult(AppendBody item, Reply result, JsonGenerator json) throws IOException {
        json.writeStartObject();
        if (result instanceof Reply.Appended done) {
            Reply.Appended told = item.told(done);
            json.writeNumberField("status", StreamEndpoints.status(told));
            StreamEndpoints.writeFields(told, json);
        } else {
            Problem.of((Reply.Failure) result).writeFields(json);
        }
        json.writeEndObject();
    }
}
