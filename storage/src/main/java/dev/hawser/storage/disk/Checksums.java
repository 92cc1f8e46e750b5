package dev.hawser.storage.disk;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Checks against accidents. What must hold against an adversary is hashed and signed above the store. */
public final class Checksums {
    private Checksums() {}

    public static int crc(ByteBuffer bytes, int from, int to) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.slice(from, to - from));
        return (int) crc.getValue();
    }

    public static int crc(byte[] bytes, int from, int to) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, to - from);
        return (int) crc.getValue();
    }

    /** Stirs a number so that every bit affects every other. No two inputs give the same output. */
    public static long mix(long value) {
        long mixed = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94d049bb133111ebL;
        return mixed ^ mixed >>> 31;
    }

    /** Adds a word to a running check. A change to any one word always changes the result. */
    public static long fold(long check, long word) {
        return Long.rotateLeft((check ^ word) * 0x9e3779b97f4a7c15L, 29);
    }
}
