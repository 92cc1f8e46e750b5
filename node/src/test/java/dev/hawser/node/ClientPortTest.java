package dev.hawser.node;

import static dev.hawser.node.Await.until;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.Profile;
import dev.hawser.node.keys.KeyRing;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.node.pki.Authority;
import dev.hawser.transport.Acceptor;
import dev.hawser.transport.ClientPort;
import dev.hawser.transport.NodeConnection;
import dev.hawser.transport.Refusal;
import dev.hawser.transport.RefusedException;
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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client-port protocol, with real certificates and a handler that answers when told to. */
class ClientPortTest implements NodeConnection.Listener {
    @TempDir
    Path folder;
    private final EventLoopGroup loops = Sockets.loops("test", 2);
    private final RefusalCounts refusals = new RefusalCounts();
    private final Queue<Runnable> held = new ConcurrentLinkedQueue<>();
    private final Map<Long, Reply> replies = new ConcurrentHashMap<>();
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
        port = new ClientPort(
                _ -> (request, reply) -> held.add(() -> reply.accept(new Reply.Appended(1, request.key(), false))),
                16 << 20,
                refusals);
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
        replies.forEach((id, reply) -> assertEquals(new Reply.Appended(1, "key" + id, false), reply));
    }

    @Test
    void aConnectionOverItsShareIsRefusedAndStillAnswersPings() {
        NodeConnection connection = open(cluster.admin(), 1, 0);
        IntStream.range(0, 20).forEach(i -> connection.send(i, new Request.Call("k", "op", new byte[1_000_000])));
        until("the excess is refused", () -> replies.size() == 12);
        replies.values().forEach(reply -> assertEquals(ErrorCode.OVERLOADED, ((Reply.Failure) reply).code()));
        long heard = connection.heardNanos();
        connection.ping();
        until("the ping is answered", () -> connection.heardNanos() != heard);
        held.forEach(Runnable::run);
        connection.send(20, new Request.Call("k", "op", new byte[1_000_000]));
        until("room is given back", () -> held.size() == 9);
    }

    @Test
    void pagesThatAreMadeFasterThanTheyAreSentAreNotKept() throws IOException {
        acceptor.close();
        List<WeakReference<Reply>> made = new ArrayList<>();
        CompletableFuture<Long> kept = new CompletableFuture<>();
        // It answers on the connection's own thread, so nothing is sent until it has answered all of one frame.
        port = new ClientPort(_ -> (_, reply) -> {
            Reply page = new Reply.Page(
                    List.of(new StoredEvent("t", "s", 1, 1, 0, Event.binary("e", "", new byte[1 << 20]))), 0, 1, "", 1);
            made.add(new WeakReference<>(page));
            reply.accept(page);
            if (made.size() == 64) {
                System.gc();
                kept.complete(made.stream().filter(each -> !each.refersTo(null)).count());
            }
        }, 16 << 20, refusals);
        acceptor = new Acceptor(loops, "clients", address, () -> keys.current().acceptClient(), 2, port::serve,
                refusals);
        NodeConnection connection = open(cluster.admin(), 1, 0);
        connection.loop()
                .execute(() -> IntStream.range(0, 64).forEach(i -> connection.send(i, new Request.Routes("k"))));
        assertTrue(kept.join() <= 16, "pages kept: " + kept.join());
        until("each is answered", () -> replies.size() == 64);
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
        until("those beyond 16 MiB are closed", () -> refusals.count(Refusal.STALLED) == 3);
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
        Authority first = Authority.of(cluster.admin().authorities().getFirst());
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

    private Refusal refusal(Profile profile, int node, long floor) {
        Throwable cause = assertThrows(CompletionException.class, () -> open(profile, node, floor)).getCause();
        return assertInstanceOf(RefusedException.class, cause).refusal();
    }

    private NodeConnection open(Profile profile, int node, long floor) {
        return NodeConnection.open(loops.next(), profile.tls(), address, node, _ -> floor, 5000, this).join();
    }

    @Override
    public void replied(long id, Reply reply) {
        replies.put(id, reply);
    }

    @Override
    public void closed(Throwable cause) {
        closed.set(true);
    }
}
