package dev.hawser.storage.log;

import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.WholeFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A witness outside the log to how far the log was durable, so that a lost end does not pass for a torn write. Its two
 * slots are written in turn, and the higher one counts.
 *
 * <p>Every release reads both slots before anything else, so one slot in a newer format makes an older release refuse the
 * folder. That slot is written before the first record that needs it, so until then the older release is a way back.
 */
final class DurableMark {
    static final String FILE = "anchor";
    private static final Comparator<FileHeader> AGE = Comparator.comparingLong(FileHeader::end)
            .thenComparingInt(FileHeader::format);

    private final Disk disk;
    private @Nullable FileHeader newest;
    private int nextSlot;
    private volatile boolean damaged;
    private volatile int format = FileHeader.FORMAT;

    DurableMark(Disk disk, boolean exists) throws IOException {
        this.disk = disk;
        for (int slot = 0; exists && slot < 2; slot++) {
            FileHeader fileHeader = FileHeader.read(disk, FILE, (long) slot * disk.blockBytes());
            format = Math.max(format, fileHeader == null ? 0 : fileHeader.format());
            if (fileHeader != null && (newest == null || AGE.compare(fileHeader, newest) > 0)) {
                newest = fileHeader;
                nextSlot = 1 - slot;
            }
        }
    }

    /** Null if the file is missing or both slots are damaged. */
    @Nullable
    FolderIdentity identity() {
        return newest == null ? null : newest.identity();
    }

    long durable() {
        return newest == null ? 0 : newest.end();
    }

    /** From any thread. If a slot is bad, the next {@link #advance} writes the file anew. */
    void check(ReadWindow window) throws IOException {
        window.forget();
        for (int slot = 0; slot < 2; slot++) {
            if (FileHeader.parse(disk, window.view(FILE, (long) slot * disk.blockBytes(), FileHeader.BYTES)) == null) {
                damaged = true;
            }
        }
    }

    /** Before a record of that format is queued. One thread calls it, and another writes. */
    synchronized void needFormat(int needed) {
        format = Math.max(format, needed);
    }

    /** Before each write to the log. */
    void declareFormat(FolderIdentity identity) throws IOException {
        if (format > FileHeader.FORMAT && (newest == null || newest.format() < format)) {
            advance(identity, 0);
        }
    }

    void advance(FolderIdentity identity, long durable) throws IOException {
        boolean anew = newest == null || damaged;
        if (newest != null && !anew && durable <= newest.end() && newest.format() == format) {
            return;
        }
        int block = disk.blockBytes();
        FileHeader fileHeader = new FileHeader(identity, 2L * block, Math.max(durable, durable()), 0, format);
        ByteBuffer slots = ByteBuffer.allocate(2 * block);
        fileHeader.writeTo(slots);
        if (anew) {
            fileHeader.writeTo(slots.slice(block, block));
            WholeFiles.replace(disk, FILE, slots.array());
            damaged = false;
        } else {
            try (Disk.Output out = disk.open(FILE, Disk.Access.CACHED)) {
                out.write((long) nextSlot * block, slots.limit(block));
                out.sync();
            }
            nextSlot = 1 - nextSlot;
        }
        newest = fileHeader;
    }
}
