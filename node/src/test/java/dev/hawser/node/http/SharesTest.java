package dev.hawser.node.http;

import static dev.hawser.node.Await.until;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.HawserClient;
import dev.hawser.directory.records.Access;
import dev.hawser.engine.loop.Counters;
import dev.hawser.node.Node;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Pool;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import dev.hawser.transport.Envelopes;
import dev.hawser.transport.Sockets;
import dev.hawser.wire.WireWriter;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One tenant goes past its share of each pool of a real node, and its neighbour is served. */
class SharesTest {
    private static final int MIB = 1 << 20;
    private static final String PAGE = "/streams/long/events?limit=1000";

    private static HttpCluster cluster;
    private static Node node;
    private static HawserClient client;
    private static String hog;
    private static String neighbour;

    private final List<Reservation> held = new ArrayList<>();

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new HttpCluster(folder, 3, 1);
        node = cluster.nodes.node(1);
        hog = cluster.tenant("hog", 1);
        neighbour = cluster.tenant("neighbour", 1);
        HawserClient admin = cluster.nodes.admin();
        client = admin.atNode(1);
        for (String tenant : List.of("hog", "neighbour")) {
            admin.append(tenant, "long",
                    IntStream.range(0, 200).mapToObj(i -> Event.binary("e" + i, "", new byte[1000])).toList());
        }
        admin.append("hog", "large", List.of(Event.binary("a", "", new byte[MIB - 100])));
        admin.append("hog", "large", List.of(Event.binary("b", "", new byte[MIB])));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @AfterEach
    void everythingIsGivenBack() {
        held.forEach(Reservation::close);
        until("only connections are held", () -> Stream.of(Resource.values())
                .allMatch(each -> each == Resource.CONNECTIONS || node.pools().get(each).used() == 0));
    }

    @Test
    void receiptsAreCountedInBytes() {
        Request receipt = Request.Call.receipt(hog, "hog", "large", 2, null);
        List<CompletableFuture<Reply>> replies = IntStream.range(0, 80).mapToObj(_ -> client.send(receipt)).toList();
        long served = replies.stream().map(CompletableFuture::join).filter(reply -> !isOverloaded(reply))
                .map(reply -> assertInstanceOf(Reply.Result.class, reply)).count();
        assertTrue(served > 0 && served < 80, served + " were served");
    }

    @Test
    void anAppendThatFindsNoRoomIsRetriedForItsCaller() {
        List<Pool> pools = cluster.nodes.nodes().stream().map(each -> each.pools().get(Resource.APPENDS)).toList();
        List<Supplier<Boolean>> appends = List.of(
                () -> cluster.nodes.admin().append("hog", "burst", List.of(Event.json("java", "", "1"))).written() == 1,
                () -> cluster.post(1, hog, "/v1/tenants/hog/streams/burst/events", "{\"events\":[{\"data\":1}]}")
                        .status() == 201);
        for (Supplier<Boolean> append : appends) {
            cluster.nodes.nodes().forEach(each -> fill(each, Resource.APPENDS, 1000));
            long before = pools.stream().mapToLong(Pool::refusals).sum();
            CompletableFuture<Boolean> written = CompletableFuture.supplyAsync(append,
                    task -> new Thread(task).start());
            until("it has been sent again", () -> pools.stream().mapToLong(Pool::refusals).sum() > before + 1);
            held.forEach(Reservation::close);
            assertTrue(written.join());
        }
    }

    @Test
    void aPageIsNotBuiltWithoutItsMemory() {
        fill(Resource.BYTES, 100_000);
        long built = node.engine().counters().get(Counters.Kind.READS);
        assertEquals("429 overloaded", cluster.get(1, hog, "/v1/tenants/hog" + PAGE).problem());
        assertEquals("429 overloaded", cluster.get(1, hog, "/v1/tenants/hog/feed").problem());
        assertEquals(built, node.engine().counters().get(Counters.Kind.READS));
        assertEquals(200, cluster.get(1, hog, "/v1/tenants/hog/streams/long/events?limit=1").status());
        assertNeighbourIsServed();
    }

