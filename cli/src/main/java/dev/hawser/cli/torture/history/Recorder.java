package dev.hawser.cli.torture.history;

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

/** Writes one load process's history, and keeps its clock. Thread-safe. */
public final class Recorder implements Closeable {
    private final ObjectWriter format = History.FORMAT.writerFor(Line.class);
    private final int source = new SecureRandom().nextInt(1, 1 << 30);
    private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private final long originNanos = System.nanoTime();
    private final BufferedWriter out;
    private boolean closed;

    public Recorder(Path file) throws IOException {
        out = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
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
            write(format.writeValueAsString(line));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return line;
    }

    public void stuck(String what) {
        add(new Line.Stuck(now(), what));
    }

    private synchronized void write(String text) throws IOException {
        if (!closed) {
            out.write(text);
            out.write('\n');
        }
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        out.close();
    }
}
