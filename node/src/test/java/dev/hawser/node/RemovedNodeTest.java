package dev.hawser.node;

import static dev.hawser.node.Await.until;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.node.keys.FloorInquiry;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.node.keys.NodeRemovedException;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.trust.ClusterMap;
import dev.hawser.protocol.trust.DirectoryHead;
import dev.hawser.protocol.trust.HeadCertificate;
import dev.hawser.protocol.trust.RoutesProof;
import dev.hawser.transport.Addresses;
import dev.hawser.transport.NodeConnection;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an honest node does once it is removed or its keys are revoked, and how the others treat its key. */
class RemovedNodeTest {
    @TempDir
    Path folder;

    /** A connection to node 1's client port under another node's certificate. */
    private static final class Relay implements NodeConnection.Listener {
        final Map<Long, Reply> replies = new ConcurrentHashMap<>();
        final CompletableFuture<Void> closed = new CompletableFuture<>();
        final NodeConnection connection;

        Relay(TestCluster cluster, NodeKeys keys) {
            Node first = cluster.node(1);
            connection = NodeConnection.open(first.threads().network().next(), keys.dialPeer(),
                    first.config().listenClient(), 1, _ -> 0, 10_000, this).join();
        }

        @Override
        public void replied(long id, Reply reply) {
            replies.put(id, reply);
        }

        @Override
        public void closed(Throwable cause) {
            closed.complete(null);
        }
    }

    private static void assertLeaves(TestCluster cluster, int id) throws IOException {
        Node node = cluster.node(id);
        assertInstanceOf(NodeRemovedException.class,
                assertThrows(ExecutionException.class, () -> node.stopped().get(60, TimeUnit.SECONDS)).getCause());
        for (String address : List.of(node.config().listenClient(), node.config().listenHttp())) {
            until(address + " closes", () -> refusesConnections(address));
        }
        try (Stream<Path> files = Files.list(node.config().bundle().keys())) {
            assertEquals(List.of("trust"), files.map(file -> file.getFileName().toString()).toList());
        }
        cluster.stopNode(id);
        assertTrue(assertThrows(NodeRemovedException.class, () -> cluster.startNode(id)).getMessage()
                .contains("node " + id + " has been removed"));
    }

    private static boolean refusesConnections(String address) {
        try (Socket socket = new Socket()) {
            socket.connect(Addresses.resolve(address));
            return false;
        } catch (IOException e) {
            return e instanceof ConnectException;
        }
    }

    @Test
    void aRemovedNodeLeavesWhetherItWasRunningOrDownAndNobodyTakesWhatItRelays() throws Exception {
        try (TestCluster cluster = TestCluster.start(folder, 7, 1)) {
            NodeKeys keys = cluster.node(7).keys();
            KnownTrust founding = trustOf(cluster, 6);
            Request request = new Request.Locate(cluster.founded().admin().key(), "nobody");
            Relay open = new Relay(cluster, keys);
            open.connection.send(1, request);
            until("a member's request is answered", () -> open.replies.containsKey(1L));

            halfWriteKey(cluster, 7);
            cluster.order(Change.RemoveNode.byForce(7));
            open.closed.get(60, TimeUnit.SECONDS);
            assertLeaves(cluster, 7);
            Relay late = new Relay(cluster, keys);
            late.connection.send(1, request);
            late.closed.get(60, TimeUnit.SECONDS);
            assertFalse(late.replies.containsKey(1L));

            cluster.awaitWritable();
            cluster.stopNode(6);
            cluster.order(Change.RemoveNode.byForce(6));
            // After these, at most two of the five whom node 6 knows as the directory are left.
            for (int gone : List.of(5, 4, 3)) {
                awaitMoves(cluster);
                cluster.order(Change.RemoveNode.byForce(gone));
                assertLeaves(cluster, gone);
            }
            awaitMoves(cluster);
            assertOnlyATrueProofIsBelieved(cluster, founding);
            cluster.startNode(6);
            assertLeaves(cluster, 6);
        }
    }

    /** What a crash between the write and the rename leaves. */
    private static Path halfWriteKey(TestCluster cluster, int node) throws IOException {
        Path keys = cluster.config(node).bundle().keys();
        return Files.copy(keys.resolve("current.key"), keys.resolve(".writing-1"));
    }

    @Test
    void aRemovedNodeLeavesThoughItsDataFolderWasEmptiedAndTheDirectoryHadMoved() throws Exception {
        try (TestCluster cluster = TestCluster.start(folder, 6, 1)) {
            int gone = cluster.node(1).engine().directory().topology().placement(Shards.DIRECTORY).current().getLast();
            int emptied = gone == 4 ? 3 : 4;
            cluster.order(Change.RemoveNode.byForce(gone));
            assertLeaves(cluster, gone);
            until("its bundle knows of the move", () -> assertDoesNotThrow(() -> trustOf(cluster, emptied)).facts()
                    .directoryGeneration() > 0);
            cluster.awaitWritable();
            cluster.stopNode(emptied);
            Files.move(cluster.config(emptied).data(), folder.resolve("lost-data"));
            Files.deleteIfExists(cluster.config(emptied).bundle().directoryBase());
            cluster.order(Change.RemoveNode.byForce(emptied));
            until("all know", () -> cluster.nodes().stream()
                    .allMatch(node -> node.engine().directory().keyFloor(emptied) == KeyRank.NONE_VALID));

            cluster.startNode(emptied);
            assertLeaves(cluster, emptied);
        }
    }

