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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Moves a connection to BBR once lost packets hold it back on a long path. Linux's usual congestion control takes every
 * loss for a full link, and so carries under 1 MB/s over 70 ms with one packet in 1,000 lost. Other connections keep the
 * system's choice: on a link that really is full, BBR crowds the others out. journal/long-links.md has the measurements.
 */
public final class LossWatch extends ChannelOutboundHandlerAdapter {
    private static final int NAME_BYTES = 16;
    static final RawUnixChannelOption TCP_CONGESTION = new RawUnixChannelOption("TCP_CONGESTION", 6, 13, NAME_BYTES);
    private static final RawUnixChannelOption TCP_INFO = new RawUnixChannelOption("TCP_INFO", 6, 11, 152);
    private static final int BYTES_BETWEEN_LOOKS = 128 << 10;
    /** On a shorter path the window is soon back after a loss. */
    private static final long LONG_PATH_MICROS = 10_000;
    /** A path that has just grown longer makes TCP resend a few packets in vain, and its average trip lags. */
    private static final int SETTLING_LOOKS = 3;
    /** A full link can look like a path that has grown longer, and must not have its connections replaced all the time. */
    private static final long LEAST_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);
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
    private final LongSupplier clock;
    private final long openedAt;
    private long bytes;
    private long resent;
    private int longLooks;
    private long shortestLongTrip;
    private boolean lossy;
    private volatile boolean outgrown;

    LossWatch(String algorithm, Function<Channel, Path> paths, LongSupplier clock) {
        this.algorithm = algorithm;
        this.paths = paths;
        this.clock = clock;
        openedAt = clock.getAsLong();
    }

    /** Starts watching, next to the socket. Only Linux lets a connection choose. */
    public static void watch(Channel channel) {
        if (channel instanceof EpollSocketChannel) {
            channel.pipeline().addFirst(new LossWatch("bbr", Path::of, System::nanoTime));
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        bytes += ((ByteBuf) message).readableBytes();
        context.write(message, promise);
        if (bytes >= BYTES_BETWEEN_LOOKS && context.channel().isActive()) {
            bytes = 0;
            Path path = paths.apply(context.channel());
            if (!isHeldBackByLoss(path)) {
                return;
            }
            if (path.quickestTrip >= LONG_PATH_MICROS) {
                context.pipeline().remove(this);
                change(context.channel());
            } else if (clock.getAsLong() - openedAt >= LEAST_AGE_NANOS) {
                outgrown = true;
            }
        }
    }

    /**
     * Whether loss holds the connection back on a path that was short when it opened. The kernel remembers that trip for five
     * minutes, and BBR would size its window by it, so only a new connection helps. From any thread.
     */
    public static boolean needsNewConnection(Channel channel) {
        LossWatch watch = channel.pipeline().get(LossWatch.class);
        return watch != null && watch.outgrown;
    }

    /** A loss that comes with a queue is from a full link, and does not count. */
    private boolean isHeldBackByLoss(Path path) {
        boolean lost = path.resent != resent;
        resent = path.resent;
        longLooks = path.roundTrip < LONG_PATH_MICROS ? 0 : longLooks + 1;
        shortestLongTrip = longLooks <= SETTLING_LOOKS ? path.roundTrip : Math.min(shortestLongTrip, path.roundTrip);
        long unqueued = path.quickestTrip >= LONG_PATH_MICROS
                ? path.quickestTrip
                : longLooks > SETTLING_LOOKS ? shortestLongTrip : 0;
        if (lost) {
            lossy = path.roundTrip < unqueued * 4 / 3;
        }
        return lossy && longLooks > 0 && path.inFlight >= path.window;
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
