package dev.hawser.storage.index;

import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Writes memtables to files, and merges files of keys of one level into one of the next. One thread at a time. */
public final class IndexFiles {
    /** The key of the merge that only gives space back. */
    private static final long PURGE = Long.MAX_VALUE;

    /**
     * However little time there is to spare, a merge copies so many words for each that is added. Every file that waits for it
     * slows every lookup, and one that fell far behind would have to catch up all at once.
     */
    private static final int MERGED_PER_ADDED = 2;
    /** The same for a memtable's files, which are then done well before the next memtable is full. */
    private static final int WRITTEN_PER_ADDED = 2;
    /** The same for purges, which go through their files twice. */
    private static final int PURGED_PER_ADDED = 4;
    /** Nothing waits for them, so they may first fall behind by this for each event of a memtable, which is about two memtables. */
    private static final long WORDS_OF_GRACE = 32;

    /** {@code began} is {@link Index#wordsAdded} at its start. */
    private record Merge(List<IndexTable> inputs, TableBuilder builder, long began) {}

    private final Disk disk;
    private final DiskState state;
    private final Index index;
    private final long secret;
    private final int mergeWidth;
    private final int stepWords;
    private final long graceWords;
    private final TableBuilder.Source builders;
    private final ResidentParts resident;
    private final Purges purges;
    /** By level. Unless one is late the lowest goes first, since it removes the most files for the least work. */
    private final NavigableMap<Long, Merge> merges = new TreeMap<>();
    private final Map<Memtable, MemtableWriter> writers = new LinkedHashMap<>();
    private final SortedRows.Room sortingRoom = new SortedRows.Room();
    private long writingBegan;
    /** The next step of each kind is late once {@link Index#wordsAdded} has passed these. */
    private volatile long writeDueAt = Long.MAX_VALUE;
    private volatile long mergeDueAt = Long.MAX_VALUE;
    /** It carries over from one purge to the next. */
    private long purgeDueAt = Long.MAX_VALUE;
    /** The first part of a purge. */
    private @Nullable LiveCount counting;
    /** The files of keys with lower numbers are to be written again. */
    private long staleBelow;

    public IndexFiles(Disk disk, DiskState state, Index index, long secret, StoreSettings settings) {
        this.disk = disk;
        this.state = state;
        this.index = index;
        this.secret = secret;
        mergeWidth = settings.mergeWidth();
        stepWords = settings.indexStepWords();
        graceWords = WORDS_OF_GRACE * settings.memtableEvents();
        builders = new TableBuilder.Source(disk, state, secret);
        resident = new ResidentParts(disk, index, settings.residentIndexBytes());
        purges = new Purges(settings, this::areFree);
    }

    /** Opens a snapshot's files, deletes all others, and checks the newest {@code checkBytes} through. */
    public void load(List<TableLayout> layouts, Backlog backlog, long checkBytes) throws IOException {
        Set<String> names = Set.copyOf(disk.list());
        List<IndexTable> tables = new ArrayList<>();
        long unchecked = checkBytes;
        try {
            for (TableLayout layout : layouts) {
                if (!names.contains(layout.name())) {
                    throw new IndexDamagedException(layout.name());
                }
                tables.add(new IndexTable(disk, layout, secret));
                builders.nextId = Math.max(builders.nextId, layout.id() + 1);
                unchecked -= layout.fileBytes();
                if (unchecked >= 0) {
                    tables.getLast().checkAll();
                }
            }
        } finally {
            index.change(view -> view.withTables(tables).withBacklog(backlog));
        }
        resident.plan();
        deleteAllBut(layouts);
    }

    /** Newest first. */
    public List<TableLayout> layouts() {
        return index.view().tables.stream().map(table -> table.layout).toList();
    }

    /** Deletes the files that neither a snapshot, nor the index, nor a step under way needs. */
    public void deleteAllBut(List<TableLayout> manifest) throws IOException {
        Set<String> needed = new HashSet<>();
        manifest.forEach(layout -> needed.add(layout.name()));
        layouts().forEach(layout -> needed.add(layout.name()));
        writers.values().stream().flatMap(MemtableWriter::layouts).forEach(layout -> needed.add(layout.name()));
        merges.values().forEach(merge -> needed.add(merge.builder.layout.name()));
        for (String name : disk.list()) {
            if (TableLayout.isTableName(name) && !needed.contains(name)) {
                disk.delete(name);
            }
        }
    }

    /** Copies a little more of the {@link ResidentParts} into memory, and returns whether it did anything. */
    public boolean stepResident() {
        return resident.step();
    }

    /**
     * Takes the oldest frozen memtable a little further into files, and returns whether it is there. If the disk is
     * full, the next call starts again.
     */
    public boolean stepWrite(Memtable memtable) throws IOException {
        // They must keep up on a node that has no time to spare, or its lookups would grow dearer.
        resident.step();
        writingBegan = writers.containsKey(memtable) ? writingBegan : index.wordsAdded();
        writeDueAt = Long.MAX_VALUE;
        if (!stepWrite(memtable, index::backlog)) {
            writeDueAt = writingBegan
                    + Objects.requireNonNull(writers.get(memtable)).steps() * stepWords / WRITTEN_PER_ADDED;
            return false;
        }
        index.recycle(memtable);
        return true;
    }

