package dev.hawser.node.http;

import dev.hawser.client.feed.ReadAhead;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;

/** The paths that a node serves, and what its HTTP connections share. */
final class HttpApi {
    private static final String TENANT = "/v1/tenants/{tenant}";
    private static final String STREAM = TENANT + "/streams/{stream}";

    private final Backend backend;
    private final HttpLimits limits;
    private final Admission admission;
    private final FeedEndpoints feeds;
    private final Router router = new Router();
    private final Map<Integer, LongAdder> responses = new ConcurrentHashMap<>();

    HttpApi(Backend backend, HttpLimits limits) {
        this.backend = backend;
        this.limits = limits;
        admission = new Admission(limits);
        ReadAhead ahead = new ReadAhead(limits.bufferedBytes() / 2);
        feeds = new FeedEndpoints(backend, limits, ahead);
        StreamEndpoints streams = new StreamEndpoints(backend, ahead);
        router.add("POST", STREAM + "/events", streams::append)
                .add("GET", STREAM + "/events", streams::read)
                .add("GET", STREAM + "/receipt", streams::receipt)
                .add("GET", STREAM + "/feed", feeds::ofStream)
                .add("GET", TENANT + "/feed", feeds::ofTenant)
                .add("GET", "/v1/feed", feeds::ofAllTenants)
                .add("GET", TENANT + "/positions/{name}", feeds::loadPosition)
                .add("PUT", TENANT + "/positions/{name}", feeds::savePosition)
                .add("GET", "/healthz", call -> CompletableFuture.completedFuture(Response.text("alive\n")));
    }

    /** Speaks HTTP on an admitted channel, after whatever its pipeline already holds. */
    void attach(Channel channel) {
        Connection connection = new Connection(this);
        channel.pipeline().addLast(connection.decoderMemory, new HttpServerCodec(new HttpDecoderConfig()
                .setMaxInitialLineLength(HttpLimits.HEAD_BYTES).setMaxHeaderSize(HttpLimits.HEAD_BYTES)
                .setHeadersFactory(new FewHeaders(DefaultHttpHeadersFactory.headersFactory()))
                .setTrailersFactory(new FewHeaders(DefaultHttpHeadersFactory.trailersFactory()))
                .setMaxChunkSize(HttpLimits.BODY_BYTES)), connection);
    }

    /** Never fails: every error becomes a problem response. */
    CompletableFuture<Response> serve(HttpRequest request, byte[] body, Executor loop) {
        CompletableFuture<Response> response;
        try {
            Target target = Target.parse(request.uri());
            response = router.find(request.method().name(), target.path())
                    .serve(new Call(target, request.headers(), body, loop));
        } catch (RuntimeException e) {
            response = CompletableFuture.failedFuture(e);
        }
        boolean writes = request.method().equals(HttpMethod.POST) || request.method().equals(HttpMethod.PUT);
        return response.exceptionally(error -> Problem.from(error, writes).response());
    }

    boolean recognises(HttpHeaders headers) {
        String key = Call.credentials(headers, "Bearer");
        return key != null && backend.identify(key) != Backend.Caller.STRANGER;
    }

    void count(int status) {
        responses.computeIfAbsent(status, unseen -> new LongAdder()).increment();
    }

    Map<Integer, LongAdder> responsesByStatus() {
        return responses;
    }

    int eventStreams() {
        return feeds.openStreams();
    }

    Router router() {
        return router;
    }

    HttpLimits limits() {
        return limits;
    }

    Admission admission() {
        return admission;
    }
}
