package dev.hawser.storage.index;

import dev.hawser.storage.Store;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that a lookup searches, at one moment. Only the first memtable changes. */
final class IndexView {
    private static final int REMEMBERED_STRETCHES = 64;

    /** A final field lets threads share it without a lock. */
    private record Stretch(long[] row) {}

    /** All lists are newest first. */
    final List<Memtable> memtables;
    final List<IndexTable> tables;
    /** Those with filters: the files of keys, and then an earlier release's. */
    final List<IndexTable> searched;
    final Backlog backlog;
    private final List<List<IndexTable>> byKind;
    private final IndexView withoutFiles;
    private final ResidentParts.Copies copies;
    /** By section. */
    private final SectionSet[] sets;
    /** By incarnation, the last that was found, since a scan asks for the entries of one in turn. */
    private final @Nullable Stretch[] remembered = new Stretch[REMEMBERED_STRETCHES];

    IndexView(List<Memtable> memtables, List<IndexTable> tables, Backlog backlog, ResidentParts.Copies copies) {
        this.copies = copies;
        this.memtables = List.copyOf(memtables);
        this.tables = List.copyOf(tables);
        this.backlog = backlog;
        byKind = TableLayout.Kind.ALL.stream()
                .map(kind -> tables.stream().filter(table -> table.layout.kind() == kind).toList()).toList();
        searched = Stream.concat(tables(TableLayout.Kind.KEYS).stream(), tables(TableLayout.Kind.OLD).stream())
                .toList();
        sets = Section.ALL.stream()
                .map(section -> new SectionSet(section,
                        searched.stream().filter(table -> table.layout.sections().contains(section)).toList(), copies))
                .toArray(SectionSet[]::new);
        withoutFiles = tables.isEmpty() ? this : withTables(List.of());
    }

    /** One that has at least the replica's entries after this index: without its files, if it can do so. */
    IndexView after(int incarnation, long index) {
        for (int i = 0; index > 0 && i < memtables.size(); i++) {
            if (memtables.get(i).positions.newest(Keys.position(Keys.place(incarnation, index + 1))) >= 0) {
                return withoutFiles;
            }
        }
        return this;
    }

    SectionSet files(Section section) {
        return sets[section.ordinal()];
    }

    List<IndexTable> tables(TableLayout.Kind kind) {
        return byKind.get(kind.ordinal());
    }

    IndexView withBacklog(Backlog left) {
        return new IndexView(memtables, tables, left, copies);
    }

    IndexView withCopies(ResidentParts.Copies resident) {
        return new IndexView(memtables, tables, backlog, resident);
    }

    IndexView withNew(Memtable memtable) {
        return new IndexView(Stream.concat(Stream.of(memtable), memtables.stream()).toList(), tables, backlog, copies);
    }

    IndexView withTables(List<IndexTable> all) {
        return new IndexView(memtables, all, backlog, copies);
    }

    /** With the files that now hold a memtable's rows. */
    IndexView withWritten(Memtable memtable, List<IndexTable> files) {
        return new IndexView(memtables.stream().filter(each -> !each.equals(memtable)).toList(),
                Stream.concat(files.stream(), tables.stream()).toList(), backlog, copies);
    }

    /** Whether all that was read from its memtables until now is true. */
    boolean isIntact() {
        VarHandle.acquireFence();
        // They are recycled oldest first.
        return !memtables.getLast().isRecycled();
    }

    /** {@code near} is any index of the replica's log. */
    Store.@Nullable Head head(long first, long low, long near, boolean mayWait) {
        for (int i = 0; i < memtables.size(); i++) {
            NewRows rows = memtables.get(i).heads;
            for (int at = rows.newest(first); at >= 0; at = rows.before(at)) {
                if (rows.words[at + 1] == low) {
                    return new Store.Head(rows.words[at + 2], Keys.index(rows.words[at + 3], near));
                }
            }
        }
        SectionSet heads = files(Section.HEADS);
        for (int file = -1; (file = heads.next(file + 1, first, mayWait)) >= 0;) {
            long[] row = heads.find(file, first, low, mayWait);
            if (row != null) {
                return new Store.Head(row[2], Keys.index(row[3], near));
            }
        }
        return null;
    }

    /** The greatest index under {@code below} that a row of ids or versions with this short key names, or 0. */
    long candidate(Section kind, long key, int incarnation, long near, long below, boolean mayWait) {
        for (int i = 0; i < memtables.size(); i++) {
            NewRows rows = kind == Section.IDS ? memtables.get(i).ids : memtables.get(i).versions;
            for (int at = rows.newest(key); at >= 0; at = rows.before(at)) {
                long index = indexIfBelow(rows.words[at + 1], incarnation, near, below);
                if (index != 0) {
                    return index;
                }
            }
        }
        long greatest = 0;
        SectionSet files = files(kind);
        for (int file = -1; greatest == 0 && (file = files.next(file + 1, key, mayWait)) >= 0;) {
            long[] wanted = {key};
            long number = files.seek(file, wanted, mayWait);
            for (long[] row; (row = files.section(file).row(number++, wanted, 1)) != null;) {
                greatest = Math.max(greatest, indexIfBelow(row[1], incarnation, near, below));
            }
        }
        return greatest;
    }

    private static long indexIfBelow(long place, int incarnation, long near, long below) {
        long index = Keys.index(place, near);
        return Keys.incarnation(place) == incarnation && index < below ? index : 0;
    }

    @Nullable
    Location locate(int incarnation, long index, boolean mayWait) {
        long key = Keys.position(Keys.place(incarnation, index));
        for (Memtable memtable : memtables) {
            int at = memtable.positions.newest(key);
            if (at >= 0) {
                return Location.read(memtable.positions.words, at + 1, index);
            }
        }
        Stretch stretch = remembered[incarnation % REMEMBERED_STRETCHES];
        if (stretch == null || Stretches.rowOf(stretch.row, key) < 0) {
            stretch = findStretch(key, mayWait);
            remembered[incarnation % REMEMBERED_STRETCHES] = stretch;
        }
        long[] row = stretch == null
                ? null
                : position(stretch.row[1], Stretches.rowOf(stretch.row, key), new long[]{key}, mayWait);
        return row == null ? null : Location.read(row, 1, index);
    }

    private @Nullable Stretch findStretch(long position, boolean mayWait) {
        long[] wanted = {Stretches.key(position)};
        SectionSet files = files(Section.STRETCHES);
        for (int file = -1; (file = files.next(file + 1, wanted[0], mayWait)) >= 0;) {
            long number = files.seek(file, wanted, mayWait);
            for (long[] row; (row = files.section(file).row(number++, wanted, 1)) != null;) {
                if (Stretches.rowOf(row, position) >= 0) {
                    return new Stretch(row);
                }
            }
        }
        return null;
    }

    private long @Nullable [] position(long file, long number, long[] key, boolean mayWait) {
        List<IndexTable> files = tables(TableLayout.Kind.POSITIONS);
        int low = 0;
        for (int high = files.size(); low < high;) {
            int middle = (low + high) >>> 1;
            if (files.get(middle).layout.rank() > file) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        if (low == files.size()) {
            return null;
        }
        TableSection section = files.get(low).section(Section.POSITIONS);
        if (files.get(low).layout.id() != file) {
            // It has been written again, and the row has moved.
            return section.find(key, mayWait);
        }
        if (!mayWait) {
            section.needRows(number, number, false);
        }
        return section.row(number, key, 1);
    }
}
