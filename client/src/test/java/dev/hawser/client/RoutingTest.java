package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutingTest extends ClientFixture {
    @Test
    void locatesOnceAndDialsOnlyTheNodesItNeeds() {
        List<CompletableFuture<Reply.Appended>> appends = IntStream.range(0, 500)
                .mapToObj(i -> client.appendAsync("t", "s", event("e" + i))).toList();
        appends.forEach(CompletableFuture::join);
        assertEquals(500, cluster.events("s").size());
        assertEquals(1, cluster.got(Request.Locate.class).size());
        assertEquals(List.of(2), cluster.got(Request.ProveRoutes.class));
        for (int node = 1; node <= 4; node++) {
            assertEquals(cluster.members.contains(node) ? 1 : 0, cluster.node(node).connections.get());
        }
    }

    @Test
    void followsAHintAndRemembersIt() {
        cluster.leader = 3;
        hurried();
        client.append("t", "s", event("a"));
        int before = cluster.got(Request.Append.class).size();
        client.append("t", "s", event("b"));
        assertEquals(3, cluster.got(Request.Append.class).get(before));
    }

    @Test
    void followsAShardToANodeThatItsRoutesLack() {
        cluster.listedNodes = 3;
        client.append("t", "s", event("a"));
        cluster.listedNodes = 4;
        cluster.members = List.of(4);
        cluster.leader = 4;
        cluster.routesVersion = 2;
        assertEquals(2, client.append("t", "s", event("b")).version());
        assertEquals(4, client.read("t", "s", ReadOptions.forward()).servedBy());
    }

    @Test
    void breaksOutOfHintsThatGoRoundInACircle() {
        cluster.leader = 3;
        onAppend((node, request) -> node == 3 ? null : new Reply.Failure(ErrorCode.MISROUTED, "not here", 3 - node, 1));
        assertEquals(1, client.append("t", "s", event("a")).version());
    }

    @Test
    void leavesAKilledLeader() {
        client.append("t", "s", event("a"));
        cluster.node(1).kill();
        cluster.leader = 3;
        assertEquals(2, client.append("t", "s", event("b")).version());
    }

    @Test
    void leavesAFrozenLeaderAndReturnsWhenItWakes() throws InterruptedException {
        client.append("t", "s", event("a"));
        cluster.node(1).freeze();
        cluster.leader = 2;
        assertEquals(2, client.append("t", "s", event("b")).version());
        assertNotEquals(1, client.read("t", "s", ReadOptions.forward()).servedBy());
        cluster.leader = 1;
        cluster.node(1).thaw.countDown();
        assertEquals(3, client.append("t", "s", event("c")).version());
    }

    @Test
    void leavesANodeThatFreezesBeforeTheHandshake() throws InterruptedException {
        cluster.node(1).freeze();
        cluster.leader = 2;
        try (HawserClient fresh = HawserClient.connect(cluster.profile(1, 2), PATIENT)) {
            assertFalse(fresh.append("t", "s", event("a")).duplicate());
        }
    }

    /** The test's hosts file gives the name a closed address, then a silent one, and then the node's. */
    @Test
    void triesEveryAddressOfASeedsName() throws IOException {
        int port = cluster.node(2).acceptor.port();
        try (ServerSocket silent = new ServerSocket(port, 1, InetAddress.getByName("127.0.0.3"));
                HawserClient fresh = HawserClient
                        .connect(cluster.profile().withSeeds(List.of("seed.test:" + silent.getLocalPort())), PATIENT)) {
            assertEquals(1, fresh.append("t", "s", event("a")).version());
        }
    }

    @Test
    void leavesANodeThatAnswersOnlyPings() {
        onAppend((node, request) -> node == 1 ? MockCluster.SILENCE : null);
        cluster.leader = 2;
        assertEquals(1, client.append("t", "s", event("a")).version());
    }

    @Test
    void neverRepeatsARequestToANodeThatStillHasIt() throws InterruptedException {
        onAppend((node, request) -> node == 1 ? MockCluster.SILENCE : null);
        hurried();
        client.appendAsync("t", "s", event("a"));
        await(() -> cluster.got(Request.Append.class).size() >= 3);
        assertEquals(1, Collections.frequency(cluster.got(Request.Append.class), 1));
    }

    @Test
    void oneAppendLooksForTheLeaderWhileTheRestWait() throws InterruptedException {
        Set<String> ids = ConcurrentHashMap.newKeySet();
        onAppend((node, request) -> {
            ids.add(((Request.Append) request).events().get(0).id());
            return null;
        });
        cluster.leader = 0;
        client.appendAsync("t", "s", event("scout"));
        await(() -> cluster.got(Request.Append.class).size() > 4);
        List<CompletableFuture<Reply.Appended>> waiting = IntStream.range(0, 100)
                .mapToObj(i -> client.appendAsync("t", "s", event("e" + i))).toList();
        int before = cluster.got(Request.Append.class).size();
        await(() -> cluster.got(Request.Append.class).size() > before + 3);
        assertEquals(Set.of("scout"), ids);
        cluster.leader = 2;
        waiting.forEach(CompletableFuture::join);
        assertEquals(101, cluster.events("s").size());
    }

    @Test
    void anotherAppendTakesOverTheSearchWhenTheFirstRunsOutOfTime() throws InterruptedException {
        cluster.leader = 0;
        CompletableFuture<Reply.Appended> first = hurried().appendAsync("t", "s", event("a"));
        await(() -> cluster.got(Request.Append.class).size() > 3 || first.isDone());
        CompletableFuture<Reply.Appended> second = client.appendAsync("t", "s", event("b"));
        await(first::isCompletedExceptionally);
        cluster.leader = 3;
        int version = (int) second.join().version();
        assertEquals("b", cluster.events("s").get(version - 1).id());
    }

    @Test
    void anAppendThatNeedsAFailedArchiveHoldsUpNoOther() throws InterruptedException {
        cluster.leader = 3;
        cluster.script = (node, request) -> node == 3 && request instanceof Request.Append append
                && append.events().get(0).id().equals("old") ? Reply.Failure.ofTheArchive("it is down") : null;
        CompletableFuture<Reply.Appended> old = client.appendAsync("t", "s", event("old"));
        await(() -> cluster.got(Request.Append.class).size() > 8);
        assertEquals(1, client.appendAsync("t", "s", event("new")).join().version());
        cluster.script = (node, request) -> null;
        assertEquals(2, old.join().version());
    }

    @Test
    void aReadMovesOnFromReplicasThatAreBehindUnlessItIsPinned() {
        cluster.script = (node,
                request) -> request instanceof Request.Read && node != 3 ? refusal(ErrorCode.BEHIND) : null;
        ReadOptions options = ReadOptions.forward().withToken("token");
        for (int i = 0; i < 10; i++) {
            assertEquals(3, client.read("t", "s", options).servedBy());
        }
        assertFails(ErrorCode.BEHIND, () -> client.atNode(1).read("t", "s", options));
        cluster.script = (node, request) -> null;
        assertFails(ErrorCode.UNAVAILABLE, () -> client.atNode(4).read("t", "s", options));
        assertFails(ErrorCode.BAD_REQUEST, () -> client.atNode(9).read("t", "s", options));
        cluster.node(1).kill();
        assertFails(ErrorCode.UNAVAILABLE, () -> client.atNode(1).read("t", "s", options));
    }

    /** An even share would be 50. */
    @Test
    void aNodeThatSitsOnAReadGetsFewMore() throws InterruptedException {
        hurried();
        cluster.script = (node, request) -> node == 1 && request instanceof Request.Read ? MockCluster.SILENCE : null;
        for (int i = 0; i < 150; i++) {
            int before = Collections.frequency(cluster.got(Request.Read.class), 1);
            CompletableFuture<Reply.Page> read = client.readAsync("t", "s", ReadOptions.forward());
            await(() -> read.isDone() || Collections.frequency(cluster.got(Request.Read.class), 1) > before);
        }
        assertTrue(Collections.frequency(cluster.got(Request.Read.class), 1) < 25);
    }

    /** An even share would be 30. */
    @Test
    void aNodeThatLetAReadGoOverdueGetsFewMore() {
        hurried();
        cluster.script = (node, request) -> node == 1 && request instanceof Request.Read ? MockCluster.SILENCE : null;
        for (int i = 0; i < 90; i++) {
            client.read("t", "s", ReadOptions.forward());
        }
        assertTrue(Collections.frequency(cluster.got(Request.Read.class), 1) < 10);
    }

    @Test
    void refusesANodeWhoseKeyIsRetired() {
        client.append("t", "s", event("a"));
        cluster.node(1).keyFloor = 2;
        cluster.routesVersion = 2;
        client.atNode(2).routes();
        assertTrue(assertFails(ErrorCode.UNAVAILABLE, () -> client.call(1, "status", new byte[0])).getMessage()
                .contains("retired key"));
        assertEquals(List.of(), cluster.got(Request.Call.class));
        try (HawserClient enrolling = HawserClient.connect(cluster.profile(1), PATIENT.withRetiredKeysAccepted())) {
            assertArrayEquals(new byte[]{1}, enrolling.call(1, "next-keys", new byte[0]));
        }
        cluster.node(1).useKey(2);
        assertEquals(2, client.append("t", "s", event("b")).version());
    }

    /** Node 1 shows a new key from now on, and the client has proof that the old one is retired. */
    private void rotateNodeOne() {
        cluster.node(1).useKey(2);
        cluster.node(1).keyFloor = 2;
        cluster.routesVersion = 2;
        client.atNode(2).routes();
    }

    @Test
    void aQueryOnAConnectionThatARotationClosesIsAskedAgain() throws InterruptedException {
        cluster.script = (node, request) -> request instanceof Request.Call ? MockCluster.SILENCE : null;
        CompletableFuture<byte[]> status = client.callAsync(1, "status", new byte[0]);
        await(() -> !cluster.got(Request.Call.class).isEmpty());
        cluster.node(1).loop.submit(() -> cluster.script = (node, request) -> null).syncUninterruptibly();
        rotateNodeOne();
        assertArrayEquals(new byte[]{1}, status.join());
    }

    @Test
    void anOperationIsNotSentOnAConnectionThatARotationHasJustClosed() {
        try (HawserClient local = HawserClient.connect(cluster.profile(2), PATIENT.withRoutes(cluster::routes))) {
            local.call(1, "vouch", new byte[0]);
            rotateNodeOne();
            assertArrayEquals(new byte[]{1}, local.call(1, "vouch", new byte[0]));
        }
        assertEquals(List.of(1, 1), cluster.got(Request.Call.class));
    }

    @Test
    void aServerForwardsWithNoLookupAndKeepsShortRequestsApartFromPages() {
        ForwardingServer server = new ForwardingServer() {
            @Override
            public Reply routesProof() {
                return cluster.answer(1, new Request.ProveRoutes(Request.ProveRoutes.NOTHING));
            }

            @Override
            public ShardRange locate(String key, String tenant) {
                return MockCluster.SHARDS;
            }
        };
        SslContext tls = cluster.profile().tls();
        try (HawserClient forwarder = HawserClient.forwarding(cluster.profile().cluster(), () -> tls, server,
                PATIENT.withRoutes(cluster::routes))) {
            Function<Request, Thread> answeredOn = request -> {
                CompletableFuture<Thread> thread = new CompletableFuture<>();
                forwarder.send(request,
                        reply -> thread.complete(reply instanceof Reply.Failure ? null : Thread.currentThread()));
                return Objects.requireNonNull(thread.join(), "refused");
            };
            Thread appends = answeredOn.apply(new Request.Append(MockCluster.KEY, "t", "s", -1, event("a")));
            assertEquals(appends, answeredOn.apply(new Request.Read(MockCluster.KEY, "t", "s", 1, 1, false, null)));
            assertNotEquals(appends, answeredOn.apply(new Request.Read(MockCluster.KEY, "t", "s", 1, 9, false, null)));
            assertEquals(List.of(), cluster.got(Request.Locate.class));
        }
    }

    @Test
    void oneCredentialsLookupsDoNotServeAnother() {
        Profile profile = cluster.profile();
        SslContext tls = profile.tls();
        try (HawserClient forwarder = HawserClient.forwarding(profile.cluster(), () -> tls,
                () -> cluster.answer(1, new Request.ProveRoutes(Request.ProveRoutes.NOTHING)),
                PATIENT.withRoutes(cluster::routes))) {
            assertEquals(new Reply.Appended(1, "token", 1),
                    forwarder.send(new Request.Append(MockCluster.KEY, "t", "s", -1, event("a"))).join());
            int appends = cluster.got(Request.Append.class).size();
            assertFails(ErrorCode.UNAUTHENTICATED, () -> forwarder.withKey("other").append("t", "s", event("b")));
            assertEquals(appends, cluster.got(Request.Append.class).size());
            assertEquals(List.of(), cluster.got(Request.ProveRoutes.class));
        }
    }
}
