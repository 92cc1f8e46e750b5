package dev.hawser.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.ReadAhead;
import dev.hawser.node.Await;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Resource;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ToIntBiFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Event streams and workers' steps while things change under them, over one shard in memory. */
@Timeout(60)
class LongCallsTest implements Backend {
    private static final String GROUP = "/v1/tenants/t/groups/g/";

    private final Pools pools = new Pools(_ -> 1L << 30);
    private final GroupEndpoints groups = new GroupEndpoints(this, new ReadAhead(0));
    private final List<Event> saves = new ArrayList<>();
    private volatile int events;
    private volatile Event event = Event.binary("e", "", new byte[2000]);
    private volatile int width = 1;
    private final AtomicInteger feedRequests = new AtomicInteger();
    /** So many requests for the feed are still to fail. */
    private final AtomicInteger outages = new AtomicInteger();
    private volatile boolean revoked;
    private volatile boolean revokedByASave;

    @Test
    void aStreamSendsNothingThatWasFetchedAheadOnceItsKeyIsRevoked() {
        events = 200;
        Response.Chunks stream = new FeedEndpoints(this, HttpLimits.DEFAULTS, new ReadAhead(0))
                .of(_ -> FeedScope.ofTenant("t")).serve(call("/v1/tenants/t/feed", "", new AtomicBoolean(true))).join()
                .rest();
        String first = text(stream.next().join());
        assertTrue(first.contains("\"version\":1,") && first.endsWith("}\n\n") && first.length() < 64 << 10);
        revoked = true;
        assertTrue(text(stream.next().join()).startsWith("event: problem"));
        assertEquals(List.of(), stream.next().join());
        stream.close();
    }

