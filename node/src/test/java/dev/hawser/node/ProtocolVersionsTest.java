package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.node.peers.Hello;
import dev.hawser.node.peers.PeerChannel;
import dev.hawser.peer.gate.BadSignatureLimiter;
import dev.hawser.peer.gate.Gate;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.gate.Rejections;
import dev.hawser.peer.gate.Verified;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.transport.Acceptor;
import dev.hawser.transport.Envelopes;
import dev.hawser.transport.Identity;
import dev.hawser.transport.NodeConnection;
import dev.hawser.transport.Refusal;
import dev.hawser.transport.Sockets;
import dev.hawser.transport.Trust;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real node against programs of other releases. Like 0.1.0, the old ones offer no protocol in their handshakes. */
class ProtocolVersionsTest implements NodeConnection.Listener {
    private static final EventLoopGroup LOOPS = Sockets.loops("other-release", 1);
    private static TestCluster cluster;
    private static Node node;
    private static NodeSpec spec;
    private static Trust nodes;
    private static NodeKeys second;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = TestCluster.start(folder, 3, 1);
        node = cluster.node(1);
        spec = cluster.founded().genesis().nodes().getFirst();
        nodes = new Trust(cluster.founded().admin().cluster(), Set.of(Identity.Role.NODE),
                cluster.founded().admin()::roots);
        second = cluster.node(2).keys();
        cluster.stopNode(2);
    }

    @AfterAll
    static void stop() {
        cluster.close();
        LOOPS.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void anOldClientIsRefusedInWordsThatItCanRead() throws Exception {
        long before = node.refusals().count(Refusal.WRONG_VERSION);
        WireReader in = new Raw(oldDialler(), spec.client()).ask(out -> out.number(41).u8(4).string(""));

        assertEquals(List.of(41L, 6, 0), List.of(in.number(), in.u8(), in.u8()));
        assertTrue(in.string().endsWith("upgrade the client"));
        assertEquals(List.of(0L, 0L, false), List.of(in.number(), in.number(), in.hasMore()));
        assertEquals(before + 1, node.refusals().count(Refusal.WRONG_VERSION));
    }

    @Test
    void anOldPeerIsRefusedInWordsThatItCanPrint() throws Exception {
        WireReader in = new Raw(oldDialler(), spec.peer()).ask(new Hello(PeerChannel.DATA, 7, 1, "", 0)::write);

        assertEquals(1, in.u8());
        in.skip(1 + Long.BYTES);
        in.number();
        assertTrue(in.string().matches("(?=upgrade)[a-z_]{1,32}"));
        assertTrue(
                node.alarms().recent().stream().anyMatch(alarm -> alarm.matches("node 2 is refused: .*0\\.1\\.0.*")));
    }

    @Test
    void theClientNamesAnOldNode() throws Exception {
        SslContext old = SslContextBuilder.forServer(second.tls().key(), second.tls().chain()).trustManager(nodes)
                .clientAuth(ClientAuth.REQUIRE).build();
        try (Acceptor port = new Acceptor(LOOPS, "clients", "127.0.0.1:0", () -> old, 1, _ -> {}, _ -> {})) {
            assertTrue(refusalAt("127.0.0.1:" + port.port()).contains("runs Hawser 0.1.0"));
        }
        assertTrue(refusalAt(spec.http()).contains("not a Hawser client port"));
        assertTrue(refusalAt(spec.peer()).contains("not a Hawser client port"));
    }

    @Test
    void anUnknownRequestIsRefusedAndTheConnectionGoesOn() throws Exception {
        Raw newer = new Raw(second.dialPeer(), spec.client());
        WireReader in = newer.ask(out -> out.number(1).i64(4L << 32 | 0xff000000L));
        assertEquals(1, in.number());
        assertEquals(ErrorCode.UNAVAILABLE, ((Reply.Failure) Envelopes.readReply(in)).code());

        in = newer.ask(out -> Envelopes.writeRequest(2, new Request.ProveRoutes(0), "", out));
        assertEquals(2, in.number());
        assertInstanceOf(Reply.RoutesProof.class, Envelopes.readReply(in));
    }

    @Test
    void anUnknownPeerMessageIsCountedAndTheRestOfItsFrameIsRead() {
        Hash id = node.config().cluster();
        WireWriter out = new WireWriter();
        new Frame(id, List.of(new Message.Pull(1), new Message.Pull(2), new Message.Pull(3))).write(out);
        byte[] frame = out.toBytes();
        frame[frame.length - 8] = (byte) 200;

        Directory directory = node.engine().directory();
        Rejections rejections = new Rejections();
        List<Verified> passed = new Gate(1, directory, new Proofs(directory), rejections,
                new BadSignatureLimiter(System::nanoTime))
                .admit(new Peer(2, second.rank()), ByteBuffer.wrap(frame));

        assertEquals(List.of(new Message.Pull(1), new Message.Pull(3)),
                passed.stream().map(Verified::message).toList());
        assertEquals(1, rejections.total(Rejection.UNKNOWN_MESSAGE));
    }

    private String refusalAt(String address) {
        return assertThrows(CompletionException.class,
                () -> NodeConnection.open(LOOPS.next(), second.dialPeer(), address, 0, _ -> 0, 30_000, this).join())
                .getCause().getMessage();
    }

    private static SslContext oldDialler() throws IOException {
        return SslContextBuilder.forClient().keyManager(second.tls().key(), second.tls().chain()).trustManager(nodes)
                .endpointIdentificationAlgorithm(null).build();
    }

    @Override
    public void replied(long id, Reply reply) {}

    @Override
    public void closed(Throwable cause) {}

    /** A connection that sends whatever frame it is given. */
    private static final class Raw {
        private final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
        private final Channel channel;

        Raw(SslContext tls, String address) {
            channel = Sockets.dial(LOOPS.next(), tls, address, 30_000, secured -> secured.channel().pipeline()
                    .addLast(new LengthFieldBasedFrameDecoder(1 << 20, 0, 4, 0, 4),
                            new SimpleChannelInboundHandler<ByteBuf>() {
                                @Override
                                protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                                    frames.add(ByteBufUtil.getBytes(frame));
                                }
                            })
                    .channel()).join();
        }

        WireReader ask(Consumer<WireWriter> frame) throws InterruptedException {
            WireWriter out = new WireWriter();
            int start = out.beginSized();
            frame.accept(out);
            channel.writeAndFlush(Unpooled.wrappedBuffer(out.endSized(start).toBytes()));
            return new WireReader(Objects.requireNonNull(frames.poll(60, TimeUnit.SECONDS), "no answer"));
        }
    }
}
