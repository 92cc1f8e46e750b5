package dev.hawser.node.http;

import dev.hawser.api.FeedFilter;
import dev.hawser.api.Request;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.ReadAhead;
import dev.hawser.pools.Resource;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Feeds, as pages or as server-sent events. */
final class FeedEndpoints {
    private final Backend backend;
    private final Feeds.Sender sender;
    private final HttpLimits limits;
    private final LongSupplier purges;

    FeedEndpoints(Backend backend, HttpLimits limits, ReadAhead ahead) {
        sender = ahead.forCallers(backend::send);
        this.backend = backend;
        this.limits = limits;
        purges = ahead::clearings;
    }

    /** The endpoint of whichever feed a call's path names. */
    Endpoints.Endpoint of(Function<HttpCall, FeedScope> scope) {
        return new Endpoints.Endpoint() {
            @Override
            public CompletableFuture<Response> serve(HttpCall call) {
                FeedScope feed = scope.apply(call);
                return EventStream.isAskedFor(call.headers()) && hasNoPlaceYet(call.target(), call.headers())
                        ? openAtEnd(call, feed)
                        : read(call, feed);
            }

            @Override
            public Response refuse(Target target, HttpHeaders request, Problem problem) {
                return EventStream.isAskedFor(request) && !hasNoPlaceYet(target, request)
                        ? EventStream.refuse(request, problem)
                        : problem.response();
            }
        };
    }

    /** A 200 would tell such a reader that it follows from now, and it would come back for a later end. */
    private static boolean hasNoPlaceYet(Target target, HttpHeaders request) {
        return startsAtEnd(target) && place(target, request) == null;
    }

    /** A reader that would give up on any other status gets no answer until the end is known, or its connection is closed. */
    private CompletableFuture<Response> openAtEnd(HttpCall call, FeedScope scope) {
        return CompletableFuture.completedFuture(scope).thenCompose(feed -> read(call, feed))
                .exceptionallyCompose(error -> {
                    Problem problem = Problem.from(error, false);
                    if (!call.isAwaited().getAsBoolean()
                            || EventStream.refuse(call.headers(), problem).status() != 200) {
                        throw problem;
                    }
                    call.reservation().resize(Resource.STREAMS, 0);
                    return CompletableFuture
                            .supplyAsync(() -> scope,
                                    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, call.loop()))
                            .thenCompose(feed -> openAtEnd(call, feed));
                });
    }

    private CompletableFuture<Response> read(HttpCall call, FeedScope whole) {
        String key = call.key();
        FeedScope scope = narrow(whole, call.target(), "cursor", "accept_loss");
        int limit = call.target().limit();
        String cursor = call.target().text("cursor");
        FeedLease lease = new FeedLease(sender, call.reservation());
        Executor bulk = backend.bulk(call.reservation().payer());
        Feeds feeds = new Feeds(lease, key, backend.cluster(), bulk);
        if (!EventStream.isAskedFor(call.headers())) {
            call.reserve(Resource.BULK_READS, 1);
            return from(call, feeds, scope, cursor, start -> feeds.pageAsync(scope, start, limit))
                    .thenApply(batch -> Response
                            .page(EventJson.page(batch, 0, batch.events().size(), EventJson.Breaks.KEPT,
                                    pageEnd(batch.cursor(), batch.more()))));
        }
        call.reserve(Resource.STREAMS, 1);
        int pageEvents = call.target().text("limit") == null ? Integer.MAX_VALUE : limit;
        String known = place(call.target(), call.headers());
        return from(call, feeds, scope, known, start -> feeds.widthAsync(scope).thenCompose(width -> {
            lease.addToEach(EventStream.framing(scope, width));
            return feeds.followAsync(scope, start)
                    .thenApply(follower -> new EventStream(follower, lease, scope, width, pageEvents,
                            tenant -> backend.send(new Request.Locate(key, tenant)), purges,
                            limits.heartbeat(), bulk).response(call.headers(), known == null ? start : null));
        }));
    }

    /** Reads from the cursor, or from the cut if a restore lost its place and the caller accepts that. */
    private static <T> CompletableFuture<T> from(HttpCall call, Feeds feeds, FeedScope scope, @Nullable String cursor,
            Function<@Nullable String, CompletableFuture<T>> read) {
        boolean acceptsLoss = call.target().choice("accept_loss", "false", "true");
        if (startsAtEnd(call.target()) && cursor == null) {
            if ("".equals(call.target().query().get("cursor"))) {
                throw Problem.badRequest("the cursor is empty, and start=end would skip every event since it was lost;"
                        + " to start at the end, leave cursor out");
            }
            return feeds.endAsync(scope).thenCompose(read);
        }
        return cursor != null && acceptsLoss
                ? feeds.acceptLossAsync(scope, cursor).thenCompose(read)
                : read.apply(cursor);
    }

    /** A client that reconnects repeats its first URL, so the header is the newer of the two. */
    private static @Nullable String place(Target target, HttpHeaders request) {
        String lastSeen = request.get(EventStream.LAST_ID, "");
        return lastSeen.isEmpty() ? target.text("cursor") : lastSeen;
    }

    static boolean startsAtEnd(Target target) {
        return target.choice("start", "beginning", "end");
    }

    /** A feed as the query narrows it. The query may also have these other parameters. */
    static FeedScope narrow(FeedScope whole, Target target, String... others) {
        target.allow(Stream.concat(Stream.of(others),
                Stream.of("start", "limit", "type", "prefix", "since", "until", "token", "whole_appends"))
                .toArray(String[]::new));
        try {
            return whole.withTypes(target.types().toArray(String[]::new))
                    .withFilter(FeedFilter.parse(target.text("prefix"), time(target, "since"), time(target, "until")))
                    .withToken(target.text("token")).withWholeAppends(target.choice("whole_appends", "false", "true"));
        } catch (IllegalArgumentException badFilter) {
            throw Problem.badRequest(String.valueOf(badFilter.getMessage()));
        }
    }

    /** An offset's plus sign arrives as a space unless the caller escapes it, and can mean nothing else there. */
    private static @Nullable String time(Target target, String name) {
        String text = target.text(name);
        return text == null ? null : text.replaceFirst(" (?=\\d\\d:\\d\\d$)", "+");
    }

    static JsonWriting.Fields pageEnd(String cursor, boolean more) {
        return json -> {
            json.writeStringField("cursor", cursor);
            json.writeBooleanField("more", more);
        };
    }
}
