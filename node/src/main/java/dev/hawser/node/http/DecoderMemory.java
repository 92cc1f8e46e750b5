package dev.hawser.node.http;

import dev.hawser.transport.ConnectionBuffers;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Iterator;
import java.util.Map;

/**
 * Sits before one connection's HTTP decoder, and charges what it makes of a caller's bytes to the connection's tab: long
 * heads, and pipelined requests that wait their turn. Anyone can send those.
 */
final class DecoderMemory extends ChannelInboundHandlerAdapter {
    /** A head is held as it arrived, in the decoder's scratch buffer, which never shrinks, and as strings. */
    private static final int COPIES_OF_A_HEAD = 3;
    private static final int PART_BYTES = 256;
    private static final int HEADER_BYTES = 100;

    private final ConnectionBuffers.Tab tab;
    private long undecoded;
    private long longestHead;
    private long waiting;

    DecoderMemory(ConnectionBuffers.Tab tab) {
        this.tab = tab;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        undecoded += ((ByteBuf) bytes).readableBytes();
        context.fireChannelRead(bytes);
        longestHead = Math.max(longestHead, undecoded);
        tab.hold(COPIES_OF_A_HEAD * longestHead + waiting);
    }

    void decoded(HttpObject part) {
        long text = 0;
        int headers = 0;
        if (part instanceof HttpRequest request) {
            text = request.uri().length() + length(request.headers());
            headers = request.headers().size();
        } else if (part instanceof LastHttpContent last) {
            text = length(last.trailingHeaders());
            headers = last.trailingHeaders().size();
        }
        undecoded = 0;
        longestHead = Math.max(longestHead, text);
        waiting += PART_BYTES + text + (long) HEADER_BYTES * headers;
    }

    /** No decoded part is waiting any more. */
    void drained() {
        waiting = 0;
    }

    private static long length(HttpHeaders headers) {
        long length = 0;
        for (Iterator<Map.Entry<CharSequence, CharSequence>> all = headers.iteratorCharSequence(); all.hasNext();) {
            Map.Entry<CharSequence, CharSequence> header = all.next();
            length += header.getKey().length() + header.getValue().length();
        }
        return length;
    }
}
