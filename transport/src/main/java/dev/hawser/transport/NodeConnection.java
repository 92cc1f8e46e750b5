package dev.hawser.transport;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection to one node's client port. A frame holds any number of {@link Envelopes}, of requests one way and
 * of replies the other; an empty frame is a ping, its answer, or the node's word that a frame is still arriving.
 * Thread-safe.
 */
public final class NodeConnection extends Framed<NodeConnection.Outgoing> {
    /** Above a full batch and the largest append: 1 MiB of data and 1,000 ids and types. */
    public static final int MAX_REQUEST_FRAME_BYTES = 4 << 20;
    public static final int MAX_REPLY_FRAME_BYTES = 64 << 20;
    /** How long a node that has asked for a new connection keeps the old one, once it has been pinged on it. */
    public static final int RENEWAL_SECONDS = 15;
    private static final long UPLOAD_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Called on the connection's event loop, so it must not block. */
    public interface Listener {
        void replied(long id, Reply reply);

        /** The node has a new key, which a new connection shows. It closes this one in a second, unless it is pinged. */
        default void askedToRenew() {}

        /** Called once if the connection had opened. Unanswered requests may or may not have reached the node. */
        void closed(@Nullable Throwable cause);
    }

    record Outgoing(long id, Request request, String shown) {}

    private final Identity node;
    private final Listener listener;
    private final AppendPace pace = new AppendPace(System.nanoTime());
    private int encodedBytes;
    private volatile boolean inFrame;
    private volatile boolean pinged;
    private volatile long uploadingUntil = System.nanoTime();

    private NodeConnection(Sockets.Secured secured, Listener listener) {
        super(secured.channel());
        this.node = secured.remote();
        this.listener = listener;
    }

