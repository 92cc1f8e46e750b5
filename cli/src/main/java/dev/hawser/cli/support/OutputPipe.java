package dev.hawser.cli.support;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Standard output when it is a pipe. A write to one succeeds long before anybody reads it, if anybody ever does. */
public final class OutputPipe {
    private static final int FILE_TYPE = 0170000;
    private static final int FIFO = 0010000;
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Never read. Its {@code available()} is what the pipe holds. */
    private final FileInputStream unread = new FileInputStream(FileDescriptor.out);

    private OutputPipe() {}

    /** Null if this process's standard output is something else. */
    static @Nullable OutputPipe ofProcess() throws IOException {
        int mode = (int) Files.getAttribute(Path.of("/proc/self/fd/1"), "unix:mode");
        return (mode & FILE_TYPE) == FIFO ? new OutputPipe() : null;
    }

    /**
     * Returns when the reader has taken all that was written.
     *
     * @throws Terminal.OutputClosed if it has left without
     */
    public void awaitTaken() {
        long began = System.nanoTime();
        while (!isEmpty()) {
            long waited = System.nanoTime() - began;
            // The reader may have taken the rest and left since the last look.
            if (waited > LONGEST_PAUSE_NANOS && Poll.readerHasLeft() && !isEmpty()) {
                throw new Terminal.OutputClosed();
            }
            LockSupport.parkNanos(Math.min(waited / 4, LONGEST_PAUSE_NANOS));
        }
    }

    private boolean isEmpty() {
        try {
            return unread.available() == 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** poll(2), which the JDK lacks. Linking it takes time, so that waits until a reader is slow. */
    @SuppressWarnings("restricted")
    private static final class Poll {
        private static final int STANDARD_OUTPUT = 1;
        private static final MethodHandle POLL = Linker.nativeLinker().downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("poll"), FunctionDescriptor.of(ValueLayout.JAVA_INT,
                        ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));

        /** Asked about no events, it reports only an error, which for a pipe means that no reader is left. */
        static boolean readerHasLeft() {
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment pollfd = arena.allocateFrom(ValueLayout.JAVA_INT, STANDARD_OUTPUT, 0);
                return (int) POLL.invokeExact(pollfd, 1L, 0) > 0;
            } catch (Throwable e) {
                throw new LinkageError("poll", e);
            }
        }
    }
}