    private static void awaitMoves(TestCluster cluster) {
        until("the directory has moved", () -> cluster.nodes().stream()
                .noneMatch(node -> node.engine().directory().topology().placement(Shards.DIRECTORY).moving()));
    }

    private static void assertOnlyATrueProofIsBelieved(TestCluster cluster, KnownTrust trust) {
        Directory stale = new Directory(cluster.founded().genesis());
        Supplier<Reply.RoutesProof> latest = () -> (Reply.RoutesProof) cluster.node(1).engine().directory().prover()
                .routes(0);
        until("the removals are signed",
                () -> FloorInquiry.provenFloor(stale, trust, 3, latest.get()) == KeyRank.NONE_VALID);
        assertEquals(KeyRank.of(0, 1), FloorInquiry.provenFloor(stale, trust, 1, latest.get()));

        RoutesProof proof = RoutesProof.decode(latest.get().proof());
        HeadCertificate signed = proof.certificate();
        HeadCertificate oneVoice = new HeadCertificate(signed.head(), signed.generation(),
                signed.seals().subList(0, 1));
        assertEquals(0, FloorInquiry.provenFloor(stale, trust, 3, new Reply.RoutesProof(
                new RoutesProof(null, proof.successions(), proof.membershipProofs(), oneVoice, proof.map()).encode())));
    }

    private static KnownTrust trustOf(TestCluster cluster, int node) throws IOException {
        return new KnownTrust(cluster.config(node).bundle().keys(), cluster.founded().genesis().cluster());
    }

    @Test
    void aNodeWithAnEmptyDiskTakesNoRoutesFromKeysThatItsBundleKnowsToBeRetired() throws Exception {
        try (TestCluster cluster = TestCluster.start(folder, 3, 1)) {
            Directory empty = new Directory(cluster.founded().genesis());
            Reply.RoutesProof forged = removalOfNode3(cluster);
            KnownTrust moved = trustOf(cluster, 3);
            assertEquals(KeyRank.NONE_VALID, FloorInquiry.provenFloor(empty, moved, 3, forged));
            List.of(1, 2, 3).forEach(cluster::stopNode);

            moved.learn(new KnownTrust.Facts(List.of(), 0, Map.of(), 1, Map.of()));
            KnownTrust rotated = trustOf(cluster, 3);
            rotated.learn(new KnownTrust.Facts(List.of(), 0, Map.of(1, KeyRank.of(0, 2), 2, KeyRank.of(0, 2))));
            for (KnownTrust trust : List.of(rotated, moved)) {
                trust.persist();
                assertEquals(0, FloorInquiry.provenFloor(empty, trustOf(cluster, 3), 3, forged));
            }

            CompletableFuture<Reply> reply = new CompletableFuture<>();
            cluster.startNode(3).forward(new Request.Locate(cluster.founded().admin().key(), "acme"),
                    (_, answer) -> answer.accept(forged), reply::complete);
            assertEquals(ErrorCode.UNAVAILABLE, assertInstanceOf(Reply.Failure.class, reply.get()).code());
        }
    }

    /** Signed by nodes 1 and 2 with their first keys, and never ordered. */
    private static Reply.RoutesProof removalOfNode3(TestCluster cluster) {
        ClusterMap real = cluster.founded().genesis().topology().map(0);
        ClusterMap map = new ClusterMap(1000,
                List.of(real.nodes().get(0), real.nodes().get(1), new Reply.NodeRoute(3, "", KeyRank.NONE_VALID)),
                real.seatings());
        DirectoryHead head = new DirectoryHead(1000, ClusterMap.digest(map.encode()), 0, Hash.ZERO);
        Hash statement = head.digest(cluster.founded().genesis().cluster());
        return new Reply.RoutesProof(new RoutesProof(null, List.of(), List.of(), new HeadCertificate(head, 0,
                Stream.of(1, 2).map(node -> cluster.node(node).keys().signer().seal(statement)).toList()),
                map.encode()).encode());
    }

    @Test
    void aNodeWhoseKeysWereRevokedWhileItWasDownKeepsThemAndServesNothing() throws Exception {
        try (TestCluster cluster = TestCluster.start(folder, 3, 1)) {
            cluster.createTenant("acme", 1);
            cluster.stopNode(3);
            cluster.order(new Change.RetireKeys(3, KeyRank.of(0, 2)));
            until("all know", () -> cluster.nodes().stream()
                    .allMatch(node -> node.engine().directory().keyFloor(3) == KeyRank.of(0, 2)));
            Path leftover = halfWriteKey(cluster, 3);
            Node node = cluster.startNode(3);
            assertFalse(Files.exists(leftover));
            until("it learns", node::isKeyRetired);

            CompletableFuture<Reply> reply = new CompletableFuture<>();
            node.handle(new Request.Locate(cluster.founded().admin().key(), "acme"), reply::complete);
            assertEquals(ErrorCode.UNAVAILABLE, assertInstanceOf(Reply.Failure.class, reply.get()).code());
            assertFalse(node.stopped().isDone());
            assertTrue(Files.exists(node.config().bundle().keys().resolve("current.key")));

            cluster.order(Change.RemoveNode.byForce(3));
            assertLeaves(cluster, 3);
        }
    }
}
