package dev.hawser.storage.disk;

import dev.hawser.wire.Scratch;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Reads small parts of large files through the operating system's cache, and does its own reading ahead. The kernel's
 * takes megabytes at a time, and the log's writes then queue behind them.
 *
 * <p>A shard's runs are far apart in the log, but a scan reads many over the same stretch. So the second
 * read of a window that misses the cache fetches the whole window. A read that runs off the end of a cached window
 * is taken to be going through the file in order, and fetches the next few.
 */
final class PartReader {
    private static final int MOST_OPEN_FILES = 256;
    private static final int WINDOW_BYTES = 128 << 10;
    private static final int WINDOWS_AHEAD = 4;
    private static final int REMEMBERED_WINDOWS = 2048;
    private static final int VECTOR_BYTES = 2 * Long.BYTES;
    private static final int SHORT_BYTES = 32 << 10;
    private static final Scratch<MemorySegment> SHORT_READS = new Scratch<>(
            () -> allocate(Arena.ofAuto(), SHORT_BYTES));

    private static final class OpenFile {
        final int descriptor;
        /** The readers, and one for being in {@link #files}. A descriptor that is closed may name another file. */
        private final AtomicInteger users = new AtomicInteger(1);

        OpenFile(int descriptor) {
            this.descriptor = descriptor;
        }

        boolean retain() {
            return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
        }

        void release() {
            if (users.decrementAndGet() == 0) {
                Libc.close(descriptor);
            }
        }
    }

    private final Path folder;
    private final Map<String, OpenFile> files = new ConcurrentHashMap<>();
    /** Hashes of the windows that have had one miss. Only a hint. */
    private final AtomicIntegerArray missed = new AtomicIntegerArray(REMEMBERED_WINDOWS);
    private boolean closed;

    PartReader(Path folder) {
        this.folder = folder;
    }

    byte[] read(String name, long offset, byte[] into, int length) throws IOException {
        OpenFile file = files.get(name);
        if (file == null || !file.retain()) {
            file = open(name);
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment room = length <= SHORT_BYTES ? SHORT_READS.get() : allocate(arena, length);
            MemorySegment vector = room.asSlice(0, VECTOR_BYTES);
            MemorySegment bytes = room.asSlice(VECTOR_BYTES, length);
            long done = Math.max(0, Libc.read(file.descriptor, bytes, offset, Libc.NO_WAIT, vector));
            if (done < length) {
                readAhead(name, file, offset + done, done > 0);
            }
            for (long last = 1; done < length && last > 0; done += last) {
                last = Libc.read(file.descriptor, bytes.asSlice(done), offset + done, 0, vector);
                if (last < 0) {
                    throw new Disk.UnreadableException("cannot read " + folder.resolve(name));
                }
            }
            // The buffer is used again, so beyond the file's end it holds another read's bytes.
            bytes.asSlice(done).fill((byte) 0);
            MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, 0, into, 0, length);
            return into;
        } finally {
            file.release();
        }
    }

    /** Null also if the file is not open, since opening it may wait. */
    byte @Nullable [] readIfCached(String name, long offset, int length) {
        OpenFile file = files.get(name);
        if (length > SHORT_BYTES || file == null || !file.retain()) {
            return null;
        }
        try {
            MemorySegment room = SHORT_READS.get();
            MemorySegment bytes = room.asSlice(VECTOR_BYTES, length);
            return Libc.read(file.descriptor, bytes, offset, Libc.NO_WAIT, room.asSlice(0, VECTOR_BYTES)) == length
                    ? bytes.toArray(ValueLayout.JAVA_BYTE)
                    : null;
        } finally {
            file.release();
        }
    }

    private static MemorySegment allocate(Arena arena, int length) {
        return arena.allocate((long) VECTOR_BYTES + length, Long.BYTES);
    }

    private void readAhead(String name, OpenFile file, long offset, boolean followsCachedBytes) {
        long window = offset / WINDOW_BYTES;
        long hash = Checksums.mix(((long) name.hashCode() << 32) + window);
        int slot = (int) (hash >>> 32) & (REMEMBERED_WINDOWS - 1);
        boolean missedBefore = missed.getAndSet(slot, (int) hash) == (int) hash;
        int windows = followsCachedBytes && offset % WINDOW_BYTES == 0 ? WINDOWS_AHEAD : missedBefore ? 1 : 0;
        // A request for each, so that this read waits only for the first.
        for (int i = 0; i < windows; i++) {
            Libc.advise(file.descriptor, (window + i) * WINDOW_BYTES, WINDOW_BYTES, Libc.ADVICE_WILL_NEED);
        }
    }

    /** Returns the file, retained. */
    private synchronized OpenFile open(String name) throws IOException {
        if (closed) {
            throw new IOException("the data folder " + folder + " is closed");
        }
        OpenFile file = files.get(name);
        if (file == null) {
            if (files.size() >= MOST_OPEN_FILES) {
                files.keySet().forEach(this::forget);
            }
            Path path = folder.resolve(name);
            file = new OpenFile(Libc.openForReading(path));
            if (file.descriptor < 0) {
                throw Files.exists(path) ? new IOException("cannot open " + path) : new NoSuchFileException(name);
            }
            Libc.advise(file.descriptor, 0, 0, Libc.ADVICE_RANDOM);
            files.put(name, file);
        }
        file.retain();
        return file;
    }

    /** Call it when a name has been deleted or given to another file. */
    synchronized void forget(String name) {
        OpenFile file = files.remove(name);
        if (file != null) {
            file.release();
        }
    }

    synchronized void close() {
        closed = true;
        files.keySet().forEach(this::forget);
    }
}
