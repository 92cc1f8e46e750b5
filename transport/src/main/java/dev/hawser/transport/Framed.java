package dev.hawser.transport;

import dev.hawser.wire.Scratch;
import dev.hawser.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection that carries frames, each a four-byte length and that many bytes. Items may be sent from any thread;
 * all that have gathered by the event loop's next turn are encoded there and leave in one write.
 *
 * @param <T> what is sent
 */
public abstract class Framed<T> extends ChannelInboundHandlerAdapter {
    private static final int LENGTH_BYTES = 4;
    /** Items share a frame until it reaches this size. */
    private static final int BATCH_BYTES = 256 << 10;
    /** A frame is handled in one go, so this bounds how long one connection keeps its thread from the others. */
    protected static final int BATCH_ITEMS = 512;
    private static final int FLUSH_BYTES = 1 << 20;
    private static final int KEPT_SCRATCH_BYTES = 4 << 20;
    private static final ByteBuffer NO_FRAME = ByteBuffer.allocate(0);
    private static final Scratch<WireWriter> SCRATCH = new Scratch<>(WireWriter::new);

    protected final Channel channel;
    private final Queue<T> outbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private final AtomicBoolean timerSet = new AtomicBoolean();
    private final AtomicLong unsentBytes = new AtomicLong();
    private final Runnable drain = this::drain;
    private final Runnable scheduleDrain = this::scheduleDrain;
    private final Runnable receive = this::receive;
    private ByteBuffer arrived = NO_FRAME;
    private volatile long heardNanos = System.nanoTime();
    private @Nullable Throwable failure;
    /** Only while items are being encoded. */
    private @Nullable Outflow outflow;

    protected Framed(Channel channel) {
        this.channel = channel;
    }

    /** A frame has arrived. The buffer is valid only during the call. */
    protected abstract void received(ByteBuffer frame);

    protected abstract void encode(T item, WireWriter out);

    /** Within {@link #encode}: as if the start of this array were written next. It must not change. */
    protected final void splice(byte[] bytes, int length) {
        Objects.requireNonNull(outflow).splice(bytes, length);
    }

    /** Whether several items may share a frame. */
    protected abstract boolean sharesFrames();

    /** Called once, on the event loop; {@code cause} is null after an orderly close. */
    protected abstract void closed(@Nullable Throwable cause);

    /** Starts reading. Call it on the event loop. */
    protected final void attach(int maxFrameBytes) {
        channel.pipeline().addLast(new FrameReader(maxFrameBytes, this::buffering), this);
    }

    /** Stops reading frames, and leaves the socket open. Call it on the event loop, between reads. */
    final void detach() {
        channel.pipeline().remove(this).remove(FrameReader.class);
    }

    protected final void enqueue(T item) {
        outbox.add(item);
        if (sharesFrames()) {
            WakeBatch.atEnd(scheduleDrain);
        } else {
            scheduleDrain();
        }
    }

    /** The item leaves after this long, or with an item that does not wait. */
    protected final void enqueueWithin(T item, long nanos) {
        outbox.add(item);
        if (!timerSet.get() && timerSet.compareAndSet(false, true)) {
            try {
                channel.eventLoop().schedule(() -> {
                    timerSet.set(false);
                    drain();
                }, nanos, TimeUnit.NANOSECONDS);
            } catch (RejectedExecutionException shuttingDown) {
                dropAll();
            }
        }
    }

