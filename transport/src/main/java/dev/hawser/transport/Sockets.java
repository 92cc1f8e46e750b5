package dev.hawser.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** Event loops and TLS sockets: epoll on Linux, and NIO for clients elsewhere. */
public final class Sockets {
    /** Long enough for hundreds of cold JVMs that start together on one machine. */
    public static final int HANDSHAKE_MILLIS = 10_000;
    /** The kernel's queue knows no tenants, so it must be kept empty even by a busy loop. On epoll, Netty takes one. */
    private static final int ACCEPTS_PER_ROUND = 256;
    private static final int ACCEPT_PAUSE_MILLIS = 100;

    /** An open connection whose other end has proved its identity, with {@code chain}. {@code local} is null if the other end asked for no certificate, as HTTPS does not. */
    public record Secured(Channel channel, @Nullable Identity local, Identity remote, List<X509Certificate> chain) {}

    private Sockets() {}

    /** Daemon threads, each started when it is first needed. */
    public static EventLoopGroup loops(String name, int threads) {
        return new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory(name, true),
                Epoll.isAvailable() ? KeptEpoll.factory() : NioIoHandler.newFactory()) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... unused) {
                return new SocketLoop(this, executor, handlers);
            }
        };
    }

    /** Binds a port, or throws an error that names it and the cause. */
    public static Channel listen(EventLoopGroup loops, String what, String address, ChannelHandler child)
            throws IOException {
        return listen(loops, what, address, channel -> true, child);
    }

    /** A connection that is not {@code welcome} is closed before it has cost a thread's wake-up, a timer or a read. */
    static Channel listen(EventLoopGroup loops, String what, String address, Predicate<Channel> welcome,
            ChannelHandler child) throws IOException {
        ChannelHandler screen = new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                Channel channel = (Channel) accepted;
                if (welcome.test(channel)) {
                    context.fireChannelRead(channel);
                } else {
                    channel.unsafe().closeForcibly();
                }
            }

            // As when no file can be opened. Netty would log that, which needs a file too, and then ends the thread.
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable failedAccept) {
                context.channel().config().setAutoRead(false);
                context.executor().schedule(() -> context.channel().config().setAutoRead(true), ACCEPT_PAUSE_MILLIS,
                        TimeUnit.MILLISECONDS);
            }
        };
        InetSocketAddress local = Addresses.resolve(address);
        String failure = "cannot listen for " + what + " on " + address + ": ";
        if (local.isUnresolved()) {
            throw new IOException(failure + "the host name is not known");
        }
        Class<? extends ServerChannel> type = Epoll.isAvailable()
                ? EpollServerSocketChannel.class
                : NioServerSocketChannel.class;
        ChannelFuture bound = new ServerBootstrap().group(loops).channel(type).option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator().respectMaybeMoreData(false)
                                .maxMessagesPerRead(ACCEPTS_PER_ROUND))
                .childOption(ChannelOption.TCP_NODELAY, true).handler(screen).childHandler(child).bind(local)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(failure + bound.cause().getMessage()
                    + "; stop the process that holds the port, or configure another address", bound.cause());
        }
        return bound.channel();
    }

    /** Decides on a node by its certificate, before anything is sent or read. */
    public interface Screen {
        void admit(Identity remote) throws PeerRefusedException;
    }

    /** Takes whoever the TLS context trusts. */
    public static <T> CompletableFuture<T> dial(EventLoop loop, SslContext tls, String address, int connectMillis,
            Function<Secured, T> opened) {
        return dial(loop, tls, address, connectMillis, remote -> {}, opened);
    }

    /**
     * Connects and shakes hands, at the first of the name's addresses where that works and {@code screen} agrees.
     * {@code opened} runs on the loop before any data is read, and sets up the pipeline; the future completes with its
     * result. Cancelling the future closes the socket.
     */
    public static <T> CompletableFuture<T> dial(EventLoop loop, SslContext tls, String address, int connectMillis,
            Screen screen, Function<Secured, T> opened) {
        CompletableFuture<T> result = new CompletableFuture<>();
        AtomicReference<@Nullable Channel> winner = new AtomicReference<>();
        AddressRace.Attempt attempt = (remote, failed) -> connect(loop, tls, remote, connectMillis, secured -> {
            try {
                screen.admit(secured.remote());
            } catch (PeerRefusedException refused) {
                failed.accept(refused);
                secured.channel().close();
                return;
            }
            if (result.isDone() || !winner.compareAndSet(null, secured.channel())) {
                secured.channel().close();
            } else {
                result.complete(opened.apply(secured));
            }
        }, failed);
        Addresses.resolveAll(address).thenAcceptAsync(found -> {
            AddressRace race = new AddressRace(loop, found, attempt, result);
            race.startNext();
            result.whenCompleteAsync((value, failure) -> race.closeAllBut(failure == null ? winner.get() : null), loop);
        }, loop).exceptionally(failure -> {
            result.completeExceptionally(Objects.requireNonNullElse(failure.getCause(), failure));
            return null;
        });
        return result;
    }

    /** For a socket to an address that is already resolved. */
    public static Bootstrap bootstrap(EventLoop loop, int connectMillis) {
        return new Bootstrap().group(loop).disableResolver()
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true).option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectMillis);
    }

    private static Channel connect(EventLoop loop, SslContext tls, InetSocketAddress remote, int connectMillis,
            Consumer<Secured> opened, Consumer<Throwable> failed) {
        ChannelFuture connecting = bootstrap(loop, connectMillis)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        shakeHands(channel, tls, opened, failed);
                    }
                }).connect(remote);
        connecting.addListener(done -> {
            if (!done.isSuccess()) {
                failed.accept(done.cause());
            }
        });
        return connecting.channel();
    }

    static void shakeHands(Channel channel, SslContext tls, Consumer<Secured> opened, Consumer<Throwable> failed) {
        SslHandler handler = tls.newHandler(channel.alloc());
        handler.setHandshakeTimeoutMillis(HANDSHAKE_MILLIS);
        handler.setCloseNotifyFlushTimeoutMillis(100);
        // Callers batch for themselves; cutting their buffers up again would only add copies.
        handler.setWrapDataSize(0);
        ChannelHandler untilOpen = new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable reportedByTheFuture) {
                context.close();
            }
        };
        new KeyWear().watch(channel);
        LossWatch.watch(channel);
        channel.pipeline().addLast(handler, untilOpen);
        handler.handshakeFuture().addListener(done -> {
            try {
                if (!done.isSuccess()) {
                    failed.accept(PeerRefusedException.unwrap(done.cause()));
                    return;
                }
                SSLSession session = handler.engine().getSession();
                List<X509Certificate> chain = Stream.of(session.getPeerCertificates()).map(X509Certificate.class::cast)
                        .toList();
                Certificate[] shown = session.getLocalCertificates();
                Identity local = shown == null ? null : Identity.of((X509Certificate) shown[0]);
                Secured secured = new Secured(channel, local, Identity.of(chain.get(0)), chain);
                channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 4096, 512 << 10));
                channel.pipeline().remove(untilOpen);
                opened.accept(secured);
            } catch (SSLPeerUnverifiedException | PeerRefusedException | RuntimeException e) {
                failed.accept(e);
                channel.close();
            }
        });
    }
}
