package dev.hawser.storage.index;

import dev.hawser.api.Cursor;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.storage.Store;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds committed entries by position, stream version and event id. One thread adds, any number look up without a lock,
 * and {@link IndexFiles} moves rows from memtables to files. A lookup may throw {@link IndexDamagedException}.
 */
public final class Index {
    /** Smaller memtables are allocated on the spot, until there is one to recycle. */
    private static final int LEAST_SPARE_ROWS = 32 << 10;

    /** Everything to search, newest first. Only the first memtable changes. */
    private record View(List<Memtable> memtables, List<IndexTable> tables, long frozenRows) {
        /** Whether all that was read from its memtables until now is true. */
        boolean isIntact() {
            VarHandle.acquireFence();
            // They are recycled oldest first.
            return !memtables.getLast().isRecycled();
        }
    }

    private final int memtableRows;
    private volatile View view;
    private volatile @Nullable Memtable spare;

    public Index(int memtableRows) {
        this.memtableRows = memtableRows;
        view = new View(List.of(new Memtable(memtableRows)), List.of(), 0);
        spare = memtableRows >= LEAST_SPARE_ROWS ? new Memtable(memtableRows) : null;
    }

    private Index(List<Memtable> memtables) {
        memtableRows = 0;
        view = new View(memtables, List.of(), 0);
    }

    /**
     * The newest rows, for one lookup that must touch no file. A row that it finds is the one that this would find, and it
     * may miss any.
     */
    public Index inMemory() {
        return new Index(view.memtables);
    }

    public boolean hasRoomFor(BatchSummary batch) {
        return view.memtables.getFirst().fits(batch);
    }

    /** Reads the cells that adding a run's first entry will, and returns any number. */
    public long peekToAdd(int incarnation, BatchSummary batch) {
        return batch.isSpilled() || batch.isControl() ? 0 : view.memtables.getFirst().peekToAdd(incarnation, batch);
    }

    public void add(int incarnation, BatchSummary batch) {
        view.memtables.getFirst().add(incarnation, batch);
    }

    /** Starts a memtable that has room for {@code next}, and returns the one before it, to be written to a file. */
    public synchronized Memtable freeze(@Nullable BatchSummary next) {
        Memtable fresh = spare;
        if (fresh == null || (next != null && !fresh.fits(next))) {
            fresh = new Memtable(Math.max(memtableRows, next == null ? 0 : next.rows()));
        } else {
            spare = null;
        }
        List<Memtable> memtables = new ArrayList<>(view.memtables);
        memtables.addFirst(fresh);
        view = new View(List.copyOf(memtables), view.tables, rowsAdded());
        return memtables.get(1);
    }

    /**
     * Takes a memtable that {@link #replace} has forgotten. Clearing one takes milliseconds, which the loop cannot spare, and
     * new arrays of that size would soon have the collector mark the whole heap.
     */
    void recycle(Memtable written) {
        Memtable emptied = written.recycle();
        if (emptied.capacity == memtableRows) {
            spare = emptied;
        }
    }

    /** Since the start, in all sections. From another thread than the one that adds, it may be a little behind. */
    long rowsAdded() {
        View now = view;
        return now.frozenRows + now.memtables.getFirst().rows();
    }

    /** Whether a second memtable waits for its file. A third would hold writes back. */
    public boolean isLate() {
        return view.memtables.size() > 2;
    }

    /** The memory of memtables that should already be in files. */
    public long overdueBytes() {
        return Math.max(0L, view.memtables.size() - 3) * memtableRows * Memtable.BYTES_PER_ROW;
    }

    List<IndexTable> tables() {
        return view.tables;
    }

    /** Changes the tables and forgets a memtable that they now hold, in one step. */
    synchronized void replace(List<IndexTable> tables, @Nullable Memtable written) {
        List<Memtable> memtables = new ArrayList<>(view.memtables);
        memtables.remove(written);
        view = new View(List.copyOf(memtables), List.copyOf(tables), view.frozenRows);
    }

    public @Nullable Location locate(int incarnation, long index) {
        long[] row = find(Section.SLOTS, Section.firstSlotWord(incarnation, index),
                Section.secondSlotWord(incarnation, index), 0);
        return row == null ? null : Location.read(row, 2, index);
    }

    public Store.Head head(int incarnation, Id128 stream) {
        long[] row = find(Section.VERSIONS, stream.high(), Section.secondWord(stream.low(), incarnation),
                Long.MAX_VALUE);
        return row == null ? new Store.Head(0, 0) : new Store.Head(row[2], row[3]);
    }

    public long findVersion(int incarnation, Id128 stream, long version) {
        long[] row = find(Section.VERSIONS, stream.high(), Section.secondWord(stream.low(), incarnation), version);
        return row == null || row[2] != version ? 0 : row[3];
    }

    public long findEvent(int incarnation, Id128 event) {
        long[] row = find(Section.EVENTS, event.high(), Section.secondWord(event.low(), incarnation), 0);
        return row == null ? 0 : row[2];
    }

    /** See {@link Store#streams}. */
    public List<String> streams(int incarnation, Id128 tenantId, byte[] from, int limit) {
        while (true) {
            View searched = view;
            List<NameScan.Source> sources = new ArrayList<>();
            searched.memtables.forEach(memtable -> sources.add(memtable.names));
            searched.tables.stream().map(table -> table.section(Section.NAMES)).filter(names -> names.rows() > 0)
                    .forEach(names -> sources.add(names.new Cursor()));
            try {
                List<String> names = NameScan.names(sources, incarnation, tenantId, from, limit);
                if (searched.isIntact()) {
                    return names;
                }
            } catch (IllegalStateException unmapped) {
                requireMerged(searched, unmapped);
            }
        }
    }

    private long @Nullable [] find(Section section, long first, long second, long version) {
        long[] row = new long[section.words];
        while (true) {
            View searched = view;
            try {
                boolean found = search(searched, section, first, second, version, row);
                if (searched.isIntact()) {
                    return found ? row : null;
                } else if (searched.equals(view)) {
                    return null; // Only that of inMemory() stays behind.
                }
            } catch (IllegalStateException unmapped) {
                requireMerged(searched, unmapped);
            }
        }
    }

    /** Returns if a merge has closed one of the tables, whose rows are then in the new view. */
    private void requireMerged(View searched, IllegalStateException unmapped) {
        if (searched.tables.equals(view.tables)) {
            throw unmapped;
        }
    }

    private static boolean search(View view, Section section, long first, long second, long version, long[] row) {
        for (Memtable memtable : view.memtables) {
            if (memtable.find(section, first, second, version, row)) {
                return true;
            }
        }
        // Each file costs a cache miss. Taken together they overlap, and storing the sum keeps the compiler from dropping them.
        for (IndexTable table : view.tables) {
            row[0] += table.section(section).peek(first);
        }
        for (IndexTable table : view.tables) {
            if (table.section(section).find(first, second, version, row)) {
                return true;
            }
        }
        return false;
    }
}
