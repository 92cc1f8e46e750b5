package dev.hawser.protocol.crypto;

import dev.hawser.wire.WireReader;
import java.util.AbstractList;

/** A path's hashes in one array. Every replica keeps its newest seal, and the collector copies each object in it. */
final class MerklePath extends AbstractList<Hash> {
    private static final int WORDS = Hash.BYTES / Long.BYTES;

    private final long[] words;

    private MerklePath(long[] words) {
        this.words = words;
    }

    static MerklePath read(WireReader in) {
        int depth = in.smallNumber();
        WireReader.require(depth <= Seal.MAX_DEPTH, "list too long");
        long[] words = new long[depth * WORDS];
        for (int i = 0; i < words.length; i++) {
            words[i] = in.i64();
        }
        return new MerklePath(words);
    }

    @Override
    public Hash get(int level) {
        int at = level * WORDS;
        return new Hash(words[at], words[at + 1], words[at + 2], words[at + 3]);
    }

    @Override
    public int size() {
        return words.length / WORDS;
    }
}
