package dev.hawser.node.http;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.pools.Resource;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls that append to several streams of a tenant. */
record SeveralAppendsEndpoints(Backend backend) {
    CompletableFuture<Response> batch(HttpCall call) {
        String key = call.key();
        SeveralAppends body = body(call);
        Request.Batch batch = new Request.Batch(key, call.tenant(), body.appends(), call.guard(backend));
        call.reserve(Resource.BYTES, (long) HttpLimits.COPIES * SeveralAppends.RESULT_BYTES * batch.appends().size());
        return send(body, batch, Limits.check(batch)).thenApplyAsync(
                written -> written.respond(Reply.Batch.class, done -> results(body, done)),
                call.loop());
    }

    private static Response results(SeveralAppends body, Reply.Batch done) {
        Response response = Response.json(200, body.toJson(done));
        boolean inDoubt = done.results().stream()
                .anyMatch(result -> result instanceof Reply.Failure failure
                        && failure.code() == ErrorCode.OUTCOME_UNKNOWN);
        return inDoubt ? response.withUnknownOutcome() : response;
    }

    CompletableFuture<Response> atomic(HttpCall call) {
        String key = call.key();
        SeveralAppends body = body(call);
        Request.Atomic atomic = new Request.Atomic(key, call.tenant(), body.appends());
        return send(body, atomic, Limits.check(atomic)).thenApplyAsync(written -> written.respond(Reply.Atomic.class,
                done -> Response.json(body.isRetry(done) ? 200 : 201, body.toJson(done))), call.loop());
    }

    private static SeveralAppends body(HttpCall call) {
        call.target().allow();
        return new SeveralAppends(call.body());
    }

    private CompletableFuture<Backend.Written> send(SeveralAppends body, Request.Write write,
            Reply.@Nullable Failure refusal) {
        if (refusal != null) {
            throw Problem.of(refusal);
        }
        return backend.write(write, !body.areAllNew());
    }
}
