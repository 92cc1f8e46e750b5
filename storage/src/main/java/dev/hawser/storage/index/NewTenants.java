package dev.hawser.storage.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** A memtable's {@link TenantRows}. The thread that adds keeps one for each entry: whoever needs their sums adds them up. */
final class NewTenants {
    private static final int WORDS = TenantRows.WORDS;
    private static final int REPLICA_SLOTS = 8192;

    private final Keys keys;
    private final long[] added;
    private final AtomicInteger count = new AtomicInteger();
    /** By first word. */
    private final Map<Long, List<long[]>> sums = new HashMap<>();
    private int summed;

    NewTenants(Keys keys, int capacity) {
        this(keys, new long[capacity * WORDS]);
    }

    private NewTenants(Keys keys, long[] added) {
        this.keys = keys;
        this.added = added;
    }

    /** An empty one in the same array. This one stays as its readers have summed it, which may be incomplete. */
    synchronized NewTenants recycle() {
        count.set(summed);
        return new NewTenants(keys, added);
    }

    int count() {
        return count.get();
    }

    int room() {
        return added.length / WORDS - count.getPlain();
    }

    /** Takes one of some {@link Summaries}. */
    void add(int incarnation, long index, long[] summary, int at) {
        int to = count.getPlain() * WORDS;
        long low = summary[at + Summaries.TENANT_LOW];
        added[to] = keys.first(incarnation, summary[at + Location.OWNER], low);
        added[to + 1] = Keys.second(low, incarnation);
        added[to + TenantRows.LAST_INDEX] = index;
        added[to + TenantRows.FIRST_INDEX] = index;
        added[to + TenantRows.LEAST_TIME] = summary[at + Summaries.TIMES];
        added[to + TenantRows.GREATEST_TIME] = summary[at + Summaries.TIMES + 1];
        added[to + TenantRows.USAGE] = summary[at + Summaries.TIMES + 2];
        count.setRelease(count.getPlain() + 1);
    }

    /** Copies of the rows that have the key's first two words, and at least its third, in order. */
    synchronized List<long[]> from(long[] key) {
        long[] row = new long[WORDS];
        for (int end = count.get(); summed < end; summed++) {
            System.arraycopy(added, summed * WORDS, row, 0, WORDS);
            sum(row);
            row[1] = (int) row[1];
            row[0] = TenantRows.ofAll(keys, (int) row[1]);
            sum(row);
        }
        return sums.getOrDefault(key[0], List.of()).stream().filter(each -> each[1] == key[1] && each[2] >= key[2])
                .map(long[]::clone).toList();
    }

    private void sum(long[] row) {
        List<long[]> spans = sums.computeIfAbsent(row[0], _ -> new ArrayList<>(1));
        if (spans.isEmpty() || !TenantRows.absorb(spans.getLast(), 0, row, 0)) {
            spans.add(row.clone());
        }
    }

    SortedRows.Input rows() {
        return new SortedRows.Input(added, count.get());
    }

    /** The rows for all tenants together, mostly summed. Only once no more are added. */
    SortedRows.Input rowsOfAll() {
        int entries = count.get();
        int[] newest = new int[Math.min(REPLICA_SLOTS, Integer.highestOneBit(2 * entries + 1))];
        long[] rows = new long[newest.length * WORDS];
        long[] row = new long[WORDS];
        int end = 0;
        for (int entry = 0; entry < entries; entry++) {
            System.arraycopy(added, entry * WORDS, row, 0, WORDS);
            row[1] = (int) row[1];
            int slot = (int) row[1] & (newest.length - 1);
            if (end == 0 || !TenantRows.absorb(rows, newest[slot], row, 0)) {
                rows = end == rows.length ? Arrays.copyOf(rows, 2 * end) : rows;
                row[0] = TenantRows.ofAll(keys, (int) row[1]);
                System.arraycopy(row, 0, rows, end, WORDS);
                newest[slot] = end;
                end += WORDS;
            }
        }
        return new SortedRows.Input(rows, end / WORDS);
    }
}
