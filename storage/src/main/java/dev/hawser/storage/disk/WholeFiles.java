package dev.hawser.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Small files that are written and read in one piece. */
public final class WholeFiles {
    /** Marks a file that is not complete yet. Any found at start are deleted. */
    public static final String UNFINISHED = ".unfinished";
    /** The JDK copies heap buffers through native ones of the same size, and keeps those. */
    private static final int PIECE_BYTES = 128 << 10;

    private WholeFiles() {}

    /** After a crash the file has its old content or its new. */
    public static void replace(Disk disk, String name, byte[] content) throws IOException {
        try (Disk.Output out = disk.open(name + UNFINISHED, Disk.Access.CACHED)) {
            for (int at = 0; at < content.length; at += PIECE_BYTES) {
                out.write(at, ByteBuffer.wrap(content, at, Math.min(PIECE_BYTES, content.length - at)));
            }
            out.sync();
        } catch (Disk.FullException e) {
            disk.delete(name + UNFINISHED);
            throw e;
        }
        disk.rename(name + UNFINISHED, name);
        disk.syncFolder();
    }

    public static byte[] read(Disk disk, String name) throws IOException {
        return read(disk, name, 0, Math.toIntExact(disk.size(name)));
    }

    /** Bytes past the end of the file read as zeros. */
    public static byte[] read(Disk disk, String name, long offset, int length) throws IOException {
        byte[] content = new byte[length];
        for (int at = 0; at < length; at += PIECE_BYTES) {
            ByteBuffer piece = ByteBuffer.wrap(content, at, Math.min(PIECE_BYTES, length - at));
            disk.read(name, offset + at, piece, Disk.Access.CACHED);
        }
        return content;
    }
}
