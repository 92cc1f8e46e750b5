package dev.hawser.storage.impl;

import dev.hawser.protocol.archive.SpoolFiles;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The data folder's files {@code spool-N}. None is synced, and a start deletes them. */
record SpoolFolder(Disk disk, DiskState state, long mostBytes) implements SpoolFiles {
    private static final String PREFIX = "spool-";
    private static final int FREE_PARTS = 8;

    static SpoolFolder emptied(Disk disk, DiskState state, long mostBytes) throws IOException {
        for (String name : disk.list()) {
            if (name.matches(PREFIX + "[0-9]+")) {
                disk.delete(name);
            }
        }
        return new SpoolFolder(disk, state, mostBytes);
    }

    @Override
    public long roomBytes() throws IOException {
        return state.isShortOfSpace() ? 0 : Math.min(mostBytes, disk.freeBytes() / FREE_PARTS);
    }

    @Override
    public void write(long file, long offset, byte[] bytes) throws IOException {
        try (Disk.Output out = disk.open(PREFIX + file, Disk.Access.CACHED)) {
            out.write(offset, ByteBuffer.wrap(bytes));
        }
    }

    @Override
    public byte[] read(long file, long offset, int length) throws IOException {
        return disk.readPart(PREFIX + file, offset, length);
    }

    @Override
    public void delete(long file) throws IOException {
        disk.delete(PREFIX + file);
    }
}
