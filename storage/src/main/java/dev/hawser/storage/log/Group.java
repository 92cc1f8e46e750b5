package dev.hawser.storage.log;

import dev.hawser.storage.disk.Checksums;
import java.nio.ByteBuffer;

/**
 * The records that one write and one sync carry: a header, the records, and zeros up to a whole block. A group is
 * written only when the one before it is durable, and never shares a block with it.
 */
record Group(long start, long end) {
    static final int HEADER_BYTES = 16;

    /** The length counts the header and the records. */
    static byte[] header(FolderIdentity identity, long start, int length) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).putLong(identity.secret() ^ start).putInt(length);
        return header.putInt(Checksums.crc(header, 0, 12)).array();
    }

    /** The length in a header, or -1 if there is no sound header for this address. */
    static int length(FolderIdentity identity, long start, ByteBuffer header) {
        boolean sound = header.getLong(0) == (identity.secret() ^ start)
                && header.getInt(12) == Checksums.crc(header, 0, 12);
        return sound ? header.getInt(8) : -1;
    }

    static long roundUp(long address, int blockBytes) {
        return (address + blockBytes - 1) & -blockBytes;
    }
}
