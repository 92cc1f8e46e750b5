package dev.hawser.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Date;
import java.util.List;

/** Turns a {@link Response} into Netty's messages. */
final class Replies {
    private record Stamp(long second, AsciiString text) {}

    private static volatile Stamp stamp = new Stamp(-1, AsciiString.EMPTY_STRING);

    private Replies() {}

    /** The value of a {@code Date} header, which is formatted once a second. */
    private static AsciiString now() {
        long second = System.currentTimeMillis() / 1000;
        Stamp last = stamp;
        if (last.second != second) {
            last = new Stamp(second, AsciiString.of(DateFormatter.format(Date.from(Instant.ofEpochSecond(second)))));
            stamp = last;
        }
        return last.text;
    }

    static HttpResponse whole(Response response, ByteBuf body, boolean keepAlive) {
        HttpResponse message = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()), body);
        HttpUtil.setContentLength(message, body.readableBytes());
        return describe(message, response, keepAlive);
    }

    /** The head of a reply that has no end. A caller on HTTP/1.0 gets the rest without chunks. */
    static HttpResponse endless(Response response, HttpVersion callers) {
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()));
        HttpUtil.setTransferEncodingChunked(head, callers.equals(HttpVersion.HTTP_1_1));
        return describe(head, response, false);
    }

    /** TLS takes its input from outside the heap, so this is the only copy. */
    static ByteBuf join(List<ByteBuffer> pieces, ByteBufAllocator allocator) {
        ByteBuf all = allocator.directBuffer(Response.length(pieces));
        pieces.forEach(piece -> all.writeBytes(piece.duplicate()));
        return all;
    }

    private static HttpResponse describe(HttpResponse message, Response response, boolean keepAlive) {
        message.headers().set(HttpHeaderNames.DATE, now()).set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set("x-content-type-options", "nosniff")
                .set(HttpHeaderNames.CONNECTION, keepAlive ? "keep-alive" : "close");
        response.headers().forEach(message.headers()::set);
        return message;
    }
}
