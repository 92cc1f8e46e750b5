package dev.hawser.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * Moves a connection to BBR once lost packets hold it back on a long path. Linux's usual congestion control takes every
 * loss for a full link, and so carries under 1 MB/s over 70 ms with one packet in 1,000 lost. Other connections keep the
 * system's choice, since BBR all but stops for 200 ms in every ten seconds. journal/long-links.md has the measurements.
 */
public final class LossWatch extends ChannelOutboundHandlerAdapter {
    private static final int NAME_BYTES = 16;
    static final RawUnixChannelOption TCP_CONGESTION = new RawUnixChannelOption("TCP_CONGESTION", 6, 13, NAME_BYTES);
    private static final RawUnixChannelOption TCP_INFO = new RawUnixChannelOption("TCP_INFO", 6, 11, 152);
    private static final int BYTES_BETWEEN_LOOKS = 128 << 10;
    /** On a shorter path the window is soon back after a loss. */
    private static final long LONG_PATH_MICROS = 10_000;
    /**
     * A path that has just grown longer makes TCP resend a few packets in vain. BBR would size its window by the old round
     * trip for ten seconds, so there the losses must first prove to last.
     */
    private static final int LASTING_LOSSES = 4;
    private static final AtomicBoolean WARNED = new AtomicBoolean();

    /** The kernel's figures for a connection: two round trips in microseconds, and three counts of packets. */
    record Path(long roundTrip, long quickestTrip, long resent, long inFlight, long window) {
        /** From Linux's {@code struct tcp_info}. Netty's own reading of it stops short of the quickest trip. */
        static Path of(Channel socket) {
            ByteBuffer info = socket.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
            return new Path(info.getInt(68), info.getInt(148), info.getInt(100), info.getInt(24), info.getInt(80));
        }
    }

    private final String algorithm;
    private final Function<Channel, Path> paths;
    private long bytes;
    private long resent;
    private int looksWithLoss;

    LossWatch(String algorithm, Function<Channel, Path> paths) {
        this.algorithm = algorithm;
        this.paths = paths;
    }

    /** Starts watching, next to the socket. Only Linux lets a connection choose. */
    public static void watch(Channel channel) {
        if (channel instanceof EpollSocketChannel) {
            channel.pipeline().addFirst(new LossWatch("bbr", Path::of));
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        bytes += ((ByteBuf) message).readableBytes();
        context.write(message, promise);
        if (bytes >= BYTES_BETWEEN_LOOKS && context.channel().isActive()) {
            bytes = 0;
            if (isHeldBackByLoss(paths.apply(context.channel()))) {
                context.pipeline().remove(this);
                change(context.channel());
            }
        }
    }

    private boolean isHeldBackByLoss(Path path) {
        looksWithLoss = path.roundTrip < LONG_PATH_MICROS ? 0 : looksWithLoss + (path.resent == resent ? 0 : 1);
        resent = path.resent;
        return path.inFlight >= path.window
                && looksWithLoss >= (2 * path.quickestTrip >= path.roundTrip ? 1 : LASTING_LOSSES);
    }

    private void change(Channel socket) {
        try {
            socket.config().setOption(TCP_CONGESTION,
                    ByteBuffer.allocate(NAME_BYTES).put(0, algorithm.getBytes(StandardCharsets.US_ASCII)));
        } catch (ChannelException refused) {
            if (!WARNED.getAndSet(true)) {
                System.getLogger(LossWatch.class.getName()).log(System.Logger.Level.WARNING,
                        "lost packets slow the connection to " + socket.remoteAddress()
                                + ", and the kernel does not let"
                                + " it use " + algorithm + "; run `modprobe tcp_" + algorithm + "` on this machine");
            }
        }
    }
}
