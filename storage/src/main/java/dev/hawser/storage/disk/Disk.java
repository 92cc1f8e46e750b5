package dev.hawser.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One flat folder of files. Nothing is durable until it is synced: a file's bytes by {@link Output#sync}, and its name
 * by {@link #syncFolder}. Safe from any thread. A missing file is a {@link java.nio.file.NoSuchFileException}.
 */
public interface Disk extends Closeable {
    /** A power loss keeps or loses each unsynced sector whole. */
    int SECTOR_BYTES = 512;

    /** A write found no space. Unlike other failures, it may be tried again. */
    final class FullException extends IOException {
        public FullException(String message) {
            super(message);
        }
    }

    /** A read of an open file failed, as one of a bad sector does. */
    final class UnreadableException extends IOException {
        public UnreadableException(String message) {
            super(message);
        }
    }

    /** A file open for writing, by one thread at a time. */
    interface Output extends Closeable {
        /** Writes all that remains of the buffers, one after another. */
        void write(long offset, ByteBuffer... buffers) throws IOException;

        /** Cuts the file, or extends it with a part that reads as zeros. */
        void resize(long bytes) throws IOException;

        void sync() throws IOException;
    }

    /** A whole file as memory. After {@link #close}, access throws {@link IllegalStateException}. */
    interface Mapping extends AutoCloseable {
        int PAGE_BYTES = 4096;

        MemorySegment bytes();

        /** Whether these bytes could be read just now without waiting. Any past the end are ignored. */
        default boolean isCached(long offset, long length) {
            return true;
        }

        /** Reads them in one request. Nothing else is ever read ahead. */
        default void fetch(long offset, long length) {}

        @Override
        void close();
    }

    /** How a read or write treats the operating system's cache. */
    enum Access {
        CACHED,
        /** Offsets and lengths must be whole blocks, and buffers must come from {@link #allocate}. */
        DIRECT
    }

    /** The unit of direct access, and the most that a torn write can disturb. */
    int blockBytes();

    /** A zeroed buffer of whole blocks, fit for direct access. */
    ByteBuffer allocate(int bytes);

    /** The files' names, sorted. */
    List<String> list() throws IOException;

    long size(String name) throws IOException;

    /** Fills the buffer, or as much of it as the file has. */
    void read(String name, long offset, ByteBuffer into, Access access) throws IOException;

    /**
     * For the many small reads of a large file, which must not hold up its writes. Bytes past the end read as zeros.
     */
    default byte[] readPart(String name, long offset, int length) throws IOException {
        return readPart(name, offset, new byte[length], length);
    }

    /** The same, into the start of an array, which it returns. */
    byte[] readPart(String name, long offset, byte[] into, int length) throws IOException;

    /** The same if the operating system has them all in memory, and otherwise null. It never waits for the disk. */
    default byte @Nullable [] readPartIfCached(String name, long offset, int length) {
        return null;
    }

    /** Some bytes of a file, and where in an array they go. */
    record Part(long offset, int length, int at) {
        public long end() {
            return offset + length;
        }
    }

    /** Reads parts that will not soon be wanted again. They must be in the file's order, and within it. */
    default void readParts(String name, List<Part> parts, byte[] into) throws IOException {
        for (Part part : parts) {
            System.arraycopy(readPart(name, part.offset, new byte[part.length], part.length), 0, into, part.at,
                    part.length);
        }
    }

    Mapping map(String name) throws IOException;

    /** Zeroed memory that belongs to no file. */
    Mapping memory(long bytes);

    /** Creates the file if it is missing. */
    Output open(String name, Access access) throws IOException;

    /** Replaces {@code to} in one step. */
    void rename(String from, String to) throws IOException;

    /** Does nothing if the file is missing. */
    void delete(String name) throws IOException;

    void syncFolder() throws IOException;

    long freeBytes() throws IOException;

    /** A number that no tenant can guess. */
    long secret();
}
