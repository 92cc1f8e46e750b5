package dev.hawser.node.http;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import dev.hawser.transport.ConnectionBuffers;
import dev.hawser.transport.KeyWear;
import dev.hawser.transport.LoopShare;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One caller's connection. It serves one request at a time, so pipelined appends keep their order, and it reads no
 * further while a request is waiting its turn. Everything here runs on the connection's thread.
 */
final class Connection extends ChannelInboundHandlerAdapter {
    /** Closing on unread input resets the connection, which can destroy the refusal before the caller reads it. */
    private static final Duration LINGER = Duration.ofSeconds(5);
    private static final int SHORT_REPLY_BYTES = 4 << 10;
    private static final byte[] EMPTY = {};

    private enum Phase {
        READING, SERVING, DISCARDING
    }

    final DecoderMemory decoderMemory;
    final HalfClose halfClose = new HalfClose(this::owesReply);
    private final HttpApi api;
    private final ConnectionBuffers.Tab tab;
    private final LoopShare.Valve valve;
    @SuppressWarnings("NullAway.Init") // Netty calls handlerAdded before anything else.
    private ChannelHandlerContext context;
    private final ArrayDeque<HttpObject> waiting = new ArrayDeque<>();
    private Phase phase = Phase.READING;
    private @Nullable HttpRequest head;
    private byte[] body = EMPTY;
    private int bodySize;
    /** Of the request that is being read or served. */
    private Reservation reservation;
    /** Whether the call that is being served ends when its caller has gone, and so is owed no reply then. */
    private AtomicBoolean endsWithCaller = new AtomicBoolean();
    private boolean known;
    private long deadline;
    private @Nullable Future<?> watchdog;

