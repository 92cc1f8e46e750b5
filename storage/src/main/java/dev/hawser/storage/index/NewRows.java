package dev.hawser.storage.index;

import dev.hawser.storage.disk.Checksums;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One section of a memtable: rows in the order of adding, found by their first word. One thread adds, and a reader that
 * finds a row sees all that was written before it.
 *
 * <p>Rows join the hash table a batch at a time, so that their cache misses overlap. Readers go through the rest.
 * Versions are seldom sought so soon, so their readers link them.
 */
final class NewRows {
    static final int ROW_BITS = 24;
    private static final int ROW_MASK = (1 << ROW_BITS) - 1;
    private static final int BATCH_ROWS = 32;
    private static final VarHandle CELLS = MethodHandles.arrayElementVarHandle(int[].class);

    final long[] words;
    private final Section section;
    private final int rowWords;
    /** The newest row's number plus one, under eight bits of filter for the whole chain. */
    private final int[] cells;
    /** By row, the next older in its chain, or -1. */
    private final int[] older;
    private final AtomicInteger count = new AtomicInteger();
    private final AtomicInteger linked = new AtomicInteger();
    private final Semaphore linking = new Semaphore(1);

    NewRows(Section section, int capacity) {
        this(section, new long[capacity * section.words], new int[Integer.highestOneBit(2 * capacity - 1)],
                new int[capacity]);
    }

    private NewRows(Section section, long[] words, int[] cells, int[] older) {
        this.section = section;
        this.words = words;
        this.cells = cells;
        this.older = older;
        rowWords = section.words;
    }

    /** An empty one in the same arrays. */
    NewRows recycle() {
        linking.acquireUninterruptibly(); // For good, so that no late reader writes to them.
        Arrays.fill(cells, 0);
        return new NewRows(section, words, cells, older);
    }

    int count() {
        return count.get();
    }

    int room() {
        return older.length - count.getPlain();
    }

    /** Where to write the next row, before {@link #publish}. */
    int next() {
        return count.getPlain() * rowWords;
    }

    void publish() {
        int rows = count.getPlain() + 1;
        count.setRelease(rows);
        if (rows % BATCH_ROWS == 0 && section != Section.VERSIONS) {
            link();
        }
    }

    private void link() {
        int end = count.get();
        for (int row = linked.getPlain(); row < end; row++) {
            long hash = Checksums.mix(words[row * rowWords]);
            int cell = (int) hash & (cells.length - 1);
            older[row] = (cells[cell] & ROW_MASK) - 1;
            CELLS.setRelease(cells, cell, (cells[cell] & ~ROW_MASK) | tag(hash) | (row + 1));
        }
        linked.setRelease(end);
    }

    /** The offset of the newest row with this first word, or a negative number. */
    int newest(long first) {
        if (section == Section.VERSIONS && count.get() - linked.get() > BATCH_ROWS && linking.tryAcquire()) {
            try {
                link();
            } finally {
                linking.release();
            }
        }
        int end = linked.get();
        return search(first, count.get(), end);
    }

    /** As {@link #newest}, for the rows before the one at this offset. */
    int before(int at) {
        int end = linked.get();
        int row = at / rowWords;
        return row < end ? follow(words[at], older[row], row) : search(words[at], row, end);
    }

    private int search(long first, int below, int linkedRows) {
        for (int row = below - 1; row >= linkedRows; row--) {
            if (words[row * rowWords] == first) {
                return row * rowWords;
            }
        }
        long hash = Checksums.mix(first);
        int cell = (int) CELLS.getAcquire(cells, (int) hash & (cells.length - 1));
        return (cell & tag(hash)) == 0 ? -1 : follow(first, (cell & ROW_MASK) - 1, linkedRows);
    }

    private int follow(long first, int from, int below) {
        int row = from;
        while (row >= below || (row >= 0 && words[row * rowWords] != first)) {
            row = older[row];
        }
        return row * rowWords;
    }

    private static int tag(long hash) {
        return 1 << (ROW_BITS + (int) (hash >>> 61));
    }

    SortedRows.Input rows() {
        return new SortedRows.Input(words, count.get());
    }
}
