package dev.hawser.node.peers;

import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.message.Frame;
import dev.hawser.transport.Framed;
import dev.hawser.transport.PeerRefusedException;
import dev.hawser.transport.Protocol;
import dev.hawser.transport.Refusal;
import dev.hawser.transport.Sockets;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One authenticated connection to a peer. {@link PeerLinks} decides, on the heartbeat thread, what it is used for. */
final class Link extends Framed<FrameContent> {
    /** Frames not yet encoded have no size to count, so they are bounded in number. */
    private static final int ROOM_FRAMES = 64;
    private static final int MAX_FRAMES = 4096;
    private static final int MAX_HELLO_BYTES = 256;

    final Peer peer;
    final List<X509Certificate> chain;
    final boolean dialled;
    final boolean versionAgreed;
    /** The rank of the key that this node showed. */
    final long ownRank;
    /** Frames count only once the peer's key has been found in force. */
    private volatile boolean admitted;
    /** A peer that was admitted may be halfway through any frame when it is shut out. */
    private volatile boolean everAdmitted;
    /** Set on the heartbeat thread when the link is installed. */
    long serial;

    private final PeerLinks links;
    private final LinkHost host;
    private final long roomBytes;
    private final AtomicInteger queued = new AtomicInteger();
    private final AtomicLong framesSent = new AtomicLong();
    private final AtomicLong framesReceived = new AtomicLong();
    private final AtomicBoolean roomAwaited = new AtomicBoolean();
    private final AtomicBoolean dropped = new AtomicBoolean();
    private volatile @Nullable PeerChannel peerChannel;

    Link(PeerLinks links, LinkHost host, Sockets.Secured secured, boolean dialled, long roomBytes) {
        super(secured.channel());
        this.links = links;
        this.host = host;
        this.peer = new Peer(secured.remote().node(), secured.remote().rank());
        this.chain = secured.chain();
        this.dialled = dialled;
        this.versionAgreed = Protocol.PEER.isAgreedOn(channel);
        this.ownRank = Objects.requireNonNull(secured.local()).rank();
        this.roomBytes = roomBytes;
    }

    Link start() {
        attach(Frame.MAX_BYTES);
        Future<?> helloDeadline = loop().schedule(() -> {
            if (peerChannel == null) {
                host.refused(Refusal.HANDSHAKE_TIMEOUT);
                close();
            }
        }, Sockets.HANDSHAKE_MILLIS, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> helloDeadline.cancel(false));
        return this;
    }

    void admit() {
        everAdmitted = true;
        admitted = true;
    }

    /** Ignores whatever has yet to be read. */
    void shutOut() {
        admitted = false;
    }

    /** Closes the link, and ignores whatever of it has yet to be read. */
    void cut() {
        shutOut();
        close();
    }

    void whenClosed(Runnable action) {
        channel.closeFuture().addListener(_ -> action.run());
    }

    /** Hands the socket to another thread, and then runs {@code moved} there. Nothing may be sent meanwhile. */
    void moveTo(EventLoop target, Runnable moved) {
        channel.deregister().addListener(_ -> target.register(channel).addListener(done -> {
            if (done.isSuccess()) {
                moved.run();
            }
        }));
    }

    /** Queues a frame, or drops it if the peer is so far behind that the hard limit is reached. */
    void send(FrameContent frame) {
        if (queued.get() >= MAX_FRAMES || unsentBytes() > 4 * roomBytes) {
            dropped.set(true);
            roomAwaited.set(true);
            return;
        }
        queued.incrementAndGet();
        enqueue(frame);
    }

    boolean hasRoom() {
        if (roomy()) {
            return true;
        }
        roomAwaited.set(true);
        return roomy();
    }

    private boolean roomy() {
        return queued.get() < ROOM_FRAMES && unsentBytes() < roomBytes;
    }

    long framesSent() {
        return framesSent.get();
    }

    long framesReceived() {
        return framesReceived.get();
    }

    boolean paused() {
        return !channel.config().isAutoRead();
    }

    void resume() {
        loop().execute(() -> channel.config().setAutoRead(true));
    }

    @Override
    protected void sent() {
        if (roomAwaited.get() && roomy() && roomAwaited.getAndSet(false)) {
            if (dropped.getAndSet(false)) {
                host.linked(peer.node());
            }
            host.wake();
        }
    }

    @Override
    protected void encode(FrameContent frame, WireWriter out) {
        frame.write(out, this::splice);
        queued.decrementAndGet();
        framesSent.incrementAndGet();
    }

    @Override
    protected void buffering(int bytes) {
        if (!everAdmitted && bytes > MAX_HELLO_BYTES && isOpen()) {
            fail(new PeerRefusedException(Refusal.OVERSIZED, "a frame before the link is admitted"));
        }
    }

    @Override
    protected boolean sharesFrames() {
        return false;
    }

    @Override
    protected void received(ByteBuffer frame) {
        framesReceived.incrementAndGet();
        if (peerChannel == null) {
            Hello hello = Hello.read(new WireReader(frame));
            peerChannel = hello.peerChannel();
            links.handshake.greeted(this, hello);
        } else if (admitted && peerChannel == PeerChannel.HEARTBEAT) {
            links.heartbeatSent(this, frame);
        } else if (admitted) {
            host.receive(peer, frame);
            if (host.backlogged() && !paused()) {
                channel.config().setAutoRead(false);
                links.paused(this);
            }
        }
    }

    @Override
    protected void closed(@Nullable Throwable cause) {
        Refusal refusal = cause == null ? null : Refusal.of(cause);
        if (refusal != null) {
            host.refused(refusal);
        } else if (cause != null && !(cause instanceof IOException)) {
            host.alarm("the link to node " + peer.node() + " failed: " + cause);
        }
    }

    String remoteHost() {
        return channel.remoteAddress() instanceof InetSocketAddress address
                ? address.getHostString()
                : "a closed connection";
    }
}
