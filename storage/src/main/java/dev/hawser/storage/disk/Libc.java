package dev.hawser.storage.disk;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;

/** The few calls that the JDK lacks. The numbers are those of Linux on x86-64 and AArch64. */
@SuppressWarnings("restricted")
final class Libc {
    static final int ADVICE_RANDOM = 1;
    static final int ADVICE_WILL_NEED = 3;
    /** A read with this flag fails instead of waiting for the disk. */
    static final int NO_WAIT = 8;

    private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
    private static final boolean IS_ARM = System.getProperty("os.arch").equals("aarch64");
    private static final int DIRECT = IS_ARM ? 0x10000 : 0x4000;
    // The C library does not wrap these calls.
    private static final long IO_SETUP = IS_ARM ? 0 : 206;
    private static final long IO_SUBMIT = IS_ARM ? 2 : 209;
    private static final long IO_GETEVENTS = IS_ARM ? 4 : 208;
    private static final int READ_WRITE = 3;
    private static final int PRIVATE_ANONYMOUS = 0x22;
    private static final int ADVICE_HUGE_PAGES = 14;
    private static final ValueLayout INT = ValueLayout.JAVA_INT;
    private static final ValueLayout LONG = ValueLayout.JAVA_LONG;
    private static final MethodHandle OPEN = find("open", FunctionDescriptor.of(INT, ValueLayout.ADDRESS, INT),
            Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE = find("close", FunctionDescriptor.of(INT, INT));
    private static final MethodHandle ADVISE = find("posix_fadvise", FunctionDescriptor.of(INT, INT, LONG, LONG, INT));
    private static final MethodHandle READ = find("preadv2",
            FunctionDescriptor.of(LONG, INT, ValueLayout.ADDRESS, INT, LONG, INT));

    private static final MethodHandle SYSCALL = find("syscall",
            FunctionDescriptor.of(LONG, LONG, LONG, LONG, LONG, LONG, LONG), Linker.Option.firstVariadicArg(1));

    private static final MethodHandle MAP = find("mmap",
            FunctionDescriptor.of(ValueLayout.ADDRESS, LONG, LONG, INT, INT, INT, LONG));
    private static final MethodHandle UNMAP = find("munmap", FunctionDescriptor.of(INT, ValueLayout.ADDRESS, LONG));
    private static final MethodHandle ADVISE_MEMORY = find("madvise",
            FunctionDescriptor.of(INT, ValueLayout.ADDRESS, LONG, INT));

    private static final MethodHandle ERROR_TEXT = find("strerror", FunctionDescriptor.of(ValueLayout.ADDRESS, INT));
    private static final MethodHandle TEXT_LENGTH = find("strlen", FunctionDescriptor.of(LONG, ValueLayout.ADDRESS));
    private static final Charset NATIVE = Charset.forName(System.getProperty("native.encoding"));

    private Libc() {}

    private static MethodHandle find(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }

    /** Makes each call once, in vain. Linking them takes a tenth of a second, which a busy node could not spare. */
    static void link() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment words = arena.allocate(ValueLayout.JAVA_LONG, 2);
            int none = openForReading(Path.of(""));
            advise(none, 0, 0, ADVICE_RANDOM);
            read(none, words, 0, NO_WAIT, words);
            submit(0, words, 0);
            close(none);
            // The library opens its translations on first use, which it cannot once descriptors have run out.
            errorText(0);
        }
    }

    /** In the process's language, as the JDK's exceptions have it. */
    static String errorText(int number) {
        try {
            MemorySegment text = (MemorySegment) ERROR_TEXT.invokeExact(number);
            long length = (long) TEXT_LENGTH.invokeExact(text);
            return new String(text.reinterpret(length).toArray(ValueLayout.JAVA_BYTE), NATIVE);
        } catch (Throwable e) {
            throw new LinkageError("strerror", e);
        }
    }

    /** Returns a descriptor, or -1. */
    static int openForReading(Path file) {
        return open(file, READ_ONLY_CLOSE_ON_EXEC);
    }

    static int openForDirectReading(Path file) {
        return open(file, READ_ONLY_CLOSE_ON_EXEC | DIRECT);
    }

    private static int open(Path file, int flags) {
        byte[] name = (file + "\0").getBytes(NATIVE);
        try (Arena arena = Arena.ofConfined()) {
            return (int) OPEN.invokeExact(arena.allocateFrom(ValueLayout.JAVA_BYTE, name), flags);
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

    static void advise(MemorySegment memory, int advice) {
        try {
            int _ = (int) ADVISE_MEMORY.invokeExact(memory, memory.byteSize(), advice);
        } catch (Throwable e) {
            throw new LinkageError("madvise", e);
        }
    }

    /** A context for so many asynchronous reads, or 0. */
    static long newContext(int reads) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment context = arena.allocate(ValueLayout.JAVA_LONG);
            return call(IO_SETUP, reads, context.address(), 0, 0) == 0 ? context.get(ValueLayout.JAVA_LONG, 0) : 0;
        }
    }

    /** Returns how many of the requests it started, or -1. */
    static int submit(long context, MemorySegment pointers, int count) {
        return (int) call(IO_SUBMIT, context, count, pointers.address(), 0);
    }

    /** Waits for so many requests, and returns how many have ended, or -1. */
    static int await(long context, MemorySegment events, int count) {
        return (int) call(IO_GETEVENTS, context, count, count, events.address());
    }

    private static long call(long number, long first, long second, long third, long fourth) {
        try {
            return (long) SYSCALL.invokeExact(number, first, second, third, fourth, 0L);
        } catch (Throwable e) {
            throw new LinkageError("syscall", e);
        }
    }

    /** Zeroed memory, in huge pages if the system gives them, that goes with the arena. */
    static MemorySegment allocateHuge(long bytes, Arena arena) {
        MemorySegment memory;
        try {
            memory = (MemorySegment) MAP.invokeExact(0L, bytes, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L);
        } catch (Throwable e) {
            throw new LinkageError("mmap", e);
        }
        if (memory.address() == -1) {
            throw new OutOfMemoryError("cannot map " + bytes + " bytes");
        }
        MemorySegment sized = memory.reinterpret(bytes, arena, mapped -> unmap(mapped, bytes));
        advise(sized, ADVICE_HUGE_PAGES);
        return sized;
    }

    private static void unmap(MemorySegment memory, long bytes) {
        try {
            int _ = (int) UNMAP.invokeExact(memory, bytes);
        } catch (Throwable e) {
            throw new LinkageError("munmap", e);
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
