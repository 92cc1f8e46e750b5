package dev.hawser.node;

import static dev.hawser.node.Await.until;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.ProofCalls;
import dev.hawser.admin.pki.PublicKeys;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Key;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Pass;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.Passes;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.transport.Identity;
import dev.hawser.transport.NodeConnection;
import dev.hawser.wire.WireWriter;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node is shown in place of a key must be of no use anywhere else. */
class PassTest implements NodeConnection.Listener {
    @TempDir
    Path folder;
    private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    private TestCluster cluster;
    /** What the admin profile's client shows node 3. */
    private String seen;

    @BeforeEach
    void start() throws IOException {
        cluster = TestCluster.start(folder, 3, 1);
        cluster.createTenant("acme", 1);
        cluster.admin().append("acme", "s", List.of(Event.json("e", "", "1")));
        cluster.node(3).operations().registerBlocking("echo",
                (_, call) -> new Reply.Result(call.key().getBytes(StandardCharsets.UTF_8)));
        seen = new String(cluster.admin().call(3, "echo", new byte[0]), StandardCharsets.UTF_8);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void whatOneNodeSeesOfTheAdminKeyOpensNoOther() throws InterruptedException {
        NodeConnection other = open(1);
        assertInstanceOf(Reply.Page.class, ask(open(3), read(seen)));
        for (Request request : List.of(read(seen), new Request.Locate(seen, "acme"), new Request.Routes(seen),
                new Request.Feed(seen, null, null, 0, 0, 1, 0), new Request.Call(seen, "tenant-states", new byte[1]),
                new Request.Append(seen, "acme", "s", Request.Append.ANY_VERSION, List.of(Event.json("f", "", "1"))),
                attest(seen), Request.Call.receipt(seen, "acme", "s", 1, null))) {
            assertRefused(ask(other, request));
        }
        // Not even at its own node over HTTPS, where no certificate of the node's is tied to it.
        cluster.node(3).handle(read(seen), replies::add);
        assertRefused(nextReply());
    }

    @Test
    void onlyANodeWhoseKeyIsInForceGetsAnAttestation() throws InterruptedException {
        assertRefused(ask(open(1), attest("")));
        assertInstanceOf(Reply.Failure.class, ask(open(3), attest(seen)));
        SslContext asNode = cluster.node(3).keys().dialPeer();
        NodeConnection held = open(1, asNode);
        assertInstanceOf(Reply.Result.class, ask(held, attest("")));
        // As a node of the first level's release asks.
        assertInstanceOf(Reply.Result.class, ask(held, attest(seen)));
        assertRefused(ask(held, read("")));
        assertRefused(ask(held, read(seen)));

        PublicKeys next = PublicKeys.decode(cluster.admin().call(3, "next-keys", new byte[0]));
        cluster.order(new Change.IssueKey(
                cluster.authority().issue(cluster.founded().genesis().cluster(), 3, 2, next, List.of())));
        until("the retired key's connection is closed", () -> !held.isOpen());
        // The notice comes unasked. A request ends the connection, and so could have overtaken it.
        NodeConnection retired = open(1, asNode);
        assertInstanceOf(Reply.RoutesProof.class, nextReply());
        retired.send(1, attest(""));
        until("its new connection is closed", () -> !retired.isOpen());
        retired.loop().submit(() -> {}).sync();
        assertNull(replies.poll());
    }

    @Test
    void aPassCannotBeReaddressedOrMadeIntoAKey() throws InterruptedException {
        Pass pass = Objects.requireNonNull(Pass.parse(seen));
        NodeConnection other = open(1);
        Key own = Passes.newKey(new SecureRandom());
        Pass selfMade = Objects.requireNonNull(Pass.parse(new Passes().toShow(own.text(0), other.node())));
        String foreign = new Passes().toShow(cluster.admin().key(),
                new Identity("0".repeat(64), Identity.Role.NODE, 1, pass.rank()));
        for (String shown : List.of(new Pass(1, pass.rank(), pass.name(), 0, pass.signature()).text(),
                new Pass(1, pass.rank(), pass.name(), 0, selfMade.signature()).text(), selfMade.text(), foreign,
                Key.signing(Arrays.copyOf(pass.name(), Key.SECRET_BYTES), pass.publicKey()).text(0),
                Pass.addressee(1, pass.rank()), Pass.addressee(1, pass.rank()) + seen)) {
            assertRefused(ask(other, read(shown)));
        }
    }

    @Test
    void aRetiredKeysPassesEndWithIt() throws InterruptedException {
        NodeConnection held = open(3);
        // A connection that has given an order is not closed for the move to the new key, and so lasts longest.
        assertInstanceOf(Reply.Result.class, ask(held, new Request.Call(seen, "echo", new byte[0])));

        PublicKeys next = PublicKeys.decode(cluster.admin().call(3, "next-keys", new byte[0]));
        cluster.order(new Change.IssueKey(
                cluster.authority().issue(cluster.founded().genesis().cluster(), 3, 2, next, List.of())));
        until("the old key retires", () -> cluster.node(1).engine().directory().keyFloor(3) == KeyRank.of(0, 2));
        assertRefused(ask(open(3), read(seen)));
        until("node 3 has heard", () -> cluster.node(3).engine().directory().keyFloor(3) == KeyRank.of(0, 2));
        held.send(1, read(seen));
        until("it is answered or closed", () -> !replies.isEmpty() || !held.isOpen());
        replies.forEach(
                reply -> assertEquals(ErrorCode.UNAVAILABLE, assertInstanceOf(Reply.Failure.class, reply).code()));
        // The client may still be connected under the old key, and has to find that out.
        assertTrue(cluster.admin().receipt("acme", "s", 1).contains("acme"));

        NodeConnection fresh = open(3);
        until("the old key's connection is closed", () -> !held.isOpen());
        assertTrue(fresh.isOpen());
    }

    @Test
    void callersLeaveAKeyOneByOneBeforeItIsRetired() throws InterruptedException {
        List<NodeConnection> callers = Stream.generate(() -> open(3)).limit(30).toList();
        assertInstanceOf(Reply.Page.class, ask(callers.getLast(), read(seen)));
        PublicKeys next = PublicKeys.decode(cluster.admin().call(3, "next-keys", new byte[0]));
        cluster.order(new Change.IssueKey(
                cluster.authority().issue(cluster.founded().genesis().cluster(), 3, 2, next, List.of())));

        Set<Long> seenOpen = new HashSet<>();
        until("the old key retires", () -> {
            seenOpen.add(callers.stream().filter(NodeConnection::isOpen).count());
            return cluster.node(3).engine().directory().keyFloor(3) == KeyRank.of(0, 2);
        });
        assertTrue(callers.stream().noneMatch(NodeConnection::isOpen));
        assertTrue(seenOpen.stream().anyMatch(open -> open > 0 && open < callers.size()), seenOpen.toString());
    }

    @Test
    void aRevocationEndsAPassThatWasAlreadyChecked() throws InterruptedException {
        BearerKey key = new BearerKey(Passes.newKey(new SecureRandom()));
        long issuedAt = cluster
                .order(new Change.IssueCredential(Credential.of(key.hash(), Access.READ, List.of("acme"), ""))).index();
        NodeConnection connection = open(2);
        String pass = new Passes().toShow(key.text(issuedAt), connection.node());
        until("node 2 knows the key", () -> cluster.node(2).engine().directory().version() >= issuedAt);
        assertInstanceOf(Reply.Page.class, ask(connection, read(pass)));

        cluster.order(new Change.RevokeCredential(key.hash().high()));
        until("node 2 has heard", () -> cluster.node(2).engine().directory().unrevoked(key.text(0)) == null);
        assertRefused(ask(connection, read(pass)));
    }

    @Test
    void aMistypedKeyIsNotShown() {
        String key = cluster.admin().key();
        String mistyped = key.substring(0, key.length() - 1) + (key.endsWith("A") ? "B" : "A");
        assertNull(Key.parse(mistyped));
        for (String damaged : List.of(mistyped, key.substring(0, key.length() - 1), key.substring(0, 51))) {
            assertFalse(new Passes().toShow(damaged, open(1).node()).contains(key.substring(3, 20)));
        }
    }

    private static Request read(String shown) {
        return new Request.Read(shown, "acme", "s", 0, 1, false, null);
    }

    private static Request attest(String shown) {
        return new Request.Call(shown, ProofCalls.ATTEST, new WireWriter().string("acme").number(0).toBytes());
    }

    private NodeConnection open(int node) {
        return open(node, cluster.founded().admin().tls());
    }

    private NodeConnection open(int node, SslContext tls) {
        return NodeConnection.open(cluster.node(node).threads().network().next(), tls,
                cluster.founded().genesis().nodes().get(node - 1).client(), node, _ -> 0, 30_000, this).join();
    }

    private Reply ask(NodeConnection connection, Request request) throws InterruptedException {
        connection.send(1, request);
        return nextReply();
    }

    private Reply nextReply() throws InterruptedException {
        return Objects.requireNonNull(replies.poll(1, TimeUnit.MINUTES), "no reply came");
    }

    private static void assertRefused(Reply reply) {
        assertEquals(ErrorCode.UNAUTHENTICATED, assertInstanceOf(Reply.Failure.class, reply).code());
    }

    @Override
    public void replied(long id, Reply reply) {
        replies.add(reply);
    }

    @Override
    public void closed(@Nullable Throwable cause) {}
}