    private void scheduleDrain() {
        if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
            try {
                channel.eventLoop().execute(drain);
            } catch (RejectedExecutionException shuttingDown) {
                dropAll();
            }
        }
    }

    private void dropAll() {
        for (T item = outbox.poll(); item != null; item = outbox.poll()) {
            dropped(item);
        }
    }

    protected final void sendEmptyFrame() {
        channel.writeAndFlush(channel.alloc().directBuffer(LENGTH_BYTES).writeInt(0));
    }

    /**
     * Encodes a frame on this thread, whichever it is, into memory outside the heap. A large item that must wait for the
     * socket should wait in this form: as objects it would be copied by every collection.
     */
    protected final ByteBuf encodeFrame(Consumer<WireWriter> content) {
        WireWriter out = SCRATCH.get().reset();
        content.accept(out);
        ByteBuf frame = addFrame(channel.alloc().directBuffer(LENGTH_BYTES + out.size()), out);
        trimScratch(out);
        return frame;
    }

    /** Writes such a frame, after the items that are waiting, and releases it. Call it on the event loop. */
    protected final ChannelFuture sendFrame(ByteBuf frame) {
        drain();
        return write(frame);
    }

    /** Bytes encoded that the socket has not yet taken. */
    public final long unsentBytes() {
        return unsentBytes.get();
    }

    /** When bytes last arrived, by {@link System#nanoTime()}. Part of a frame counts. */
    public final long heardNanos() {
        return heardNanos;
    }

    public final boolean isOpen() {
        return channel.isActive();
    }

    /** Whether a new connection should take over: see {@link KeyWear} and {@link LossWatch#needsNewConnection}. */
    public final boolean needsReplacing() {
        return KeyWear.isWorn(channel) || LossWatch.needsNewConnection(channel);
    }

    public final EventLoop loop() {
        return channel.eventLoop();
    }

    public final void close() {
        channel.close();
    }

    /** All that was encoded since the last call has been written. The future completes when it has left, or never will. */
    protected void written(ChannelFuture write) {}

    /**
     * On a connection that is mostly idle, Linux acknowledges what arrives at once, in a packet of its own. Told not to, it
     * waits up to 40 ms for a request or reply to carry that. It forgets this whenever the wait runs out, so say it after each write.
     */
    protected final void delayAcks() {
        if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
            socket.config().setTcpQuickAck(false);
        }
    }

    /** The connection closed before this item was encoded. */
    protected void dropped(T item) {}

    /** The socket has taken some bytes. Called on the event loop. */
    protected void sent() {}

    /** A frame of this length is about to be buffered or, with 0, no longer is. Called on the event loop. */
    protected void buffering(int bytes) {}

    /** Bytes have arrived at this time, be they only part of a frame. Called on the event loop. */
    protected void heard(long nanos) {}

    private void drain() {
        drainScheduled.set(false);
        if (!channel.isActive()) {
            dropAll();
            return;
        }
        Outflow frames = new Outflow(SCRATCH.get());
        outflow = frames;
        try {
            while (!outbox.isEmpty() && frames.wholeBytes() < FLUSH_BYTES) {
                frames.beginFrame();
                int items = 0;
                do {
                    encode(outbox.remove(), frames.out);
                } while (sharesFrames() && frames.frameBytes() < BATCH_BYTES && ++items < BATCH_ITEMS
                        && !outbox.isEmpty());
                frames.endFrame();
            }
        } catch (RuntimeException e) {
            // Items are lost, which the other end can only learn from a close.
            fail(e);
        }
        outflow = null;
        if (frames.wholeBytes() > 0) {
            written(write(frames.toBuffer(channel.alloc())));
        }
        trimScratch(frames.out);
        if (!outbox.isEmpty()) {
            scheduleDrain();
        }
    }

    private static ByteBuf addFrame(ByteBuf frames, WireWriter content) {
        return frames.writeInt(content.size()).writeBytes(content.array(), 0, content.size());
    }

    private static void trimScratch(WireWriter scratch) {
        if (scratch.array().length > KEPT_SCRATCH_BYTES) {
            SCRATCH.replace(new WireWriter());
        }
    }

    private ChannelFuture write(ByteBuf frames) {
        int bytes = frames.readableBytes();
        unsentBytes.addAndGet(bytes);
        return channel.writeAndFlush(frames).addListener(done -> {
            unsentBytes.addAndGet(-bytes);
            sent();
        });
    }

    /** Closes the connection, and passes the first cause on to {@link #closed}. Call it on the event loop. */
    protected final void fail(Throwable cause) {
        if (failure == null) {
            failure = cause;
        }
        channel.close();
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf frame = (ByteBuf) message;
        try {
            if (failure == null) {
                arrived = frame.nioBuffer();
                WakeBatch.of(receive);
            }
        } finally {
            arrived = NO_FRAME;
            frame.release();
        }
    }

    private void receive() {
        received(arrived);
    }

    @Override
    public final void channelReadComplete(ChannelHandlerContext context) {
        heardNanos = System.nanoTime();
        heard(heardNanos);
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause);
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        closed(failure);
    }
}