    Connection(HttpApi api, ConnectionBuffers.Tab tab, LoopShare.Valve valve) {
        this.valve = valve;
        this.api = api;
        this.tab = tab;
        decoderMemory = new DecoderMemory(tab);
        reservation = api.pools().open(Payer.STRANGERS);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
        allow(api.limits().idle());
        // One slow timer, so that a request costs no scheduling.
        long period = api.limits().transfer().toNanos() / 10;
        watchdog = context.executor().scheduleAtFixedRate(() -> {
            if (context.executor().ticker().nanoTime() - deadline > 0) {
                close();
            }
        }, period, period, TimeUnit.NANOSECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext ignored, Object message) {
        decoderMemory.decoded((HttpObject) message);
        waiting.add((HttpObject) message);
        drain();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext ignored) {
        if (watchdog != null) {
            watchdog.cancel(false);
        }
        waiting.forEach(ReferenceCountUtil::release);
        waiting.clear();
        // Work that has begun is paid for until it ends, whether or not its caller waits.
        if (phase != Phase.SERVING) {
            reservation.close();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext ignored, Object event) {
        context.fireUserEventTriggered(event);
        if (event instanceof SslCloseCompletionEvent) {
            close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext ignored, Throwable cause) {
        // Failed handshakes and resets: anyone can cause them, so they are not logged.
        close();
    }

    private void drain() {
        while (phase != Phase.SERVING && !waiting.isEmpty()) {
            HttpObject part = waiting.remove();
            try {
                if (phase == Phase.READING) {
                    accept(part);
                }
            } catch (Problem problem) {
                refuseEarly(problem);
            } finally {
                ReferenceCountUtil.release(part);
            }
        }
        if (waiting.isEmpty()) {
            decoderMemory.drained();
        }
        valve.listen(waiting.isEmpty());
        if (!owesReply()) {
            halfClose.review();
        }
    }

    private boolean owesReply() {
        return (phase == Phase.SERVING && !endsWithCaller.get()) || !waiting.isEmpty();
    }

    /**
     * From any thread. A caller that has closed only its half cannot be told from one that has gone, and one that closes TLS
     * and keeps its socket is seen only once TLS may read that. So a call that asks gives up its claim to a reply.
     */
    private boolean isAwaited(AtomicBoolean hasAsked) {
        boolean awaited = context.channel().isOpen() && !halfClose.inputEnded.isDone();
        if (awaited && !hasAsked.getAndSet(true)) {
            context.executor().execute(halfClose::review);
        }
        return awaited;
    }

    private void accept(HttpObject part) {
        if (!known && part.decoderResult().isFailure()) {
            recognise(Payer.STRANGERS);
        }
        if (part.decoderResult().cause() instanceof TooLongFrameException) {
            throw Problem.of(ErrorCode.TOO_LARGE,
                    "the request line and the headers may each take " + HttpLimits.HEAD_BYTES
                            + " bytes, and there may be " + HttpLimits.HEADERS + " headers");
        }
        if (part.decoderResult().isFailure()) {
            throw Problem.badRequest("this is not a valid HTTP/1.1 request; check that names are percent-encoded");
        }
        if (part instanceof HttpRequest request) {
            begin(request);
        }
        HttpRequest request = head;
        if (part instanceof HttpContent content && request != null) {
            gather(content.content(), HttpUtil.getContentLength(request, (long) HttpLimits.BODY_BYTES));
            if (part instanceof LastHttpContent) {
                serve(request);
            }
        }
    }

    private void begin(HttpRequest request) {
        head = request;
        allow(api.limits().transfer());
        if (!known) {
            recognise(api.connectionPayer(request));
        }
        checkSize(HttpUtil.getContentLength(request, 0L));
        reservation = api.pools().open(api.requestPayer(request));
        if (known) {
            valve.chargeTo(reservation.payer());
        }
        if (HttpUtil.is100ContinueExpected(request)) {
            var _ = context
                    .writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    /** The first valid key on a connection pays for it. */
    private void recognise(Payer payer) {
        known = !payer.equals(Payer.STRANGERS);
        context.pipeline().fireUserEventTriggered(
                known ? UnauthenticatedConnection.Shown.VALID_KEY : UnauthenticatedConnection.Shown.NO_VALID_KEY);
        if (!known) {
            return;
        }
        if (!api.lobby().admit(context.channel(), payer)) {
            throw Problem.of(reservation.refusal(Resource.CONNECTIONS));
        }
        tab.transferTo(payer);
    }

    /** Memory follows the bytes that arrive, not the length that was announced. */
    private void gather(ByteBuf content, long expectedSize) {
        int size = bodySize + content.readableBytes();
        checkSize(size);
        if (size > body.length) {
            int capacity = (int) Math.max(size, Math.min(expectedSize, 2L * size));
            if (!hold((long) HttpLimits.COPIES * capacity)) {
                throw outOfMemory();
            }
            body = Arrays.copyOf(body, capacity);
        }
        content.readBytes(body, bodySize, size - bodySize);
        bodySize = size;
    }

    private void serve(HttpRequest request) {
        phase = Phase.SERVING;
        allow(api.limits().idle());
        byte[] whole = bodySize == body.length ? body : Arrays.copyOf(body, bodySize);
        head = null;
        body = EMPTY;
        bodySize = 0;
        Payer payer = reservation.payer();
        AtomicBoolean hasAsked = new AtomicBoolean();
        endsWithCaller = hasAsked;
        var _ = api.serve(request, whole, context.executor(), () -> isAwaited(hasAsked), reservation)
                .thenAccept(response -> respondWhenDue(payer, request, response.withoutBody(), join(response.body())));
    }

    /** From any thread. A reply waits outside the heap, where no collection has to copy it. */
    private ByteBuf join(List<ByteBuffer> pieces) {
        return Replies.join(pieces, context.alloc());
    }

    /** From any thread. A short reply is written at once, and a long one in its payer's turn. */
    private void respondWhenDue(Payer payer, HttpRequest request, Response response, ByteBuf content) {
        Runnable write = () -> respond(request, response, content);
        if (content.readableBytes() > SHORT_REPLY_BYTES) {
            valve.writeInTurn(payer, write);
        } else if (context.executor().inEventLoop()) {
            write.run();
        } else {
            context.executor().execute(write);
        }
    }

    private void respond(HttpRequest request, Response response, ByteBuf content) {
        Response.Chunks rest = response.rest();
        if (rest != null) {
            context.channel().closeFuture().addListener(closed -> {
                rest.close();
                reservation.close();
            });
            stream(request, response, content, rest);
            endsWithCaller.set(true);
            halfClose.review();
            var _ = halfClose.inputEnded.thenRun(this::close);
            return;
        }
        // Only what was read is ever withheld. A short reply is covered by the connection's slot.
        int length = content.readableBytes();
        reservation.resize(Resource.BULK_READS, 0);
        boolean fits = reservation.resize(Resource.BYTES, length > SHORT_REPLY_BYTES ? length : 0);
        boolean keepAlive = HttpUtil.isKeepAlive(request) && !KeyWear.isWorn(context.channel())
                && !response.endsConnection();
        HttpResponse message;
        if (fits || HttpApi.writes(request)) {
            message = whole(response, content, keepAlive);
        } else {
            content.release();
            message = whole(outOfMemory().response(), keepAlive);
        }
        allow(api.limits().transfer());
        context.writeAndFlush(message).addListener(written -> {
            reservation.close();
            if (!written.isSuccess() || (!keepAlive && waiting.isEmpty())) {
                close();
                return;
            }
            allow(keepAlive ? api.limits().idle() : LINGER);
            phase = keepAlive ? Phase.READING : Phase.DISCARDING;
            if (!waiting.isEmpty()) {
                // Through the loop's queue, so that a pipelining caller neither deepens the stack nor hogs the thread.
                context.executor().execute(this::drain);
            } else {
                halfClose.review();
            }
        });
    }

    private void stream(HttpRequest request, Response response, ByteBuf first, Response.Chunks rest) {
        api.count(response.status());
        var _ = context.write(Replies.endless(response, request.protocolVersion()));
        send(request.method().equals(HttpMethod.HEAD) ? first.clear() : first, rest);
    }

    private void send(ByteBuf chunk, Response.Chunks rest) {
        allow(api.limits().transfer());
        if (!chunk.isReadable()) {
            chunk.release();
            context.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).addListener(written -> close());
            return;
        }
        context.writeAndFlush(new DefaultHttpContent(chunk)).addListener(written -> {
            if (written.isSuccess() && KeyWear.isWorn(context.channel())) {
                // The caller comes back with its last event's id.
                send(Unpooled.EMPTY_BUFFER, rest);
            } else if (written.isSuccess()) {
                allow(api.limits().idle());
                Payer payer = reservation.payer();
                var _ = rest.next().exceptionally(_ -> List.of()).thenApply(this::join)
                        .thenAccept(next -> valve.writeInTurn(payer, () -> send(next, rest)));
            } else {
                close();
            }
        });
    }

    /** Refuses a request whose end has not been read, after which the connection is of no more use. */
    private void refuseEarly(Problem problem) {
        phase = Phase.DISCARDING;
        body = EMPTY;
        reservation.close();
        allow(LINGER);
        HttpRequest request = head;
        var _ = context
                .writeAndFlush(whole(request == null ? problem.response() : api.refuse(request, problem), false));
    }

    private HttpResponse whole(Response response, boolean keepAlive) {
        return whole(response, join(response.body()), keepAlive);
    }

    private HttpResponse whole(Response response, ByteBuf content, boolean keepAlive) {
        api.count(response.status());
        return Replies.whole(response, content, keepAlive);
    }

    private boolean hold(long bytes) {
        return context.channel().isOpen() && reservation.resize(Resource.BYTES, bytes);
    }

    private void allow(Duration time) {
        deadline = context.executor().ticker().nanoTime() + time.toNanos();
    }

    private void close() {
        var _ = context.close();
    }

    private static void checkSize(long bytes) {
        if (bytes > HttpLimits.BODY_BYTES) {
            throw Problem.of(ErrorCode.TOO_LARGE, "a body holds at most " + HttpLimits.BODY_BYTES
                    + " bytes, and an append at most " + Limits.APPEND_BYTES + " bytes of data; send more in parts");
        }
    }

    private Problem outOfMemory() {
        return Problem.of(reservation.refusal(Resource.BYTES));
    }
}
