package dev.hawser.archive.table;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.PageWriter;
import dev.hawser.protocol.archive.LongMerge;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.Table;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Adds a volume's rows to a list of tables, as one table that also takes in the newest few. A larger merge would hold up its shard's
 * certificates, so that is a {@link LongMerge}, of which this then writes one more part.
 */
public final class TableUpdate {
    private static final int STEP_ROWS = 4096;

    /**
     * How much is merged for one base. It is part of the format.
     *
     * @param divides whether a merge of more rows is made in parts, and not left undone
     */
    public record Pace(long mostRows, boolean divides) {}

    private final TableKind kind;
    private final Pace pace;
    private final PageReader pages;
    private final PageWriter out;
    private final UnaryOperator<Row> change;
    private final List<Table> tables;
    private final List<LongMerge> longMerges;
    private int unmerged;
    private List<ObjectId> without = List.of();
    private @Nullable Supplier<Writing> first;
    private @Nullable Writing writing;
    private long oldestInput;
    private boolean longMergeIsDue;

    /**
     * @param unmergedThrough the tables that end by this index are not read
     * @param rows sorted
     */
    public TableUpdate(TableKind kind, Pace pace, List<Table> tables, List<LongMerge> longMerges, long unmergedThrough,
            List<Row> rows,
            long lastIndex, PageWriter out) {
        this(kind, pace, tables, longMerges, out, UnaryOperator.identity());
        unmerged = (int) tables.stream().filter(table -> table.lastIndex() <= unmergedThrough).count();
        this.longMerges.removeIf(merge -> merge.first() < unmerged);
        if (!rows.isEmpty()) {
            first = () -> new Writing(from(firstMerged(rows.size(), pace.mostRows)), rows, lastIndex, Long.MAX_VALUE);
        }
    }

    /** One that merges all the tables, however large, and passes each row through {@code change}. It reads no leaf in {@code without}. */
    public static TableUpdate ofAll(TableKind kind, List<Table> tables, List<ObjectId> without, List<Row> rows,
            long lastIndex, PageWriter out,
            UnaryOperator<Row> change) {
        TableUpdate update = new TableUpdate(kind, new Pace(Long.MAX_VALUE, false), tables, List.of(), out, change);
        update.without = without;
        if (!rows.isEmpty() || !tables.isEmpty()) {
            update.first = () -> update.new Writing(update.from(0), rows, lastIndex, Long.MAX_VALUE);
        }
        return update;
    }

    private TableUpdate(TableKind kind, Pace pace, List<Table> tables, List<LongMerge> longMerges, PageWriter out,
            UnaryOperator<Row> change) {
        this.change = change;
        this.kind = kind;
        this.pace = pace;
        this.out = out;
        this.tables = new ArrayList<>(tables);
        this.longMerges = new ArrayList<>(longMerges);
        pages = out.reader();
        longMergeIsDue = pace.divides;
    }

    /** Tables that a long merge is reading, and those before them, are left alone. */
    private int firstMerged(long newRows, long mostRows) {
        int free = longMerges.isEmpty() ? unmerged : longMerges.getLast().first() + longMerges.getLast().count();
        return free + kind.firstMerged(tables.subList(free, tables.size()), newRows, mostRows);
    }

    private LongMerge from(int first) {
        return new LongMerge(first, tables.size() - first, new byte[0], 0, List.of());
    }

    /** Writes some rows, and returns whether that completes it. */
    public boolean step() {
        if (first != null) {
            writing = first.get();
            first = null;
        }
        if (writing != null && writing.step()) {
            writing = null;
        }
        if (writing == null && longMergeIsDue) {
            longMergeIsDue = false;
            resumeLongMerge();
        }
        return writing == null;
    }

    /** The newest is the smallest, and goes first, or tables would pile up behind a very large one. */
    private void resumeLongMerge() {
        LongMerge due = from(firstMerged(0, Long.MAX_VALUE));
        if (due.count() > 1) {
            longMerges.add(due);
        }
        if (!longMerges.isEmpty()) {
            LongMerge merge = longMerges.removeLast();
            writing = new Writing(merge, List.of(), tables.get(merge.first() + merge.count() - 1).lastIndex(),
                    merge.rows() + pace.mostRows);
        }
    }

    /** The last index of the oldest table in the merge that was last begun, or 0 if that reads none. */
    public long oldestInput() {
        return oldestInput;
    }

    public List<Table> tables() {
        return List.copyOf(tables);
    }

    public List<LongMerge> longMerges() {
        return List.copyOf(longMerges);
    }

    private final class Writing {
        private final LongMerge begun;
        private final long lastIndex;
        private final long pauseAtRows;
        private final Merge merge;
        private final TableWriter writer;

        Writing(LongMerge begun, List<Row> rows, long lastIndex, long pauseAtRows) {
            this.begun = begun;
            this.lastIndex = lastIndex;
            this.pauseAtRows = pauseAtRows;
            oldestInput = inputs().isEmpty() ? 0 : inputs().getFirst().lastIndex();
            List<Iterator<Row>> sources = new ArrayList<>();
            inputs().forEach(table -> sources.add(Tables.scan(pages, table, begun.nextKey(), without)));
            sources.add(rows.iterator());
            merge = new Merge(sources, kind.combine());
            writer = new TableWriter(kind, out, rows.size() + inputs().stream().mapToLong(Table::rows).sum());
            writer.resume(begun.rows(), pages.bytes(begun.openPages()));
        }

        private List<Table> inputs() {
            return tables.subList(begun.first(), begun.first() + begun.count());
        }

        /** Returns whether it has done its part. */
        boolean step() {
            long until = Math.min(pauseAtRows, writer.rows() + STEP_ROWS);
            while (writer.rows() < until && merge.nextKey() != null) {
                writer.add(change.apply(merge.next()));
            }
            byte[] nextKey = merge.nextKey();
            if (nextKey == null) {
                inputs().clear();
                tables.add(begun.first(), writer.finish(lastIndex));
            } else if (writer.rows() == pauseAtRows) {
                longMerges.add(new LongMerge(begun.first(), begun.count(), nextKey, pauseAtRows, writer.pause()));
            }
            return nextKey == null || writer.rows() == pauseAtRows;
        }
    }
}
