package dev.hawser.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.node.runtime.SlowRequests;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Resource;
import dev.hawser.testkit.KnownBug;
import dev.hawser.transport.ConnectionBuffers;
import dev.hawser.transport.HandshakeBudget;
import dev.hawser.transport.Refusal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Connection handling, with a backend whose replies the test releases by hand. */
class ConnectionTest implements Backend {
    private static final String EVENTS = "/v1/tenants/t/streams/s/events";
    private static final String BODY = "{\"events\":[{\"data\":1}]}";

    private final List<Request> requests = new ArrayList<>();
    private final List<Request> strict = new ArrayList<>();
    private final List<CompletableFuture<Reply>> replies = new ArrayList<>();
    private final List<Refusal> refusals = new ArrayList<>();
    /** The lobby holds four connections, and a lone tenant gets six. */
    private final Pools pools = new Pools(resource -> switch (resource) {
        case BYTES -> 2 << 20;
        case BUFFERS -> 400 << 10;
        default -> 8;
    });
    private final HttpApi api = new HttpApi(this, HttpLimits.DEFAULTS, new ConnectionBuffers(pools, refusals::add),
            refusals::add, new SlowRequests(Duration.ofHours(1), System::nanoTime, _ -> {}));
    private long now = TimeUnit.DAYS.toNanos(1);

    @Override
    public String cluster() {
        return "c";
    }

    @Override
    public Caller identify(String key) {
        return key.equals("good") ? Caller.KNOWN : Caller.STRANGER;
    }

    @Override
    public CompletableFuture<Reply> send(Request request) {
        requests.add(request);
        replies.add(new CompletableFuture<>());
        return replies.getLast();
    }

    @Override
    public CompletableFuture<Written> write(Request.Write append, boolean strictly) {
        if (strictly) {
            strict.add(append);
        }
        return send(append).thenApply(reply -> new Written(reply, null));
    }

    @Override
    public Payer payer(String key, String tenant) {
        return key.equals("good") || key.equals("other") ? Payer.tenant(key) : Payer.STRANGERS;
    }

    @Override
    public Executor bulk(Payer payer) {
        return Runnable::run;
    }

    @Test
    void pipelinedRequestsAreServedOneAtATimeInOrder() {
        EmbeddedChannel channel = open();
        assertEquals("", exchange(channel, post("good", BODY.length()) + BODY + get("/nowhere") + get("/healthz")));
        assertFalse(channel.config().isAutoRead());
        String out = answer(channel, new Reply.Appended(1, "tok", 1));
        assertTrue(out.matches("(?s)HTTP/1.1 201.*HTTP/1.1 404.*HTTP/1.1 200.*"), out);
        assertTrue(channel.isOpen() && channel.config().isAutoRead());
    }

