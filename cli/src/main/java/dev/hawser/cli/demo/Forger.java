package dev.hawser.cli.demo;

import dev.hawser.api.Event;
import dev.hawser.cli.cluster.LocalNode;
import dev.hawser.node.NodeConfig;
import dev.hawser.node.keys.KeyRing;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.node.links.Hello;
import dev.hawser.node.links.Lane;
import dev.hawser.proof.Receipt;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.log.Batch;
import dev.hawser.protocol.log.Draft;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Id128;
import dev.hawser.protocol.log.Position;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.message.Frame;
import dev.hawser.protocol.message.Message;
import dev.hawser.transport.Framed;
import dev.hawser.transport.Sockets;
import dev.hawser.wire.WireWriter;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Plays a thief who has a stopped node's TLS key, but not its signing key, and sends a follower a made-up event. */
final class Forger implements AutoCloseable {
    private final EventLoopGroup loop = Sockets.loops("hawser-forger", 1);

    private static final class Connection extends Framed<Consumer<WireWriter>> {
        private final Frame forged;
        private boolean greeted;

        Connection(Sockets.Secured secured, Frame forged) {
            super(secured.channel());
            this.forged = forged;
        }

        Connection greet() {
            attach(Frame.MAX_BYTES);
            enqueue(new Hello(Lane.DATA, 1, 1 << 20, "")::write);
            return this;
        }

        @Override
        protected void received(ByteBuffer frame) {
            if (!greeted) {
                greeted = true;
                enqueue(forged::write);
            }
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
            // The demo looks at the follower's counter, not at this connection.
        }
    }

    /** The frame is right in all but its signature: it holds the very next entry after the receipt's. */
    void send(LocalNode stolen, LocalNode follower, Receipt last, Event event)
            throws IOException, InterruptedException, ExecutionException {
        NodeConfig config = NodeConfig.load(stolen.config());
        Hash cluster = config.cluster();
        NodeKeys keys = new KeyRing(config.bundle().keys(), cluster, stolen.id(),
                new KnownTrust(config.bundle().keys(), cluster)).current();
        SecureRandom random = new SecureRandom();
        Draft draft = new Draft(last.proof().grounds().attestation().id(), last.tenant(), last.stream(),
                Id128.random(random), List.of(event));
        int shard = last.claim().shard();
        Position end = last.claim().position();
        Entry entry = new Entry(cluster, shard, end.term(), end.index() + 1, end.hash(),
                new Batch(last.version() + 1, last.timeMillis(), draft));
        Seal seal = new Signer(cluster, keys.signer().enrolment(), SigningKey.generate(random)).seal(entry.hash());
        Frame frame = new Frame(cluster,
                List.of(new Message.Append(shard, end.term(), List.of(new Run(List.of(entry), seal)))));
        Sockets.dial(loop.next(), keys.dialPeer(), follower.peer(), 5000,
                secured -> new Connection(secured, frame).greet()).get();
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
