package dev.hawser.consensus;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The positions of a replica's newest entries: those that it still needs, and as many before as there is room for.
 * They are plain numbers in a ring, which the collector does not have to trace. The ring starts afresh at the end of
 * each copied run, and of what came before only the ends of sealed batches are kept.
 */
sealed class RecentPositions permits LogEnd {
    private static final int FEW = 4;
    /** A slot's words: the term doubled, plus one if the entry ends a sealed batch; then the four of the hash. */
    private static final int WORDS = 5;

    private long[] ring = new long[FEW * WORDS];
    private int slots = FEW;
    private long first;
    private long last;
    /** By index, all before {@link #first}. Null while there are none. */
    private @Nullable NavigableMap<Long, LogPosition> olderEnds;

    /** Starts with the end of a sealed batch. */
    RecentPositions(LogPosition start) {
        restartAt(start);
    }

    RecentPositions(RecentPositions other) {
        ring = other.ring.clone();
        slots = other.slots;
        first = other.first;
        last = other.last;
        olderEnds = other.olderEnds == null ? null : new TreeMap<>(other.olderEnds);
    }

    long lastIndex() {
        return last;
    }

    /** Forgets every position but this one. */
    void startFrom(LogPosition end) {
        olderEnds = null;
        restartAt(end);
    }

    private void restartAt(LogPosition end) {
        first = end.index();
        add(end, true, first);
    }

    /** Adds a run by its end alone. */
    void skipTo(LogPosition end, long needed) {
        NavigableMap<Long, LogPosition> ends = olderEnds == null ? new TreeMap<>() : olderEnds;
        for (long index = Math.max(first, needed); index <= last; index++) {
            if (endsRun(index)) {
                ends.put(index, get(index));
            }
        }
        olderEnds = ends;
        restartAt(end);
    }

    /** Adds the next position. Those from {@code needed} on are kept whatever it takes. */
    void add(LogPosition position, boolean endsRun, long needed) {
        int at = extend(position.term(), position.index(), endsRun, needed);
        position.hash().copyTo(ring, at + 1);
    }

    /** The same for an entry of a block, which is a sealed batch by itself. */
    void add(Block block, int entry, long needed) {
        int at = extend(block.term(entry), block.index(entry), true, needed);
        System.arraycopy(block.hashes(), entry * MerkleTree.WORDS, ring, at + 1, MerkleTree.WORDS);
    }

    private int extend(long term, long index, boolean endsRun, long needed) {
        if (index - Math.max(first, needed) >= slots) {
            resize(slots * 2);
        }
        last = index;
        first = Math.max(first, last - slots + 1);
        ring[at(last)] = term << 1 | (endsRun ? 1 : 0);
        return at(last);
    }

    void cutAfter(long index) {
        if (index < first) {
            restartAt(get(index));
            Objects.requireNonNull(olderEnds).tailMap(index, true).clear();
        }
        last = index;
    }

    /** Gives back the room that a burst took. */
    void shrink(long needed) {
        if (olderEnds != null) {
            olderEnds.headMap(needed).clear();
            olderEnds = olderEnds.isEmpty() ? null : olderEnds;
        }
        if (slots > FEW && last - Math.max(first, needed) <= slots / 4) {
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

    boolean isOlderEnd(long index) {
        return olderEnds != null && olderEnds.containsKey(index);
    }

    /** For an index that is covered, or an older end. */
    LogPosition get(long index) {
        if (index < first) {
            return Objects.requireNonNull(Objects.requireNonNull(olderEnds).get(index));
        }
        int at = at(index);
        return new LogPosition(ring[at] >>> 1, index, new Hash(ring[at + 1], ring[at + 2], ring[at + 3], ring[at + 4]));
    }

    /** For a position whose index is covered. */
    boolean holds(LogPosition position) {
        return ring[at(position.index())] >>> 1 == position.term() && holds(position.index(), position.hash());
    }

    boolean holds(long index, Hash hash) {
        int at = at(index);
        return ring[at + 1] == hash.a() && ring[at + 2] == hash.b() && ring[at + 3] == hash.c()
                && ring[at + 4] == hash.d();
    }

    long termAt(long index) {
        return index < first ? get(index).term() : ring[at(index)] >>> 1;
    }

    boolean endsRun(long index) {
        return index < first ? isOlderEnd(index) : (ring[at(index)] & 1) == 1;
    }

    private int at(long index) {
        return ((int) index & (slots - 1)) * WORDS;
    }
}
