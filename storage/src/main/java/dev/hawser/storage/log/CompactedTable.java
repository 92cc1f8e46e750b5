package dev.hawser.storage.log;

import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.WholeFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The end of a packed segment: each record's address and file offset, in order. It needs no checksum, because a
 * record passes its own check only at its own address.
 *
 * @param end the address after the segment's last group
 */
record CompactedTable(Disk disk, Segment segment, int records, long end) {
    static final int ROW_BYTES = Long.BYTES + Integer.BYTES;

    /** Returns null if the file's label is damaged, or its size has changed. */
    static @Nullable CompactedTable of(Disk disk, Segment segment) throws IOException {
        FileHeader fileHeader = FileHeader.read(disk, segment.name(), 0);
        return fileHeader == null || fileHeader.fileBytes() != segment.fileBytes()
                ? null
                : new CompactedTable(disk, segment, fileHeader.records(), fileHeader.end());
    }

    private int bytes() {
        return records * ROW_BYTES;
    }

    /** The table's offset, which is also where the records end. */
    long start() {
        return segment.fileBytes() - bytes();
    }

    private ByteBuffer readAll() throws IOException {
        return ByteBuffer.wrap(WholeFiles.read(disk, segment.name(), start(), bytes()));
    }

    /** The file offset of a record, or -1. */
    long find(long address) throws IOException {
        for (int low = 0, high = records; low < high;) {
            int middle = (low + high) >>> 1;
            long at = start() + (long) middle * ROW_BYTES;
            ByteBuffer row = ByteBuffer.wrap(disk.readPart(segment.name(), at, ROW_BYTES));
            long found = row.getLong();
            if (found == address) {
                return row.getInt();
            } else if (found < address) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        // One damaged row can lead the search away from a sound one.
        for (ByteBuffer rows = readAll(); rows.hasRemaining();) {
            long found = rows.getLong();
            int offset = rows.getInt();
            if (found == address) {
                return offset;
            }
        }
        return -1;
    }
}
