package dev.hawser.archive.table;

/** A Bloom filter of one leaf's keys: two bytes a key, and about one false match in 2,000. */
final class Filter {
    private static final int BYTES_PER_KEY = 2;
    private static final int PROBES = 11;

    private Filter() {}

    static long hash(byte[] key) {
        long hash = 0;
        for (byte each : key) {
            hash = (hash + (each & 0xff) + 1) * 0x9e3779b97f4a7c15L;
            hash ^= hash >>> 29;
        }
        return hash;
    }

    static byte[] of(long[] hashes, int count) {
        byte[] bits = new byte[Math.max(Long.BYTES, BYTES_PER_KEY * count)];
        for (int key = 0; key < count; key++) {
            for (int probe = 0; probe < PROBES; probe++) {
                int bit = bit(hashes[key], probe, bits.length);
                bits[bit >>> 3] |= (byte) (1 << (bit & 7));
            }
        }
        return bits;
    }

    /** The filter is those bytes. */
    static boolean mayHold(byte[] bytes, int from, int to, long hash) {
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bit(hash, probe, to - from);
            if (((bytes[from + (bit >>> 3)] >> (bit & 7)) & 1) == 0) {
                return false;
            }
        }
        return true;
    }

    private static int bit(long hash, int probe, int bytes) {
        long mixed = (hash ^ (probe * 0xd6e8feb86659fd93L)) * 0x9e3779b97f4a7c15L;
        return (int) (((mixed >>> 32) * Byte.SIZE * bytes) >>> 32);
    }
}
