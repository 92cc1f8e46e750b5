package dev.hawser.node;

import static dev.hawser.node.Await.until;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.pki.Authority;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.Profile;
import dev.hawser.node.config.ClusterFounder;
import dev.hawser.node.keys.KeyRing;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.node.runtime.RefusalCounts;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import dev.hawser.transport.Acceptor;
import dev.hawser.transport.ClientPort;
import dev.hawser.transport.ConnectionBuffers;
import dev.hawser.transport.NodeConnection;
import dev.hawser.transport.PeerRefusedException;
import dev.hawser.transport.Refusal;
import dev.hawser.transport.Sockets;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client-port protocol, with real certificates and a handler that answers when told to. */
class ClientPortTest implements NodeConnection.Listener, ClientPort.Handler {
    private static final byte[] PAGE = new byte[1 << 20];

    @TempDir
    Path folder;
    private final EventLoopGroup loops = Sockets.loops("test", 2);
    private final RefusalCounts refusals = new RefusalCounts();
    private final Pools pools = new Pools(resource -> resource == Resource.CONNECTIONS ? 16 : 16 << 20);
    private final Queue<Runnable> held = new ConcurrentLinkedQueue<>();
    private final Map<Long, Reply> replies = new ConcurrentHashMap<>();
    private final Queue<Long> replyOrder = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean closed = new AtomicBoolean();
    private final String address = LoopbackPorts.next();
    private ClusterFounder.Founded cluster;
    private KnownTrust trust;
    private KeyRing keys;
    private ClientPort port;
    private Acceptor acceptor;

    @BeforeEach
    void listen() throws IOException {
        cluster = ClusterFounder.found(folder.resolve("ours"), LoopbackPorts.specs(1), 1);
        Path keysFolder = cluster.bundles().getFirst().keys();
        trust = new KnownTrust(keysFolder, cluster.genesis().cluster());
        keys = new KeyRing(keysFolder, cluster.genesis().cluster(), 1, trust);
        port = new ClientPort(_ -> this, new ConnectionBuffers(pools, refusals), refusals);
        acceptor = new Acceptor(loops, "clients", address, () -> keys.current().acceptClient(), 2, port::serve,
                refusals);
    }

