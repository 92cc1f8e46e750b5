package dev.hawser.directory.accounts;

import dev.hawser.protocol.ids.Id128;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Remembers the id, name and shard of tenants that have one shard, none of which ever change. A row is one or two cache lines
 * side by side, where finding the {@link Tenant} takes seven apart. It may leave any tenant out. Thread-safe.
 */
public final class NarrowTenants {
    // A row's words. The head has the shard and the name's length. It is written last, and is 0 until then.
    private static final int HEAD = 0;
    private static final int ID = 1;
    private static final int NAME = 3;
    private static final int ROW_WORDS = 8;
    private static final int MOST_NAME_CHARS = (ROW_WORDS - NAME) * Long.BYTES;
    /** They take 8 MiB. */
    private static final int MOST_TENANTS = 87_000;

    private volatile AtomicLongArray rows = new AtomicLongArray(16 * ROW_WORDS);
    private int count;

    public boolean contains(int shard, Id128 id, String name) {
        AtomicLongArray seen = rows;
        int at = find(seen, id.high(), id.low());
        if (at < 0 || seen.get(at + HEAD) != head(shard, name)) {
            return false;
        }
        for (int i = 0; i < name.length(); i++) {
            if (name.charAt(i) != (seen.get(at + NAME + i / Long.BYTES) >>> (i * Byte.SIZE) & 0xff)) {
                return false;
            }
        }
        return true;
    }

    /** Reads the id's row, and returns any number. */
    public long peek(Id128 id) {
        AtomicLongArray seen = rows;
        int at = home(seen, id.low());
        return seen.get(at) + seen.get(at + ROW_WORDS - 1);
    }

    public void add(int shard, Id128 id, String name) {
        // A count that is read too low only takes the lock for nothing.
        if (count < MOST_TENANTS && name.length() <= MOST_NAME_CHARS && name.chars().allMatch(each -> each <= 0xff)) {
            long[] row = new long[ROW_WORDS];
            row[HEAD] = head(shard, name);
            row[ID] = id.high();
            row[ID + 1] = id.low();
            for (int i = 0; i < name.length(); i++) {
                row[NAME + i / Long.BYTES] |= (long) name.charAt(i) << (i * Byte.SIZE);
            }
            add(row);
        }
    }

    private synchronized void add(long[] row) {
        if (count < MOST_TENANTS && find(rows, row[ID], row[ID + 1]) < 0) {
            if (++count > rows.length() / ROW_WORDS * 2 / 3) {
                rows = doubled(rows);
            }
            insert(rows, row);
        }
    }

    private static long head(int shard, String name) {
        return (long) shard << Integer.SIZE | (name.length() + 1L);
    }

    private static AtomicLongArray doubled(AtomicLongArray from) {
        AtomicLongArray to = new AtomicLongArray(2 * from.length());
        long[] row = new long[ROW_WORDS];
        for (int at = 0; at < from.length(); at += ROW_WORDS) {
            for (int word = 0; word < ROW_WORDS; word++) {
                row[word] = from.get(at + word);
            }
            if (row[HEAD] != 0) {
                insert(to, row);
            }
        }
        return to;
    }

    private static void insert(AtomicLongArray into, long[] row) {
        int at = ~find(into, row[ID], row[ID + 1]);
        for (int word = ROW_WORDS - 1; word >= HEAD; word--) {
            into.setRelease(at + word, row[word]);
        }
    }

    /** The offset of the id's row, or the complement of the free one where it would go. */
    private static int find(AtomicLongArray in, long high, long low) {
        for (int at = home(in, low);; at = (at + ROW_WORDS) & (in.length() - 1)) {
            if (in.get(at + HEAD) == 0) {
                return ~at;
            } else if (in.get(at + ID) == high && in.get(at + ID + 1) == low) {
                return at;
            }
        }
    }

    private static int home(AtomicLongArray in, long low) {
        return ((int) ((low * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) * ROW_WORDS) & (in.length() - 1);
    }
}
