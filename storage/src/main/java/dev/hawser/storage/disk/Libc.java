package dev.hawser.storage.disk;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;

/** The few calls on files that the JDK lacks. The numbers are those of Linux on x86-64 and AArch64. */
@SuppressWarnings("restricted")
final class Libc {
    static final int ADVICE_RANDOM = 1;
    static final int ADVICE_WILL_NEED = 3;
    /** A read with this flag fails instead of waiting for the disk. */
    static final int NO_WAIT = 8;

    private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
    private static final ValueLayout INT = ValueLayout.JAVA_INT;
    private static final ValueLayout LONG = ValueLayout.JAVA_LONG;
    private static final MethodHandle OPEN = find("open", FunctionDescriptor.of(INT, ValueLayout.ADDRESS, INT),
            Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE = find("close", FunctionDescriptor.of(INT, INT));
    private static final MethodHandle ADVISE = find("posix_fadvise", FunctionDescriptor.of(INT, INT, LONG, LONG, INT));
    private static final MethodHandle READ = find("preadv2",
            FunctionDescriptor.of(LONG, INT, ValueLayout.ADDRESS, INT, LONG, INT));

    private Libc() {}

    private static MethodHandle find(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }

    /** Returns a descriptor, or -1. */
    static int openForReading(Path file) {
        byte[] name = (file + "\0").getBytes(Charset.forName(System.getProperty("native.encoding")));
        try (Arena arena = Arena.ofConfined()) {
            return (int) OPEN.invokeExact(arena.allocateFrom(ValueLayout.JAVA_BYTE, name), READ_ONLY_CLOSE_ON_EXEC);
        } catch (Throwable e) {
            throw new LinkageError("open", e);
        }
    }

    static void close(int descriptor) {
        try {
            int _ = (int) CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new LinkageError("close", e);
        }
    }

    /** Only a hint, so a failure is not reported. A length of 0 means the whole file. */
    static void advise(int descriptor, long offset, long length, int advice) {
        try {
            int _ = (int) ADVISE.invokeExact(descriptor, offset, length, advice);
        } catch (Throwable e) {
            throw new LinkageError("posix_fadvise", e);
        }
    }

    /** Returns how many bytes it read, or -1. {@code vector} is room for two words. */
    static long read(int descriptor, MemorySegment into, long offset, int flags, MemorySegment vector) {
        vector.setAtIndex(ValueLayout.JAVA_LONG, 0, into.address());
        vector.setAtIndex(ValueLayout.JAVA_LONG, 1, into.byteSize());
        try {
            return (long) READ.invokeExact(descriptor, vector, 1, offset, flags);
        } catch (Throwable e) {
            throw new LinkageError("preadv2", e);
        }
    }
}
