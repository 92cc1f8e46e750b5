package dev.hawser.cli.events;

import dev.hawser.node.http.Lines;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A pipe whose writer may be slow. After each second of waiting, a read throws {@link Lines.Lull}, and may be repeated. */
final class SlowInput extends InputStream {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final InputStream in;
    private final ByteBuffer arrived = ByteBuffer.allocate(256 << 10).limit(0);
    private @Nullable FutureTask<Integer> reading;
    private long waitedNanos;

    SlowInput(InputStream in) {
        this.in = in;
    }

    @Override
    public int read() throws IOException {
        return fill() ? arrived.get() & 0xff : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (length > 0 && !fill()) {
            return -1;
        }
        int count = Math.min(length, arrived.remaining());
        arrived.get(into, offset, count);
        return count;
    }

    private boolean fill() throws IOException {
        if (arrived.hasRemaining()) {
            return true;
        }
        if (reading == null) {
            reading = new FutureTask<>(() -> in.read(arrived.array()));
            Thread.startVirtualThread(reading);
        }
        long began = System.nanoTime();
        try {
            int count = reading.get(PATIENCE_NANOS - waitedNanos, TimeUnit.NANOSECONDS);
            arrived.position(0).limit(Math.max(0, count));
        } catch (TimeoutException e) {
            waitedNanos = 0;
            throw new Lines.Lull();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        waitedNanos += System.nanoTime() - began;
        reading = null;
        return arrived.hasRemaining();
    }
}
