package dev.hawser.client;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.transport.Identity;
import dev.hawser.transport.NodeConnection;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection that outlives its sockets. When one's {@link dev.hawser.transport.KeyWear keys are worn}, its path has
 * {@link dev.hawser.transport.LossWatch become long and lossy}, or either end has a new key, it carries on until the next is
 * open, and is closed once its requests are answered. Only the connection's own thread uses it.
 */
final class RenewingConnection implements Io.Connection {
    private static final int REDIAL_SECONDS = 1;
    /** Longer than any request waits. Pings go by the newest socket, so nothing else would notice an old one's death. */
    private static final int DRAIN_SECONDS = 120;
    /** A node's rotation waits for its old connections. What they owe can be asked again, except for orders. */
    private static final int OLD_KEY_SECONDS = 1;

    private final Supplier<SslContext> tls;
    private final Renewals renewals;
    private final BiFunction<SslContext, NodeConnection.Listener, CompletableFuture<NodeConnection>> dialler;
    private final NodeConnection.Listener listener;
    private final List<Socket> draining = new ArrayList<>();
    private Socket current;
    private boolean renewing;
    private boolean ended;

    private final class Socket implements NodeConnection.Listener {
        final SslContext shown = tls.get();
        @SuppressWarnings("NullAway.Init") // Set when it opens, which is before anything is read.
        NodeConnection open;
        int unanswered;
        boolean gaveOrders;

        @Override
        public void replied(long id, Reply reply) {
            unanswered--;
            if (!ended) {
                listener.replied(id, reply);
            }
            closeIfDrained();
        }

        @Override
        public void askedToRenew() {
            if (equals(current) && !renewing) {
                renewing = true;
                // The ping has the node wait for this connection's turn.
                open.ping();
                renewals.add(RenewingConnection.this::renew);
            }
        }

        /** A node hangs up on a server that passes requests on as soon as the key that it showed is retired. */
        boolean needsReplacing() {
            return open.needsReplacing() || !shown.equals(tls.get());
        }

        void closeIfDrained() {
            if (unanswered <= 0 && draining.remove(this)) {
                open.close();
            }
        }

        @Override
        public void closed(@Nullable Throwable cause) {
            if (!ended && (equals(current) || draining.contains(this))) {
                ended = true;
                close();
                listener.closed(cause);
            }
        }
    }

    RenewingConnection(Supplier<SslContext> tls, Renewals renewals,
            BiFunction<SslContext, NodeConnection.Listener, CompletableFuture<NodeConnection>> dialler,
            NodeConnection.Listener listener) {
        this.tls = tls;
        this.renewals = renewals;
        this.dialler = dialler;
        this.listener = listener;
        current = new Socket();
    }

    /** As {@link Io#dial}. */
    CompletableFuture<Io.Connection> open() {
        CompletableFuture<NodeConnection> opening = dialler.apply(current.shown, current);
        CompletableFuture<Io.Connection> result = new CompletableFuture<>();
        opening.whenComplete((socket, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
                return;
            }
            current.open = socket;
            if (!result.complete(this)) {
                socket.close();
            }
        });
        result.whenComplete((opened, failure) -> opening.cancel(false));
        return result;
    }

    @Override
    public void send(long id, Request request, String shown) {
        current.unanswered++;
        current.gaveOrders |= request instanceof Request.Call call && !call.isQuery();
        current.open.send(id, request, shown);
        if (!renewing && current.needsReplacing()) {
            renew();
        }
    }

    private void renew() {
        if (ended) {
            return;
        }
        renewing = true;
        Socket next = new Socket();
        dialler.apply(next.shown, next).whenCompleteAsync((socket, failure) -> {
            if (failure == null && isOpen() && socket.isOpen() && improves(socket.node())) {
                next.open = socket;
                replaceWith(next);
                return;
            }
            if (failure == null) {
                socket.close();
            }
            current.open.loop().schedule(() -> renewing = false, REDIAL_SECONDS, TimeUnit.SECONDS);
        }, current.open.loop());
    }

    /** A node that asks for a renewal and shows the same key has the client wait, as if the dial had failed. */
    private boolean improves(Identity shown) {
        return shown.node() == node().node()
                && (shown.rank() > node().rank() || (shown.equals(node()) && current.needsReplacing()));
    }

    private void replaceWith(Socket next) {
        Socket worn = current;
        current = next;
        renewing = false;
        draining.add(worn);
        boolean holdsUpRotation = node().rank() > worn.open.node().rank() && !worn.gaveOrders;
        worn.open.loop().schedule(worn.open::close, holdsUpRotation ? OLD_KEY_SECONDS : DRAIN_SECONDS,
                TimeUnit.SECONDS);
        worn.closeIfDrained();
    }

    @Override
    public Identity node() {
        return current.open.node();
    }

    @Override
    public Identity oldest() {
        return draining.isEmpty() ? node() : draining.get(0).open.node();
    }

    @Override
    public boolean isOpen() {
        return current.open.isOpen();
    }

    @Override
    public void ping() {
        current.open.ping();
    }

    @Override
    public long heardNanos() {
        return current.open.heardNanos();
    }

    @Override
    public boolean isInFrame() {
        return current.open.isInFrame();
    }

    @Override
    public boolean isUploading() {
        return current.open.isUploading();
    }

    @Override
    public long unsentBytes() {
        return current.open.unsentBytes();
    }

    @Override
    public void close() {
        current.open.close();
        draining.forEach(socket -> socket.open.close());
    }
}
