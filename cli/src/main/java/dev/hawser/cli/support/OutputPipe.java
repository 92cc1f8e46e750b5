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

/** Standard output when it is a pipe or a socket. A write to one succeeds long before anybody reads it, if anybody ever does. */
public final class OutputPipe {
    private static final int FILE_TYPE = 0170000;
    private static final int FIFO = 0010000;
    private static final int SOCKET = 0140000;
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Never read. Its {@code available()} is what a pipe holds. */
    private final FileInputStream unread = new FileInputStream(FileDescriptor.out);
    private final boolean isSocket;

    private OutputPipe(boolean isSocket) {
        this.isSocket = isSocket;
    }

    /** Null if this process's standard output is something else. */
    static @Nullable OutputPipe ofProcess() throws IOException {
        int type = (int) Files.getAttribute(Path.of("/proc/self/fd/1"), "unix:mode") & FILE_TYPE;
        return type == FIFO || type == SOCKET ? new OutputPipe(type == SOCKET) : null;
    }

    /**
     * Returns when the reader has taken all that was written. Over TCP that is the reader's machine.
     *
     * @throws Terminal.OutputClosed if it has left without
     */
    public void awaitTaken() {
        long began = System.nanoTime();
        while (!isEmpty()) {
            long waited = System.nanoTime() - began;
            // The reader may have taken the rest and left since the last look.
            if (waited > LONGEST_PAUSE_NANOS && Libc.troubles() != 0 && !isEmpty()) {
                throw new Terminal.OutputClosed();
            }
            LockSupport.parkNanos(Math.min(waited / 4, LONGEST_PAUSE_NANOS));
        }
        // A socket also empties when its reader leaves, but is first marked with an error if that drops anything.
        if (isSocket && (Libc.troubles() & Libc.ERROR) != 0) {
            throw new Terminal.OutputClosed();
        }
    }

    private boolean isEmpty() {
        try {
            return (isSocket ? Libc.socketQueue() : unread.available()) == 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Calls on standard output that the JDK lacks. Linking them takes time, so for a pipe that waits until a reader is slow. */
    @SuppressWarnings("restricted")
    private static final class Libc {
        static final int ERROR = 8;
        private static final int STANDARD_OUTPUT = 1;
        private static final long SIOCOUTQ = 0x5411;
        private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT;
        private static final MethodHandle POLL = find("poll",
                FunctionDescriptor.of(INT, ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, INT));
        private static final MethodHandle IOCTL = find("ioctl",
                FunctionDescriptor.of(INT, INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS),
                Linker.Option.firstVariadicArg(2));

        private static MethodHandle find(String name, FunctionDescriptor signature, Linker.Option... options) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
        }

        /** Asked about no events, poll(2) reports only an error or a hang-up. Either means that no reader is left. */
        static int troubles() {
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment pollfd = arena.allocateFrom(INT, STANDARD_OUTPUT, 0);
                return (int) POLL.invokeExact(pollfd, 1L, 0) > 0 ? pollfd.getAtIndex(ValueLayout.JAVA_SHORT, 3) : 0;
            } catch (Throwable e) {
                throw new LinkageError("poll", e);
            }
        }

        /** How much a socket has yet to hand over, or 0 if it is of a kind that does not tell. */
        static int socketQueue() {
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment bytes = arena.allocate(INT);
                return (int) IOCTL.invokeExact(STANDARD_OUTPUT, SIOCOUTQ, bytes) == 0 ? bytes.get(INT, 0) : 0;
            } catch (Throwable e) {
                throw new LinkageError("ioctl", e);
            }
        }
    }
}
