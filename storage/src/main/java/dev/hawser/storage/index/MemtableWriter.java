package dev.hawser.storage.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Writes a frozen memtable in short steps: a file of positions, and then a file of keys. */
final class MemtableWriter {
    /** The files that are complete. */
    final List<IndexTable> written = new ArrayList<>();
    private final Memtable memtable;
    private final TableBuilder.Source builders;
    private final SortedRows.Room room;
    private final Stretches stretches;
    private TableBuilder builder;
    private long steps;

    MemtableWriter(Memtable memtable, TableBuilder.Source builders, SortedRows.Room room) throws IOException {
        this.memtable = memtable;
        this.builders = builders;
        this.room = room;
        stretches = new Stretches(builders.nextId, memtable.positions.count());
        builder = memtable.positions.count() == 0
                ? startKeys()
                : builders.start(TableLayout.Kind.POSITIONS, builders.nextId, _ -> memtable.positions.count(),
                        _ -> positions());
    }

    private TableBuilder.Rows positions() {
        SortedRows rows = new SortedRows(Section.POSITIONS, memtable.rows(Section.POSITIONS), room);
        return sink -> {
            boolean copied = rows.copyNext(sink);
            if (copied) {
                stretches.add(rows.lastFirstWord());
            }
            return copied;
        };
    }

    private TableBuilder startKeys() throws IOException {
        Map<Section, List<SortedRows.Input>> rows = new EnumMap<>(Section.class);
        Function<Section, List<SortedRows.Input>> inputs = section -> rows.computeIfAbsent(section, memtable::rows);
        return builders.start(TableLayout.Kind.KEYS, 0,
                section -> section == Section.STRETCHES
                        ? stretches.count()
                        : inputs.apply(section).stream().mapToLong(SortedRows.Input::count).sum(),
                section -> section == Section.STRETCHES
                        ? stretches
                        : new SortedRows(section, inputs.apply(section), room));
    }

    long steps() {
        return steps;
    }

    Stream<TableLayout> layouts() {
        return Stream.concat(Stream.of(builder.layout), written.stream().map(table -> table.layout));
    }

    /** Returns whether all is written. After a failure it has left no file, and is of no more use. */
    boolean step(int words) throws IOException {
        steps++;
        try {
            IndexTable table = builder.step(words);
            if (table != null) {
                written.add(table);
                if (table.layout.kind() == TableLayout.Kind.KEYS) {
                    return true;
                }
                builder = startKeys();
            }
            return false;
        } catch (IOException | IndexDamagedException | InternalError e) {
            abandon();
            throw e;
        }
    }

    void abandon() throws IOException {
        builder.abandon();
        for (IndexTable table : written) {
            table.delete();
        }
    }
}
