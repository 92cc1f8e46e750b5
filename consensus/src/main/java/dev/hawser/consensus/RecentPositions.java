package dev.hawser.consensus;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Position;

/**
 * The positions of a replica's uncommitted entries, and of as many committed ones before them as there is room for.
 * They are plain numbers in a ring, which the collector does not have to trace.
 */
final class RecentPositions {
    private static final int FEW = 4;
    /** A slot's words: the term doubled, plus one if the entry ends a run; then the four of the hash. */
    private static final int WORDS = 5;

    private long[] ring = new long[FEW * WORDS];
    private int slots = FEW;
    private long first;
    private long last;

    /** Starts empty, after an entry. */
    RecentPositions(long index) {
        first = index + 1;
        last = index;
    }

    /** Adds the next position. Those after {@code committed} are kept whatever it takes. */
    void add(Position position, boolean endsRun, long committed) {
        if (position.index() - committed > slots) {
            resize(slots * 2);
        }
        last = position.index();
        first = Math.max(first, last - slots + 1);
        int at = at(last);
        Hash hash = position.hash();
        ring[at] = position.term() << 1 | (endsRun ? 1 : 0);
        ring[at + 1] = hash.a();
        ring[at + 2] = hash.b();
        ring[at + 3] = hash.c();
        ring[at + 4] = hash.d();
    }

    void cutAfter(long index) {
        last = index;
    }

    /** Gives back the room that a burst took. */
    void shrink(long committed) {
        if (slots > FEW && last - committed <= slots / 4) {
            resize(Math.max(FEW, slots / 2));
        }
    }

    private void resize(int newSlots) {
        long[] resized = new long[newSlots * WORDS];
        first = Math.max(first, last - newSlots + 1);
        for (long index = first; index <= last; index++) {
            System.arraycopy(ring, at(index), resized, ((int) index & (newSlots - 1)) * WORDS, WORDS);
        }
        ring = resized;
        slots = newSlots;
    }

    boolean covers(long index) {
        return index >= first && index <= last;
    }

    Position get(long index) {
        int at = at(index);
        return new Position(ring[at] >>> 1, index, new Hash(ring[at + 1], ring[at + 2], ring[at + 3], ring[at + 4]));
    }

    boolean endsRun(long index) {
        return (ring[at(index)] & 1) == 1;
    }

    private int at(long index) {
        return ((int) index & (slots - 1)) * WORDS;
    }

    /** See {@link Prefetch}. */
    long prefetch(int depth) {
        return depth == 0 ? last : ring[at(last)] + ring[at(last + 1) + WORDS - 1];
    }
}
