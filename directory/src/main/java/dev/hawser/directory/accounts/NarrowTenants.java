package dev.hawser.directory.accounts;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Block;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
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
    private static final int MOST_NAME_BYTES = (ROW_WORDS - NAME) * Long.BYTES;
    /** They take 8 MiB. */
    private static final int MOST_TENANTS = 87_000;

    private volatile AtomicLongArray rows = new AtomicLongArray(16 * ROW_WORDS);
    private int count;

    public boolean contains(int shard, Id128 id, String name) {
        byte[] text = name.getBytes(StandardCharsets.UTF_8);
        AtomicLongArray seen = rows;
        return matches(seen, find(seen, id.high(), id.low()), shard, text, 0, text.length);
    }

    /** The entries whose shard, tenant's id and name it {@link #contains}. */
    public BitSet findAll(Block block) {
        AtomicLongArray seen = rows;
        // A pass of its own, so that the rows' cache misses overlap.
        long[] occupied = new long[block.size()];
        for (int entry = 0; entry < occupied.length; entry++) {
            int at = home(seen, block.tenantLow(entry));
            occupied[entry] = seen.getPlain(at + HEAD) | seen.getPlain(at + ROW_WORDS - 1);
        }
        BitSet found = new BitSet(occupied.length);
        for (int entry = 0; entry < occupied.length; entry++) {
            if (occupied[entry] != 0 && matches(seen, find(seen, block.tenantHigh(entry), block.tenantLow(entry)),
                    block.shard(entry), block.bytes(), block.tenantAt(entry), block.tenantEnd(entry))) {
                found.set(entry);
            }
        }
        return found;
    }

    private static boolean matches(AtomicLongArray in, int at, int shard, byte[] name, int from, int to) {
        if (at < 0 || in.get(at + HEAD) != head(shard, to - from)) {
            return false;
        }
        for (int word = 0; from + word * Long.BYTES < to; word++) {
            if (in.get(at + NAME + word) != word(name, from + word * Long.BYTES, to)) {
                return false;
            }
        }
        return true;
    }

    private static long word(byte[] name, int from, int end) {
        long word = 0;
        for (int at = from; at < Math.min(end, from + Long.BYTES); at++) {
            word = word << Byte.SIZE | (name[at] & 0xff);
        }
        return word;
    }

    public void add(int shard, Id128 id, String name) {
        byte[] text = name.getBytes(StandardCharsets.UTF_8);
        // A count that is read too low only takes the lock for nothing.
        if (count < MOST_TENANTS && text.length <= MOST_NAME_BYTES) {
            long[] row = new long[ROW_WORDS];
            row[HEAD] = head(shard, text.length);
            row[ID] = id.high();
            row[ID + 1] = id.low();
            for (int word = 0; word * Long.BYTES < text.length; word++) {
                row[NAME + word] = word(text, word * Long.BYTES, text.length);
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

    private static long head(int shard, int nameBytes) {
        return (long) shard << Integer.SIZE | (nameBytes + 1L);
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