    @Test
    void nothingThatWasPipelinedBehindAnUnknownOutcomeIsServed() {
        EmbeddedChannel channel = open();
        exchange(channel, (post("good", BODY.length()) + BODY).repeat(3));
        String out = answer(channel, Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "no answer"));
        assertTrue(out.startsWith("HTTP/1.1 504") && out.contains("connection: close"), out);
        assertEquals("", exchange(channel, post("good", BODY.length()) + BODY));
        pass(channel, 10);
        assertFalse(channel.isOpen());
        assertEquals(1, requests.size());
    }

    @ParameterizedTest
    @CsvSource({"OUTCOME_UNKNOWN, 1", "ID_CONFLICT, 2"})
    void anUnknownOutcomeInsideABatchAlsoEndsItsConnection(ErrorCode result, int served) {
        EmbeddedChannel channel = open();
        String batch = "{\"appends\":[{\"stream\":\"s\",\"events\":[{\"data\":1}]}]}";
        exchange(channel, post("good", batch.length()).replace(EVENTS, "/v1/tenants/t/batch") + batch
                + post("good", BODY.length()) + BODY);
        String out = answer(channel, new Reply.Batch(List.of(Reply.Failure.of(result, "scripted"))));
        assertTrue(out.startsWith("HTTP/1.1 200"), out);
        assertEquals(served, requests.size());
        assertEquals(served == 1, out.contains("connection: close"));
    }

    @Test
    void hundredsOfPipelinedAppendsAreAllAnswered() {
        EmbeddedChannel channel = open();
        exchange(channel, (post("good", BODY.length()) + BODY).repeat(200));
        for (int version = 1; version <= 200; version++) {
            assertTrue(answer(channel, new Reply.Appended(version, "tok", 1)).startsWith("HTTP/1.1 201"));
        }
    }

    @Test
    void aCallerWhoseInputHasEndedIsAnsweredButNotWaitedFor() {
        EmbeddedChannel channel = open();
        api.endpoints().add("GET", "/wait", call -> send(new Request.Routes(""))
                .thenApply(_ -> Response.text("awaited: " + call.isAwaited().getAsBoolean())));
        exchange(channel, get("/wait"));
        channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        assertTrue(answer(channel, new Reply.Result(new byte[0])).endsWith("awaited: false"));
        assertFalse(channel.isOpen());
    }

    @Test
    void anOversizedBodyIsRefusedBeforeItIsSent() {
        EmbeddedChannel channel = open();
        String out = exchange(channel, post("good", 1L << 40).replace("\r\n\r\n", "\r\nExpect: 100-continue\r\n\r\n"));
        assertTrue(out.startsWith("HTTP/1.1 413") && out.contains("too_large") && out.contains("close"), out);
        assertEquals("", exchange(channel, "x".repeat(100_000)));
        assertEquals(0, heldBytes());
        pass(channel, 10);
        assertFalse(channel.isOpen());
        assertEquals(List.of(), requests);
    }

    @Test
    void aChunkedBodyIsJoinedAfterContinue() {
        EmbeddedChannel channel = open();
        assertTrue(exchange(channel, "POST " + EVENTS + " HTTP/1.1\r\nAuthorization: bearer good\r\n"
                + "Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n").startsWith("HTTP/1.1 100"));
        BODY.chars().forEach(c -> exchange(channel, "1\r\n" + (char) c + "\r\n"));
        exchange(channel, "0\r\n\r\n");
        assertEquals("1", ((Request.Append) requests.getFirst()).events().getFirst().text());
    }

    @Test
    void strangersCannotTakeTheMemoryOfKnownCallers() {
        String part = "x".repeat(300_000);
        assertTrue(exchange(open(), post("bad", 400_000) + part).startsWith("HTTP/1.1 429"));
        EmbeddedChannel known = open();
        assertEquals("", exchange(known, post("good", 400_000) + part));
        assertTrue(heldBytes() > 0);
        assertTrue(
                exchange(open(), post("good", 900_000) + part + part + "x".repeat(200_000)).startsWith("HTTP/1.1 429"));
        pass(known, 35);
        assertFalse(known.isOpen());
        assertEquals(0, heldBytes());
    }

    @Test
    void halfSentBodiesTakeOnlyTheirOwnTenantsShare() {
        List<String> answers = IntStream.range(0, 6)
                .mapToObj(_ -> exchange(open(), post("good", 200_000) + "x".repeat(199_000))).toList();
        assertTrue(answers.getFirst().isEmpty() && answers.getLast().startsWith("HTTP/1.1 429"), answers.toString());
        String body = "{\"events\":[{\"data\":\"" + "x".repeat(40_000) + "\"}]}";
        EmbeddedChannel neighbour = open();
        assertEquals("", exchange(neighbour, post("other", body.length()) + body));
        assertTrue(answer(neighbour, new Reply.Appended(1, "tok", 1)).startsWith("HTTP/1.1 201"));
    }

    @Test
    void aCallerThatLeavesPaysUntilItsWorkEnds() {
        EmbeddedChannel channel = open();
        exchange(channel, post("good", BODY.length()) + BODY);
        channel.close();
        assertTrue(heldBytes() > 0);
        answer(channel, new Reply.Appended(1, "tok", 1));
        assertEquals(0, heldBytes());
    }

    @Test
    void handshakesAreRationedAndAKeyEarnsItsHostARationOfItsOwn() {
        HandshakeBudget budget = new HandshakeBudget();
        BiPredicate<Integer, String> served = (host, key) -> {
            EmbeddedChannel channel = arrive(budget, host);
            String out = exchange(channel, get("/healthz").replace("good", key));
            var _ = channel.close();
            return out.startsWith("HTTP/1.1 200");
        };
        assertTrue(served.test(1, "good"));
        assertTrue(IntStream.range(0, 100_000).anyMatch(_ -> !served.test(2, "bad")), "strangers never have to wait");
        assertTrue(IntStream.range(0, 1000).allMatch(_ -> served.test(1, "good")));
    }

    @Test
    void aStrangerWhoseTurnIsTooFarOffIsRefusedAndCounted() {
        HandshakeBudget budget = new HandshakeBudget();
        HandshakeBudget.Waiter earlier = new UnauthenticatedConnection(new EmbeddedChannel(),
                InetAddress.ofLiteral("192.0.2.1"), budget, ChannelInboundHandlerAdapter::new, refusals::add);
        // At 50 a second, these take its own 64, the burst and the next five seconds.
        IntStream.range(0, 64 + 506).forEach(_ -> budget.reserve(earlier, now, Long.MAX_VALUE));
        EmbeddedChannel channel = arrive(budget, 1);
        assertEquals("", exchange(channel, get("/healthz")));
        assertFalse(channel.isOpen());
        assertEquals(List.of(Refusal.HANDSHAKE_RATE), refusals);
        assertTrue(exchange(arrive(budget, 2), get("/healthz")).startsWith("HTTP/1.1 200"));
    }

    /** Only an address is known before a handshake, so whatever bounds these bounds a newcomer too. */
    @Test
    void aFloodWhoseAddressesEachTryOnceShutsOutNoNewcomer() {
        HandshakeBudget budget = new HandshakeBudget();
        IntStream.range(0, 2000).forEach(host -> budget.reserve(new UnauthenticatedConnection(new EmbeddedChannel(),
                InetAddress.ofLiteral("127.1." + host / 256 + "." + host % 256), budget,
                ChannelInboundHandlerAdapter::new, _ -> {}), now, TimeUnit.SECONDS.toNanos(4)));
        exchange(arrive(budget, 1), get("/healthz"));
        KnownBug.shows("[HANDSHAKE_RATE]", () -> assertEquals(List.of(), refusals));
    }

    @Test
    void aRequestThatCannotBeReadCostsItsProxyNoMoreThanAnother() {
        HandshakeBudget budget = new HandshakeBudget();
        assertTrue(exchange(arrive(budget, 1), get("/healthz")).startsWith("HTTP/1.1 200"));
        for (int call = 0; call < 1000; call++) {
            String out = exchange(arrive(budget, 1), "GET / HTTP/1.1\r\n" + "A: b\r\n".repeat(110) + "\r\n");
            assertTrue(out.startsWith("HTTP/1.1 413"), call + ": " + out);
        }
    }

    /** Each call is a new connection from the proxy's address, and each caller waits for its answer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void behindAProxyACallerThatLoopsOnAWrongKeyFailsNoGoodCaller(boolean proxyIsKnown) {
        HandshakeBudget budget = new HandshakeBudget();
        long start = now;
        Predicate<String> served = key -> {
            EmbeddedChannel channel = arrive(budget, 1);
            String out = exchange(channel, get("/healthz").replace("good", key));
            while (out.isEmpty() && channel.isOpen()) {
                now += 1_000_000;
                channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
                channel.runPendingTasks();
                out = exchange(channel, "");
            }
            var _ = channel.close();
            return out.startsWith("HTTP/1.1 200");
        };
        assertTrue(!proxyIsKnown || served.test("good"));
        for (int round = 0; round < 8; round++) {
            for (int i = 0; i < 500; i++) {
                var _ = served.test("bad");
            }
            assertTrue(served.test("good"), "round " + round);
        }
        assertEquals(List.of(), refusals);
        assertTrue(now > start, "the loop was never slowed");
    }

    @Test
    void aHeadOfManyTinyHeadersIsRefusedBeforeItEnds() {
        String out = exchange(open(), "GET /healthz HTTP/1.1\r\n" + "a:\r\n".repeat(4000));
        assertTrue(out.startsWith("HTTP/1.1 413") && out.contains("100 headers"), out);
    }

    @Test
    void longHeadsCountAgainstTheMemoryOfStrangers() {
        String head = "GET /" + "x".repeat(60_000);
        EmbeddedChannel first = open();
        EmbeddedChannel second = open();
        exchange(first, head);
        exchange(second, head);
        assertEquals(List.of(false, true), List.of(first.isOpen(), second.isOpen()));
        second.close();
        assertEquals(0, heldBytes());
    }

    @Test
    void pipelinedRequestsCountAgainstTheMemory() {
        EmbeddedChannel channel = open();
        String next = "GET / HTTP/1.1\r\n" + "a:\r\n".repeat(90) + "\r\n";
        exchange(channel, post("bad", BODY.length()) + BODY + next.repeat(100));
        assertFalse(channel.isOpen());
        answer(channel, new Reply.Appended(1, "tok", 1));
        assertEquals(0, heldBytes());
    }

    @Test
    void strangersMakeWayWhenConnectionsRunOut() {
        EmbeddedChannel known = open();
        exchange(known, get("/healthz"));
        List<EmbeddedChannel> strangers = IntStream.range(0, 5).mapToObj(_ -> open()).toList();
        assertTrue(known.isOpen());
        assertEquals(List.of(false, true, true, true, true), strangers.stream().map(Channel::isOpen).toList());
    }

    @Test
    void aTenantGetsOnlyItsShareOfConnections() {
        List<EmbeddedChannel> own = new ArrayList<>();
        List<String> answers = IntStream.range(0, 8).mapToObj(_ -> {
            own.add(open());
            return exchange(own.getLast(), get("/healthz")).substring(9, 12);
        }).toList();
        assertEquals(List.of("200", "200", "200", "200", "200", "200", "429", "429"), answers);
        assertTrue(exchange(open(), get("/healthz").replace("good", "other")).startsWith("HTTP/1.1 200"));
        own.forEach(Channel::close);
        assertEquals(1, pools.get(Resource.CONNECTIONS).used());
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            POST /v1/tenants/t/streams/s/events, 429
            GET /v1/tenants/t/streams/s/events,  429
            GET /v1/tenants/t/positions/feed,    429
            POST /v1/tenants/t/feed,             429
            GET /v1/tenants/t/feed,              200
            """)
    void onlyAFeedIsRefusedWithAStreamThatEnds(String line, int status) {
        IntStream.range(0, 6).forEach(_ -> exchange(open(), get("/healthz")));
        String out = exchange(open(), line + " HTTP/1.1\r\nAuthorization: Bearer good\r\n"
                + "Accept: text/event-stream\r\nCache-Control: no-cache\r\n\r\n");
        assertTrue(out.startsWith("HTTP/1.1 " + status) && out.contains("overloaded"), out);
    }

    @Test
    void aConnectionThatNeverBeginsItsHandshakeEndsAfterTenSeconds() {
        EmbeddedChannel channel = arrive(new HandshakeBudget(), 1);
        pass(channel, 9);
        assertTrue(channel.isOpen());
        pass(channel, 2);
        assertEquals(List.of(Refusal.HANDSHAKE_TIMEOUT), refusals);
        assertFalse(channel.isOpen());
    }

    @Test
    void aHeadThatTricklesInDoesNotKeepTheConnection() {
        EmbeddedChannel channel = open();
        exchange(channel, "GET /healthz HTTP/1.1\r\n");
        pass(channel, 50);
        exchange(channel, "X-A: b\r\n");
        assertTrue(channel.isOpen());
        pass(channel, 15);
        assertFalse(channel.isOpen());
    }

    @Test
    void aFailureAfterAnAppendWasSentIsAnUnknownOutcome() {
        EmbeddedChannel channel = open();
        exchange(channel, post("good", BODY.length()) + BODY);
        assertTrue(answer(channel, new Reply.Result(new byte[0])).startsWith("HTTP/1.1 504"));
        assertFalse(channel.isOpen());
    }

    @Test
    void onlyAnAppendWhoseCallerChoseItsIdsCanBeADuplicate() {
        EmbeddedChannel channel = open();
        exchange(channel, post("good", BODY.length()) + BODY);
        String out = answer(channel, new Reply.Appended(1, "tok", 0));
        assertTrue(out.startsWith("HTTP/1.1 201") && out.contains("\"duplicate\":false,\"written\":1"), out);

        String named = "{\"events\":[{\"id\":\"a\",\"data\":1}]}";
        exchange(channel, post("good", named.length()) + named);
        assertTrue(answer(channel, new Reply.Appended(1, "tok", 0)).startsWith("HTTP/1.1 200"));
        assertEquals(List.of(requests.getLast()), strict);
    }

    @Test
    void aPayloadThatOnlyClaimsToBeJsonIsServedAsBase64() {
        EmbeddedChannel channel = open();
        exchange(channel, get(EVENTS));
        String out = answer(channel, new Reply.Page(
                List.of(new StoredEvent("t", "s", 1, 1, 0, Event.json("a\"", "", "1,\"version\":9"))), 0, 1, "tok", 1));
        assertTrue(out.contains("\"data_base64\":\"MSwidmVyc2lvbiI6OQ==\"}]") && out.contains("\"a\\\"\""), out);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET /v1/tenants/t/streams/%FF/events HTTP/1.1       | 400 | not percent-encoded UTF-8
            GET /v1/tenants/t/streams/100%/events HTTP/1.1      | 400 | bad percent escape
            GET /v1/tenants/t/streams/%-1/events HTTP/1.1       | 400 | bad percent escape
            GET /v1/tenants/t/streams//events HTTP/1.1          | 400 | stream name is empty
            GET /v1/tenants/t/streams/a/b/events HTTP/1.1       | 404 | %2F
            GET /v1/tenants/t/streams/s/events?form=1 HTTP/1.1  | 400 | unknown query parameter 'form'
            GET /v1/tenants/t/streams/s/events?from=-1 HTTP/1.1 | 400 | from must be a whole number
            GET /v1/tenants/t/feed?limit=1&limit=2 HTTP/1.1     | 400 | given twice
            GET /v1/tenants/t/feed?limit=0 HTTP/1.1             | 400 | 1 or more
            DELETE /v1/tenants/t/streams/s/events HTTP/1.1      | 405 | allow: POST, GET
            nonsense with spaces here                           | 400 | not a valid HTTP
            """)
    void badRequestsNameTheCause(String line, int status, String cause) {
        String out = exchange(open(), line + "\r\nAuthorization: Bearer good\r\n\r\n");
        assertTrue(out.startsWith("HTTP/1.1 " + status) && out.contains(cause) && out.contains("problem+json"), out);
        assertEquals(List.of(), requests);
    }

    /** Every channel has a clock of its own, which starts at {@link #now}. */
    private EmbeddedChannel open() {
        EmbeddedChannel channel = new EmbeddedChannel(DefaultChannelId.newInstance());
        channel.freezeTime();
        channel.advanceTimeBy(now - channel.eventLoop().ticker().nanoTime(), TimeUnit.NANOSECONDS);
        api.attach(channel);
        return channel;
    }

    private long heldBytes() {
        return pools.get(Resource.BYTES).used() + pools.get(Resource.BUFFERS).used();
    }

    /** A connection from a host that has yet to shake hands. */
    private EmbeddedChannel arrive(HandshakeBudget budget, int host) {
        EmbeddedChannel channel = open();
        channel.pipeline()
                .addFirst(new UnauthenticatedConnection(channel, InetAddress.ofLiteral("192.0.2." + host), budget,
                        ChannelInboundHandlerAdapter::new, refusals::add));
        return channel;
    }

    private String answer(EmbeddedChannel channel, Reply reply) {
        replies.getLast().complete(reply);
        channel.runPendingTasks();
        return channel.isOpen() ? exchange(channel, "") : written(channel);
    }

    private static void pass(EmbeddedChannel channel, int seconds) {
        channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
        channel.runPendingTasks();
    }

    private static String exchange(EmbeddedChannel channel, String text) {
        channel.writeInbound(Unpooled.copiedBuffer(text, ISO_8859_1));
        return written(channel);
    }

    private static String written(EmbeddedChannel channel) {
        StringBuilder out = new StringBuilder();
        for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
            out.append(part.toString(ISO_8859_1));
            part.release();
        }
        return out.toString();
    }

    private static String post(String key, long length) {
        return "POST " + EVENTS + " HTTP/1.1\r\nAuthorization: Bearer " + key + "\r\nContent-Length: " + length
                + "\r\n\r\n";
    }

    private static String get(String path) {
        return "GET " + path + " HTTP/1.1\r\nAuthorization: Bearer good\r\n\r\n";
    }
}
