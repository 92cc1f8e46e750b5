package dev.hawser.lab.torture.rig;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One direction of a proxied connection. What it holds back it delivers late, as TCP does after lost packets. */
final class Pipe {
    private static final int CHUNK_BYTES = 1 << 16;
    /** There can be thousands of these connections. */
    private static final int CLIENT_CHUNK_BYTES = 8 << 10;
    private static final int MOST_HELD_BYTES = 32 << 20;
    private static final int PACKET_BYTES = 1500;
    private static final int TLS_HEADER_BYTES = 5;
    private static final Duration POLL = Duration.ofMillis(5);

    /** {@code records} counts the TLS records that end in it. No bytes is the end of the stream. */
    private record Chunk(byte[] bytes, int records, long readAt) {}

    final int from;
    final int to;
    /** The node's port that the connection was made to. */
    final int port;
    /** Whether the connection is to a peer port. */
    final boolean betweenPeers;
    final long openedAt = System.nanoTime();
    final AtomicLong heldRecords = new AtomicLong();

    private final BlockingQueue<Chunk> chunks = new LinkedBlockingQueue<>();
    private final Semaphore room = new Semaphore(MOST_HELD_BYTES);
    private final Socket source;
    private final Socket sink;
    /** Started when something must first be held. */
    private @Nullable Thread writer;
    /** 0 for no limit. */
    private LongSupplier bytesPerSecond = () -> 0;
    private int headerSeen;
    private int recordLeft;

    Pipe(int from, int to, int port, boolean betweenPeers, Socket source, Socket sink) {
        this.from = from;
        this.to = to;
        this.port = port;
        this.betweenPeers = betweenPeers;
        this.source = source;
        this.sink = sink;
    }

    /**
     * Peers' connections have threads that the kernel schedules, so that no heartbeat queues behind clients' traffic.
     * Clients' come and go too fast for that.
     */
    static Thread start(boolean prompt, Runnable task) {
        return (prompt ? Thread.ofPlatform().daemon().name("torture-proxy") : Thread.ofVirtual()).start(task);
    }

    /** Runs until the stream ends or breaks, and then closes the sink. It asks for the delay again and again. */
    void run(ToLongFunction<Pipe> delayNanos, LongSupplier limit) {
        bytesPerSecond = limit;
        try (sink) {
            fill(delayNanos);
            if (writer != null || delayNanos.applyAsLong(this) > 0) {
                hold(new Chunk(new byte[0], 0, System.nanoTime()), delayNanos).join();
            }
        } catch (IOException | InterruptedException receiverGone) {
            // The other direction delivers what it holds, and then closes the source.
        }
    }

    private Thread hold(Chunk chunk, ToLongFunction<Pipe> delayNanos) {
        chunks.add(chunk);
        if (writer == null) {
            writer = start(!Thread.currentThread().isVirtual(), () -> deliver(delayNanos));
        }
        return writer;
    }

    private void deliver(ToLongFunction<Pipe> delayNanos) {
        try (sink) {
            OutputStream out = sink.getOutputStream();
            Chunk chunk;
            do {
                chunk = chunks.take();
                while (System.nanoTime() - chunk.readAt() < delayNanos.applyAsLong(this) && !sink.isClosed()) {
                    Thread.sleep(POLL);
                }
                trickle(chunk.bytes(), out);
                heldRecords.addAndGet(-chunk.records());
                room.release(chunk.bytes().length);
            } while (chunk.bytes().length > 0);
        } catch (IOException | InterruptedException receiverGone) {
            // Nobody is left to deliver to, so the reader must not wait for room.
            room.release(MOST_HELD_BYTES);
        }
    }

    private void trickle(byte[] bytes, OutputStream out) throws IOException, InterruptedException {
        int at = 0;
        for (long rate; at < bytes.length && (rate = bytesPerSecond.getAsLong()) > 0;) {
            int count = Math.min(PACKET_BYTES, bytes.length - at);
            Thread.sleep(Duration.ofSeconds(count).dividedBy(rate));
            out.write(bytes, at, count);
            at += count;
        }
        out.write(bytes, at, bytes.length - at);
    }

    private void fill(ToLongFunction<Pipe> delayNanos) {
        byte[] buffer = new byte[betweenPeers ? CHUNK_BYTES : CLIENT_CHUNK_BYTES];
        try {
            InputStream in = source.getInputStream();
            for (int count; (count = in.read(buffer)) > 0 && !sink.isClosed();) {
                int records = recordsEndingIn(buffer, count);
                if (room.availablePermits() == MOST_HELD_BYTES && delayNanos.applyAsLong(this) == 0) {
                    // Nothing is held, so the writer need not be woken.
                    sink.getOutputStream().write(buffer, 0, count);
                    continue;
                }
                room.acquire(count);
                heldRecords.addAndGet(records);
                hold(new Chunk(Arrays.copyOf(buffer, count), records, System.nanoTime()), delayNanos);
                // A link that is not meant to hold anything must pass a slow receiver's pressure back to the sender.
                while (MOST_HELD_BYTES - room.availablePermits() > CHUNK_BYTES && delayNanos.applyAsLong(this) == 0) {
                    Thread.sleep(1);
                }
            }
        } catch (IOException | InterruptedException senderGone) {
            // The same as its end.
        }
    }

    private int recordsEndingIn(byte[] bytes, int count) {
        int ended = 0;
        for (int at = 0; at < count;) {
            if (headerSeen < TLS_HEADER_BYTES) {
                // The header ends with the record's length, in two bytes.
                recordLeft = (recordLeft << 8 | (bytes[at++] & 0xff)) & 0xffff;
                headerSeen++;
            } else {
                int taken = Math.min(recordLeft, count - at);
                at += taken;
                recordLeft -= taken;
                if (recordLeft == 0) {
                    headerSeen = 0;
                    ended++;
                }
            }
        }
        return ended;
    }

    /** Breaks the connection, and loses what it holds. */
    void reset() {
        try (source; sink) {
            chunks.add(new Chunk(new byte[0], 0, 0));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