    @AfterEach
    void stop() {
        acceptor.close();
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void repliesFindTheirRequestsInAnyOrder() {
        NodeConnection connection = open(cluster.admin(), 1, 0);
        IntStream.range(0, 5000).parallel().forEach(i -> connection.send(i, new Request.Routes("key" + i)));
        until("all arrive", () -> held.size() == 5000);
        List.copyOf(held).reversed().forEach(Runnable::run);
        until("all are answered", () -> replies.size() == 5000);
        replies.forEach((id, reply) -> assertEquals(new Reply.Appended(1, "key" + id, 1), reply));
    }

    @Test
    void aTenantOverItsShareIsRefusedAndStillAnswersPings() {
        NodeConnection connection = open(cluster.admin(), 1, 0);
        IntStream.range(0, 20).forEach(i -> connection.send(i, new Request.Call("k", "op", new byte[1_000_000])));
        until("the excess is refused", () -> replies.size() == 10);
        replies.values().forEach(reply -> assertEquals(ErrorCode.OVERLOADED, ((Reply.Failure) reply).code()));
        long heard = connection.heardNanos();
        connection.ping();
        until("the ping is answered", () -> connection.heardNanos() != heard);
        held.forEach(Runnable::run);
        until("the replies have left", () -> pools.get(Resource.BYTES).used() == 0);
        connection.send(20, new Request.Call("k", "op", new byte[1_000_000]));
        until("room is given back", () -> held.size() == 11);
    }

    @Test
    void aRequestWithoutAKeyIsServedWhenEveryPoolIsFull() {
        for (Resource resource : List.of(Resource.BYTES, Resource.READS, Resource.CONNECTIONS)) {
            for (long amount = 1 << 20; amount > 0; amount /= 2) {
                for (int payer = 0; payer < 100; payer++) {
                    pools.open(Payer.tenant(amount + "-" + payer)).add(resource, amount);
                }
            }
        }
        NodeConnection connection = open(cluster.admin(), 1, 0);
        connection.send(1, new Request.Routes("k"));
        connection.send(2, new Request.Routes(""));
        until("one is refused and one served", () -> replies.containsKey(1L) && held.size() == 1);
        held.forEach(Runnable::run);
        until("it is answered", () -> replies.get(2L) instanceof Reply.Appended);
    }

    @Test
    void aBacklogOfPagesHoldsUpNeitherSmallRepliesNorAnotherTenantsPage() {
        NodeConnection connection = open(cluster.admin(), 1, 0);
        IntStream.range(0, 64).forEach(i -> connection.send(i, read("hog")));
        connection.send(64, read("neighbour"));
        connection.send(65, new Request.Routes(""));
        until("all arrive", () -> held.size() == 66);
        // With every loop of both ends busy, nothing is sent until all are answered.
        Phaser answered = new Phaser(3);
        loops.forEach(loop -> loop.execute(() -> IntStream.range(0, 2).forEach(_ -> answered.arriveAndAwaitAdvance())));
        answered.arriveAndAwaitAdvance();
        held.forEach(Runnable::run);
        answered.arriveAndAwaitAdvance();
        until("all are answered", () -> replies.size() == 66);
        assertEquals(List.of(65L, 0L, 1L, 64L), List.copyOf(replyOrder).subList(0, 4));
    }

    @Test
    void aConnectionThatClosesGivesBackWhatItsRepliesHeld() {
        NodeConnection connection = open(cluster.admin(), 1, 0);
        IntStream.range(0, 64).forEach(i -> connection.send(i, read("k")));
        until("all arrive", () -> held.size() == 64);
        IntStream.range(0, 32).forEach(_ -> held.remove().run());
        connection.close();
        until("it has closed", () -> pools.get(Resource.CONNECTIONS).used() == 0);
        assertTrue(pools.get(Resource.READS).used() >= 32, "work that goes on is still paid for");
        held.forEach(Runnable::run);
        until("nothing is held", () -> Stream.of(Resource.values()).allMatch(each -> pools.get(each).used() == 0));
    }

    @Test
    void aPageThatWaitsForTheSocketIsNotKeptInTheHeap() throws IOException {
        acceptor.close();
        List<WeakReference<Reply>> made = new ArrayList<>();
        CompletableFuture<Long> kept = new CompletableFuture<>();
        // It answers on the connection's own thread, so nothing is sent until it has answered all of one frame.
        port = new ClientPort(_ -> (_, reply) -> {
            if (made.size() == 16) {
                System.gc();
                kept.complete(made.stream().filter(each -> !each.refersTo(null)).count());
            }
            Reply page = page();
            made.add(new WeakReference<>(page));
            reply.accept(page);
        }, 16 << 20, refusals);
        acceptor = new Acceptor(loops, "clients", address, () -> keys.current().acceptClient(), 2, port::serve,
                refusals);
        NodeConnection connection = open(cluster.admin(), 1, 0);
        connection.loop().execute(() -> IntStream.range(0, 17).forEach(i -> connection.send(i, read("k"))));
        assertEquals(0, kept.join());
        until("each is answered", () -> replies.size() == 17);
        replies.values().forEach(reply -> assertEquals(page(), reply));
    }

    @Test
    void aTenantGetsOnlyItsShareOfConnections() throws IOException {
        acceptor.close();
        acceptor = new Acceptor(loops, "clients", address, () -> keys.current().acceptClient(), 100, port::serve,
                refusals);
        for (int i = 1; i <= 16; i++) {
            int sent = i;
            open(cluster.admin(), 1, 0).send(i, new Request.Routes("hog"));
            until("it is served or refused", () -> held.size() + replies.size() == sent);
        }
        assertEquals(11, held.size());
        replies.values().forEach(reply -> assertEquals(ErrorCode.OVERLOADED, ((Reply.Failure) reply).code()));
        open(cluster.admin(), 1, 0).send(0, new Request.Routes("neighbour"));
        until("its neighbour is served", () -> held.size() == 12);
    }

    @Test
    void anOversizedFrameClosesTheConnection() {
        open(cluster.admin(), 1, 0).send(1, new Request.Call("k", "op", new byte[5 << 20]));
        until("it is counted", () -> closed.get() && refusals.count(Refusal.OVERSIZED) == 1);
        assertTrue(held.isEmpty());
    }

    @Test
    void clientsThatSitOnHalfAFrameMakeWayForOthers() throws IOException {
        acceptor.close();
        acceptor = new Acceptor(loops, "clients", address, () -> keys.current().acceptClient(), 100, port::serve,
                refusals);
        SslContext tls = cluster.admin().tls();
        for (int i = 0; i < 8; i++) {
            Sockets.dial(loops.next(), tls, address, 5000, secured -> secured.channel()
                    .writeAndFlush(Unpooled.buffer().writeInt(4 << 20).writeZero(3 << 20))).join()
                    .awaitUninterruptibly();
        }
        until("all but one share of them are closed", () -> refusals.count(Refusal.STALLED) == 6);
        open(cluster.admin(), 1, 0).send(1, new Request.Routes("k"));
        until("another client is served", () -> held.size() == 1);
    }

    @Test
    void connectionsAreBounded() {
        IntStream.range(0, 2).forEach(i -> open(cluster.admin(), 1, 0).send(i, new Request.Routes("k")));
        until("two are served", () -> held.size() == 2);
        open(cluster.admin(), 1, 0);
        until("the third is closed", () -> closed.get() && refusals.count(Refusal.TOO_MANY_CONNECTIONS) == 1);
    }

    @Test
    void theClientChecksClusterNodeAndKey() throws IOException {
        Profile foreign = ClusterFounder.found(folder.resolve("theirs"), LoopbackPorts.specs(1), 1).admin();
        assertEquals(Refusal.WRONG_CLUSTER, refusal(foreign, 1, 0));
        assertEquals(Refusal.WRONG_NODE, refusal(cluster.admin(), 2, 0));
        assertEquals(Refusal.RETIRED_KEY, refusal(cluster.admin(), 0, KeyRank.of(0, 2)));
    }

    @Test
    void aProfileOutlivesTwoAuthorities() throws Exception {
        Authority first = cluster.authority();
        Authority second = first.next();
        Authority third = Authority.of(second.next().secret());
        keys.adopt(third.issue(cluster.genesis().cluster(), 1, 2, keys.next(), List.of()));
        trust.learn(new KnownTrust.Facts(List.of(first.ca(), second.ca(), third.ca()), 2, Map.of()));
        open(cluster.admin(), 1, KeyRank.of(2, 2)).send(1, new Request.Routes("k"));
        until("it is served", () -> held.size() == 1);
    }

    @Test
    void aBusyPortIsNamed() {
        IOException busy = assertThrows(IOException.class, () -> new Acceptor(loops, "clients", address,
                () -> keys.current().acceptClient(), 1, _ -> {}, refusals));
        assertTrue(busy.getMessage().startsWith("cannot listen for clients on " + address), busy.getMessage());
    }

    private static Request read(String key) {
        return new Request.Read(key, "t", "s", 0, 1, false, null);
    }

    private Refusal refusal(Profile profile, int node, long floor) {
        Throwable cause = assertThrows(CompletionException.class, () -> open(profile, node, floor)).getCause();
        return assertInstanceOf(PeerRefusedException.class, cause).refusal();
    }

    private NodeConnection open(Profile profile, int node, long floor) {
        return NodeConnection.open(loops.next(), profile.tls(), address, node, _ -> floor, 5000, this).join();
    }

    /** A read gets a page of 1 MiB. */
    @Override
    public void handle(Request request, Reservation reservation, Consumer<Reply> reply) {
        held.add(
                () -> reply.accept(request instanceof Request.Read ? page() : new Reply.Appended(1, request.key(), 1)));
    }

    private static Reply page() {
        return new Reply.Page(List.of(new StoredEvent("t", "s", 1, 1, 0, Event.binary("e", "", PAGE))), 0, 1, "", 1);
    }

    @Override
    public Payer requestPayer(Request request) {
        return Payer.tenant(request.key());
    }

    @Override
    public Payer connectionPayer(Request request) {
        return Payer.tenant(request.key());
    }

    @Override
    public void replied(long id, Reply reply) {
        replyOrder.add(id);
        replies.put(id, reply);
    }

    @Override
    public void closed(Throwable cause) {
        closed.set(true);
    }
}
