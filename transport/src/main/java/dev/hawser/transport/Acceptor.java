package dev.hawser.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A port that passes on only authenticated connections, and bounds what the others can cost. */
public final class Acceptor implements AutoCloseable {
    private static final byte TLS_HANDSHAKE_RECORD = 0x16;

    private final HandshakeBudget budget = new HandshakeBudget();
    private final Set<Channel> open = ConcurrentHashMap.newKeySet();
    private final Supplier<SslContext> tls;
    private final int maxConnections;
    private final Consumer<Sockets.Secured> opened;
    private final Consumer<Refusal> refused;
    private final Channel listening;
    private volatile boolean closed;

    /**
     * Binds the port.
     *
     * @param what who connects here, for the error if the port is busy
     * @param tls asked at each handshake, so the key can change
     * @param opened sets up an authenticated connection, on its event loop
     */
    public Acceptor(EventLoopGroup loops, String what, String address, Supplier<SslContext> tls, int maxConnections,
            Consumer<Sockets.Secured> opened, Consumer<Refusal> refused) throws IOException {
        this.tls = tls;
        this.maxConnections = maxConnections;
        this.opened = opened;
        this.refused = refused;
        listening = Sockets.listen(loops, what, address, this::welcomes, new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                open.add(channel);
                channel.closeFuture().addListener(done -> open.remove(channel));
                channel.pipeline().addLast(new Stranger(channel));
                if (closed) {
                    channel.close();
                }
            }
        });
    }

    private boolean welcomes(Channel channel) {
        boolean spent = budget.isSpent(sourceOf(channel), System.nanoTime());
        if (spent) {
            refused.accept(Refusal.HANDSHAKE_RATE);
        }
        return !spent;
    }

    static InetAddress sourceOf(Channel channel) {
        return ((InetSocketAddress) channel.remoteAddress()).getAddress();
    }

    public int port() {
        return ((InetSocketAddress) listening.localAddress()).getPort();
    }

    /** Closes the port and every connection that came through it. */
    @Override
    public void close() {
        closed = true;
        listening.close().awaitUninterruptibly();
        open.stream().map(Channel::close).toList().forEach(ChannelFuture::awaitUninterruptibly);
    }

    /**
     * A connection until it is authenticated. It gets a TLS engine only once it has sent the start of a TLS handshake.
     */
    private final class Stranger extends ChannelInboundHandlerAdapter implements HandshakeBudget.Waiter {
        private final Channel channel;
        private final InetAddress source;
        private final AtomicBoolean settled = new AtomicBoolean();
        private final Future<?> deadline;
        private final LoopShare.Valve valve;

        Stranger(Channel channel) {
            this.channel = channel;
            source = sourceOf(channel);
            valve = LoopShare.join(channel, source);
            deadline = channel.eventLoop().schedule(() -> refuse(Refusal.HANDSHAKE_TIMEOUT), Sockets.HANDSHAKE_MILLIS,
                    TimeUnit.MILLISECONDS);
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            budget.arrived(this);
            channel.closeFuture().addListener(done -> {
                deadline.cancel(false);
                budget.left(this);
            });
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf first = (ByteBuf) message;
            boolean speaksTls = first.getByte(first.readerIndex()) == TLS_HANDSHAKE_RECORD;
            // Noise is charged like a failed handshake, so that a flood of either is soon refused as it connects.
            if (!budget.begin(this, System.nanoTime()) || !speaksTls) {
                first.release();
                refuse(speaksTls ? Refusal.HANDSHAKE_RATE : Refusal.NOT_TLS);
                return;
            }
            Sockets.shakeHands(channel, tls.get(), this::admit,
                    failure -> refuse(Objects.requireNonNullElse(Refusal.of(failure), Refusal.BAD_HANDSHAKE)));
            context.fireChannelRead(first);
            context.pipeline().remove(this);
        }

        private void admit(Sockets.Secured secured) {
            deadline.cancel(false);
            if (open.size() - budget.succeeded(this) > maxConnections) {
                refuse(Refusal.TOO_MANY_CONNECTIONS);
            } else if (settled.compareAndSet(false, true)) {
                channel.pipeline().remove(valve);
                opened.accept(secured);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable resetBeforeSpeaking) {
            context.close();
        }

        @Override
        public InetAddress source() {
            return source;
        }

        @Override
        public void refuse(Refusal refusal) {
            if (settled.compareAndSet(false, true)) {
                refused.accept(refusal);
                channel.close();
            }
        }
    }
}
