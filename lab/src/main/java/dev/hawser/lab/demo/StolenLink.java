package dev.hawser.lab.demo;

import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.keys.KeyRing;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.node.peers.Hello;
import dev.hawser.node.peers.PeerChannel;
import dev.hawser.peer.message.Frame;
import dev.hawser.transport.Framed;
import dev.hawser.transport.Sockets;
import dev.hawser.wire.WireWriter;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A data channel to a node of a local cluster, opened with the keys of one that is stopped. */
public final class StolenLink extends Framed<Consumer<WireWriter>> {
    private static final int DIAL_MILLIS = 5000;

    private final CompletableFuture<StolenLink> greeted = new CompletableFuture<>();

    private StolenLink(Sockets.Secured secured) {
        super(secured.channel());
        attach(Frame.MAX_BYTES);
        enqueue(new Hello(PeerChannel.DATA, 1, System.currentTimeMillis(), "", 0)::write);
    }

    public static NodeKeys keysOf(Path nodeConfig) throws IOException {
        NodeConfig config = NodeConfig.load(nodeConfig);
        Path folder = config.bundle().keys();
        return new KeyRing(folder, config.cluster(), config.node(), new KnownTrust(folder, config.cluster())).current();
    }

    /** Returns once the node has answered the greeting, or hung up. */
    public static StolenLink open(EventLoop loop, NodeKeys keys, String address) {
        return Sockets.dial(loop, keys.dialPeer(), address, DIAL_MILLIS, StolenLink::new).join().greeted.join();
    }

    public void send(Consumer<WireWriter> frame) {
        enqueue(frame);
    }

    @Override
    protected void received(ByteBuffer frame) {
        greeted.complete(this);
    }

    @Override
    protected void encode(Consumer<WireWriter> frame, WireWriter out) {
        frame.accept(out);
    }

    @Override
    protected boolean sharesFrames() {
        return false;
    }

    @Override
    protected void closed(@Nullable Throwable cause) {
        greeted.complete(this);
    }
}
