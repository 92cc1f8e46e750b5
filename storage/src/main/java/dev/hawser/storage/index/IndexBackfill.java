package dev.hawser.storage.index;

import dev.hawser.protocol.log.Entry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Works off the {@link Backlog} while the store serves, by reading each of its entries. For the thread that writes the index's files. */
public final class IndexBackfill {
    /** Each may wait for the disk. */
    private static final int READS_PER_STEP = 16;
    private static final int MOST_ROWS = 32 << 10;

    /** Reads the log. */
    public interface Reader {
        /**
         * The first few entries from the range's start on, passing over any that are trimmed. They may go past its end. None if
         * none is left. Whatever it throws leaves the work where it was.
         */
        List<Entry> read(Backlog.Range range);
    }

    private final Index index;
    private final IndexFiles files;
    private final int capacity;
    private final Summaries summaries = new Summaries();
    /** What is neither in a file nor in {@link #rows}. */
    private final Deque<Backlog.Range> left;
    private Memtable rows;
    /** Once the rows are being written, the capacity that the next need. */
    private int nextCapacity;

    public IndexBackfill(Index index, IndexFiles files, int memtableRows) {
        this.index = index;
        this.files = files;
        capacity = Math.min(memtableRows, MOST_ROWS);
        left = new ArrayDeque<>(index.backlog().ranges().values());
        rows = index.newMemtable(capacity);
    }

    /** Goes a little further, and returns whether that has shortened the index's backlog. */
    public boolean step(Reader log) throws IOException {
        if (nextCapacity == 0 && !left.isEmpty()) {
            for (int i = 0; i < READS_PER_STEP && nextCapacity == 0 && !left.isEmpty(); i++) {
                gather(log.read(left.element()));
            }
            return false;
        }
        if (!files.stepWrite(rows, () -> Backlog.of(List.copyOf(left), index.backlog().lacksNames()))) {
            return false;
        }
        rows = index.newMemtable(Math.max(capacity, nextCapacity));
        nextCapacity = 0;
        return true;
    }

    private void gather(List<Entry> read) {
        Backlog.Range range = left.remove();
        long next = read.isEmpty() ? Long.MAX_VALUE : read.getFirst().index();
        for (Entry entry : read) {
            if (next > range.last() || !add(range.incarnation(), entry)) {
                break;
            }
            next++;
        }
        if (next <= range.last()) {
            left.addFirst(new Backlog.Range(range.shard(), range.incarnation(), next, range.last()));
        }
    }

    private boolean add(int incarnation, Entry entry) {
        summaries.reset(0);
        summaries.add(entry, 0, 0, 0);
        int nameRows = Summaries.nameRows(summaries.words(), 0);
        if (!rows.fits(1, 0, nameRows)) {
            nextCapacity = Math.max(capacity, 2 * nameRows);
            return false;
        }
        rows.addTenantAndNames(incarnation, entry.index(), summaries.words(), 0);
        return true;
    }
}
