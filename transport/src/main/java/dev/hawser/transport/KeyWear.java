package dev.hawser.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;

/**
 * Counts the bytes that a connection has carried under its AES-GCM keys, which are safe for about 390 GB (RFC 8446,
 * 5.5). Netty cannot ask BoringSSL for a key update, so whoever uses a worn connection replaces it. If the other end is
 * the one to do that and never does, the connection is closed.
 */
public final class KeyWear extends ChannelDuplexHandler {
    /** A system property with which tests renew connections sooner. */
    public static final String RENEW_AFTER = "hawser.renewAfterBytes";
    private static final long RENEW_BYTES = 128L << 30;
    private static final long CLOSE_BYTES = 256L << 30;

    private final long renewBytes;
    private final long closeBytes;
    private long bytes;
    private volatile boolean worn;

    public KeyWear() {
        this(Math.min(RENEW_BYTES, Long.getLong(RENEW_AFTER, RENEW_BYTES)), CLOSE_BYTES);
    }

    KeyWear(long renewBytes, long closeBytes) {
        this.renewBytes = renewBytes;
        this.closeBytes = closeBytes;
    }

    /** Whether the connection is due to be replaced. From any thread. */
    public static boolean isWorn(Channel channel) {
        KeyWear wear = channel.pipeline().get(KeyWear.class);
        return wear != null && wear.worn;
    }

    /** Starts counting, next to the socket. */
    public void watch(Channel channel) {
        channel.pipeline().addFirst(this);
    }

    /** Makes the connection due now. */
    public void wearOut() {
        worn = true;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        count(context, message);
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        count(context, message);
        context.write(message, promise);
    }

    private void count(ChannelHandlerContext context, Object message) {
        bytes += ((ByteBuf) message).readableBytes();
        if (bytes >= renewBytes) {
            worn = true;
        }
        if (bytes >= closeBytes) {
            context.close();
        }
    }
}
