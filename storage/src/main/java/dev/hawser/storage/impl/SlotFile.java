package dev.hawser.storage.impl;

import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import dev.hawser.storage.disk.WholeFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A cache on disk that takes no heap: each key has one slot of a sparse file, and the last page put there wins. Nothing is
 * synced and no key is stored, so a reader must check what it gets. A failure is only a miss. Safe from any thread.
 */
final class SlotFile {
    /** The largest page of filters, in whole blocks. */
    private static final int SLOT_BYTES = 36 << 10;

    private final Disk disk;
    private final DiskState state;
    private final String name;
    private final long slots;

    /** The count of slots is a power of two, so that it seldom differs between starts. */
    SlotFile(Disk disk, DiskState state, String name, long mostBytes) {
        this.disk = disk;
        this.state = state;
        this.name = name;
        slots = Long.highestOneBit(Math.max(1, mostBytes / SLOT_BYTES));
    }

    byte @Nullable [] get(long key, int length) {
        try {
            return length <= SLOT_BYTES ? WholeFiles.read(disk, name, offset(key), length) : null;
        } catch (IOException missing) {
            return null;
        }
    }

    void put(long key, byte[] page) {
        if (page.length <= SLOT_BYTES && !state.isShortOfSpace()) {
            try (Disk.Output out = disk.open(name, Disk.Access.CACHED)) {
                out.write(offset(key), ByteBuffer.wrap(page));
            } catch (IOException e) {
                // The log will meet the same fault, and report it.
            }
        }
    }

    private long offset(long key) {
        return (key & (slots - 1)) * SLOT_BYTES;
    }
}
