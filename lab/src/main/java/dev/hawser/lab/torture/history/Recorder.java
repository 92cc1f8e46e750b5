package dev.hawser.lab.torture.history;

import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedTransferQueue;

/** Writes one load process's history, and keeps its clock. Thread-safe. */
public final class Recorder implements Closeable {
    private static final String END = "";

    private final ObjectWriter format = History.FORMAT.writerFor(Line.class);
    private final int source = new SecureRandom().nextInt(1, 1 << 30);
    private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private final long originNanos = System.nanoTime();
    /** Free of locks: with thousands of virtual threads on a busy machine, one can wait half a minute for a lock. */
    private final BlockingQueue<String> unwritten = new LinkedTransferQueue<>();
    private final CompletableFuture<Void> written;
    private volatile boolean closed;

    public Recorder(Path file) throws IOException {
        BufferedWriter out = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
        written = CompletableFuture.runAsync(() -> writeAll(out),
                Thread.ofPlatform().daemon().name("torture-recorder")::start);
    }

    public int source() {
        return source;
    }

    /** Microseconds since 1970 by a clock that never steps. */
    public long now() {
        return originMicros + (System.nanoTime() - originNanos) / 1000;
    }

    public <T extends Line> T add(T line) {
        try {
            if (!closed && !written.isDone()) {
                unwritten.add(format.writeValueAsString(line));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return line;
    }

    public void stuck(String what) {
        add(new Line.Stuck(now(), what));
    }

    private void writeAll(BufferedWriter out) {
        try (out) {
            for (String text = unwritten.take(); !text.equals(END); text = unwritten.take()) {
                out.write(text);
                out.write('\n');
            }
        } catch (IOException | InterruptedException e) {
            throw new CompletionException(e);
        }
    }

    /** Fails if any line could not be written. */
    @Override
    public void close() throws IOException {
        closed = true;
        unwritten.add(END);
        try {
            written.join();
        } catch (CompletionException e) {
            throw new IOException("cannot write the history: " + e.getCause(), e);
        }
    }
}
