import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.hawser.api.Event;
import dev.hawser.api.Request;
import dev.hawser.client.HawserClient;
import dev.hawser.client.ReadOptions;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One tenant, pressing one endpoint until its standard input closes. The counts are ten times a tenant's share of a
 * node with a heap of 512 MiB: 84 MiB, 23,000 reads, 720 bulk reads or operations, 90 proofs and 180 event streams.
 * Connections stop at 19,000 at once, for the usual limit on open files, and those that are closed dial again.
 */
final class Hog {
    private static final String TENANT = "hog";
    private static final String PATH = "/v1/tenants/hog";
    private static final int MIB = 1 << 20;

    private final Site site;
    private final String key;
    private final Map<String, Consumer<Crowd>> all = new LinkedHashMap<>();

    private Hog(Site site) {
        this.site = site;
        key = site.profile(TENANT).key();
    }

    public static void main(String[] args) throws Exception {
        Site site = new Site(Path.of(args[0]), Integer.parseInt(args[1]));
        Crowd crowd = new Crowd(site);
        Objects.requireNonNull(scenarios(site).get(args[2]), "no such scenario").accept(crowd);
        System.out.println("pressing");
        System.in.transferTo(OutputStream.nullOutputStream());
        System.out.println(crowd.served + "/" + crowd.overloaded + "/" + crowd.otherwiseRefused + "/" + crowd.closed);
        Runtime.getRuntime().halt(0);
    }

    static Map<String, Consumer<Crowd>> scenarios(Site site) {
        Hog hog = new Hog(site);
        hog.all.put("idle", _ -> {});
        hog.clientPort();
        hog.https();
        return hog.all;
    }

    private void clientPort() {
        all.put("appends", crowd -> crowd.ask(20, 300, append(2048)));
        all.put("large-appends", crowd -> crowd.ask(50, 1, append(MIB)));
        all.put("reads", crowd -> crowd.ask(60, 4000, read("sink", 1)));
        all.put("large-reads", crowd -> crowd.ask(20, 42, read("large", 1)));
        all.put("pages", crowd -> crowd.ask(100, 72, read("long", 1000)));
        all.put("feeds", crowd -> crowd.ask(100, 72, same(feed("long", null, 1))));
        all.put("polls", crowd -> crowd.ask(60, 4000, same(feed("long", "silent", 5000))));
        all.put("receipts", crowd -> crowd.ask(10, 90, receipt("long")));
        all.put("large-receipts", crowd -> crowd.ask(10, 100, receipt("large")));
        all.put("exports", crowd -> Exports.press(site, 60, crowd));
        all.put("locate", crowd -> crowd.ask(60, 4000, same(new Request.Locate(key, TENANT))));
        all.put("routes", crowd -> crowd.ask(60, 4000, same(new Request.Routes(""))));
        all.put("lists", crowd -> crowd.ask(10, 750, same(
                new Request.Call(site.profile("admin").key(), "tenants", new WireWriter().string("").toBytes()))));
        all.put("unread", crowd -> crowd.sit(2000, false, false,
                join(Crowd.frames(4, read("large", 2)), Crowd.frames(4000, same(new Request.Locate(key, TENANT))))));
        all.put("half-frames", crowd -> crowd.sit(300, false, true, join(Crowd.frames(1, read("sink", 1)),
                ByteBufUtil.getBytes(Unpooled.buffer().writeInt(4 * MIB).writeZero(3 * MIB)))));
        all.put("connections", crowd -> crowd.sit(19_000, false, true, join(Crowd.frames(1, read("sink", 1)))));
    }

