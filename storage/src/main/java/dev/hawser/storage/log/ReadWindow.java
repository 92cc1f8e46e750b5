package dev.hawser.storage.log;

import dev.hawser.storage.disk.Disk;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;

/** Reads a file ahead in large pieces, past the operating system's cache, so that it sees what the disk holds. */
public final class ReadWindow {
    private final Disk disk;
    private final int readAheadBytes;
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private String name = "";
    private long start;

    public ReadWindow(Disk disk, int readAheadBytes) {
        this.disk = disk;
        this.readAheadBytes = readAheadBytes;
    }

    /** Drops what was read, since the file may have grown. */
    void forget() {
        name = "";
    }

    /** Valid until the next call. Bytes past the end of the file are zeros. */
    ByteBuffer view(String file, long offset, int length) throws IOException {
        if (!file.equals(name) || offset < start || offset + length > start + buffer.limit()) {
            int block = disk.blockBytes();
            start = offset & -block;
            int bytes = (int) Group.roundUp(Math.max(offset - start + length, readAheadBytes), block);
            if (buffer.capacity() < bytes) {
                buffer = disk.allocate(bytes);
            }
            name = "";
            try {
                disk.read(file, start, buffer.clear().limit(bytes), Disk.Access.DIRECT);
            } catch (NoSuchFileException e) {
                // Someone has deleted it, which is damage like any other.
            }
            MemorySegment.ofBuffer(buffer).fill((byte) 0);
            name = file;
        }
        return buffer.slice((int) (offset - start), length);
    }
}
