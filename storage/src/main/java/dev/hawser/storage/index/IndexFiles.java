package dev.hawser.storage.index;

import dev.hawser.storage.StoreSettings;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.DiskState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes memtables to files, and merges files of one level into one of the next. One thread at a time. */
public final class IndexFiles {
    /** The key of the merge that only gives space back. */
    private static final int PURGE = Integer.MAX_VALUE;
    private static final int PURGE_SAMPLES = 32;

    /**
     * However little time there is to spare, a merge copies so many rows for each that is added. Every file that waits for it
     * slows every lookup, and one that fell far behind would have to catch up all at once.
     */
    private static final int MERGED_PER_ADDED = 2;
    /** The same for a memtable's file, which is then done well before the next memtable is full. */
    private static final int WRITTEN_PER_ADDED = 2;

    /** {@code began} is {@link Index#rowsAdded} at its start. */
    private record Merge(List<IndexTable> inputs, TableBuilder builder, long began) {}

    private final Disk disk;
    private final DiskState state;
    private final Index index;
    private final long secret;
    private final int mergeWidth;
    private final int stepRows;
    /** By level. Unless one is late the lowest goes first, since it removes the most files for the least work. */
    private final NavigableMap<Integer, Merge> merges = new TreeMap<>();
    private @Nullable TableBuilder writing;
    private @Nullable TableBuilder naming;
    private long writingBegan;
    /** The next step of each kind is late once {@link Index#rowsAdded} has passed these. */
    private volatile long writeDueAt = Long.MAX_VALUE;
    private volatile long mergeDueAt = Long.MAX_VALUE;
    private long nextId;
    /** By these, no file is mostly dead. */
    private @Nullable LiveRows purgedFor;
    /** The first part of a purge. */
    private @Nullable LiveCount counting;

    public IndexFiles(Disk disk, DiskState state, Index index, long secret, StoreSettings settings) {
        this.disk = disk;
        this.state = state;
        this.index = index;
        this.secret = secret;
        mergeWidth = settings.mergeWidth();
        stepRows = settings.indexStepRows();
    }

    /** Opens a snapshot's files, deletes all others, and checks the newest {@code checkBytes} through. */
    public void load(List<TableLayout> layouts, long checkBytes) throws IOException {
        List<String> names = disk.list();
        List<IndexTable> tables = new ArrayList<>();
        long unchecked = checkBytes;
        for (TableLayout layout : layouts) {
            if (!names.contains(layout.name())) {
                throw new IndexDamagedException(layout.name());
            }
            tables.add(new IndexTable(disk, layout, secret));
            index.replace(tables, null);
            nextId = Math.max(nextId, layout.id() + 1);
            unchecked -= layout.fileBytes();
            if (unchecked >= 0) {
                tables.getLast().checkAll();
            }
        }
        deleteAllBut(layouts);
    }

    /** Newest first. */
    public List<TableLayout> layouts() {
        return index.tables().stream().map(table -> table.layout).toList();
    }

    /** Deletes the files that neither a snapshot, nor the index, nor a step under way needs. */
    public void deleteAllBut(List<TableLayout> manifest) throws IOException {
        Set<String> needed = new HashSet<>();
        manifest.forEach(layout -> needed.add(layout.name()));
        layouts().forEach(layout -> needed.add(layout.name()));
        builders().forEach(builder -> needed.add(builder.layout.name()));
        for (String name : disk.list()) {
            if (TableLayout.isTableName(name) && !needed.contains(name)) {
                disk.delete(name);
            }
        }
    }

    /**
     * Takes the oldest frozen memtable a little further into a file, and returns whether it is there. If the disk is
     * full, the next call starts again.
     */
    public boolean stepWrite(Memtable memtable) throws IOException {
        List<IndexTable> tables = new ArrayList<>(index.tables());
        if (!memtable.isEmpty()) {
            TableBuilder builder = writing;
            if (builder == null) {
                builder = start(0, memtable::count, memtable::sorted);
                writingBegan = index.rowsAdded();
            }
            writing = null; // A step that fails abandons its builder.
            writeDueAt = Long.MAX_VALUE;
            IndexTable table = step(builder);
            if (table == null) {
                writing = builder;
                writeDueAt = writingBegan + builder.steps() * stepRows / WRITTEN_PER_ADDED;
                return false;
            }
            tables.addFirst(table);
        }
        index.replace(tables, memtable);
        index.recycle(memtable);
        return true;
    }

    /** As {@link #stepWrite}, for a file that holds only names. */
    boolean stepWrite(NewNames names) throws IOException {
        TableBuilder builder = naming;
        if (builder == null) {
            builder = start(0, section -> section == Section.NAMES ? names.count() : 0,
                    section -> section == Section.NAMES ? names.inOrder() : _ -> false);
        }
        naming = null;
        IndexTable table = step(builder);
        if (table == null) {
            naming = builder;
            return false;
        }
        index.replace(Stream.concat(Stream.of(table), index.tables().stream()).toList(), null);
        return true;
    }

    private List<TableBuilder> builders() {
        return Stream.concat(Stream.of(writing, naming).filter(Objects::nonNull),
                merges.values().stream().map(Merge::builder)).toList();
    }

