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

    static Location read(long[] words, int at, long index) {
        Hash hash = new Hash(words[at], words[at + 1], words[at + 2], words[at + 3]);
        return new Location(new LogPosition(words[at + 4], index, hash), words[at + 5], words[at + 6],
                (int) (words[at + 7] >>> 32), (int) words[at + 7]);
    }

    void write(long[] words, int at) {
        Hash hash = position.hash();
        words[at] = hash.a();
        words[at + 1] = hash.b();
        words[at + 2] = hash.c();
        words[at + 3] = hash.d();
        words[at + 4] = position.term();
        words[at + 5] = owner;
        words[at + 6] = address;
        words[at + 7] = (long) offset << 32 | length;
    }
}