    @Test
    void aTenantHasOneShareWhicheverCredentialAsks() {
        List<String> keys = List.of(cluster.key(Access.READ, "hog"), cluster.key(Access.READ), client.key());
        fill(Resource.BULK_READS, 1);
        for (String key : keys) {
            assertEquals("429 overloaded", cluster.get(1, key, "/v1/tenants/hog" + PAGE).problem());
            assertTrue(isOverloaded(client.send(new Request.Read(key, "hog", "long", 1, 1000, false, null)).join()));
        }
        assertEquals(200, cluster.get(1, keys.get(1), "/v1/tenants/neighbour" + PAGE).status());
    }

    @Test
    void proofsAndOperationsHaveShares() {
        for (Resource resource : List.of(Resource.PROOFS, Resource.CALLS)) {
            fill(resource, 1);
            assertEquals("429 overloaded",
                    cluster.get(1, hog, "/v1/tenants/hog/streams/long/receipt?version=1").problem());
            assertNeighbourIsServed();
            held.forEach(Reservation::close);
        }
    }

    @Test
    void repliesThatNobodyReadsStayWithinTheirTenantsShare() {
        WireWriter frame = new WireWriter();
        Request read = new Request.Read(hog, "hog", "large", 1, 2, false, null);
        IntStream.range(0, 40).forEach(id -> Envelopes.writeRequest(id, read, hog, frame));
        Pool bytes = node.pools().get(Resource.BYTES);
        long refusedBefore = bytes.refusals();
        List<Channel> deaf = IntStream.range(0, 8).mapToObj(_ -> Sockets.dial(node.threads().network().next(),
                cluster.nodes.founded().admin().tls(), node.config().listenClient(), 10_000, secured -> {
                    secured.channel().config().setAutoRead(false);
                    return secured.channel()
                            .writeAndFlush(Unpooled.buffer().writeInt(frame.size()).writeBytes(frame.toBytes()))
                            .channel();
                }).join()).toList();
        until("most are refused", () -> bytes.refusals() > refusedBefore + 160);
        assertTrue(bytes.heldBy(Payer.tenant("hog")) < bytes.capacity() * 3 / 4);
        assertNeighbourIsServed();
        deaf.forEach(Channel::close);
    }

    @Test
    void aTenantGetsOnlyItsShareOfEventStreams() throws IOException {
        List<HttpResponse<InputStream>> streams = new ArrayList<>();
        IntStream.range(0, 64).forEach(_ -> streams.add(follow(hog, "hog")));
        assertEquals(45, streams.stream().filter(stream -> stream.statusCode() == 200).count());
        assertEquals(429, streams.getLast().statusCode());
        streams.add(follow(neighbour, "neighbour"));
        assertEquals(200, streams.getLast().statusCode());
        until("the metrics show it", () -> cluster.get(1, "", "/metrics").body()
                .contains("\nhawser_pool_used{pool=\"streams\"} 46.0\n"));
        for (HttpResponse<InputStream> stream : streams) {
            stream.body().close();
        }
    }

    private static HttpResponse<InputStream> follow(String key, String tenant) {
        return cluster.http.sendAsync(cluster.request(1, key, "/v1/tenants/" + tenant + "/streams/quiet/feed")
                .header("Accept", EventStream.TYPE).build(), HttpResponse.BodyHandlers.ofInputStream()).join();
    }

    /** Takes the hog's whole share, as its other requests would. */
    private void fill(Resource resource, long each) {
        fill(node, resource, each);
    }

    private void fill(Node at, Resource resource, long each) {
        do {
            held.add(at.pools().open(Payer.tenant("hog")));
        } while (held.getLast().add(resource, each));
    }

    private static void assertNeighbourIsServed() {
        String streams = "/v1/tenants/neighbour/streams/";
        assertEquals(200, cluster.get(1, neighbour, "/v1/tenants/neighbour" + PAGE).status());
        assertEquals(200, cluster.get(1, neighbour, streams + "long/receipt?version=1").status());
        assertEquals(201, cluster.post(1, neighbour, streams + "new/events",
                "{\"events\":[{\"data\":\"" + "x".repeat(40_000) + "\"}]}").status());
    }

    private static boolean isOverloaded(Reply reply) {
        return reply instanceof Reply.Failure failure && failure.code() == ErrorCode.OVERLOADED;
    }
}