    /** Starts the merges that are due and have room, and returns whether any is under way. */
    public boolean planMerges(LiveRows live) throws IOException {
        List<IndexTable> tables = index.tables();
        for (int end = tables.size(); end >= mergeWidth; end--) {
            // Merging only a level's oldest tables keeps each level together, and the levels in order of age.
            int level = tables.get(end - 1).layout.level();
            List<IndexTable> inputs = tables.subList(end - mergeWidth, end);
            boolean areOldest = end == tables.size() || tables.get(end).layout.level() > level;
            if (areOldest && inputs.getFirst().layout.level() == level && !merges.containsKey(level)) {
                begin(level, inputs, live);
            }
        }
        if (live.isAnyTrimmed() && !live.equals(purgedFor) && counting == null && !merges.containsKey(PURGE)) {
            planPurge(tables, live);
        }
        return !merges.isEmpty() || counting != null;
    }

    /** An old file may wait for ever for seven more of its level, so one that is mostly trimmed is written again alone. */
    private void planPurge(List<IndexTable> tables, LiveRows live) throws IOException {
        for (int at = tables.size() - 1; at >= 0 && counting == null; at--) {
            IndexTable table = tables.get(at);
            if (isMostlyDead(table.section(Section.SLOTS), live)) {
                // What is left of the files before it goes along, so that they do not pile up.
                boolean joins = at + 1 < tables.size()
                        && tables.get(at + 1).section(Section.SLOTS).rows() <= table.section(Section.SLOTS).rows();
                List<IndexTable> inputs = tables.subList(at, joins ? at + 2 : at + 1);
                counting = areFree(inputs) ? new LiveCount(inputs, live) : null;
            }
        }
        purgedFor = counting == null ? live : null;
    }

    private static boolean isMostlyDead(TableSection slots, LiveRows live) {
        long[] group = new long[TableLayout.GROUP_ROWS * Section.SLOTS.words];
        int dead = 0;
        for (int sample = 0; sample < PURGE_SAMPLES && slots.rows() > 0; sample++) {
            long row = slots.rows() * sample / PURGE_SAMPLES;
            int place = (int) (row % TableLayout.GROUP_ROWS);
            slots.readInOrder(row - place, group);
            dead += live.test(Section.SLOTS, group, place * Section.SLOTS.words) ? 0 : 1;
        }
        return 4 * dead >= 3 * PURGE_SAMPLES;
    }

    private void begin(int level, List<IndexTable> inputs, LiveRows live) throws IOException {
        if (areFree(inputs)
                && state.hasRoomFor(2 * inputs.stream().mapToLong(table -> table.layout.fileBytes()).sum())) {
            merges.put(level, merge(inputs, level + 1,
                    section -> inputs.stream().mapToLong(table -> table.section(section).rows()).sum(), live));
        }
    }

    private boolean areFree(List<IndexTable> inputs) {
        return (counting == null || Collections.disjoint(counting.tables, inputs))
                && merges.values().stream().allMatch(merge -> Collections.disjoint(merge.inputs, inputs));
    }

    private Merge merge(List<IndexTable> inputs, int level, ToLongFunction<Section> rows, LiveRows live)
            throws IOException {
        return new Merge(inputs, start(level, rows, section -> new MergedRows(section, inputs, live)),
                index.rowsAdded());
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
        return dueAt != Long.MAX_VALUE && index.rowsAdded() > dueAt;
    }

    /** A purge only gives space back, and is never late. */
    private long dueAt(Map.Entry<Integer, Merge> keyed) {
        Merge merge = keyed.getValue();
        return keyed.getKey() == PURGE
                ? Long.MAX_VALUE
                : merge.began + merge.builder.steps() * stepRows / MERGED_PER_ADDED;
    }

    /** Takes a merge a little further, and returns whether that has changed the set of files. */
    public boolean stepMerge() throws IOException {
        LiveCount count = counting;
        if (count != null && merges.isEmpty()) {
            counting = null;
            if (count.step(stepRows)) {
                merges.put(PURGE, merge(count.tables, count.tables.getLast().layout.level(), count::rows, count.live));
            } else {
                counting = count;
            }
            return false;
        }
        int key = merges.entrySet().stream().filter(each -> isPast(dueAt(each))).findFirst()
                .orElseGet(merges::firstEntry).getKey();
        try {
            return stepMerge(key, Objects.requireNonNull(merges.remove(key)));
        } finally {
            mergeDueAt = merges.entrySet().stream().mapToLong(this::dueAt).min().orElse(Long.MAX_VALUE);
        }
    }

    private boolean stepMerge(int key, Merge merge) throws IOException {
        IndexTable merged = step(merge.builder);
        if (merged == null) {
            merges.put(key, merge);
            return false;
        }
        List<IndexTable> tables = new ArrayList<>(index.tables());
        tables.add(tables.indexOf(merge.inputs.getFirst()), merged);
        tables.removeAll(merge.inputs);
        index.replace(tables, null);
        merge.inputs.forEach(IndexTable::close);
        return true;
    }

    private TableBuilder start(int level, ToLongFunction<Section> rows, Function<Section, TableBuilder.Rows> source)
            throws IOException {
        long[] room = Section.ALL.stream().mapToLong(rows).toArray();
        TableLayout layout = new TableLayout(nextId++, level, room, new long[room.length]);
        if (!state.hasRoomFor(layout.fileBytes())) {
            throw new Disk.FullException("no room for " + layout.name());
        }
        return new TableBuilder(disk, layout, secret, source);
    }

    private @Nullable IndexTable step(TableBuilder builder) throws IOException {
        try {
            return builder.step(stepRows);
        } catch (IOException | IndexDamagedException | InternalError e) {
            builder.abandon();
            throw e;
        }
    }

    public void close() throws IOException {
        index.tables().forEach(IndexTable::close);
        for (TableBuilder builder : builders()) {
            builder.abandon();
        }
    }
}
