package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.Passes;
import dev.hawser.client.ReadOptions;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.runtime.NodeThreads;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Operations bypass the engine's front door, so they need its rules of their own. */
class RevokedCredentialTest {
    @TempDir
    Path folder;

    private static String issue(TestCluster cluster, BearerKey key, Access access) {
        cluster.order(new Change.IssueCredential(Credential.of(key.hash(), access, List.of(), "test")));
        Await.until("all know the key", () -> cluster.nodes().stream()
                .allMatch(node -> node.engine().directory().unrevoked(key.text(0)) != null));
        return key.text(0);
    }

    private static Reply call(Node node, String key, String operation, WireWriter body) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        node.handle(new Request.Call(key, operation, body.toBytes()), reply::complete);
        return reply.join();
    }

    private static void assertUnavailable(Reply reply) {
        assertEquals(ErrorCode.UNAVAILABLE, assertInstanceOf(Reply.Failure.class, reply).code());
    }

    @Test
    void aNodeThatSleptThroughARevocationGivesTheKeyNoEventsOrNames() throws IOException {
        try (TestCluster cluster = TestCluster.start(folder, 3, 1)) {
            cluster.createTenant("acme", 1);
            BearerKey bearer = new BearerKey(Passes.newKey(new SecureRandom()));
            String key = issue(cluster, bearer, Access.ADMIN);
            cluster.admin().append("acme", "account", List.of(Event.json("secret", "", "1")));
            cluster.admin().atNode(3).read("acme", "account", ReadOptions.forward());
            CheckpointBody body = cluster.node(3).engine().checkpoint(0, 0).join().body();
            WireWriter page = body.write(new WireWriter().string("acme")).number(1).number(body.position().index());
            assertInstanceOf(Reply.Result.class, call(cluster.node(3), key, "proof-page", page));

            cluster.stopNode(3);
            cluster.order(new Change.RevokeCredential(bearer.hash().high()));
            cluster.stopNode(1);
            cluster.stopNode(2);
            Node stale = cluster.startNode(3);

            assertUnavailable(call(stale, key, "proof-page", page));
            for (String list : List.of("tenant-states", "credentials", "audit")) {
                assertUnavailable(call(stale, key, list, new WireWriter().string("")));
            }
        }
    }

    @Test
    void aNodeThatWakesFromASuspensionWithoutItsPeersShowsNoNames() throws IOException {
        try (TestCluster cluster = TestCluster.start(folder, 3, 1)) {
            String key = issue(cluster, new BearerKey(Passes.newKey(new SecureRandom())), Access.ADMIN);
            NodeConfig config = cluster.node(3).config();
            cluster.stopNode(3);
            AtomicLong suspendedMillis = new AtomicLong();
            try (NodeThreads threads = NodeThreads.forOneNode(1, Duration.ZERO);
                    Node node = Node.start(config, threads, () -> System.currentTimeMillis() + suspendedMillis.get())) {
                Await.until("it serves",
                        () -> call(node, key, "tenant-states", new WireWriter().string("")) instanceof Reply.Result);
                cluster.stopNode(1);
                cluster.stopNode(2);
                suspendedMillis.set(30_000);
                assertUnavailable(call(node, key, "tenant-states", new WireWriter().string("")));
            }
        }
    }

    @Test
    void aTenantThatFillsTheNodeWithCallsCannotHoldOffItsOwnRevocation() throws IOException {
        try (TestCluster cluster = TestCluster.start(folder, 1, 1)) {
            String key = issue(cluster, new BearerKey(Passes.newKey(new SecureRandom())), Access.READ);
            Node node = cluster.node(1);
            CompletableFuture<Reply> slow = new CompletableFuture<>();
            node.operations().register("slow", (_, _) -> slow);
            CompletableFuture<Reply> refusal = new CompletableFuture<>();
            while (!refusal.isDone()) {
                node.handle(new Request.Call(key, "slow", new byte[0]), refusal::complete);
            }
            assertInstanceOf(Reply.Result.class, call(node, cluster.admin().key(), "status", new WireWriter()));
            slow.complete(new Reply.Result(new byte[0]));
        }
    }
}
