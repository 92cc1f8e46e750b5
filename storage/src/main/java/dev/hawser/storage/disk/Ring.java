package dev.hawser.storage.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/** A log segment written through io_uring. A write is only prepared; the sync submits both, linked, in one call. */
@SuppressWarnings("restricted")
final class Ring implements Disk.Output {
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT;
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG;
    private static final MethodHandle SYSCALL = Linker.nativeLinker().downcallHandle(
            Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(LONG, LONG, LONG, LONG, LONG, LONG, LONG, LONG), Linker.Option.firstVariadicArg(1));
    // The numbers are those of x86-64.
    private static final int OPEN = 2;
    private static final int MMAP = 9;
    private static final int MUNMAP = 11;
    private static final int SETUP = 425;
    private static final int ENTER = 426;
    private static final int WRITE_ONLY_DIRECT = 1 | 0x4000 | 0x80000;
    private static final int COOPERATIVE_TASK_RUN = 1 << 8;
    private static final long ENTRIES_OFFSET = 0x10000000L;
    private static final byte WRITEV = 2;
    private static final byte FSYNC = 3;
    private static final byte LINK = 4;
    private static final int DATA_SYNC = 1;
    private static final int NO_SPACE = -28;
    private static final int PAGE = 4096;
    private static final int ENTRIES = 2;
    private static final int MOST_VECTORS = 1024;

    private final Arena arena = Arena.ofAuto();
    private final MemorySegment vectors = arena.allocate(LONG, 2 * MOST_VECTORS);
    private final MemorySegment layout = arena.allocate(120, 8);
    private final LongConsumer syncNanos;
    private final int file;
    private final int ring;
    private final MemorySegment queues;
    private final MemorySegment entries;
    private long preparedBytes;

    Ring(Path path, LongConsumer syncNanos) throws IOException {
        this.syncNanos = syncNanos;
        layout.set(INT, 8, COOPERATIVE_TASK_RUN);
        ring = (int) must("io_uring_setup", call(SETUP, ENTRIES, layout.address(), 0, 0, 0, 0));
        file = (int) must("open",
                call(OPEN, arena.allocateFrom(path.toString()).address(), WRITE_ONLY_DIRECT, 0, 0, 0, 0));
        queues = map(0);
        entries = map(ENTRIES_OFFSET);
        for (int i = 0; i < ENTRIES; i++) {
            queues.set(INT, field(64) + 4L * i, i);
        }
    }

    private MemorySegment map(long offset) throws IOException {
        return MemorySegment.ofAddress(must("mmap", call(MMAP, 0, PAGE, 3, 1, ring, offset))).reinterpret(PAGE);
    }

    /** Where the kernel has put a part of the queues, from the {@code io_uring_params} at this offset. */
    private long field(int offset) {
        return layout.get(INT, offset);
    }

    @Override
    public void write(long offset, ByteBuffer... buffers) {
        preparedBytes = 0;
        for (int i = 0; i < buffers.length; i++) {
            vectors.setAtIndex(LONG, 2L * i, MemorySegment.ofBuffer(buffers[i]).address());
            vectors.setAtIndex(LONG, 2L * i + 1, buffers[i].remaining());
            preparedBytes += buffers[i].remaining();
        }
        entries.asSlice(0, 128).fill((byte) 0);
        entries.set(ValueLayout.JAVA_BYTE, 0, WRITEV);
        entries.set(ValueLayout.JAVA_BYTE, 1, LINK);
        entries.set(INT, 4, file);
        entries.set(LONG, 8, offset);
        entries.set(LONG, 16, vectors.address());
        entries.set(INT, 24, buffers.length);
        entries.set(LONG, 32, preparedBytes);
        entries.set(ValueLayout.JAVA_BYTE, 64, FSYNC);
        entries.set(INT, 64 + 4, file);
        entries.set(INT, 64 + 28, DATA_SYNC);
    }

    /** Each entry's tag is the result that it must have. */
    @Override
    public void sync() throws IOException {
        long began = System.nanoTime();
        VarHandle.releaseFence();
        queues.set(INT, field(44), queues.get(INT, field(44)) + ENTRIES);
        must("io_uring_enter", call(ENTER, ring, ENTRIES, ENTRIES, 1, 0, 0));
        int head = queues.get(INT, field(80));
        while (queues.get(INT, field(84)) - head < ENTRIES) {
            call(ENTER, ring, 0, ENTRIES, 1, 0, 0); // A signal has cut the wait short.
        }
        VarHandle.acquireFence();
        IOException failure = null;
        for (int i = 0; i < ENTRIES && failure == null; i++) {
            long at = field(100) + 16L * ((head + i) & (2 * ENTRIES - 1));
            int result = queues.get(INT, at + 8);
            long expected = queues.get(LONG, at);
            if (expected > 0 && (result == NO_SPACE || (result >= 0 && result < expected))) {
                failure = new Disk.FullException("No space left on device");
            } else if (result != expected) {
                failure = new IOException("a write or sync failed with error " + -result);
            }
        }
        VarHandle.releaseFence();
        queues.set(INT, field(80), head + ENTRIES);
        if (failure != null) {
            throw failure;
        }
        syncNanos.accept(System.nanoTime() - began);
    }

    @Override
    public void resize(long bytes) {
        throw new UnsupportedOperationException("a segment has its size before it is written");
    }

    @Override
    public void close() {
        call(MUNMAP, queues.address(), PAGE, 0, 0, 0, 0);
        call(MUNMAP, entries.address(), PAGE, 0, 0, 0, 0);
        Libc.close(ring);
        Libc.close(file);
    }

    private static long must(String what, long result) throws IOException {
        if (result == -1) {
            throw new IOException(what + " failed");
        }
        return result;
    }

    private static long call(long number, long a, long b, long c, long d, long e, long f) {
        try {
            return (long) SYSCALL.invokeExact(number, a, b, c, d, e, f);
        } catch (Throwable cause) {
            throw new LinkageError("syscall", cause);
        }
    }
}
