package dev.hawser.node;

import static dev.hawser.node.Await.until;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.Passes;
import dev.hawser.client.Profile;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.transport.NodeConnection;
import dev.hawser.transport.PeerRefusedException;
import dev.hawser.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A connection to one node whose bytes another carries, over real sockets. */
class TunnelTest implements NodeConnection.Listener {
    private static TestCluster cluster;
    private static EventLoopGroup loops;
    private static Profile profile;
    private static SslContext tls;
    private static String tenantsKey;

    private String key = profile.key();
    private final Map<Long, Reply> replies = new ConcurrentHashMap<>();

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = TestCluster.start(folder, 3, 1, Map.of("memory", "256MiB"));
        cluster.createTenant("acme", 1);
        BearerKey bearer = new BearerKey(Passes.newKey(new SecureRandom()));
        tenantsKey = bearer.text(cluster.order(new Change.IssueCredential(
                Credential.of(bearer.hash(), Access.READ_WRITE, List.of("acme"), "acme"))).index());
        loops = Sockets.loops("test", 1);
        profile = cluster.founded().admin();
        tls = profile.tls();
    }

    @AfterAll
    static void stop() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        cluster.close();
    }

    @Test
    void theFarNodeIsTheOneThatIsSpokenToAndLargeRepliesArriveWhole() {
        byte[] data = new byte[900_000];
        cluster.admin().append("acme", "s", List.of(Event.binary("e", "", data)));
        NodeConnection tunnel = openOnceHeard(1, 2);
        assertEquals(2, tunnel.node().node());
        Request read = new Request.Read(profile.key(), "acme", "s", 0, 1, false, null);
        for (long id = 1; id <= 5; id++) {
            tunnel.send(id, read, new Passes().toShow(profile.key(), tunnel.node()));
        }
        until("all are answered", () -> replies.size() == 5);
        replies.values().forEach(reply -> assertEquals(data.length,
                assertInstanceOf(Reply.Page.class, reply, reply.toString()).events().getFirst().event().data().length));

        NodeConnection member = NodeConnection.open(loops.next(), tls, address(1), 1, _ -> 0, 5000, this).join();
        tunnel.send(6, read, new Passes().toShow(profile.key(), member.node()));
        until("the member's pass is judged", () -> replies.size() == 6);
        assertEquals(ErrorCode.UNAUTHENTICATED, ((Reply.Failure) replies.get(6L)).code());
    }

    @Test
    void aRetiredKeyAtTheFarEndIsRefused() {
        openOnceHeard(1, 3).close();
        Throwable cause = assertThrows(CompletionException.class,
                () -> open(1, 3, node -> node == 3 ? Long.MAX_VALUE : 0).join()).getCause();
        assertInstanceOf(PeerRefusedException.class, cause);
    }

    @Test
    void aTunnelLeadsOnlyToAPeer() {
        for (int node : List.of(1, 4, Integer.MAX_VALUE >> 8)) {
            assertEquals("it does not hear node " + node + " either",
                    assertThrows(CompletionException.class, () -> open(1, node, _ -> 0).join()).getCause()
                            .getMessage());
        }
    }

    @Test
    void aProfileWithoutAKeyOpensNone() {
        openOnceHeard(2, 1).close();
        key = "";
        until("it is refused for that", () -> open(2, 1, _ -> 0).handle((opened, refusal) -> {
            assertNull(opened);
            return refusal.getMessage().contains("a tunnel needs a valid key");
        }).join());
    }

    @Test
    void aMemberKeepsOnlySoManyTunnelsAndTheQuietestOfTheLargestHolderMakesWay() {
        NodeConnection neighbours = openOnceHeard(3, 2);
        key = tenantsKey;
        List<NodeConnection> tunnels = new ArrayList<>(Stream.generate(() -> openOnceHeard(3, 2)).limit(64).toList());
        NodeConnection first = tunnels.removeFirst();
        until("the first is closed", () -> !first.isOpen());
        tunnels.add(neighbours);
        assertTrue(tunnels.stream().allMatch(NodeConnection::isOpen));
        tunnels.forEach(NodeConnection::close);
    }

    /** A member also refuses while it is asked too often, or a heartbeat is late. */
    private NodeConnection openOnceHeard(int member, int node) {
        List<NodeConnection> opened = new ArrayList<>();
        until("a tunnel opens",
                () -> open(member, node, _ -> 0).thenApply(opened::add).exceptionally(_ -> false).join());
        return opened.getFirst();
    }

    private CompletableFuture<NodeConnection> open(int member, int node, IntToLongFunction keyFloor) {
        return NodeConnection.openThrough(loops.next(), tls, address(member), member, node,
                shown -> new Passes().toShow(key, shown), keyFloor, 5000, this);
    }

    private static String address(int node) {
        return cluster.node(node).config().listenClient();
    }

    @Override
    public void replied(long id, Reply reply) {
        replies.put(id, reply);
    }

    @Override
    public void closed(Throwable cause) {}
}
