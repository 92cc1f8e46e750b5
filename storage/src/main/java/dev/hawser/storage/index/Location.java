package dev.hawser.storage.index;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;

/**
 * Where an entry is stored, and what it must be.
 *
 * @param address of its run's record
 * @param offset of the entry in that record
 * @param length up to the next entry, or to the end of the record as it is stored
 */
public record Location(LogPosition position, long owner, long address, int offset, int length) {
    static final int WORDS = 8;
    static final int HASH_WORDS = 4;
    static final int OWNER = 5;

    /** From the start of one of some {@link Summaries}, or a row. */
    public static Location read(long[] words, int at, long index) {
        Hash hash = new Hash(words[at], words[at + 1], words[at + 2], words[at + 3]);
        return new Location(new LogPosition(words[at + 4], index, hash), words[at + 5], words[at + 6],
                (int) (words[at + 7] >>> 32), (int) words[at + 7]);
    }

    public void write(long[] words, int at) {
        Hash hash = position.hash();
        words[at] = hash.a();
        words[at + 1] = hash.b();
        words[at + 2] = hash.c();
        words[at + 3] = hash.d();
        writeAfterHash(words, at, position.term(), owner, address, offset, length);
    }

    public static long term(long[] words, int at) {
        return words[at + 4];
    }

    public static long address(long[] words, int at) {
        return words[at + 6];
    }

    static void writeAfterHash(long[] words, int at, long term, long owner, long address, int offset, int length) {
        words[at + 4] = term;
        words[at + OWNER] = owner;
        words[at + 6] = address;
        words[at + 7] = (long) offset << 32 | length;
    }
}
