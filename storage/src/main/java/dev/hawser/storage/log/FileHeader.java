package dev.hawser.storage.log;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.storage.disk.Checksums;
import dev.hawser.storage.disk.Disk;
import dev.hawser.wire.Formats;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * The first block of a log file, or a slot of the anchor. The magic number, format and checksum keep their places in
 * every format.
 *
 * @param fileBytes the size that the file was given
 * @param end in a packed segment, the address after its last group; in the anchor, an address known to be durable
 * @param records how many records a packed segment holds
 */
record FileHeader(FolderIdentity identity, long fileBytes, long end, int records, int format) {
    /** What this release writes at first. Each format only adds kinds of record, so older files are read as they are. */
    static final int FORMAT = 2;
    /** With bases and fences. Only the anchor says so. */
    static final int WITH_BASES = 3;
    /** With a recovery in a hard state or a control entry. Likewise. */
    static final int WITH_RECOVERIES = 4;
    /** With a purge's record, in an entry or a base. Likewise. */
    static final int NEWEST_FORMAT = 5;
    static final int BYTES = 128;
    private static final long MAGIC = 0x4841575345524c47L; // "HAWSERLG"
    private static final int CHECK_AT = BYTES - Integer.BYTES;

    FileHeader(FolderIdentity identity, long fileBytes, long end, int records) {
        this(identity, fileBytes, end, records, FORMAT);
    }

    void writeTo(ByteBuffer block) {
        ByteBuffer out = block.slice(0, BYTES);
        out.putLong(MAGIC).putInt(format).put(identity.cluster().toBytes()).putInt(identity.node());
        out.putLong(identity.secret()).putLong(fileBytes).putLong(end).putInt(records);
        out.putInt(CHECK_AT, Checksums.crc(out, 0, CHECK_AT));
    }

    /** Returns null if the label is damaged or gone. */
    static @Nullable FileHeader read(Disk disk, String name, long offset) throws IOException {
        try {
            return parse(disk, ByteBuffer.wrap(disk.readPart(name, offset, BYTES)));
        } catch (NoSuchFileException | Disk.UnreadableException e) {
            return null;
        }
    }

    static @Nullable FileHeader parse(Disk disk, ByteBuffer in) throws IOException {
        if (in.getLong() != MAGIC || in.getInt(CHECK_AT) != Checksums.crc(in, 0, CHECK_AT)) {
            return null;
        }
        int format = in.getInt();
        if (format < 1 || format > NEWEST_FORMAT) {
            throw new IOException("the data folder " + disk + " " + Formats.unreadable("" + format, NEWEST_FORMAT));
        }
        Hash cluster = new Hash(in.getLong(), in.getLong(), in.getLong(), in.getLong());
        FolderIdentity identity = new FolderIdentity(cluster, in.getInt(), in.getLong());
        return new FileHeader(identity, in.getLong(), in.getLong(), in.getInt(), format);
    }
}
