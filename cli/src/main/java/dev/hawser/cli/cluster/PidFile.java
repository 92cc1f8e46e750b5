package dev.hawser.cli.cluster;

import dev.hawser.cli.support.CliException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/**
 * A node's pid file. The node keeps it locked, and the system drops the lock when the process ends, so a pid that has
 * since gone to another program is never taken for the node's.
 */
final class PidFile {
    /** Lock positions, past the text. */
    private static final long ALIVE = 1000;
    private static final long LISTENING = 1001;
    private static final int LOCK_TRIES = 25;

    private final FileChannel channel;

    private PidFile(FileChannel channel) {
        this.channel = channel;
    }

    static PidFile claim(Path path, int node) throws IOException, InterruptedException {
        FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        // Whoever checks on the node holds the lock for an instant.
        for (int tries = 0; tries < LOCK_TRIES; tries++) {
            if (channel.tryLock(ALIVE, 1, false) != null) {
                PidFile file = new PidFile(channel);
                file.write(ProcessHandle.current().pid() + "\n");
                return file;
            }
            Thread.sleep(20);
        }
        channel.close();
        throw CliException.failed("node " + node + " is already running, as process " + Files.readString(path).strip());
    }

    /** The file keeps its block, since a full disk would not give it another at the next start. */
    private void write(String text) throws IOException {
        // Cut first, it would show a part of the last pid.
        String padded = text + "\n".repeat(Math.clamp(channel.size() - text.length(), 0, (int) ALIVE));
        channel.write(StandardCharsets.US_ASCII.encode(padded), 0);
        channel.truncate(text.length());
    }

    void markListening() throws IOException {
        channel.lock(LISTENING, 1, false);
    }

    /** The process that holds the file, if one does. */
    static Optional<ProcessHandle> holder(Path path) throws IOException {
        String pid = isLocked(path, ALIVE) ? Files.readString(path).strip() : "";
        return pid.matches("[0-9]{1,18}")
                ? ProcessHandle.of(Long.parseLong(pid)).filter(process -> process.info().commandLine()
                        .map(line -> line.contains(NodeJvm.MAIN_CLASS)).orElse(false))
                : Optional.empty();
    }

    static boolean isHeld(Path path) throws IOException {
        return isLocked(path, ALIVE);
    }

    static boolean isListening(Path path) throws IOException {
        return isLocked(path, LISTENING);
    }

    /** Synchronized, because a JVM refuses two overlapping locks of its own. */
    private static synchronized boolean isLocked(Path path, long position) throws IOException {
        try (FileChannel channel = FileChannel.open(path); FileLock lock = channel.tryLock(position, 1, true)) {
            return lock == null;
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** Blanks the file for scripts that read it without looking at the lock. */
    void erase() {
        try {
            write("\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
