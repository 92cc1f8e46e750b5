package dev.hawser.node;

import static dev.hawser.node.Await.until;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.PublicKeys;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.client.ClientOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Passes;
import dev.hawser.client.ReadOptions;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.node.config.Bundle;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.transport.Addresses;
import dev.hawser.transport.Der;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Five whole nodes. */
class NodeTest {
    @TempDir
    Path folder;
    private TestCluster cluster;
    private HawserClient client;
    private Hash id;

    @BeforeEach
    void start() throws IOException {
        // Long enough that a slow machine causes no election; a closed link starts one regardless.
        cluster = TestCluster.start(folder, 5, 8, Map.of("failure-timeout", "3s"));
        client = cluster.admin();
        id = cluster.founded().genesis().cluster();
        cluster.createTenant("acme", 8);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void anAppendIsReadBackFromEveryNodeAndSurvivesRestartingAll() throws IOException {
        String token = append("first").token();
        for (int node = 1; node <= 5; node++) {
            Reply.Page page = client.atNode(node).read("acme", "first", ReadOptions.forward().withToken(token));
            assertEquals(node, page.servedBy());
            assertEquals("first", page.events().getFirst().event().id());
            assertFalse(Files.exists(cluster.config(node).bundle().firstBoot()));
        }
        IntStream.rangeClosed(1, 5).forEach(cluster::stopNode);
        for (int node = 1; node <= 5; node++) {
            cluster.startNode(node);
        }
        assertTrue(append("first").duplicate());
    }

    @Test
    void aFirstBootMarkerThatIsCopiedInAgainMeansNothing() throws IOException {
        Bundle bundle = cluster.config(1).bundle();
        Await.until("the marker has gone", () -> !Files.exists(bundle.firstBoot()));
        IntStream.rangeClosed(1, 5).forEach(cluster::stopNode);
        Files.move(cluster.config(1).data(), folder.resolve("lost-data"));
        Files.writeString(bundle.firstBoot(), "");
        assertEquals(RecoveryStatus.EMPTY,
                cluster.startNode(1).engine().report().join().replicas().getLast().recoveryStatus());
    }

    @Test
    void writesGoOnWithoutTwoNodesAndAnEmptiedOneCatchesUp() throws IOException {
        appendToAllShards("before");
        cluster.stopNode(1);
        cluster.stopNode(2);
        appendToAllShards("during");
        Files.move(cluster.config(1).data(), folder.resolve("old-data"));
        cluster.startNode(1);
        cluster.awaitWritable();
        assertEquals(1, client.atNode(1).read("acme", "before0", ReadOptions.forward()).events().size());
    }

    @Test
    void rotatingEveryKeyAndTheAuthorityCausesNoElection() throws IOException {
        appendToAllShards("before");
        long elections = elections();
        Authority first = cluster.authority();
        Authority next = first.next();
        List<Change> changes = new ArrayList<>(List.of(new Change.PublishAuthority(AuthorityKey.next(id,
                first.signingKey(), 1, next.signingKey().publicKey(), Der.bytes(next.ca()),
                Der.bytes(next.crossChain().getFirst())))));
        IntStream.rangeClosed(1, 5).forEach(node -> changes.add(new Change.IssueKey(issue(next, node))));
        cluster.order(changes.toArray(Change[]::new));
        AtomicInteger appended = new AtomicInteger();
        until("the old authority retires", () -> {
            append("during" + appended.incrementAndGet());
            return cluster.nodes().stream().allMatch(node -> node.engine().directory().authorityFloor() == 1);
        });
        appendToAllShards("after");
        assertEquals(elections, elections());
        Path keys = cluster.config(3).bundle().keys();
        cluster.stopNode(3);
        until("the retirement is in the bundle", () -> authorityFloor(keys) == 1);
        assertEquals(KeyRank.of(1, 2), cluster.startNode(3).keys().rank());
        cluster.awaitWritable();
    }

    @Test
    void aNodeWithOnlyARetiredKeyIsReEnrolled() {
        cluster.order(new Change.RetireKeys(5, KeyRank.of(0, 2)));
        until("node 5 is cut off", () -> cluster.node(5).linked().isEmpty());
        appendToAllShards("without");
        try (HawserClient repair = HawserClient.connect(cluster.founded().admin(),
                ClientOptions.defaults().withRetiredKeysAccepted())) {
            PublicKeys next = PublicKeys.decode(repair.call(5, "next-keys", new byte[0]));
            repair.call(5, "install-keys", cluster.authority().issue(id, 5, 2, next, List.of()).encode());
        }
        until("node 5 is back", () -> cluster.node(5).linked().size() == 4 && cluster.node(5).engine().isCurrent());
        Reply.Page page = client.atNode(5).read("acme", "with",
                ReadOptions.forward().withToken(append("with").token()));
        assertEquals(1, page.events().size());
    }

    @Test
    void keyOperationsAreForAdminsAndCheckTheirInput() {
        BearerKey key = new BearerKey(Passes.newKey(new SecureRandom()));
        long issuedAt = cluster.order(
                new Change.IssueCredential(Credential.of(key.hash(), Access.READ_WRITE, List.of(), "service"))).index();
        assertEquals(ErrorCode.FORBIDDEN, refusal(client.withKey(key.text(issuedAt)), "next-keys", new byte[0]));
        assertEquals(ErrorCode.UNAUTHENTICATED, refusal(client.withKey("guess"), "next-keys", new byte[0]));
        assertEquals(ErrorCode.BAD_REQUEST, refusal(client, "no-such-thing", new byte[0]));
        assertEquals(ErrorCode.BAD_REQUEST, refusal(client, "install-keys", new byte[3]));
        assertEquals(ErrorCode.BAD_REQUEST, refusal(client, "install-keys", issue(Authority.create(), 1).encode()));
    }

    @Test
    void startingNamesABusyPortAFolderInUseAndAnotherNodesFolder() throws IOException {
        assertStartFails(1, "in use");
        cluster.stopNode(1);
        try (ServerSocket squatter = new ServerSocket()) {
            squatter.bind(Addresses.resolve(cluster.config(1).listenClient()));
            assertStartFails(1, "cannot listen for clients on " + cluster.config(1).listenClient());
        }
        cluster.stopNode(2);
        Files.move(cluster.config(2).data(), folder.resolve("old-data"));
        Files.move(cluster.config(1).data(), cluster.config(2).data());
        assertStartFails(2, "node 1");
        cluster.startNode(1);
        cluster.awaitWritable();
    }

    private void assertStartFails(int node, String cause) {
        String message = assertThrows(IOException.class, () -> cluster.startNode(node)).getMessage();
        assertTrue(message.contains(cause), message);
    }

    private int authorityFloor(Path keys) {
        try {
            return new KnownTrust(keys, id).facts().authorityFloor();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ErrorCode refusal(HawserClient caller, String operation, byte[] body) {
        return assertThrows(HawserException.class, () -> caller.call(0, operation, body)).code();
    }

    private IssuedKey issue(Authority authority, int node) {
        return authority.issue(id, node, 2, PublicKeys.decode(client.call(node, "next-keys", new byte[0])), List.of());
    }

    private long elections() {
        return cluster.nodes().stream().mapToLong(node -> node.engine().report().join().electionsWon()).sum();
    }

    private void appendToAllShards(String prefix) {
        IntStream.range(0, 40).forEach(i -> assertEquals(1, append(prefix + i).version()));
    }

    private Reply.Appended append(String stream) {
        return client.append("acme", stream, List.of(Event.json(stream, "Tested", "{}")));
    }
}