    @Test
    void norDoesTheStreamOfAllTenants() {
        events = 200;
        Response.Chunks stream = new FeedEndpoints(this, HttpLimits.DEFAULTS, new ReadAhead(0))
                .of(_ -> FeedScope.ofAllTenants()).serve(call("/v1/feed", "", new AtomicBoolean(true))).join().rest();
        assertTrue(text(stream.next().join()).contains("\"version\":1,"));
        revoked = true;
        assertTrue(text(stream.next().join()).startsWith("event: problem"));
        stream.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSlowStreamEndsAtAPurgeInsteadOfSendingWhatItHadFetched(boolean purges) throws Exception {
        events = 200;
        ReadAhead ahead = new ReadAhead(0);
        // An earlier one does not count.
        ahead.clear();
        Response.Chunks stream = new FeedEndpoints(this, HttpLimits.DEFAULTS, ahead).of(_ -> FeedScope.ofTenant("t"))
                .serve(call("/v1/tenants/t/feed", "", new AtomicBoolean(true))).join().rest();
        assertTrue(text(stream.next().join()).contains("\"version\":1,"));
        if (purges) {
            ahead.clear();
        }
        Thread.sleep(EventStream.FRESH.plusMillis(100));
        String next = text(stream.next().join());
        assertTrue(next.startsWith(purges ? ": reconnect: " : "id: "), () -> next.lines().findFirst().orElse(""));
        assertEquals(purges, stream.next().join().isEmpty());
        stream.close();
    }

    @Test
    void aPageThatWasReadAheadIsNotGivenToARevokedKey() {
        events = 5000;
        Endpoints.Endpoint feed = new FeedEndpoints(this, HttpLimits.DEFAULTS, new ReadAhead(64 << 20))
                .of(_ -> FeedScope.ofAllTenants());
        Function<String, CompletableFuture<Response>> page = cursor -> {
            HttpCall call = call("/v1/feed?limit=100&cursor=" + cursor, "", new AtomicBoolean(true));
            call.headers().remove("Accept");
            return feed.serve(call);
        };
        String cursor = "";
        for (int i = 0; i < 3; i++) {
            cursor = text(page.apply(cursor).join().body()).replaceFirst("(?s).*\"cursor\":\"([^\"]+)\".*", "$1");
        }
        revoked = true;
        assertEquals(401, refusal(page.apply(cursor)));
    }

    /** A reader that has stalled is charged for the ids of a wide feed, and for the lines of a tall payload. */
    @ParameterizedTest
    @CsvSource({"256, 0, 3500", "1, 2000, 14000"})
    void aStreamHoldsRoomForAllThatItAddsToItsEvents(int shards, int lineBreaks, int messageBytes) {
        width = shards;
        events = 200;
        event = Event.json("e", "", "[" + "\n".repeat(lineBreaks) + "]");
        Response.Chunks stream = new FeedEndpoints(this, HttpLimits.DEFAULTS, new ReadAhead(0))
                .of(_ -> FeedScope.ofTenant("t")).serve(call("/v1/tenants/t/feed", "", new AtomicBoolean(true))).join()
                .rest();
        assertTrue(text(stream.next().join()).length() < 64 << 10);
        assertTrue(pools.get(Resource.BYTES).used() > (long) HttpLimits.COPIES * events * messageBytes);
        stream.close();
    }

    @Test
    void theStreamOfAllTenantsSaysThatThereIsNoMoreOnceItHasSentAll() {
        events = 3000;
        Response.Chunks stream = new FeedEndpoints(this, HttpLimits.DEFAULTS, new ReadAhead(0))
                .of(_ -> FeedScope.ofAllTenants()).serve(call("/v1/feed", "", new AtomicBoolean(true))).join().rest();
        StringBuilder sent = new StringBuilder();
        for (String piece = ""; !piece.contains("\"more\":false"); sent.append(piece)) {
            piece = text(stream.next().join());
        }
        assertTrue(sent.indexOf("\"version\":3000,") > 0);
        stream.close();
    }

    @Test
    void andToAReaderThatIsAlreadyCurrent() {
        Response.Chunks stream = new FeedEndpoints(this, HttpLimits.DEFAULTS, new ReadAhead(0))
                .of(_ -> FeedScope.ofAllTenants()).serve(call("/v1/feed", "", new AtomicBoolean(true))).join().rest();
        assertTrue(Stream.generate(() -> text(stream.next().orTimeout(10, TimeUnit.SECONDS).join())).limit(30)
                .anyMatch(piece -> piece.contains("\"more\":false")));
        stream.close();
    }

    @Test
    void aStreamWhoseEndIsNotKnownIsNotToldThatItIsOpen() {
        Endpoints.Endpoint feed = new FeedEndpoints(this, HttpLimits.DEFAULTS, new ReadAhead(0))
                .of(_ -> FeedScope.ofTenant("t"));
        ToIntBiFunction<String, String> status = (query, lastId) -> feed.refuse(Target.parse("/v1/feed?" + query),
                new DefaultHttpHeaders().set("Accept", EventStream.TYPE).set(EventStream.LAST_ID, lastId),
                Problem.of(ErrorCode.UNAVAILABLE, "a shard is down")).status();
        assertEquals(503, status.applyAsInt("start=end", ""));
        assertEquals(200, status.applyAsInt("start=end", "c"));
        assertEquals(200, status.applyAsInt("start=end&cursor=c", ""));
        assertEquals(200, status.applyAsInt("start=beginning", ""));
    }

    @Test
    void aStreamFromTheEndOpensOnlyOnceItsShardAnswers() {
        outages.set(1);
        Response opened = new FeedEndpoints(this, HttpLimits.DEFAULTS, new ReadAhead(0))
                .of(_ -> FeedScope.ofTenant("t"))
                .serve(call("/v1/tenants/t/feed?start=end", "", new AtomicBoolean(true))).join();
        opened.rest().close();
        assertTrue(text(opened.body()).contains("\nid: ") && outages.get() < 0);
        assertEquals(1, pools.get(Resource.STREAMS).used());
    }

    @Test
    void aStepThatHasSavedEndsInSuccessOrAnUnknownOutcome() {
        revokedByASave = true;
        assertEquals(504, refusal(groups.next(call(GROUP + "next?wait=0", "", new AtomicBoolean(true)))));
        assertEquals(401, refusal(groups.next(call(GROUP + "next?wait=0", "", new AtomicBoolean(true)))));
        assertEquals(1, saves.size());
    }

    @Test
    void aWaitThatItsCallerHasGivenUpDoesNotUndoTheirLeaving() throws Exception {
        AtomicBoolean awaited = new AtomicBoolean(true);
        String ticket = "{\"ticket\":" + HttpCluster.JSON
                .readTree(text(groups.next(call(GROUP + "next?wait=0", "", awaited)).join().body())).get("ticket")
                + "}";
        int before = feedRequests.get();
        CompletableFuture<Response> waiting = groups.next(call(GROUP + "next?wait=3", ticket, awaited));
        Await.until("it waits", () -> feedRequests.get() > before);
        awaited.set(false);
        groups.leave(call(GROUP + "leave", ticket, awaited)).join();
        waiting.handle((_, _) -> true).join();
        assertEquals(2, saves.size(), "a join and a leave");
    }

    private HttpCall call(String target, String body, AtomicBoolean awaited) {
        return new HttpCall(Target.parse(target),
                new DefaultHttpHeaders().set("Authorization", "Bearer key").set("Accept", EventStream.TYPE),
                body.getBytes(UTF_8), Runnable::run, awaited::get, pools.open(Payer.tenant("t")));
    }

    private static int refusal(CompletableFuture<Response> response) {
        return Problem.from(assertThrows(CompletionException.class, response::join), true).response().status();
    }

    private static String text(List<ByteBuffer> pieces) {
        return pieces.stream().map(UTF_8::decode).collect(Collectors.joining());
    }

    /** As at a node that passes its requests on, routes need no key. */
    @Override
    public synchronized CompletableFuture<Reply> send(Request request) {
        return request instanceof Request.Feed feed && (feed.shard() > 0 || feed.after() >= events)
                && feed.waitMillis() > 1
                        ? new CompletableFuture<>()
                        : CompletableFuture.completedFuture(
                                revoked && !(request instanceof Request.Routes)
                                        ? Reply.Failure.of(ErrorCode.UNAUTHENTICATED, "revoked")
                                        : answer(request));
    }

    private Reply answer(Request request) {
        return switch (request) {
            case Request.Append save when save.expectedVersion() == saves.size() -> {
                saves.addAll(save.events());
                revoked = revokedByASave;
                yield new Reply.Appended(saves.size(), "", 1);
            }
            case Request.Append _ -> new Reply.Failure(ErrorCode.VERSION_CONFLICT, "late", 0, saves.size());
            case Request.Read _ -> new Reply.Page(
                    saves.isEmpty()
                            ? List.of()
                            : List.of(new StoredEvent("t", "p", saves.size(), 0, 0, saves.getLast())),
                    0, saves.size(), "", 1);
            case Request.Feed _ when outages.getAndDecrement() > 0 -> Reply.Failure.of(ErrorCode.UNAVAILABLE, "down");
            case Request.Feed feed -> page(feed);
            case Request.Routes _ -> new Reply.Routes(1, List.of(), Collections.nCopies(width, List.of(1)));
            default -> new Reply.Located(new ShardRange(0, width, width));
        };
    }

    private Reply page(Request.Feed feed) {
        feedRequests.incrementAndGet();
        if (feed.shard() > 0) {
            return new Reply.FeedPage(List.of(), 0, false);
        }
        long through = Math.min(events, feed.after() + feed.limit());
        return new Reply.FeedPage(LongStream.rangeClosed(feed.after() + 1, through)
                .mapToObj(index -> new StoredEvent("t", "s", index, index, 0, event))
                .toList(), through, through < events,
                LongStream.rangeClosed(feed.after(), through).mapToObj(index -> new Anchor(index, 1)).toList());
    }

    @Override
    public CompletableFuture<Written> write(Request.Write append, boolean strictly) {
        return send(append).thenApply(reply -> new Written(reply, null));
    }

    @Override
    public String cluster() {
        return "c";
    }

    @Override
    public Caller identify(String key) {
        return Caller.KNOWN;
    }

    @Override
    public Payer payer(String key, String tenant) {
        return Payer.tenant("t");
    }

    @Override
    public Executor bulk(Payer payer) {
        return ForkJoinPool.commonPool();
    }
}
