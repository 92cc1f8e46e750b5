package dev.hawser.storage.index;

import dev.hawser.api.Cursor;
import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Sought;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds committed entries by position, stream version and event id. One thread adds, any number look up without a lock,
 * and {@link IndexFiles} moves rows from memtables to files. A lookup may throw {@link IndexDamagedException}, and unless it
 * {@code mayWait}, {@link NotInMemoryException}. {@code after} is any index of the replica's log,
 * or the last that it has trimmed; entries through it may be overlooked.
 *
 * <p>Ids and versions have short keys, so a lookup of one gives only a <em>candidate</em>. The caller must read that entry, and
 * if it is another's, ask again {@code below} it.
 */
public final class Index {
    /** Smaller memtables are allocated on the spot, until there is one to recycle. */
    private static final int LEAST_SPARE_ROWS = 32 << 10;

    private final Keys keys;
    private final int memtableRows;
    private volatile IndexView view;
    private volatile Memtable filling;
    private volatile long frozenWords;
    private volatile @Nullable Memtable spare;

    public Index(long secret, StoreSettings settings) {
        keys = new Keys(secret, -1L >>> (Long.SIZE - settings.keyBits()));
        memtableRows = settings.memtableEvents();
        filling = newMemtable(memtableRows);
        view = new IndexView(List.of(filling), List.of(), Backlog.NONE, ResidentParts.Copies.NONE);
        spare = memtableRows >= LEAST_SPARE_ROWS ? newMemtable(memtableRows) : null;
    }

    Memtable newMemtable(int capacity) {
        return new Memtable(keys, capacity);
    }

    public boolean hasRoomFor(BatchSummary batch) {
        return filling.fits(batch.entries(), batch.events(), batch.nameRows());
    }

    /** For one of some {@link Summaries}. */
    public boolean hasRoomFor(long[] summaries, int at) {
        return filling.fits(1, Summaries.events(summaries, at), Summaries.nameRows(summaries, at));
    }

    public void add(int incarnation, BatchSummary batch) {
        for (int entry = 0; entry < batch.entries(); entry++) {
            add(incarnation, batch.firstIndex() + entry, batch.words(), batch.start(entry));
        }
    }

    /** Adds the replica's next committed entry, from one of some {@link Summaries}. It makes no object. */
    public void add(int incarnation, long index, long[] summaries, int at) {
        Invariant.check(incarnation < Keys.INCARNATIONS, "a data folder has held fewer than 16 million replicas");
        filling.add(incarnation, index, summaries, at);
    }

    /** Starts a memtable that has room for {@code next}, and returns the one before it, to be written to files. */
    public synchronized Memtable freeze(@Nullable BatchSummary next) {
        int capacity = Math.max(memtableRows, next == null ? 0 : Memtable.capacityFor(next));
        Memtable fresh = spare;
        if (fresh == null || fresh.capacity < capacity) {
            fresh = newMemtable(capacity);
        } else {
            spare = null;
        }
        Memtable full = filling;
        long added = wordsAdded();
        view = view.withNew(fresh);
        filling = fresh;
        frozenWords = added;
        return full;
    }

    /**
     * Takes a memtable that the view has forgotten. Clearing one takes milliseconds, which the loop cannot spare, and
     * new arrays of that size would soon have the collector mark the whole heap.
     */
    void recycle(Memtable written) {
        Memtable emptied = written.recycle();
        if (emptied.capacity == memtableRows) {
            spare = emptied;
        }
    }

    /** Since the start, in all sections. From another thread than the one that adds, it may be behind. */
    long wordsAdded() {
        return frozenWords + filling.words();
    }

    /** Whether a second memtable waits for its file. A third would hold writes back. */
    public boolean isLate() {
        return view.memtables.size() > 2;
    }

    public long fileBytes() {
        return Purges.bytes(view.tables);
    }

    /** The memory of memtables that should already be in files. */
    public long overdueBytes() {
        return Math.max(0L, view.memtables.size() - 3) * memtableRows * Memtable.BYTES_PER_ROW;
    }

