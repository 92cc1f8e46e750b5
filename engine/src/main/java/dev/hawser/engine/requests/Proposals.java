package dev.hawser.engine.requests;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The streams and event ids that this node has lately proposed, each with the index of its newest entry, in one table of
 * numbers for all shards. A commit does not visit the table: rows that have committed go when it fills. On the loop.
 */
public final class Proposals {
    /** What {@link #find} gives for a key that has no row. Its index is 0. */
    static final int NONE = -1;

    private static final int TENURE = 0;
    private static final int HIGH = 1;
    private static final int LOW = 2;
    private static final int INDEX = 3;
    private static final int VERSION = 4;
    private static final int WORDS = 5;
    private static final int LEAST_SLOTS = 8;

    /** One replica, for as long as it leads in one term. Rows of another tenure are never found. */
    interface Tenure {
        /** Returns whether a row of this index may go, and if so notes that one has. */
        boolean forgets(long index);
    }

    private final @Nullable Tenure[] tenures;
    private final long[] names;
    /** A tenant can work out its keys, and must not be able to aim them at one slot. */
    private final long multiplier;
    private long begun;
    private int slots = LEAST_SLOTS;
    private long[] rows = new long[slots * WORDS];
    private int used;

    public Proposals(int shardCount, long secret) {
        tenures = new Tenure[Shards.ordinal(shardCount)];
        names = new long[tenures.length];
        multiplier = secret | 1;
    }

    /** Ends the shard's last tenure, and returns the name of this one, which is never 0. */
    long begin(int shard, Tenure tenure) {
        int ordinal = Shards.ordinal(shard);
        tenures[ordinal] = tenure;
        names[ordinal] = ++begun * names.length + ordinal;
        return names[ordinal];
    }

    void end(long tenure) {
        if (current(tenure) != null) {
            tenures[(int) (tenure % names.length)] = null;
        }
    }

    private @Nullable Tenure current(long tenure) {
        int ordinal = (int) (tenure % names.length);
        return names[ordinal] == tenure ? tenures[ordinal] : null;
    }

    void put(long tenure, Id128 key, long index, long version) {
        if (used >= slots / 2) {
            sweep();
        }
        int row = probe(tenure, key.high(), key.low());
        used += rows[row + TENURE] == 0 ? 1 : 0;
        rows[row + TENURE] = tenure;
        rows[row + HIGH] = key.high();
        rows[row + LOW] = key.low();
        rows[row + INDEX] = index;
        rows[row + VERSION] = version;
    }

    /** The key's row, which is valid until the next {@link #put}. */
    int find(long tenure, Id128 key) {
        int row = probe(tenure, key.high(), key.low());
        return rows[row + TENURE] == 0 ? NONE : row;
    }

    long index(int row) {
        return row == NONE ? 0 : rows[row + INDEX];
    }

    long version(int row) {
        return rows[row + VERSION];
    }

    /** The key's row, or the free one where it would go. */
    private int probe(long tenure, long high, long low) {
        for (int slot = (int) Math.unsignedMultiplyHigh(low * multiplier, slots);; slot = (slot + 1) & (slots - 1)) {
            int row = slot * WORDS;
            if (rows[row + TENURE] == 0
                    || (rows[row + LOW] == low && rows[row + HIGH] == high && rows[row + TENURE] == tenure)) {
                return row;
            }
        }
    }

    /** Leaves the table at most a quarter full. */
    private void sweep() {
        used = 0;
        for (int row = 0; row < rows.length; row += WORDS) {
            Tenure tenure = rows[row + TENURE] == 0 ? null : current(rows[row + TENURE]);
            if (tenure != null && !tenure.forgets(rows[row + INDEX])) {
                System.arraycopy(rows, row, rows, used++ * WORDS, WORDS);
            }
        }
        long[] kept = Arrays.copyOf(rows, used * WORDS);
        int needed = Math.max(LEAST_SLOTS, 8 * Integer.highestOneBit(used));
        if (needed > slots || needed < slots / 8) {
            slots = needed;
            rows = new long[slots * WORDS];
        } else {
            Arrays.fill(rows, 0);
        }
        for (int row = 0; row < kept.length; row += WORDS) {
            System.arraycopy(kept, row, rows, probe(kept[row + TENURE], kept[row + HIGH], kept[row + LOW]), WORDS);
        }
    }
}
