package dev.hawser.transport;

import dev.hawser.pools.Payer;
import dev.hawser.pools.RoundRobin;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Shares one network thread among callers. Netty serves every ready socket and every queued task in order, so a caller
 * with a thousand busy connections would make each round of the loop a thousand times as long. Here a caller gets about
 * a millisecond of reading in each round, and large writes go one at a time. The thread never idles on that account.
 *
 * <p>Rounds can be long for other reasons, as when the thread also serves peers and runs the engine. Callers then share as much
 * time as that other work takes, or it would starve them.
 */
public final class LoopShare {
    private static final long LEAST_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MOST_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    /** Connections that wake together are all read in one round. Past so many slices, what was read waits for its caller's turn. */
    private static final int SLICES_A_ROUND = 4;
    /** No pool counts what waits so. Past this, a read is served at once. */
    private static final long MOST_HELD_BYTES = 8 << 20;
    private static final FastThreadLocal<LoopShare> OF_THREAD = new FastThreadLocal<>();

    /** One caller's reading. It exists while the caller reads in every round, or has connections parked. */
    private static final class Reader {
        final Queue<Valve> parked = new ArrayDeque<>(0);
        long spentNanos;
        int reads;
        /** How many connections fit in a slice, by the last round in which any was read. */
        long perSlice = 1;
    }

    private record Held(ChannelHandlerContext context, ByteBuf bytes) {}

    private final EventLoop loop;
    private final Map<Object, Reader> readers = new HashMap<>();
    private final RoundRobin<Runnable> writes = new RoundRobin<>();
    private final Runnable endRound = this::endRound;
    private boolean writing;
    private long heldBytes;
    private long sliceNanos = LEAST_SLICE_NANOS;
    private long roundBegan;
    /** The part of this round that callers' reads and large writes have taken. */
    private long callersNanos;

    private LoopShare(EventLoop loop) {
        this.loop = loop;
    }

    /** Puts a valve at the head of a connection's pipeline. Call it on the connection's event loop. */
    public static Valve join(Channel channel, Object caller) {
        LoopShare share = OF_THREAD.getIfExists();
        if (share == null || !share.loop.equals(channel.eventLoop())) {
            share = new LoopShare(channel.eventLoop());
            OF_THREAD.set(share);
        }
        Valve valve = share.new Valve(channel, caller);
        channel.pipeline().addFirst(valve);
        // Otherwise a caller that keeps connecting would have a read out of turn for each connection.
        Reader reader = share.readers.get(caller);
        if (reader != null) {
            valve.parkIfBehind(reader);
        }
        return valve;
    }

    private Reader readerOf(Object caller) {
        if (readers.isEmpty()) {
            beginRound();
            loop.execute(endRound);
        }
        return readers.computeIfAbsent(caller, absent -> new Reader());
    }

    private void beginRound() {
        roundBegan = loop.ticker().nanoTime();
        callersNanos = 0;
    }

    private void endRound() {
        long otherNanos = loop.ticker().nanoTime() - roundBegan - callersNanos;
        // It falls slowly, since only some rounds hold a flush or a peer's frame.
        sliceNanos = Math.max(sliceNanos - sliceNanos / 16, Math.min(otherNanos / readers.size(), MOST_SLICE_NANOS));
        sliceNanos = Math.max(sliceNanos, LEAST_SLICE_NANOS);
        beginRound();
        List<Valve> resumed = new ArrayList<>();
        for (Reader reader : readers.values()) {
            if (reader.reads > 0) {
                reader.perSlice = Math.max(1, sliceNanos * reader.reads / Math.max(1, reader.spentNanos));
            }
            for (int i = 0; i < reader.perSlice && !reader.parked.isEmpty(); i++) {
                resumed.add(reader.parked.remove());
            }
            reader.spentNanos = 0;
            reader.reads = 0;
        }
        readers.values().removeIf(reader -> reader.parked.isEmpty());
        if (!readers.isEmpty()) {
            // Unlike a plain task, this runs only after the loop has looked at its sockets again.
            loop.schedule(endRound, 0, TimeUnit.NANOSECONDS);
        }
        resumed.forEach(Valve::resume);
    }