    /** The same for any memtable. Lookups see its files and the backlog that is then left in one step. */
    boolean stepWrite(Memtable memtable, Supplier<Backlog> left) throws IOException {
        MemtableWriter writer = writers.remove(memtable); // A step that fails abandons it.
        if (writer == null && memtable.words() > 0) {
            writer = new MemtableWriter(memtable, builders, writers.isEmpty() ? sortingRoom : new SortedRows.Room());
        }
        if (writer != null && !writer.step(stepWords)) {
            writers.put(memtable, writer);
            return false;
        }
        List<IndexTable> written = writer == null ? List.of() : writer.written;
        index.change(view -> view.withWritten(memtable, written).withBacklog(left.get()));
        resident.plan();
        resident.step();
        return true;
    }

    /** Starts the merges that are due and have room, and returns whether any is under way. */
    public boolean planMerges(LiveRows live) throws IOException {
        List<IndexTable> tables = index.view().tables(TableLayout.Kind.KEYS);
        for (int end = tables.size(); end >= mergeWidth; end--) {
            // Merging only a level's oldest tables keeps each level together, and the levels in order of age.
            long level = tables.get(end - 1).layout.rank();
            List<IndexTable> inputs = tables.subList(end - mergeWidth, end);
            boolean areOldest = end == tables.size() || tables.get(end).layout.rank() > level;
            if (areOldest && inputs.getFirst().layout.rank() == level && !merges.containsKey(level) && areFree(inputs)
                    && state.hasRoomFor(2 * Purges.bytes(inputs))) {
                merges.put(level, merge(inputs, level + 1,
                        section -> inputs.stream().mapToLong(table -> table.section(section).rows()).sum(), live));
            }
        }
        if (counting == null && !merges.containsKey(PURGE)) {
            List<IndexTable> dead = purges.choose(index.view(), live);
            List<IndexTable> inputs = !dead.isEmpty()
                    ? dead
                    : tables.stream().filter(table -> isStale(table.layout) && areFree(List.of(table))).limit(1)
                            .toList();
            counting = inputs.isEmpty() ? null : new LiveCount(inputs, live);
            purgeDueAt = counting == null ? Long.MAX_VALUE : Math.min(purgeDueAt, index.wordsAdded() + graceWords);
            noteWhenDue();
        }
        return !merges.isEmpty() || counting != null;
    }

    /** Has each file of keys that has been begun written again, with only the rows that are live from now on. */
    public void rewriteKeys() {
        counting = null;
        staleBelow = builders.nextId;
    }

    /** Whether it is one of those. */
    public boolean isStale(TableLayout layout) {
        return layout.kind() == TableLayout.Kind.KEYS && layout.id() < staleBelow;
    }

    private boolean areFree(List<IndexTable> inputs) {
        return (counting == null || Collections.disjoint(counting.tables, inputs))
                && merges.values().stream().allMatch(merge -> Collections.disjoint(merge.inputs, inputs));
    }

    private Merge merge(List<IndexTable> inputs, long rank, ToLongFunction<Section> rows, LiveRows live)
            throws IOException {
        return new Merge(inputs, builders.start(inputs.getFirst().layout.kind(), rank, rows,
                section -> new MergedRows(section, inputs, live)), index.wordsAdded());
    }

    /** From any thread. */
    public boolean writeIsLate() {
        return isPast(writeDueAt);
    }

    /** From any thread. */
    public boolean mergeIsLate() {
        return isPast(mergeDueAt);
    }

    private boolean isPast(long dueAt) {
        return dueAt != Long.MAX_VALUE && index.wordsAdded() > dueAt;
    }

    private void noteWhenDue() {
        mergeDueAt = merges.entrySet().stream().mapToLong(this::dueAt).reduce(purgeDueAt, Math::min);
    }

    private long dueAt(Map.Entry<Long, Merge> keyed) {
        Merge merge = keyed.getValue();
        return keyed.getKey() == PURGE
                ? purgeDueAt
                : merge.began + merge.builder.steps() * stepWords / MERGED_PER_ADDED;
    }

    /** Takes a merge a little further, and returns whether that has changed the set of files. */
    public boolean stepMerge() throws IOException {
        long key = merges.entrySet().stream().filter(each -> isPast(dueAt(each))).map(Map.Entry::getKey).findFirst()
                .orElseGet(() -> merges.isEmpty() || isPast(purgeDueAt) ? PURGE : merges.firstKey());
        purgeDueAt += key == PURGE ? stepWords / PURGED_PER_ADDED : 0;
        try {
            if (key == PURGE && counting != null) {
                return stepCount(counting);
            }
            Merge merge = Objects.requireNonNull(merges.remove(key));
            IndexTable merged = merge.builder.step(stepWords);
            if (merged == null) {
                merges.put(key, merge);
            } else {
                replace(merge.inputs, List.of(merged));
            }
            return merged != null;
        } finally {
            noteWhenDue();
        }
    }

    private boolean stepCount(LiveCount count) throws IOException {
        counting = null;
        if (!count.step(stepWords)) {
            counting = count;
        } else if (count.foundAny()) {
            merges.put(PURGE, merge(count.tables, count.tables.getLast().layout.rank(), count::rows, count.live));
        } else {
            replace(count.tables, List.of());
            return true;
        }
        return false;
    }

    private void replace(List<IndexTable> inputs, List<IndexTable> outputs) {
        List<IndexTable> tables = new ArrayList<>(index.view().tables);
        tables.addAll(tables.indexOf(inputs.getFirst()), outputs);
        tables.removeAll(inputs);
        index.change(view -> view.withTables(tables));
        inputs.forEach(IndexTable::close);
        resident.plan();
    }

    public void close() throws IOException {
        resident.close();
        index.view().tables.forEach(IndexTable::close);
        for (MemtableWriter writer : writers.values()) {
            writer.abandon();
        }
        for (Merge merge : merges.values()) {
            merge.builder.abandon();
        }
    }
}
