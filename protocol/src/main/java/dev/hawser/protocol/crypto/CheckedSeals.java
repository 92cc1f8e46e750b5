package dev.hawser.protocol.crypto;

import dev.hawser.wire.WireWriter;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Digests of signatures that have verified, in fixed memory. A replica that has fallen behind gets each flush's entries
 * shard by shard, long after one another, and would otherwise pay for a signature on every entry. Thread-safe: a slot
 * torn by two writers is a mix of digests, which nothing hashes to.
 */
final class CheckedSeals {
    private static final int WORDS = 4;

    private final AtomicLongArray words;

    CheckedSeals(int slots) {
        words = new AtomicLongArray(Integer.highestOneBit(slots) * WORDS);
    }

    /** Covers all that the verdict on a seal depends on. */
    static Hash digest(Hash root, Seal seal) {
        WireWriter out = root.write(Domain.CHECKED.begin()).raw(seal.signature());
        seal.signer().write(out);
        return Sha256.of(out);
    }

    boolean contains(Hash digest) {
        int at = slot(digest);
        return digest.equals(new Hash(words.get(at), words.get(at + 1), words.get(at + 2), words.get(at + 3)));
    }

    void add(Hash digest) {
        int at = slot(digest);
        words.lazySet(at, digest.a());
        words.lazySet(at + 1, digest.b());
        words.lazySet(at + 2, digest.c());
        words.lazySet(at + 3, digest.d());
    }

    private int slot(Hash digest) {
        return (int) digest.a() * WORDS & (words.length() - 1);
    }
}
