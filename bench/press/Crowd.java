import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.transport.Envelopes;
import dev.hawser.transport.Sockets;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/**
 * Many connections to node 1, from eight loopback addresses. Each asks again at once when it is served, and 100 ms after
 * it is refused or closed.
 */
final class Crowd {
    private static final int PAUSE_MILLIS = 100;
    private static final int HOSTS = 8;
    private static final long NANOS_PER_DIAL = 400_000;

    final LongAdder served = new LongAdder();
    final LongAdder overloaded = new LongAdder();
    /** By error code or HTTP status. */
    final Map<String, Long> otherwiseRefused = new ConcurrentHashMap<>();
    final LongAdder closed = new LongAdder();
    private final EventLoopGroup loops = Sockets.loops("hog", 6);
    private final Site site;
    private final SslContext clientTls;
    private final SslContext httpTls;

    Crowd(Site site) throws SSLException {
        this.site = site;
        clientTls = site.profile("hog").tls();
        httpTls = SslContextBuilder.forClient().trustManager(site.cluster().resolve("ca.pem").toFile())
                .endpointIdentificationAlgorithm(null).build();
    }

    /** On the client port, each connection keeps {@code depth} requests unanswered. */
    void ask(int connections, int depth, Supplier<Request> requests) {
        dial(connections, false, () -> List.of(new LengthFieldBasedFrameDecoder(64 << 20, 0, 4, 0, 4),
                new Caller<ByteBuf>(ByteBuf.class, channel -> send(channel, depth, requests)) {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                        int now = 0;
                        int later = 0;
                        for (WireReader in = new WireReader(frame.nioBuffer()); in.hasMore();) {
                            in.number();
                            if (Envelopes.readReply(in) instanceof Reply.Failure failure) {
                                refused(failure.code() == ErrorCode.OVERLOADED, failure.code().code());
                                later++;
                            } else {
                                served.increment();
                                now++;
                            }
                        }
                        send(context.channel(), now, requests);
                        int refused = later;
                        afterPause(context.channel(), () -> send(context.channel(), refused, requests));
                    }
                }));
    }

    /** Over HTTPS, each connection repeats its request, or reads an endless reply. */
    void askHttp(int connections, Supplier<ByteBuf> requests) {
        Consumer<Channel> send = channel -> channel.writeAndFlush(requests.get().duplicate());
        dial(connections, true,
                () -> List.of(new HttpResponseDecoder(), new Caller<HttpObject>(HttpObject.class, send) {
                    private int status;

                    @Override
                    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
                        if (part instanceof HttpResponse head) {
                            status = head.status().code();
                            if (status < 300) {
                                served.increment();
                            } else {
                                refused(status == 429, String.valueOf(status));
                            }
                            if ("close".equals(head.headers().get("connection")) && status >= 300) {
                                context.close();
                            }
                        }
                        if (part instanceof LastHttpContent && status < 300) {
                            send.accept(context.channel());
                        } else if (part instanceof LastHttpContent) {
                            afterPause(context.channel(), () -> send.accept(context.channel()));
                        }
                    }
                }));
    }

    /** Each connection sends these bytes once, and then either reads and forgets, or reads nothing. */
    void sit(int connections, boolean http, boolean reads, ByteBuf bytes) {
        dial(connections, http, () -> List.of(new Caller<ByteBuf>(ByteBuf.class, channel -> {
            channel.config().setAutoRead(reads);
            channel.writeAndFlush(bytes.duplicate());
        }) {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf ignored) {}
        }));
    }

    /** Bytes that any number of connections may send. */
    static ByteBuf shared(byte[] bytes) {
        return Unpooled.unreleasableBuffer(Unpooled.directBuffer(bytes.length).writeBytes(bytes));
    }

    /** Frames of requests, all with the same id, which a node does not mind. */
    static byte[] frames(int count, Supplier<Request> requests) {
        ByteBuf all = Unpooled.buffer();
        for (int sent = 0; sent < count;) {
            WireWriter out = new WireWriter();
            for (int items = 0; sent < count && items < 512 && out.size() < 256 << 10; items++, sent++) {
                Request request = requests.get();
                Envelopes.writeRequest(1, request, request.key(), out);
            }
            all.writeInt(out.size()).writeBytes(out.array(), 0, out.size());
        }
        return ByteBufUtil.getBytes(all);
    }

    void refused(boolean asOverloaded, String code) {
        if (asOverloaded) {
            overloaded.increment();
        } else {
            otherwiseRefused.merge(code, 1L, Long::sum);
        }
    }

    private static void send(Channel channel, int count, Supplier<Request> requests) {
        if (count > 0) {
            channel.writeAndFlush(Unpooled.wrappedBuffer(frames(count, requests)));
        }
    }

    private static void afterPause(Channel channel, Runnable task) {
        channel.eventLoop().schedule(task, PAUSE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void dial(int connections, boolean http, Supplier<List<ChannelHandler>> handlers) {
        for (int i = 0; i < connections; i++) {
            InetSocketAddress from = new InetSocketAddress("127.0.0." + (2 + i % HOSTS), 0);
            loops.schedule(() -> keepOpen(from, http, handlers), i * NANOS_PER_DIAL, TimeUnit.NANOSECONDS);
        }
    }

    private void keepOpen(InetSocketAddress from, boolean http, Supplier<List<ChannelHandler>> handlers) {
        Channel channel = new Bootstrap().group(loops).channel(EpollSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true).option(ChannelOption.SO_LINGER, 0)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel opened) {
                        opened.pipeline().addLast((http ? httpTls : clientTls).newHandler(opened.alloc()));
                        handlers.get().forEach(opened.pipeline()::addLast);
                    }
                })
                .connect(new InetSocketAddress(InetAddress.getLoopbackAddress(),
                        http ? site.httpPort() : site.clientPort()), from)
                .channel();
        channel.closeFuture().addListener(_ -> {
            closed.increment();
            afterPause(channel, () -> keepOpen(from, http, handlers));
        });
    }

    private abstract static class Caller<T> extends SimpleChannelInboundHandler<T> {
        private final Consumer<Channel> begin;

        Caller(Class<T> type, Consumer<Channel> begin) {
            super(type);
            this.begin = begin;
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent done && done.isSuccess()) {
                begin.accept(context.channel());
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
