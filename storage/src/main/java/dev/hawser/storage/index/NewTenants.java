package dev.hawser.storage.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.StampedLock;

/**
 * A memtable's {@link TenantRows}. Each entry's rows wait in a short list, and a whole list is then added to the rows that are
 * there. The thread that adds never waits for a reader.
 */
final class NewTenants {
    private static final int WORDS = TenantRows.WORDS;
    private static final int WAITING_ROWS = 64;

    private final NewRows rows;
    private final long[] waiting = new long[WAITING_ROWS * WORDS];
    private final int[] found = new int[WAITING_ROWS];
    private final AtomicInteger count = new AtomicInteger();
    private final StampedLock changes = new StampedLock();

    NewTenants(int capacity) {
        this(new NewRows(Section.TENANTS, capacity + WAITING_ROWS));
    }

    private NewTenants(NewRows rows) {
        this.rows = rows;
    }

    NewTenants recycle() {
        return new NewTenants(rows.recycle());
    }

    int count() {
        return rows.count();
    }

    int room() {
        return rows.room() - WAITING_ROWS;
    }

    /** {@code at} is where a summary has the entry's two times and its usage. */
    void add(long first, long second, long index, long[] summary, int at) {
        int to = count.getPlain() * WORDS;
        waiting[to] = first;
        waiting[to + 1] = second;
        waiting[to + TenantRows.LAST_INDEX] = index;
        waiting[to + TenantRows.FIRST_INDEX] = index;
        waiting[to + TenantRows.LEAST_TIME] = summary[at];
        waiting[to + TenantRows.GREATEST_TIME] = summary[at + 1];
        waiting[to + TenantRows.USAGE] = summary[at + 2];
        count.setRelease(count.getPlain() + 1);
        if (count.getPlain() == WAITING_ROWS) {
            settle();
        }
    }

    /** For the thread that adds. */
    void settle() {
        int end = count.getPlain();
        rows.guessNewest(waiting, end, found);
        long stamp = changes.writeLock();
        for (int row = 0, at = 0; row < end; row++, at += WORDS) {
            if (!joins(at, found[row]) && !joins(at, rows.newest(waiting[at]))) {
                System.arraycopy(waiting, at, rows.words, rows.next(), WORDS);
                rows.publish();
                rows.link();
            }
        }
        count.setRelease(0);
        changes.unlockWrite(stamp);
    }

    private boolean joins(int at, int to) {
        return to >= 0 && rows.words[to] == waiting[at] && TenantRows.absorb(rows.words, to, waiting, at);
    }

    /** Copies of the rows that have the key's first two words, and at least its third, in order. */
    List<long[]> from(long[] key) {
        while (true) {
            long stamp = changes.tryOptimisticRead();
            List<long[]> copies = new ArrayList<>();
            for (int at = (count.get() - 1) * WORDS; at >= 0; at -= WORDS) {
                copyIfWanted(waiting, at, key, copies);
            }
            for (int at = rows.newest(key[0]); at >= 0; at = rows.before(at)) {
                copyIfWanted(rows.words, at, key, copies);
            }
            if (changes.validate(stamp)) {
                return copies.reversed();
            }
            LockSupport.parkNanos(1);
        }
    }

    private static void copyIfWanted(long[] words, int at, long[] key, List<long[]> copies) {
        if (words[at] == key[0] && words[at + 1] == key[1] && words[at + 2] >= key[2]) {
            copies.add(Arrays.copyOfRange(words, at, at + WORDS));
        }
    }

    /** Only once it has settled for the last time. */
    TableBuilder.Rows inOrder(SortedRows.Room room) {
        return rows.inOrder(room);
    }
}
