package dev.hawser.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A file that holds room on a disk that fills. It is given up a slice at a time, since whatever filled the
 * disk may take all that becomes free. Only the log's writer uses it.
 */
final class Ballast {
    private static final int LEAST_BLOCKS = 32;
    private static final int SLICES = 16;

    private final Disk disk;
    private final String file;
    private final int wholeBytes;
    private long heldBytes = -1;

    Ballast(Disk disk, String file, long bytes) {
        this.disk = disk;
        this.file = file;
        wholeBytes = Math.toIntExact(Math.max(bytes, (long) LEAST_BLOCKS * disk.blockBytes()));
    }

    int wholeBytes() {
        return wholeBytes;
    }

    long heldBytes() throws IOException {
        if (heldBytes < 0) {
            heldBytes = disk.list().contains(file) ? disk.size(file) : 0;
        }
        return heldBytes;
    }

    long missingBytes() throws IOException {
        return Math.max(0, wholeBytes - heldBytes());
    }

    /** Nothing if the file could never be written. */
    long releasedBytes() throws IOException {
        return heldBytes() > 0 || disk.list().contains(file) ? missingBytes() : 0;
    }

    /** Also shrinks one that was written under larger settings. */
    void refill() throws IOException {
        if (heldBytes() != wholeBytes) {
            // Zeros would hold no room on a file system that compresses, or after a sparse copy.
            ByteBuffer noise = ByteBuffer.allocate(wholeBytes);
            while (noise.remaining() >= Long.BYTES) {
                noise.putLong(Checksums.mix(noise.remaining()));
            }
            WholeFiles.replace(disk, file, noise.array());
            heldBytes = wholeBytes;
        }
    }

    /** Once it is empty, for a disk that lacks inodes. Returns false if it was gone. */
    boolean releaseFile() throws IOException {
        boolean exists = disk.list().contains(file);
        if (exists) {
            disk.delete(file);
        }
        return exists;
    }

    /** Returns false if nothing was left. */
    boolean releaseSlice() throws IOException {
        heldBytes = -1; // An operator in search of room may have deleted the file.
        if (heldBytes() == 0) {
            return false;
        }
        heldBytes = Math.max(0, heldBytes - wholeBytes / SLICES);
        try (Disk.Output out = disk.open(file, Disk.Access.CACHED)) {
            out.resize(heldBytes);
        } catch (Disk.FullException copyOnWrite) {
            disk.delete(file);
            heldBytes = 0;
        }
        return true;
    }
}
