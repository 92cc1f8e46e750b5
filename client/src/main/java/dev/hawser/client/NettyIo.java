package dev.hawser.client;

import dev.hawser.transport.Identity;
import dev.hawser.transport.NodeConnection;
import dev.hawser.transport.Sockets;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A real thread, with real clocks and sockets. */
final class NettyIo implements Io {
    private final EventLoopGroup group;
    private final EventLoop loop;
    private final Supplier<SslContext> tls;
    private final Renewals renewals = new Renewals(this);

    NettyIo(Supplier<SslContext> tls) {
        NettyVersion.require(NettyIo.class.getClassLoader());
        group = Sockets.loops("hawser-client", 1);
        loop = group.next();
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
        try {
            return new RenewingConnection(tls, renewals,
                    (shown, each) -> NodeConnection.open(loop, shown, address, node, keyFloor,
                            NodeChannel.GIVE_UP_MILLIS, each),
                    listener).open();
        } catch (IllegalArgumentException badAddress) {
            return CompletableFuture.failedFuture(badAddress);
        }
    }

    @Override
    public CompletableFuture<Connection> dialThrough(String address, int member, int node,
            Function<Identity, String> pass, IntToLongFunction keyFloor,
            NodeConnection.Listener listener) {
        return new RenewingConnection(tls, renewals,
                (shown, each) -> NodeConnection.openThrough(loop, shown, address, member, node, pass, keyFloor,
                        NodeChannel.GIVE_UP_MILLIS, each),
                listener).open();
    }

    @Override
    public CompletableFuture<Void> shutDown() {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).addListener(done -> ended.complete(null));
        return ended;
    }
}
