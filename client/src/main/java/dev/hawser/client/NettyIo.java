package dev.hawser.client;

import dev.hawser.api.Request;
import dev.hawser.transport.Identity;
import dev.hawser.transport.NodeConnection;
import dev.hawser.transport.Sockets;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A real thread, with real clocks and sockets. */
final class NettyIo implements Io {
    private record Open(NodeConnection socket) implements Connection {
        @Override
        public Identity node() {
            return socket.node();
        }

        @Override
        public boolean isOpen() {
            return socket.isOpen();
        }

        @Override
        public void send(long id, Request request, String shown) {
            socket.send(id, request, shown);
        }

        @Override
        public void ping() {
            socket.ping();
        }

        @Override
        public long heardNanos() {
            return socket.heardNanos();
        }

        @Override
        public long unsentBytes() {
            return socket.unsentBytes();
        }

        @Override
        public void close() {
            socket.close();
        }
    }

    private final EventLoopGroup group = Sockets.loops("hawser-client", 1);
    private final EventLoop loop = group.next();
    private final Supplier<SslContext> tls;

    NettyIo(Supplier<SslContext> tls) {
        this.tls = tls;
    }

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator random() {
        return ThreadLocalRandom.current();
    }

    @Override
    public boolean isOwnThread() {
        return loop.inEventLoop();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void schedule(Runnable task, int millis) {
        loop.schedule(task, millis, TimeUnit.MILLISECONDS);
    }

    @Override
    public CompletableFuture<Connection> dial(String address, int node, IntToLongFunction keyFloor,
            NodeConnection.Listener listener) {
        CompletableFuture<NodeConnection> opening;
        try {
            opening = NodeConnection.open(loop, tls.get(), address, node, keyFloor, NodeChannel.GIVE_UP_MILLIS,
                    listener);
        } catch (IllegalArgumentException badAddress) {
            return CompletableFuture.failedFuture(badAddress);
        }
        CompletableFuture<Connection> result = new CompletableFuture<>();
        opening.whenComplete((socket, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            } else if (!result.complete(new Open(socket))) {
                socket.close();
            }
        });
        result.whenComplete((opened, failure) -> opening.cancel(false));
        return result;
    }

    @Override
    public CompletableFuture<Void> shutDown() {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).addListener(done -> ended.complete(null));
        return ended;
    }
}
