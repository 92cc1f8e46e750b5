package dev.hawser.node.http;

import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.ReadAhead;
import dev.hawser.node.runtime.SlowRequests;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import dev.hawser.transport.ConnectionBuffers;
import dev.hawser.transport.Lobby;
import dev.hawser.transport.LoopShare;
import dev.hawser.transport.Refusal;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The paths that a node serves, and what its HTTP connections share. */
final class HttpApi {
    private static final String TENANT = "/v1/tenants/{tenant}";
    private static final String STREAM = TENANT + "/streams/{stream}";
    /** Pages read ahead are a cache beside the pool: whoever finds it full only waits for each page. */
    private static final int READ_AHEAD_PART = 4;

    private final Backend backend;
    private final HttpLimits limits;
    private final Pools pools;
    private final ConnectionBuffers buffers;
    private final Lobby lobby;
    final ReadAhead ahead;
    private final LongAdder connections = new LongAdder();
    private final Endpoints endpoints = new Endpoints();
    private final Map<Integer, LongAdder> responses = new ConcurrentHashMap<>();

    HttpApi(Backend backend, HttpLimits limits, ConnectionBuffers buffers, Consumer<Refusal> refused,
            SlowRequests slow) {
        this.backend = backend;
        this.limits = limits;
        this.buffers = buffers;
        pools = buffers.pools();
        lobby = new Lobby(pools, refused);
        ahead = new ReadAhead(pools.get(Resource.BYTES).capacity() / READ_AHEAD_PART);
        FeedEndpoints feeds = new FeedEndpoints(backend, limits, ahead);
        PositionEndpoints positions = new PositionEndpoints(backend);
        GroupEndpoints groups = new GroupEndpoints(backend, ahead);
        StreamEndpoints streams = new StreamEndpoints(backend, ahead);
        SeveralAppendsEndpoints several = new SeveralAppendsEndpoints(backend);
        endpoints.add("POST", STREAM + "/events", timed(slow, streams::append))
                .add("GET", STREAM + "/events", timed(slow, streams::read))
                .add("GET", STREAM + "/events/{id}", timed(slow, streams::event))
                .add("POST", TENANT + "/batch", timed(slow, several::batch))
                .add("POST", TENANT + "/appends", timed(slow, several::atomic))
                .add("GET", STREAM + "/receipt", timed(slow, streams::receipt))
                .add("DELETE", STREAM, streams::erase)
                .add("GET", TENANT + "/streams", timed(slow, streams::list))
                .add("POST", "/v1/import", new ImportEndpoint(backend))
                .add("GET", STREAM + "/feed",
                        feeds.of(call -> FeedScope.ofStream(call.tenant(), call.name("stream name", 4))))
                .add("GET", TENANT + "/feed", feeds.of(call -> FeedScope.ofTenant(call.tenant())))
                .add("GET", "/v1/feed", feeds.of(_ -> FeedScope.ofAllTenants()))
                .add("GET", TENANT + "/positions/{name}", timed(slow, positions::load))
                .add("PUT", TENANT + "/positions/{name}", timed(slow, positions::save))
                .add("DELETE", TENANT + "/positions/{name}", positions::delete)
                .add("POST", TENANT + "/positions/{name}/reset", positions::reset)
                .add("GET", TENANT + "/usage", new UsageEndpoint(backend))
                .add("GET", TENANT + "/positions", positions::list)
                .add("POST", TENANT + "/groups/{name}/next", groups::next)
                .add("POST", TENANT + "/groups/{name}/leave", groups::leave)
                .add("GET", "/healthz", call -> CompletableFuture.completedFuture(Response.text("alive\n")));
    }

    /** For an endpoint that never waits by the caller's wish. */
    private static Endpoints.Endpoint timed(SlowRequests slow, Endpoints.Endpoint endpoint) {
        return call -> {
            long began = slow.now();
            return endpoint.serve(call).whenComplete((response, error) -> slow.answered(began, call.target().path(),
                    error == null ? response.status() : Problem.from(error, call.body().length > 0).status(),
                    call.headers().get("traceparent")));
        };
    }

    /** Adds the HTTP handlers to a new channel, after whatever its pipeline already holds. */
    void attach(Channel channel) {
        connections.increment();
        channel.closeFuture().addListener(_ -> connections.decrement());
        lobby.enter(channel);
        ConnectionBuffers.Tab tab = buffers.open(channel);
        LoopShare.Valve valve = LoopShare.join(channel,
                channel.remoteAddress() instanceof InetSocketAddress host ? host.getAddress() : Payer.STRANGERS);
        Connection connection = new Connection(this, tab, valve);
        channel.pipeline().addAfter(channel.pipeline().context(valve).name(), null, connection.halfClose);
        // A connection reads no further while a request waits, and pays for those that do, so any number may be pipelined.
        channel.pipeline().addLast(connection.decoderMemory, new HttpServerCodec(new HttpDecoderConfig()
                .setMaxInitialLineLength(HttpLimits.HEAD_BYTES).setMaxHeaderSize(HttpLimits.HEAD_BYTES)
                .setHeadersFactory(new FewHeaders(DefaultHttpHeadersFactory.headersFactory()))
                .setTrailersFactory(new FewHeaders(DefaultHttpHeadersFactory.trailersFactory()))
                .setMaxChunkSize(HttpLimits.BODY_BYTES), Integer.MAX_VALUE), connection);
    }

    /** Never fails: every error becomes a problem response. */
    CompletableFuture<Response> serve(HttpRequest request, byte[] body, Executor loop, BooleanSupplier isAwaited,
            Reservation reservation) {
        CompletableFuture<Response> response;
        try {
            Target target = Target.parse(request.uri());
            response = endpoints.find(request.method().name(), target.path())
                    .serve(new HttpCall(target, request.headers(), body, loop, isAwaited, reservation));
        } catch (RuntimeException e) {
            response = CompletableFuture.failedFuture(e);
        }
        return response.exceptionally(error -> refuse(request, Problem.from(error, writes(request))));
    }

    Response refuse(HttpRequest request, Problem problem) {
        try {
            Target target = Target.parse(request.uri());
            return endpoints.find(request.method().name(), target.path()).refuse(target, request.headers(), problem);
        } catch (Problem noEndpoint) {
            return problem.response();
        }
    }

    static boolean writes(HttpRequest request) {
        return request.method().equals(HttpMethod.POST) || request.method().equals(HttpMethod.PUT)
                || request.method().equals(HttpMethod.DELETE);
    }

    Payer connectionPayer(HttpRequest request) {
        return backend.payer(HttpCall.anyKey(request.headers()), null);
    }

    Payer requestPayer(HttpRequest request) {
        return backend.payer(HttpCall.anyKey(request.headers()), tenantOf(request));
    }

    private static @Nullable String tenantOf(HttpRequest request) {
        try {
            List<String> path = Target.parse(request.uri()).path();
            return path.size() > 2 && path.get(1).equals("tenants") ? path.get(2) : null;
        } catch (Problem refusedLater) {
            return null;
        }
    }

    void count(int status) {
        responses.computeIfAbsent(status, unseen -> new LongAdder()).increment();
    }

    Map<Integer, LongAdder> responsesByStatus() {
        return responses;
    }

    long connections() {
        return connections.sum();
    }

    Endpoints endpoints() {
        return endpoints;
    }

    HttpLimits limits() {
        return limits;
    }

    Pools pools() {
        return pools;
    }

    Lobby lobby() {
        return lobby;
    }
}