    private void https() {
        all.put("http-appends", crowd -> crowd.askHttp(6000, same(post(2048, 0))));
        all.put("http-large-appends", crowd -> crowd.askHttp(280, same(post(MIB - 2, 0))));
        all.put("http-half-bodies", crowd -> crowd.sit(700, true, true, post(MIB - 2, 1000)));
        all.put("http-pages", crowd -> crowd.askHttp(7200, get("long", "/events?limit=1000")));
        all.put("http-forwarded", crowd -> crowd.askHttp(7200, get("far", "/events?limit=1000")));
        all.put("http-unread", crowd -> crowd.sit(2000, true, false,
                get("large", "/events?limit=2").get()));
        all.put("http-receipts", crowd -> crowd.askHttp(1000, get("large", "/receipt?version=1")));
        all.put("http-stream-feeds", crowd -> crowd.askHttp(7200, get("long", "/feed?limit=1000")));
        all.put("http-tenant-feeds", crowd -> crowd.askHttp(7200, same(http("GET " + PATH + "/feed", key, ""))));
        all.put("http-all-feeds",
                crowd -> crowd.askHttp(7200, same(http("GET /v1/feed", site.profile("all").key(), ""))));
        all.put("http-streams", crowd -> crowd.askHttp(1800, same(follow())));
        all.put("http-unread-streams", crowd -> crowd.sit(1800, true, false, follow()));
        all.put("http-positions", crowd -> crowd.askHttp(6000, inTurn(http("GET " + PATH + "/positions/p", key, ""),
                withBody("PUT " + PATH + "/positions/p", "{\"cursor\":\"" + cursor() + "\"}", 0))));
        all.put("http-monitoring", crowd -> crowd.askHttp(6000, inTurn(http("GET /metrics", key, ""),
                http("GET /readyz", key, ""), http("GET /healthz", key, ""))));
        all.put("http-status", crowd -> crowd.askHttp(240, same(http("GET /status", site.profile("admin").key(), ""))));
        all.put("http-heads",
                crowd -> crowd.sit(1500, true, true, join(("GET /" + "x".repeat(60_000)).getBytes(ISO_8859_1))));
        all.put("http-wrong-key", crowd -> crowd.askHttp(2000, same(http("GET " + PATH + "/feed", "wrong", ""))));
        all.put("http-connections", crowd -> crowd.sit(19_000, true, true, http("GET /healthz", key, "")));
    }

    private Supplier<Request> append(int bytes) {
        String stream = site.stream(TENANT, "sink");
        byte[] data = Site.events(1, bytes).getFirst().data();
        return () -> new Request.Append(key, TENANT, stream, Request.Append.ANY_VERSION,
                List.of(Event.binary(UUID.randomUUID().toString(), "", data)));
    }

    private Supplier<Request> read(String purpose, int limit) {
        return same(new Request.Read(key, TENANT, site.stream(TENANT, purpose), 1, limit, false, null));
    }

    private Supplier<Request> receipt(String purpose) {
        return same(Request.Call.receipt(key, TENANT, site.stream(TENANT, purpose), 1, null));
    }

    /** Of the shard that holds a prepared stream: from its start or, for one stream's events, from its end. */
    private Request feed(String purpose, String only, int waitMillis) {
        try (HawserClient client = HawserClient.connect(site.profile(TENANT))) {
            String stream = site.stream(TENANT, purpose);
            int shard = client.locate(TENANT).shardOf(stream);
            long after = only == null
                    ? 0
                    : client.read(TENANT, stream, ReadOptions.backward().withLimit(1)).events().getFirst().index();
            return new Request.Feed(key, TENANT, only, shard, after, 1000, waitMillis);
        }
    }

    private String cursor() {
        try (HawserClient client = HawserClient.connect(site.profile(TENANT))) {
            return Feeds.of(client).page(FeedScope.ofTenant(TENANT), null, 1).cursor();
        }
    }

    private Supplier<ByteBuf> get(String purpose, String rest) {
        return same(http("GET " + PATH + "/streams/" + site.stream(TENANT, purpose) + rest, key, ""));
    }

    private ByteBuf follow() {
        return http("GET " + PATH + "/streams/" + site.stream(TENANT, "long") + "/feed", key,
                "Accept: text/event-stream\r\n");
    }

    private ByteBuf post(int bytes, int withheld) {
        return withBody("POST " + PATH + "/streams/" + site.stream(TENANT, "sink") + "/events",
                "{\"events\":[{\"data\":\"" + "x".repeat(bytes) + "\"}]}", withheld);
    }

    private ByteBuf withBody(String line, String body, int withheld) {
        return join(ByteBufUtil.getBytes(http(line, key, "Content-Length: " + body.length() + "\r\n")),
                body.substring(0, body.length() - withheld).getBytes(ISO_8859_1));
    }

    private static ByteBuf http(String line, String key, String headers) {
        return join((line + " HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer " + key + "\r\n" + headers + "\r\n")
                .getBytes(ISO_8859_1));
    }

    private static ByteBuf join(byte[]... parts) {
        return Crowd.shared(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(parts)));
    }

    private static <T> Supplier<T> same(T value) {
        return () -> value;
    }

    private static Supplier<ByteBuf> inTurn(ByteBuf... requests) {
        AtomicInteger turn = new AtomicInteger();
        return () -> requests[turn.getAndIncrement() % requests.length];
    }
}
