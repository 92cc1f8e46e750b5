package dev.hawser.node.peers;

import static dev.hawser.node.Await.until;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.SecretKeys;
import dev.hawser.api.KeyRank;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.node.LoopbackPorts;
import dev.hawser.node.config.ClusterFounder;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.transport.Addresses;
import dev.hawser.transport.Der;
import dev.hawser.transport.Identity;
import dev.hawser.transport.KeyWear;
import dev.hawser.transport.Refusal;
import dev.hawser.transport.Sockets;
import dev.hawser.transport.TlsKey;
import dev.hawser.transport.Trust;
import dev.hawser.wire.WireWriter;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerLinksTest {
    /** So long that a slow machine never passes for a dead link. */
    private static final long PATIENT_MILLIS = 60_000;

    @TempDir
    Path folder;
    private final List<AutoCloseable> opened = new ArrayList<>();
    private final EventLoopGroup strangers = Sockets.loops("stranger", 1);
    private ClusterFounder.Founded cluster;
    private Authority authority;

    @BeforeEach
    void found() throws IOException {
        cluster = ClusterFounder.found(folder.resolve("ours"), LoopbackPorts.specs(3), 1);
        authority = cluster.authority();
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
        strangers.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void nodesThatDialEachOtherSettleOnOneLinkThatKeepsOrder() throws IOException {
        LinkedNode one = start(1);
        LinkedNode two = start(2);
        two.want(one);
        one.want(two);
        // More heartbeats than fit in the time for which a duplicate lingers.
        awaitHeartbeats(150, one, two);
        IntStream.range(0, 1000).forEach(i -> one.send(two, "" + i));
        until("all frames arrive", () -> two.frames.size() == 1000);
        assertEquals(IntStream.range(0, 1000).mapToObj(i -> "1:" + i).toList(), two.frames);
        assertEquals(0, one.losses.get() + two.losses.get());
        assertEquals(List.of(), one.alarms);
    }

    /** A port whose queue is full answers no call, as a distant one does not at first. */
    @Test
    void aDialWaitsAsLongAsTheFailureTimeout() throws IOException {
        ServerSocket full = keep(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        for (int queued = 0; queued < 2; queued++) {
            keep(new Socket(full.getInetAddress(), full.getLocalPort()));
        }
        start(1).links.connect(Map.of(2, "127.0.0.1:" + full.getLocalPort()));
        until("one dial has called three times", () -> hasCalledThrice(full.getLocalPort()));
    }

    /** The kernel lists each socket's remote end, state (2 is SYN_SENT) and retransmissions, which are a second apart. */
    private static boolean hasCalledThrice(int port) {
        return Stream.of("tcp", "tcp6").map(Path.of("/proc/net")::resolve).filter(Files::exists)
                .flatMap(table -> assertDoesNotThrow(() -> Files.readAllLines(table)).stream())
                .map(line -> line.trim().split(" +"))
                .anyMatch(socket -> socket[2].endsWith(":%04X".formatted(port)) && socket[3].equals("02")
                        && Integer.parseInt(socket[6], 16) >= 2);
    }

    @Test
    void aStoppedPeerIsLostAndItsRestartIsLinked() throws IOException {
        LinkedNode one = start(1);
        LinkedNode two = start(2);
        link(one, two);
        two.close();
        until("the loss is reported", () -> one.losses.get() > 0);
        awaitHeartbeats(2, one, start(2));
        assertEquals(List.of(), one.alarms);
    }

    @Test
    void aNodeThatIsNotInItsDirectoryFindsItsSeeds() throws IOException {
        LinkedNode one = start(1);
        LinkedNode three = keep(new LinkedNode(cluster.bundles().get(2), LoopbackPorts.next(),
                List.of(LoopbackPorts.next(), one.address), PATIENT_MILLIS));
        three.enlisted = false;
        awaitHeartbeats(2, one, three);
        assertEquals(Set.of(1), three.links.linked().keySet());
    }

    @Test
    void keysChangeOnBothSidesWithNoLoss() throws Exception {
        LinkedNode one = start(1);
        LinkedNode two = start(2);
        link(one, two);
        two.want(one);
        Authority next = authority.next();
        CountDownLatch rekeyed = new CountDownLatch(2);
        for (LinkedNode node : List.of(one, two)) {
            assertTrue(node.keys.adopt(issue(next, node, 2)));
            node.links.keysChanged();
            node.links.afterRekeying(rekeyed::countDown);
        }
        rekeyed.await();
        until("both show new keys", () -> one.links.linked().equals(Map.of(2, KeyRank.of(1, 2)))
                && two.links.linked().equals(Map.of(1, KeyRank.of(1, 2))));
        awaitHeartbeats(20, one, two);
        for (LinkedNode node : List.of(one, two)) {
            retire(node, new KnownTrust.Facts(List.of(authority.ca(), next.ca()), 1, Map.of()));
        }
        awaitHeartbeats(20, one, two);
        assertEquals(0, one.losses.get() + two.losses.get());
    }

    @Test
    void aWornLinkIsReplacedWithNoLoss() throws IOException {
        System.setProperty(KeyWear.RENEW_AFTER, "100000");
        try {
            LinkedNode one = start(1);
            LinkedNode two = start(2);
            link(one, two);
            AtomicInteger sent = new AtomicInteger();
            until("the link is renewed twice", () -> {
                one.send(two, sent.incrementAndGet() + " ".repeat(10_000));
                return one.links.state(2).highestSerial >= 4;
            });
            until("all frames arrive", () -> two.frames.size() == sent.get());
            assertEquals(0, one.losses.get() + two.losses.get());
        } finally {
            System.clearProperty(KeyWear.RENEW_AFTER);
        }
    }

    @Test
    void aRemovedNodeIsCutOffAndToldWhy() throws IOException {
        LinkedNode one = start(1);
        LinkedNode two = start(2);
        link(two, one);
        retire(one, new KnownTrust.Facts(List.of(), 0, Map.of(2, KeyRank.NONE_VALID)));
        until("its redial is refused", () -> two.alarms.stream().anyMatch(alarm -> alarm.contains("retired_key")));
        assertTrue(one.refusals.count(Refusal.RETIRED_KEY) >= 2);
        assertEquals(Map.of(), one.links.linked());
    }

    @Test
    void aRetiredAuthorityCannotKeepALinkByClaimingAHighRank() throws Exception {
        LinkedNode one = start(1);
        LinkedNode two = start(2);
        Authority posing = new Authority(5, authority.signingKey(), authority.caKey(), authority.ca(), List.of());
        two.keys.adopt(issue(posing, two, 1));
        link(two, one);
        retire(one, new KnownTrust.Facts(List.of(authority.ca(), authority.next().ca()), 1, Map.of()));
        until("its redial is refused", () -> one.refusals.count(Refusal.UNTRUSTED) > 0);
        assertEquals(Map.of(), one.links.linked());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeWhoseKeyOrAuthorityIsRetiredSeesWhoDialsIt(boolean withItsAuthority) throws Exception {
        LinkedNode one = start(1);
        LinkedNode old = start(2);
        Authority next = authority.next();
        retire(one, withItsAuthority
                ? new KnownTrust.Facts(List.of(authority.ca(), next.ca()), 0, Map.of())
                : new KnownTrust.Facts(List.of(authority.ca()), 0, Map.of(2, 2L)));
        if (withItsAuthority) {
            one.keys.adopt(issue(next, one, 2));
            retire(one, new KnownTrust.Facts(List.of(authority.ca(), next.ca()), 1, Map.of()));
        }
        one.want(old);
        until("it sees its caller", () -> old.callers.contains(1));
        assertEquals(Map.of(), one.links.linked());
    }

    @Test
    void aLinkThatIsCutHalfwayThroughAFrameIsNotCalledOversized() throws Exception {
        LinkedNode one = start(1);
        WireWriter hello = new WireWriter();
        new Hello(PeerChannel.DATA, 7, 1, "", 0).write(hello);
        Channel link = Sockets.dial(strangers.next(),
                nodeKey(authority, cluster.genesis().cluster(), 3).dialling(one.trust.peers()), one.address, 5000,
                secured -> secured.channel()).join();
        link.writeAndFlush(Unpooled.buffer().writeInt(hello.size()).writeBytes(hello.toBytes()));
        until("it is admitted", () -> one.links.linked().containsKey(3));
        one.onFrame = () -> {
            CompletableFuture<Boolean> cut = new CompletableFuture<>();
            retire(one, new KnownTrust.Facts(List.of(authority.ca()), 0, Map.of(3, KeyRank.NONE_VALID)));
            one.links.afterRekeying(() -> cut.complete(true));
            cut.join();
        };

        link.writeAndFlush(Unpooled.buffer().writeInt(1).writeByte(0).writeInt(2000).writeZero(1000));
        until("it is closed", () -> one.losses.get() > 0);
        one.close();
        assertEquals(Map.of("retired_key", 1L), one.refusals.byCode());
    }

    @Test
    void expiredCertificatesStillLink() throws Exception {
        LinkedNode one = start(1);
        LinkedNode two = start(2);
        two.keys.adopt(authority.issue(cluster.genesis().cluster(), 2, 2, two.keys.next(), List.of(),
                Instant.now().minus(Duration.ofDays(1))));
        link(one, two);
        assertEquals(Map.of(2, 2L), one.links.linked());
    }

    @Test
    void aTwinIsRefusedWithAnAlarm() throws IOException {
        LinkedNode one = start(1);
        LinkedNode two = start(2);
        link(two, one);
        keep(new LinkedNode(cluster.bundles().get(1), LoopbackPorts.next(), List.of(), PATIENT_MILLIS)).want(one);
        until("the alarm", () -> one.alarms
                .contains("two live processes claim to be node 2, at 127.0.0.1 and 127.0.0.1; stop one of them"));
        until("the count", () -> one.refusals.count(Refusal.TWIN) > 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aHalfOpenLaneIsReplaced(int lane) throws IOException {
        LinkedNode one = keep(new LinkedNode(cluster.bundles().get(0), LoopbackPorts.next(), List.of(), 500));
        LinkedNode two = keep(new LinkedNode(cluster.bundles().get(1), LoopbackPorts.next(), List.of(), 500));
        SwallowingProxy proxy = keep(new SwallowingProxy(two.address, 0));
        one.links.connect(Map.of(2, proxy.address));
        awaitHeartbeats(2, one, two);
        proxy.swallow(lane);
        two.send(one, "perhaps lost");
        until("a new data lane", () -> one.linkings.get() > 1 && two.linkings.get() > 1);
        until("frames flow again", () -> {
            two.send(one, "after");
            return one.frames.contains("2:after");
        });
    }

    @Test
    void aLinkIsMadeWhenItsFirstHeartbeatTakesLongerThanTheSilenceAllowed() throws IOException {
        LinkedNode one = start(1);
        LinkedNode two = keep(new LinkedNode(cluster.bundles().get(1), LoopbackPorts.next(), List.of(), 100));
        one.links.connect(Map.of(2, keep(new SwallowingProxy(two.address, 300)).address));
        awaitHeartbeats(2, two);
    }

    @Test
    void aBackloggedPeerFillsTheLinkButStillHearsHeartbeats() throws IOException {
        LinkedNode one = start(1);
        LinkedNode two = start(2);
        link(one, two);
        two.backlogged = true;
        byte[] padding = new byte[1 << 20];
        for (int i = 0; i < 200; i++) {
            one.links.send(2, (out, _) -> out.string("bulk").raw(padding));
            awaitHeartbeats(i % 10 == 0 ? 1 : 0, two);
        }
        assertFalse(one.links.hasRoom(2));
        two.backlogged = false;
        two.links.resume();
        until("room, and word that frames were dropped", () -> one.links.hasRoom(2) && one.linkings.get() > 1);
        one.send(two, "end");
        until("the last frame", () -> two.frames.contains("1:end"));
        assertTrue(two.receivedBytes.get() < 100L << 20, "the queue kept " + two.receivedBytes + " bytes");
        assertEquals(0, one.losses.get() + two.losses.get());
    }

    @Test
    void eachWrongCertificateIsRefusedForItsOwnReason() throws IOException {
        LinkedNode one = start(1);
        Hash id = cluster.genesis().cluster();
        dial(one, cluster.admin().certificate(), Refusal.WRONG_ROLE, new byte[0]);
        dial(one, nodeKey(authority, Hash.ZERO, 2), Refusal.WRONG_CLUSTER, new byte[0]);
        dial(one, nodeKey(Authority.create(), id, 2), Refusal.UNTRUSTED, new byte[0]);
        // A node's own certificate may not sign another.
        TlsKey member = nodeKey(authority, id, 3);
        dial(one, nodeKey(new Authority(0, authority.signingKey(), member.key(), member.chain().getFirst(),
                member.chain()), id, 2), Refusal.UNTRUSTED, new byte[0]);
        dial(one, member, Refusal.OVERSIZED, new byte[]{0x7f, 0, 0, 0, 0});
        dial(one, member, Refusal.MALFORMED, new byte[]{0, 0, 0, 1, 9});
        assertEquals(Map.of(), one.links.linked());
        assertEquals(List.of(), one.frames);
    }

    @Test
    void theWrongNodeAtAnAddressIsNamed() throws IOException {
        LinkedNode one = start(1);
        one.links.connect(Map.of(2, start(3).address));
        until("the alarm", () -> one.alarms.stream().anyMatch(alarm -> alarm.contains("node 3 answers there")));
        assertEquals(Map.of(), one.links.linked());
    }

    @Test
    void garbageAndIdleConnectionsDoNotLockOutAPeer() throws IOException {
        LinkedNode one = start(1);
        for (int i = 0; i < 700; i++) {
            Socket socket = keep(new Socket());
            socket.connect(Addresses.resolve(one.address));
            if (i < 100) {
                socket.getOutputStream()
                        .write(i < 50 ? new byte[]{'G', 'E', 'T'} : new byte[]{22, 3, 3, 0, 4, 9, 0, 0, 0});
            } else if (i == 500) {
                // From here on the oldest are evicted, and garbage that had yet to be read would count as idle.
                until("the garbage is read", () -> one.refusals.count(Refusal.NOT_TLS)
                        + one.refusals.count(Refusal.BAD_HANDSHAKE) == 100);
            }
        }
        link(start(2), one);
        until("each kind is counted", () -> one.refusals.count(Refusal.NOT_TLS) == 50
                && one.refusals.count(Refusal.BAD_HANDSHAKE) == 50
                && one.refusals.count(Refusal.TOO_MANY_CONNECTIONS) > 0);
    }

    @ParameterizedTest
    @ValueSource(bytes = {22, 'G'})
    void aHostThatFloodsWithHandshakesOrNoiseIsRefusedBeforeItSpeaksAndKeepsItsLinks(byte first) throws IOException {
        LinkedNode one = start(1);
        LinkedNode two = start(2);
        link(two, one);
        // The rate refills meanwhile, so a silent connection may need several tries to find it spent.
        boolean refusedWhileSilent = false;
        for (int i = 0; i < 1000 && !refusedWhileSilent; i++) {
            for (int failure = 0; failure < 5; failure++) {
                sendGarbage(one, first);
            }
            try (Socket silent = new Socket()) {
                long before = one.refusals.count(Refusal.HANDSHAKE_RATE);
                silent.connect(Addresses.resolve(one.address));
                awaitHeartbeats(1, one);
                refusedWhileSilent = one.refusals.count(Refusal.HANDSHAKE_RATE) > before;
            }
        }
        assertTrue(refusedWhileSilent);
        assertEquals(0, one.losses.get() + two.losses.get());
    }

    /** Returns once the node has hung up. */
    private static void sendGarbage(LinkedNode target, byte first) throws IOException {
        try (Socket socket = new Socket()) {
            socket.connect(Addresses.resolve(target.address));
            socket.getOutputStream().write(new byte[]{first, 3, 3, 0, 4, 9, 0, 0, 0});
            socket.getInputStream().readAllBytes();
        } catch (SocketException reset) {
            // That is a hang-up too.
        }
    }

    private void dial(LinkedNode target, TlsKey key, Refusal expected, byte[] bytes) {
        long before = target.refusals.count(expected);
        Trust trust = new Trust(cluster.admin().cluster(), Set.of(Identity.Role.NODE), cluster.admin()::roots);
        Sockets.dial(strangers.next(), key.dialling(trust), target.address, 5000, secured -> {
            secured.channel().pipeline().addLast(new ChannelInboundHandlerAdapter() {
                @Override
                public void exceptionCaught(ChannelHandlerContext context, Throwable refused) {
                    context.close();
                }
            });
            return secured.channel().writeAndFlush(Unpooled.wrappedBuffer(bytes));
        });
        until("refused as " + expected, () -> target.refusals.count(expected) == before + 1);
    }

    private static TlsKey nodeKey(Authority issuer, Hash cluster, int node) {
        SecretKeys secrets = SecretKeys.generate();
        return new TlsKey(secrets.tls().getPrivate(),
                Der.chain(issuer.issue(cluster, node, 1, secrets.publicKeys(), List.of()).certificates()));
    }

    private IssuedKey issue(Authority issuer, LinkedNode node, int epoch) throws IOException {
        return issuer.issue(cluster.genesis().cluster(), node.id, epoch, node.keys.next(), List.of());
    }

    private static void retire(LinkedNode node, KnownTrust.Facts facts) {
        assertTrue(node.trust.learn(facts));
        node.links.keysChanged();
    }

    private LinkedNode start(int id) throws IOException {
        return keep(new LinkedNode(cluster.bundles().get(id - 1), cluster.genesis().nodes().get(id - 1).peer(),
                List.of(), PATIENT_MILLIS));
    }

    private <T extends AutoCloseable> T keep(T resource) {
        opened.add(resource);
        return resource;
    }

    private static void link(LinkedNode dialler, LinkedNode other) {
        dialler.want(other);
        awaitHeartbeats(2, dialler, other);
    }

    private static void awaitHeartbeats(int count, LinkedNode... nodes) {
        for (LinkedNode node : nodes) {
            int target = node.heartbeatsHeard.get() + count;
            until("node " + node.id + " hears pulses", () -> node.heartbeatsHeard.get() >= target);
        }
    }
}