    public Backlog backlog() {
        return view.backlog;
    }

    IndexView view() {
        return view;
    }

    synchronized void change(UnaryOperator<IndexView> change) {
        view = change.apply(view);
    }

    public @Nullable Location locate(int incarnation, long index, boolean mayWait) {
        return this.<@Nullable Location>search(seen -> {
            Location location = seen.locate(incarnation, index, mayWait);
            return location != null ? location : OldRows.locate(seen, incarnation, index, mayWait);
        });
    }

    public Store.Head head(int incarnation, long high, long low, long after, boolean mayWait) {
        while (true) {
            IndexView seen = view.after(incarnation, after);
            try {
                Store.Head head = seen.head(keys.first(incarnation, high, low), low, after, mayWait);
                if (seen.isIntact()) {
                    return head != null ? head : OldRows.head(seen, incarnation, high, low, Long.MAX_VALUE, mayWait);
                }
            } catch (IllegalStateException closed) {
                requireReplaced(seen, closed);
            }
        }
    }

    /** A candidate, or 0. */
    public long eventCandidate(int incarnation, long high, long low, long after, long below, boolean mayWait) {
        while (true) {
            IndexView seen = view.after(incarnation, after);
            try {
                long index = seen.candidate(Section.IDS, keys.id(incarnation, high, low), incarnation, after, below,
                        mayWait);
                index = index != 0 ? index : OldRows.findEvent(seen, incarnation, high, low, mayWait);
                if (seen.isIntact()) {
                    return index < below ? index : 0;
                }
            } catch (IllegalStateException closed) {
                requireReplaced(seen, closed);
            }
        }
    }

    /** A candidate, or 0. */
    public long versionCandidate(int incarnation, Id128 stream, long version, long after, long below, boolean mayWait) {
        long key = keys.version(keys.first(incarnation, stream.high(), stream.low()), version);
        return search(seen -> {
            long index = seen.candidate(Section.VERSIONS, key, incarnation, after, below, mayWait);
            Store.Head old = index != 0
                    ? Store.Head.NONE
                    : OldRows.head(seen, incarnation, stream.high(), stream.low(), version, mayWait);
            return index == 0 && old.version() == version && old.index() < below ? old.index() : index;
        });
    }

    /** See {@link Store#streams}. */
    public List<String> streams(int incarnation, Id128 tenantId, byte[] from, int limit) {
        return search(seen -> {
            List<NameScan.Source> sources = new ArrayList<>();
            seen.memtables.forEach(memtable -> sources.add(memtable.names));
            seen.searched.stream()
                    .map(table -> table
                            .section(table.layout.kind() == TableLayout.Kind.OLD ? Section.OLD_NAMES : Section.NAMES))
                    .filter(names -> names.rows() > 0).forEach(names -> sources.add(names.new Cursor()));
            return NameScan.names(sources, incarnation, tenantId, from, limit);
        });
    }

    /** See {@link Store#skipTo}. */
    public long skipTo(int incarnation, Sought sought, long from) {
        return search(seen -> new TenantRows(keys, incarnation, sought.tenant(), from).skipTo(seen, sought));
    }

    /** Of the entries from one index through another. */
    public TenantRows.Sum usage(int incarnation, Id128 tenant, long first, long last) {
        return search(seen -> new TenantRows(keys, incarnation, tenant, first).sum(seen, last));
    }

    private <T extends @Nullable Object> T search(Function<IndexView, T> lookup) {
        while (true) {
            IndexView seen = view;
            try {
                T found = lookup.apply(seen);
                if (seen.isIntact()) {
                    return found;
                }
            } catch (IllegalStateException closed) {
                requireReplaced(seen, closed);
            }
        }
    }

    /** Returns if a file may have been closed because a newer view does without it. */
    private void requireReplaced(IndexView seen, IllegalStateException closed) {
        if (seen.equals(view)) {
            throw closed;
        }
    }
}
