package dev.hawser.archive.shard;

import dev.hawser.protocol.archive.SpoolFiles;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** A spool's files, in memory. */
final class MemoryFiles implements SpoolFiles {
    final Map<Long, byte[]> files = new HashMap<>();
    long room = Long.MAX_VALUE;
    boolean failsWrites;

    @Override
    public long roomBytes() {
        return room;
    }

    @Override
    public void write(long file, long offset, byte[] bytes) throws IOException {
        if (failsWrites) {
            throw new IOException("the disk has failed");
        }
        byte[] grown = Arrays.copyOf(files.getOrDefault(file, new byte[0]), (int) offset + bytes.length);
        System.arraycopy(bytes, 0, grown, (int) offset, bytes.length);
        files.put(file, grown);
    }

    @Override
    public byte[] read(long file, long offset, int length) {
        return Arrays.copyOfRange(files.get(file), (int) offset, (int) offset + length);
    }

    @Override
    public void delete(long file) throws IOException {
        if (failsWrites) {
            throw new IOException("the disk has failed");
        }
        files.remove(file);
    }

    long bytes() {
        return files.values().stream().mapToLong(file -> file.length).sum();
    }
}
