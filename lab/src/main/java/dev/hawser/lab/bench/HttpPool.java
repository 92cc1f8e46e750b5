package dev.hawser.lab.bench;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.cli.support.Json;
import dev.hawser.transport.Addresses;
import dev.hawser.transport.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One thread's keep-alive connections, each with one request at a time, as an ordinary HTTP client keeps them. */
final class HttpPool {
    private static final int MOST_WAITING = 20_000;
    private static final int RESPONSE_BYTES = 8 << 20;
    private static final int SWEEP_MILLIS = 100;
    private static final int REDIAL_MILLIS = 500;
    private static final int CONNECT_MILLIS = 5000;

    private record Exchange(Request request, long deadline, Consumer<Reply> onReply) {}

    private final EventLoop loop;
    private final SslContext tls;
    private final Request greeting;
    private final ArrayDeque<Exchange> waiting = new ArrayDeque<>();
    /** Taken in turn, so that every node gets its share and no connection idles out. */
    private final ArrayDeque<Connection> idle = new ArrayDeque<>();
    private final Set<Connection> open = new HashSet<>();

    /** {@code greeting} is each connection's first request: a node limits connections that have shown no key. */
    HttpPool(EventLoop loop, SslContext tls, Request greeting) {
        this.greeting = greeting;
        this.loop = loop;
        this.tls = tls;
    }

    void start() {
        loop.scheduleWithFixedDelay(this::sweep, SWEEP_MILLIS, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Keeps one more connection to {@code address}, dialling again whenever it fails. Returns the first attempt. */
    CompletableFuture<?> keepConnected(String address) {
        CompletableFuture<Reply> greeted = new CompletableFuture<>();
        InetSocketAddress remote = Addresses.resolve(address);
        SslHandler secured = tls.newHandler(ByteBufAllocator.DEFAULT, remote.getHostString(), remote.getPort());
        ChannelFuture connecting = Sockets.bootstrap(loop, CONNECT_MILLIS).handler(secured).connect(remote);
        Channel channel = connecting.channel();
        connecting.addListener(done -> {
            if (!done.isSuccess()) {
                greeted.completeExceptionally(done.cause());
            }
        });
        channel.closeFuture().addListener(_ -> redial(address));
        secured.handshakeFuture().addListener(done -> {
            if (!done.isSuccess()) {
                greeted.completeExceptionally(done.cause());
                return;
            }
            Connection connection = new Connection(channel, address);
            channel.pipeline().addLast(new HttpClientCodec(4096, 8192, RESPONSE_BYTES),
                    new HttpObjectAggregator(RESPONSE_BYTES), connection);
            open.add(connection);
            connection.begin(new Exchange(greeting, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(CONNECT_MILLIS),
                    greeted::complete));
        });
        return greeted;
    }

    void send(Request request, long deadline, Consumer<Reply> onReply) {
        loop.execute(() -> {
            if (waiting.size() >= MOST_WAITING) {
                onReply.accept(Reply.Failure.of(ErrorCode.OVERLOADED, "too many requests wait for a connection"));
                return;
            }
            waiting.add(new Exchange(request, deadline, onReply));
            if (!idle.isEmpty()) {
                idle.remove().takeNext();
            }
        });
    }

    private void redial(String address) {
        if (!loop.isShuttingDown()) {
            loop.schedule(() -> keepConnected(address), REDIAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void sweep() {
        long now = System.nanoTime();
        while (!waiting.isEmpty() && now - waiting.element().deadline() >= 0) {
            waiting.remove().onReply().accept(Reply.Failure.of(ErrorCode.UNAVAILABLE, "no connection came free"));
        }
        open.stream().filter(connection -> connection.current != null && now - connection.current.deadline() >= 0)
                .toList().forEach(connection -> connection.channel.close());
    }

    private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final Channel channel;
        private final String address;
        private @Nullable Exchange current;

        Connection(Channel channel, String address) {
            this.channel = channel;
            this.address = address;
        }

        void takeNext() {
            if (waiting.isEmpty()) {
                idle.add(this);
            } else {
                begin(waiting.remove());
            }
        }

        void begin(Exchange exchange) {
            current = exchange;
            channel.writeAndFlush(encode(exchange.request()));
        }

        private FullHttpRequest encode(Request request) {
            FullHttpRequest message;
            if (request instanceof Request.Write append) {
                ByteBuf body = channel.alloc().directBuffer(4096);
                HttpForms.writeBody(append, new ByteBufOutputStream(body));
                message = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, HttpForms.target(append),
                        body);
                message.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
            } else {
                message = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET,
                        HttpForms.target((Request.Read) request), Unpooled.EMPTY_BUFFER);
            }
            message.headers().set(HttpHeaderNames.HOST, address).set(HttpHeaderNames.AUTHORIZATION,
                    "Bearer " + request.key());
            return message;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) throws IOException {
            Exchange exchange = Objects.requireNonNull(current, "a response to no request");
            Reply reply = HttpForms.reply(exchange.request(), response.status().code(),
                    Json.MAPPER.readTree((InputStream) new ByteBufInputStream(response.content())));
            current = null;
            if (HttpUtil.isKeepAlive(response)) {
                takeNext();
            } else {
                channel.close();
            }
            exchange.onReply().accept(reply);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            // The request in progress is counted as failed when the connection has closed.
            channel.close();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            open.remove(this);
            idle.remove(this);
            if (current != null) {
                current.onReply().accept(Reply.Failure.of(
                        current.request() instanceof Request.Write ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE,
                        "no answer from " + address));
            }
        }
    }
}
