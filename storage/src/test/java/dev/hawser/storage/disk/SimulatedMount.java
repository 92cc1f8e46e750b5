package dev.hawser.storage.disk;

import dev.hawser.protocol.Invariant;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;

/** One process's view of a {@link SimulatedDisk}. It is as strict about alignment as direct I/O is. */
record SimulatedMount(SimulatedDisk disk, int mount) implements Disk {
    @Override
    public int blockBytes() {
        return SECTOR_BYTES;
    }

    @Override
    public ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocate(bytes);
    }

    @Override
    public List<String> list() throws IOException {
        disk.checkMounted(mount);
        return disk.names();
    }

    @Override
    public long size(String name) throws IOException {
        return disk.find(mount, name).size();
    }

    @Override
    public void read(String name, long offset, ByteBuffer into, Access access) throws IOException {
        checkAligned(access, offset, into);
        synchronized (disk) {
            SimulatedFile file = disk.find(mount, name);
            disk.bytesRead += into.remaining();
            int bad = file.unreadable.nextSetBit((int) Math.min(offset / SECTOR_BYTES, Integer.MAX_VALUE));
            if (bad >= 0 && (long) bad * SECTOR_BYTES < offset + into.remaining()) {
                throw new UnreadableException("Input/output error");
            }
            if (offset < file.size()) {
                into.put(file.bytes(), (int) offset, (int) Math.min(into.remaining(), file.size() - offset));
            }
        }
    }

    @Override
    public byte[] readPart(String name, long offset, byte[] into, int length) throws IOException {
        System.arraycopy(WholeFiles.read(this, name, offset, length), 0, into, 0, length);
        return into;
    }

    @Override
    public Mapping map(String name) throws IOException {
        SimulatedFile file = disk.find(mount, name);
        return new Memory(MemorySegment.ofArray(file.bytes()).asSlice(0, file.size()), disk);
    }

    @Override
    public Mapping memory(long bytes) {
        return new Memory(MemorySegment.ofArray(new byte[(int) bytes]), disk);
    }

    private record Memory(MemorySegment bytes, SimulatedDisk disk) implements Mapping {
        @Override
        public boolean isCached(long offset, long length) {
            return Math.floorMod(Checksums.mix(offset + bytes.byteSize()), 100) < disk.cachedPercent;
        }

        @Override
        public void close() {}
    }

    @Override
    public Output open(String name, Access access) throws IOException {
        SimulatedFile file = disk.findOrCreate(mount, name);
        return new Output() {
            @Override
            public void write(long offset, ByteBuffer... buffers) throws IOException {
                int at = Math.toIntExact(offset);
                for (ByteBuffer buffer : buffers) {
                    checkAligned(access, at, buffer);
                    int length = buffer.remaining();
                    if (length > 0) {
                        disk.write(mount, file, at, buffer);
                    }
                    at += length;
                }
            }

            @Override
            public void resize(long bytes) throws IOException {
                disk.resize(mount, file, Math.toIntExact(bytes));
            }

            @Override
            public void sync() throws IOException {
                disk.sync(mount, file);
            }

            @Override
            public void close() {}
        };
    }

    private static void checkAligned(Access access, long offset, ByteBuffer buffer) {
        Invariant.check(access == Access.CACHED || (offset | buffer.position() | buffer.limit()) % SECTOR_BYTES == 0,
                "direct access is by whole blocks");
    }

    @Override
    public void rename(String from, String to) throws IOException {
        disk.move(mount, from, to);
    }

    @Override
    public void delete(String name) throws IOException {
        disk.move(mount, name, null);
    }

    @Override
    public void syncFolder() throws IOException {
        disk.syncFolder(mount);
    }

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }

    @Override
    public long secret() {
        return disk.secret();
    }

    @Override
    public void close() {}

    @Override
    public String toString() {
        return "(simulated)";
    }
}