    private void queueWrite(Payer payer, Runnable task) {
        synchronized (writes) {
            writes.add(payer, task);
            if (writing) {
                return;
            }
            writing = true;
        }
        queueNextWrite();
    }

    private void queueNextWrite() {
        try {
            loop.execute(this::writeNext);
        } catch (RejectedExecutionException shuttingDown) {
            // The node's pools end with its threads.
        }
    }

    private void writeNext() {
        Runnable task;
        synchronized (writes) {
            task = writes.poll(payer -> true);
            writing = task != null;
        }
        if (task != null) {
            long began = loop.ticker().nanoTime();
            try {
                task.run();
            } finally {
                callersNanos += loop.ticker().nanoTime() - began;
                queueNextWrite();
            }
        }
    }

    /** One connection's part. It owns the channel's auto-read setting. */
    public final class Valve extends ChannelDuplexHandler {
        private final Channel channel;
        private Object caller;
        private boolean wanted = true;
        private boolean parked;
        /** Read, and not yet served. The connection is parked meanwhile. */
        private @Nullable Held held;

        private Valve(Channel channel, Object caller) {
            this.channel = channel;
            this.caller = caller;
        }

        /** Whose time its reading counts as from now on: a payer's or, until there is one, a host's. */
        public void chargeTo(Object newCaller) {
            caller = newCaller;
        }

        /** Whether the connection's handlers want input. */
        public void listen(boolean wantsInput) {
            wanted = wantsInput;
            apply();
        }

        /** From any thread: runs a task that writes much on the connection's event loop, in the payer's turn. */
        public void writeInTurn(Payer payer, Runnable task) {
            queueWrite(payer, task);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            Reader reader = readers.get(caller);
            if (held == null && reader != null && reader.spentNanos > SLICES_A_ROUND * sliceNanos
                    && bytes instanceof ByteBuf buffer && heldBytes + buffer.capacity() <= MOST_HELD_BYTES) {
                held = new Held(context, buffer);
                heldBytes += buffer.capacity();
                parkIfBehind(reader);
            } else {
                serveHeld();
                serve(context, bytes);
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            serveHeld();
            context.fireUserEventTriggered(event);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            serveHeld();
            context.fireChannelInactive();
        }

        private void resume() {
            park(false);
            serveHeld();
        }

        private void serveHeld() {
            Held due = held;
            if (due != null) {
                held = null;
                heldBytes -= due.bytes.capacity();
                serve(due.context, due.bytes);
                due.context.fireChannelReadComplete();
            }
        }

        private void serve(ChannelHandlerContext context, Object bytes) {
            long began = loop.ticker().nanoTime();
            context.fireChannelRead(bytes);
            long spent = loop.ticker().nanoTime() - began;
            Reader reader = readerOf(caller);
            callersNanos += spent;
            reader.spentNanos += spent;
            reader.reads++;
            if (!context.isRemoved()) {
                parkIfBehind(reader);
            }
        }

        private void parkIfBehind(Reader reader) {
            if (!parked && (reader.spentNanos > sliceNanos || !reader.parked.isEmpty())) {
                reader.parked.add(this);
                park(true);
            }
        }

        /** A decoder asks for more input by itself when it has only part of a message. */
        @Override
        public void read(ChannelHandlerContext context) {
            if (wanted && !parked) {
                context.read();
            }
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            resume();
        }

        private void park(boolean now) {
            if (parked != now) {
                parked = now;
                apply();
            }
        }

        private void apply() {
            boolean reads = wanted && !parked;
            if (reads != channel.config().isAutoRead()) {
                channel.config().setAutoRead(reads);
            }
        }
    }
}
