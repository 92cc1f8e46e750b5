package dev.hawser.node.http;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One caller's connection. It serves one request at a time, so pipelined appends keep their order, and it reads no
 * further while a request is waiting its turn. Everything here runs on the connection's thread.
 */
final class Connection extends ChannelInboundHandlerAdapter {
    /** Each connection may buffer this much without asking, so small requests work when memory is short. */
    private static final int FREE_BYTES = 16 << 10;
    /** Closing on unread input resets the connection, which can destroy the refusal before the caller reads it. */
    private static final Duration LINGER = Duration.ofSeconds(5);
    private static final byte[] EMPTY = {};

    private enum Phase {
        READING, SERVING, DISCARDING
    }

    final DecoderMemory decoderMemory;
    private final HttpApi api;
    @SuppressWarnings("NullAway.Init") // Netty calls handlerAdded before anything else.
    private ChannelHandlerContext context;
    private final ArrayDeque<HttpObject> waiting = new ArrayDeque<>();
    private Phase phase = Phase.READING;
    private @Nullable HttpRequest head;
    private byte[] body = EMPTY;
    private int bodySize;
    private long reserved;
    private boolean known;
    private long deadline;
    private @Nullable Future<?> watchdog;

    Connection(HttpApi api) {
        this.api = api;
        decoderMemory = new DecoderMemory(api.admission(), () -> known);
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
        releaseMemory();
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
        context.channel().config().setAutoRead(waiting.isEmpty());
    }

    private void accept(HttpObject part) {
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
        if (!known && api.recognises(request.headers())) {
            known = true;
            api.admission().recognise(context.channel());
            context.pipeline().fireUserEventTriggered(Newcomer.RECOGNISED);
        }
        checkSize(HttpUtil.getContentLength(request, 0L));
        if (HttpUtil.is100ContinueExpected(request)) {
            var _ = context
                    .writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    /** Memory follows the bytes that arrive, not the length that was announced. */
    private void gather(ByteBuf content, long expectedSize) {
        int size = bodySize + content.readableBytes();
        checkSize(size);
        if (size > body.length) {
            int capacity = (int) Math.max(size, Math.min(expectedSize, 2L * size));
            if (!hold(capacity)) {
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
        var _ = api.serve(request, whole, context.executor()).thenAccept(response -> {
            if (context.executor().inEventLoop()) {
                respond(request, response);
            } else {
                context.executor().execute(() -> respond(request, response));
            }
        });
    }

    private void respond(HttpRequest request, Response answer) {
        Response.Chunks rest = answer.rest();
        if (rest != null) {
            context.channel().closeFuture().addListener(closed -> rest.close());
            stream(request, answer, rest);
            return;
        }
        releaseMemory();
        // Only pages are ever large, so this never turns a saved append into a refusal.
        Response response = hold(Response.length(answer.body())) ? answer : outOfMemory().response();
        boolean keepAlive = HttpUtil.isKeepAlive(request);
        allow(api.limits().transfer());
        context.writeAndFlush(whole(response, keepAlive)).addListener(written -> {
            releaseMemory();
            if (!keepAlive || !written.isSuccess()) {
                close();
                return;
            }
            allow(api.limits().idle());
            phase = Phase.READING;
            if (!waiting.isEmpty()) {
                // Through the loop's queue, so that a pipelining caller neither deepens the stack nor hogs the thread.
                context.executor().execute(this::drain);
            }
        });
    }

    private void stream(HttpRequest request, Response response, Response.Chunks rest) {
        api.count(response.status());
        var _ = context.write(Replies.endless(response, request.protocolVersion()));
        send(request.method().equals(HttpMethod.HEAD) ? List.of() : response.body(), rest);
    }

    private void send(List<ByteBuffer> chunk, Response.Chunks rest) {
        allow(api.limits().transfer());
        if (chunk.isEmpty()) {
            context.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).addListener(written -> close());
            return;
        }
        context.writeAndFlush(Replies.chunk(chunk, context.alloc())).addListener(written -> {
            if (written.isSuccess()) {
                allow(api.limits().idle());
                var _ = rest.next().whenCompleteAsync((next, error) -> send(error == null ? next : List.of(), rest),
                        context.executor());
            } else {
                close();
            }
        });
    }

    /** Refuses a request whose end has not been read, after which the connection is of no more use. */
    private void refuseEarly(Problem problem) {
        phase = Phase.DISCARDING;
        body = EMPTY;
        releaseMemory();
        allow(LINGER);
        var _ = context.writeAndFlush(whole(problem.response(), false));
    }

    private HttpResponse whole(Response response, boolean keepAlive) {
        api.count(response.status());
        return Replies.whole(response, keepAlive, context.alloc());
    }

    private boolean hold(int bytes) {
        long more = Math.max(0, bytes - FREE_BYTES - reserved);
        if (more > 0 && !(context.channel().isOpen() && api.admission().reserve(more, known))) {
            return false;
        }
        reserved += more;
        return true;
    }

    private void releaseMemory() {
        if (reserved > 0) {
            api.admission().release(reserved);
            reserved = 0;
        }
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
                    + " bytes, and an append at most " + Limits.APPEND_BYTES + " bytes of data");
        }
    }

    private static Problem outOfMemory() {
        return Problem.of(ErrorCode.OVERLOADED, "this node is buffering too many large requests and replies; retry");
    }
}
