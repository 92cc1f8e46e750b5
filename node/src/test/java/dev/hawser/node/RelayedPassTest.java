package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.ProofCalls;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Passes;
import dev.hawser.directory.Build;
import dev.hawser.transport.Acceptor;
import dev.hawser.transport.ClientPort;
import dev.hawser.transport.Identity;
import dev.hawser.transport.NodeConnection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever sees a pass can use it at its node, so no other node may see it. */
class RelayedPassTest {
    @TempDir
    Path folder;
    private TestCluster cluster;

    /** Stands in a node's client port, and keeps what it is shown. */
    private final class Tap implements NodeConnection.Listener {
        final Queue<Request> seen = new ConcurrentLinkedQueue<>();
        private final Map<Long, Consumer<Reply>> waiting = new ConcurrentHashMap<>();
        private final AtomicLong ids = new AtomicLong();

        /** An {@code older} node attests only to a valid pass, as the first level's release does. */
        Tap(int id, boolean older) throws IOException {
            String advertised = cluster.config(id).listenClient();
            String behind = LoopbackPorts.next();
            Path file = cluster.config(id).file();
            cluster.stopNode(id);
            Files.writeString(file,
                    Files.readString(file).replaceFirst("(?m)^listen-client *=.*$", "listen-client = " + behind));
            Node node = cluster.startNode(id);
            NodeConnection inward = NodeConnection.open(node.threads().network().next(), node.keys().dialPeer(), behind,
                    id, _ -> 0, 30_000, this).join();
            ClientPort port = new ClientPort(_ -> (request, reply) -> {
                seen.add(request);
                if (older && isAttest(request) && node.engine().directory().unrevoked(request.key()) == null) {
                    reply.accept(Reply.Failure.of(ErrorCode.UNAUTHENTICATED, "no such key"));
                } else {
                    long sent = ids.incrementAndGet();
                    waiting.put(sent, reply);
                    inward.send(sent, request);
                }
            }, 32 << 20, _ -> {});
            node.onClose(new Acceptor(node.threads().network(), "clients", advertised, () -> node.keys().acceptClient(),
                    100, port::serve, _ -> {}));
            cluster.awaitWritable();
        }

        @Override
        public void replied(long id, Reply reply) {
            waiting.remove(id).accept(reply);
        }

        @Override
        public void closed(@Nullable Throwable cause) {}

        List<String> passesFor(int node) {
            return seen.stream().map(Request::key).filter(key -> key.startsWith("hp_" + node + "_")).toList();
        }

        void awaitAttest() {
            Await.until("it is asked to attest", () -> {
                assertTrue(receipt().contains("acme"));
                return seen.stream().anyMatch(RelayedPassTest::isAttest);
            });
        }
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aRollCallShowsNoNodeAPassOrAKey() throws IOException {
        startAtSecondLevel(10);
        Queue<byte[]> questions = new ConcurrentLinkedQueue<>();
        cluster.node(10).engine().rollCalls().answerWith((question, _) -> questions.add(question));
        Await.until("a question arrives", () -> {
            new AdminClient(cluster.admin(), 0).status().join();
            return !questions.isEmpty();
        });
        Pattern credential = Pattern.compile("h[pw]_[\\w.-]{20}");
        questions.forEach(question -> assertFalse(
                credential.matcher(new String(question, StandardCharsets.ISO_8859_1)).find()));
    }

    @Test
    void aReceiptShowsTheDirectorysMembersNoPass() throws IOException {
        startAtSecondLevel(3);
        Tap member = new Tap(3, false);
        member.awaitAttest();
        assertEquals(List.of(), member.passesFor(1));
    }

    @Test
    void membersGetNoPassByPosingAsOlderAtTheSecondLevel() throws IOException {
        startAtSecondLevel(3);
        assertAnOlderMajorityGetsNoPass();
    }

    @Test
    void anOlderMajorityGetsNoPassDuringAnUpgradeEither() throws IOException {
        fill(TestCluster.startAtFirstLevel(folder, 3, 1));
        assertAnOlderMajorityGetsNoPass();
        assertEquals(Build.FIRST_LEVEL, cluster.node(1).engine().directory().level());
    }

    @Test
    void anUpgradedMajorityAttestsAtTheFirstLevel() throws IOException {
        fill(TestCluster.startAtFirstLevel(folder, 3, 1));
        Tap older = new Tap(3, true);
        older.awaitAttest();
        assertEquals(List.of(), older.passesFor(1));
    }

    private void assertAnOlderMajorityGetsNoPass() throws IOException {
        List<Tap> older = List.of(new Tap(2, true), new Tap(3, true));
        Await.until("both are asked, and the proof is refused for want of them", () -> {
            HawserException refusal = assertThrows(HawserException.class,
                    () -> cluster.admin().withTimeout(Duration.ofSeconds(1)).atNode(1).receipt("acme", "s", 1));
            return refusal.code() == ErrorCode.UNAVAILABLE && refusal.getMessage().contains("only 1 of the directory's")
                    && older.stream().allMatch(member -> member.seen.stream().anyMatch(RelayedPassTest::isAttest));
        });
        older.forEach(member -> assertEquals(List.of(), member.passesFor(1)));
    }

    @Test
    void aClientThatHoldsAPassShowsItToNoOtherNode() throws IOException {
        startAtSecondLevel(3);
        Tap member = new Tap(3, false);
        HawserClient holder = cluster.admin().withKey(new Passes().toShow(cluster.admin().key(),
                new Identity(cluster.admin().cluster(), Identity.Role.NODE, 1, cluster.node(1).keys().rank())));
        holder.call(1, AdminClient.STATUS, new byte[0]);
        assertEquals(ErrorCode.UNAUTHENTICATED,
                assertThrows(HawserException.class, () -> holder.call(3, AdminClient.STATUS, new byte[0])).code());
        assertEquals(List.of(), member.passesFor(1));
    }

    private void startAtSecondLevel(int nodes) throws IOException {
        fill(TestCluster.start(folder, nodes, 1));
        Await.until("all are at the second level", () -> cluster.nodes().stream()
                .allMatch(node -> node.engine().directory().level() == Build.CURRENT.newestLevel()));
    }

    private void fill(TestCluster started) {
        cluster = started;
        cluster.createTenant("acme", 1);
        cluster.admin().append("acme", "s", List.of(Event.json("a", "T", "1")));
    }

    private String receipt() {
        return cluster.admin().atNode(1).receipt("acme", "s", 1);
    }

    private static boolean isAttest(Request request) {
        return request instanceof Request.Call call && call.operation().equals(ProofCalls.ATTEST);
    }
}