    /**
     * Connects. The future fails with a {@link PeerRefusedException} if the node is not the one wanted, and cancelling
     * it gives up the attempt.
     *
     * @param tls from {@link TlsKey#dialling}
     * @param node the id that must answer, or 0 for any
     * @param keyFloor gives the lowest key rank to accept from a node
     */
    public static CompletableFuture<NodeConnection> open(EventLoop loop, SslContext tls, String address, int node,
            IntToLongFunction keyFloor, int connectMillis, Listener listener) {
        CompletableFuture<NodeConnection> result = new CompletableFuture<>();
        CompletableFuture<Channel> dialling = Sockets.dial(loop, tls, address, connectMillis,
                found -> screen(found, address, node, keyFloor), secured -> adopt(secured, listener, result));
        dialling.whenComplete((channel, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            }
        });
        result.whenComplete((connection, failure) -> {
            if (failure != null) {
                dialling.cancel(false);
            }
        });
        return result;
    }

    /** As {@link #open}, but through a {@link Request.OpenTunnel} at the member that answers at {@code address}. */
    public static CompletableFuture<NodeConnection> openThrough(EventLoop loop, SslContext tls, String address,
            int member, int node,
            Function<Identity, String> pass, IntToLongFunction keyFloor, int connectMillis, Listener listener) {
        CompletableFuture<NodeConnection> result = new CompletableFuture<>();
        CompletableFuture<Reply> answer = new CompletableFuture<>();
        CompletableFuture<NodeConnection> carrier = open(loop, tls, address, member, keyFloor, connectMillis,
                new Listener() {
                    @Override
                    public void replied(long id, Reply reply) {
                        answer.complete(reply);
                    }

                    @Override
                    public void closed(@Nullable Throwable cause) {
                        result.completeExceptionally(cause == null ? new ClosedChannelException() : cause);
                    }
                });
        carrier.whenComplete((outer, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
                return;
            }
            result.exceptionally(given -> {
                outer.close();
                return outer;
            });
            outer.send(1, new Request.OpenTunnel(pass.apply(outer.node()), node));
            answer.thenAcceptAsync(reply -> {
                if (reply instanceof Reply.Failure refusal) {
                    result.completeExceptionally(new IOException(refusal.message()));
                } else if (outer.isOpen()) {
                    outer.detach();
                    Sockets.shakeHands(outer.channel, tls, secured -> {
                        try {
                            screen(secured.remote(), "the tunnel's end", node, keyFloor);
                            adopt(secured, listener, result);
                        } catch (PeerRefusedException refused) {
                            result.completeExceptionally(refused);
                        }
                    }, result::completeExceptionally);
                }
            }, loop);
        });
        result.whenComplete((connection, failure) -> carrier.cancel(false));
        return result;
    }

    private static void screen(Identity found, String address, int node, IntToLongFunction keyFloor)
            throws PeerRefusedException {
        if (node != 0 && found.node() != node) {
            throw new PeerRefusedException(Refusal.WRONG_NODE,
                    "node " + found.node() + " answers at " + address + ", not node " + node);
        }
        if (found.rank() < keyFloor.applyAsLong(found.node())) {
            throw new PeerRefusedException(Refusal.RETIRED_KEY,
                    "node " + found.node() + " at " + address + " shows a retired key");
        }
    }

    private static Channel adopt(Sockets.Secured secured, Listener listener, CompletableFuture<NodeConnection> result) {
        if (!Protocol.CLIENT.isAgreedOn(secured.channel())) {
            result.completeExceptionally(new PeerRefusedException(Refusal.WRONG_VERSION, explainMismatch(secured)));
            return secured.channel().close().channel();
        }
        NodeConnection connection = new NodeConnection(secured, listener);
        if (result.complete(connection)) {
            connection.attach(MAX_REPLY_FRAME_BYTES);
            return secured.channel();
        }
        return secured.channel().close().channel();
    }

    private static String explainMismatch(Sockets.Secured secured) {
        // Only the HTTPS port asks for no certificate.
        return secured.local() == null || Protocol.PEER.isAgreedOn(secured.channel())
                ? "that is not a Hawser client port; a profile's seeds are the nodes' client addresses, not their HTTPS or peer ones"
                : "it " + Protocol.CLIENT.mismatch() + "; upgrade whichever is older, the node or this client";
    }

    public Identity node() {
        return node;
    }

    /** Sends a request, or drops it if the connection has closed. The caller bounds what it has in flight. */
    public void send(long id, Request request) {
        send(id, request, request.key());
    }

    /** The same, with {@code shown} in place of the request's key. */
    public void send(long id, Request request, String shown) {
        long wait = request instanceof Request.Write ? pace.waitNanos(System.nanoTime()) : 0;
        if (wait > 0) {
            enqueueWithin(new Outgoing(id, request, shown), wait);
        } else {
            enqueue(new Outgoing(id, request, shown));
        }
    }

    /** Asks the node for a sign of life, which moves {@link #heardNanos()}. */
    public void ping() {
        pinged = true;
        sendEmptyFrame();
    }

    /** Whether the node has just said that a frame is reaching it slowly. */
    public boolean isUploading() {
        return uploadingUntil - System.nanoTime() > 0;
    }

    /** Whether part of a frame has arrived, and the rest is awaited. */
    public boolean isInFrame() {
        return inFrame;
    }

    @Override
    protected void buffering(int bytes) {
        inFrame = bytes > 0;
    }

    @Override
    protected void encode(Outgoing item, WireWriter out) {
        int start = out.size();
        Envelopes.writeRequest(item.id(), item.request(), item.shown(), out);
        encodedBytes += out.size() - start;
        if (item.request() instanceof Request.Write) {
            pace.sent(item.id(), System.nanoTime());
        }
    }

    @Override
    protected void written(ChannelFuture write) {
        pace.wrote(encodedBytes, System.nanoTime());
        encodedBytes = 0;
        delayAcks();
    }

    @Override
    protected boolean sharesFrames() {
        return true;
    }

    @Override
    protected void received(ByteBuffer frame) {
        long now = System.nanoTime();
        if (!frame.hasRemaining()) {
            uploadingUntil = pinged ? uploadingUntil : now + UPLOAD_GAP_NANOS;
            pinged = false;
        }
        for (WireReader in = new WireReader(frame); in.hasMore();) {
            long id = in.number();
            Reply reply = Envelopes.readReply(in);
            if (id == Envelopes.RENEW_ID) {
                listener.askedToRenew();
            } else {
                pace.replied(id, now);
                listener.replied(id, reply);
            }
        }
    }

    @Override
    protected void closed(@Nullable Throwable cause) {
        listener.closed(cause);
    }
}
