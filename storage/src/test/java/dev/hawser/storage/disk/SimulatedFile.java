package dev.hawser.storage.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A file in memory that remembers what each sector held at its last sync. */
final class SimulatedFile {
    private static final int SECTOR = Disk.SECTOR_BYTES;

    private byte[] bytes = new byte[0];
    private int size;
    private int syncedSize;
    private final Map<Integer, byte[]> syncedSectors = new TreeMap<>();
    /** Sectors that take up space. The rest are holes. */
    private final BitSet allocated = new BitSet();
    /** Sectors whose reads fail until they are written. */
    final BitSet unreadable = new BitSet();

    byte[] bytes() {
        return bytes;
    }

    int size() {
        return size;
    }

    long usedBytes() {
        return (long) allocated.cardinality() * SECTOR;
    }

    /** The new space that a write would take. */
    long growth(int offset, int length) {
        int first = offset / SECTOR;
        int end = Math.ceilDiv(offset + length, SECTOR);
        return (long) (end - first - allocated.get(first, end).cardinality()) * SECTOR;
    }

    void write(int offset, ByteBuffer source) {
        int end = offset + source.remaining();
        if (end > size) {
            resize(end);
        }
        remember(offset, end);
        allocated.set(offset / SECTOR, Math.ceilDiv(end, SECTOR));
        unreadable.clear(offset / SECTOR, end / SECTOR);
        source.get(bytes, offset, end - offset);
    }

    void resize(int newSize) {
        if (newSize < size) {
            remember(newSize, size);
            Arrays.fill(bytes, newSize, size, (byte) 0);
            allocated.clear(Math.ceilDiv(newSize, SECTOR), Math.ceilDiv(size, SECTOR));
        } else if (newSize > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.ceilDiv(Math.max(newSize, 2 * bytes.length), SECTOR) * SECTOR);
        }
        size = newSize;
    }

    private void remember(int from, int to) {
        for (int sector = from / SECTOR; sector * SECTOR < to; sector++) {
            syncedSectors.computeIfAbsent(sector, at -> Arrays.copyOfRange(bytes, at * SECTOR, (at + 1) * SECTOR));
        }
    }

    void sync() {
        syncedSectors.clear();
        syncedSize = size;
    }

    /** Loses all unsynced sectors, or none, or those after some point, or a random half. */
    void loseUnsynced(RandomGenerator random) {
        int pattern = random.nextInt(4);
        int keepFirst = pattern == 0 ? 0 : pattern == 1 ? Integer.MAX_VALUE : random.nextInt(syncedSectors.size() + 1);
        int seen = 0;
        for (Map.Entry<Integer, byte[]> sector : syncedSectors.entrySet()) {
            if (pattern == 3 ? random.nextBoolean() : seen++ >= keepFirst) {
                System.arraycopy(sector.getValue(), 0, bytes, sector.getKey() * SECTOR, SECTOR);
            }
        }
        if (pattern == 0 || (pattern != 1 && random.nextBoolean())) {
            size = syncedSize;
        }
        Arrays.fill(bytes, size, bytes.length, (byte) 0);
        sync();
    }

    void flipBit(int offset, int bit) {
        bytes[offset] ^= (byte) (1 << bit);
    }

    SimulatedFile copy() {
        SimulatedFile copy = new SimulatedFile();
        copy.bytes = bytes.clone();
        copy.size = size;
        copy.allocated.or(allocated);
        copy.unreadable.or(unreadable);
        copy.sync();
        return copy;
    }
}
