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
    private long bytesRead;

    public ReadWindow(Disk disk, int readAheadBytes) {
        this.disk = disk;
        this.readAheadBytes = readAheadBytes;
    }

    /** All that it has asked of the disk. */
    public long bytesRead() {
        return bytesRead;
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
            bytesRead += bytes;
            try {
                disk.read(file, start, buffer.clear().limit(bytes), Disk.Access.DIRECT);
            } catch (NoSuchFileException e) {
                // Someone has deleted it, which is damage like any other.
            } catch (Disk.UnreadableException e) {
                readEachBlock(file);
            }
            MemorySegment.ofBuffer(buffer).fill((byte) 0);
            name = file;
        }
        return buffer.slice((int) (offset - start), length);
    }

    /** A block that cannot be read becomes ones, which pass neither for a record nor for a torn write. */
    private void readEachBlock(String file) throws IOException {
        for (int at = 0; at < buffer.limit(); at += disk.blockBytes()) {
            ByteBuffer block = buffer.slice(at, disk.blockBytes());
            try {
                disk.read(file, start + at, block, Disk.Access.DIRECT);
                MemorySegment.ofBuffer(block).fill((byte) 0);
            } catch (Disk.UnreadableException e) {
                MemorySegment.ofBuffer(block.clear()).fill((byte) -1);
            }
        }
        buffer.position(buffer.limit());
    }
}
