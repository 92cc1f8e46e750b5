import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * A Java agent with which a node keeps at most so many MiB of its own data folder in the page cache, or with "index/N" an Nth
 * of its index's size. It needs no privilege.
 * Ten times a second it evicts stretches at random, the log's first. That is harder on hot pages than the kernel would be.
 */
@SuppressWarnings("restricted")
public final class CacheCap {
    private static final String SHARE = "index/";
    private static final int PAGE_BYTES = 4096;
    private static final int STRETCH_BYTES = 2 << 20;
    private static final int MADV_PAGEOUT = 21;
    private static final int FADV_DONTNEED = 4;
    private static final Map<String, MethodHandle> CALLS = new HashMap<>();

    private record Stretch(Path file, long offset, long cachedBytes) {}

    private CacheCap() {}

    public static void premain(String cap) {
        Thread.ofPlatform().daemon().name("cache-cap").start(() -> {
            while (true) {
                LockSupport.parkNanos(100_000_000);
                try {
                    evictBeyond(cap.startsWith(SHARE)
                            ? indexBytes() / Long.parseLong(cap.substring(SHARE.length()))
                            : Long.parseLong(cap) << 20);
                } catch (NoSuchFileException e) {
                    // The node has just closed or deleted it.
                } catch (IOException e) {
                    throw new IllegalStateException(e);
                }
            }
        });
    }

    private static long indexBytes() throws IOException {
        return dataFiles().stream().filter(file -> file.getFileName().toString().startsWith("index-"))
                .mapToLong(file -> file.toFile().length()).sum();
    }

    private static void evictBeyond(long cap) throws IOException {
        List<Stretch> cached = new ArrayList<>();
        for (Path file : dataFiles()) {
            addCached(file, cached);
        }
        Collections.shuffle(cached);
        cached.sort(Comparator.comparing(stretch -> !stretch.file.getFileName().toString().startsWith("log-")));
        List<String> maps = Files.readAllLines(Path.of("/proc/self/maps"));
        long excess = cached.stream().mapToLong(Stretch::cachedBytes).sum() - cap;
        for (int i = 0; excess > 0; excess -= cached.get(i++).cachedBytes) {
            evict(cached.get(i), maps);
        }
    }

    /** A node holds its data folder's lock open. */
    private static List<Path> dataFiles() throws IOException {
        for (Path descriptor : list(Path.of("/proc/self/fd"))) {
            if (Files.isRegularFile(descriptor) && Files.readSymbolicLink(descriptor).endsWith("data/lock")) {
                // Closing any descriptor of the lock would release it.
                return list(Files.readSymbolicLink(descriptor).resolveSibling("")).stream()
                        .filter(file -> Files.isRegularFile(file) && !file.endsWith("lock")).toList();
            }
        }
        return List.of();
    }

    private static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        }
    }

    private static void addCached(Path file, List<Stretch> cached) throws IOException {
        try (Arena arena = Arena.ofConfined(); FileChannel channel = FileChannel.open(file)) {
            MemorySegment mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            MemorySegment flags = arena.allocate(STRETCH_BYTES / PAGE_BYTES);
            for (long at = 0; at < mapped.byteSize(); at += STRETCH_BYTES) {
                call("mincore", mapped.address() + at, Math.min(STRETCH_BYTES, mapped.byteSize() - at),
                        flags.fill((byte) 0).address(), 0);
                long pages = 0;
                for (byte flag : flags.toArray(ValueLayout.JAVA_BYTE)) {
                    pages += flag & 1;
                }
                if (pages > 0) {
                    cached.add(new Stretch(file, at, pages * PAGE_BYTES));
                }
            }
        }
    }

    /** Advice on a file spares the pages that are mapped, so those are paged out first. */
    private static void evict(Stretch stretch, List<String> maps) {
        maps.stream().filter(line -> line.endsWith(" " + stretch.file)).forEach(line -> {
            List<String> fields = List.of(line.split("[- ]", 3));
            long from = Long.parseUnsignedLong(fields.get(0), 16) + stretch.offset;
            long bytes = Math.clamp(Long.parseUnsignedLong(fields.get(1), 16) - from, 0, STRETCH_BYTES);
            call("madvise", from, bytes, MADV_PAGEOUT, 0);
        });
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = call("open", arena.allocateFrom(stretch.file.toString()).address(), 0, 0, 0);
            call("posix_fadvise", descriptor, stretch.offset, STRETCH_BYTES, FADV_DONTNEED);
            call("close", descriptor, 0, 0, 0);
        }
    }

    /** Arguments go in registers, so a function that takes fewer ignores the rest. */
    private static int call(String name, long first, long second, long third, long fourth) {
        Linker linker = Linker.nativeLinker();
        ValueLayout word = ValueLayout.JAVA_LONG;
        try {
            return (int) CALLS
                    .computeIfAbsent(name, _ -> linker.downcallHandle(linker.defaultLookup().findOrThrow(name),
                            FunctionDescriptor.of(ValueLayout.JAVA_INT, word, word, word, word)))
                    .invokeExact(first, second, third, fourth);
        } catch (Throwable e) {
            throw new LinkageError(name, e);
        }
    }
}
