package dev.hawser.archive.table;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.PageWriter;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.protocol.archive.Table;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Adds a volume's rows to a list of tables, as one table that also takes in the newest few. */
public final class Merge {
    /** Fewer rows than this are always kept in one table. */
    private static final int FEW_ROWS = 256;
    /** A larger merge would hold up its shard's certificates for too long: this is about 3 GB. */
    private static final long MOST_ROWS = 128L << 20;
    private static final int STEP_ROWS = 4096;

    /**
     * How one kind of table is merged. It is part of the format.
     *
     * @param width tables are merged once together they are this many times the oldest of them
     * @param combine makes one value of an older and a newer with the same key
     */
    public record Rule(int width, boolean kept, BinaryOperator<byte[]> combine) {}

    private record Cursor(Row row, int age, Iterator<Row> rest) implements Comparable<Cursor> {
        @Override
        public int compareTo(Cursor other) {
            int order = row.compareTo(other.row);
            return order != 0 ? order : Integer.compare(other.age, age);
        }
    }

    private final Rule rule;
    private final long lastIndex;
    private final List<Table> untouched;
    private final TableWriter writer;
    private final PriorityQueue<Cursor> cursors = new PriorityQueue<>();

    /** @param rows sorted, with no key twice */
    public Merge(Rule rule, List<Table> tables, List<Row> rows, long lastIndex, ShardObjects objects, PageWriter out) {
        this.rule = rule;
        this.lastIndex = lastIndex;
        int first = rows.isEmpty() ? tables.size() : firstMerged(tables, rows.size());
        untouched = tables.subList(0, first);
        writer = new TableWriter(out);
        PageReader pages = new PageReader(objects.shard(), objects, PageReader.cacheForScans(tables.size() - first));
        advance(0, rows.iterator());
        for (int at = first; at < tables.size(); at++) {
            advance(tables.size() - at, new TableScan(pages, tables.get(at)));
        }
    }

    private int firstMerged(List<Table> tables, long newRows) {
        int first = tables.size();
        long sum = newRows;
        for (int at = tables.size() - 1; at >= 0; at--) {
            sum += tables.get(at).rows();
            if (sum <= FEW_ROWS || (sum >= rule.width * tables.get(at).rows() && sum <= MOST_ROWS)) {
                first = at;
            }
        }
        return first;
    }

    private void advance(int age, Iterator<Row> rows) {
        if (rows.hasNext()) {
            cursors.add(new Cursor(rows.next(), age, rows));
        }
    }

    /** Writes some rows, and returns the new list if that completes it. */
    public @Nullable List<Table> step() {
        if (cursors.isEmpty()) {
            return untouched;
        }
        for (int count = 0; count < STEP_ROWS && !cursors.isEmpty(); count++) {
            Row row = take();
            while (!cursors.isEmpty() && cursors.element().row.compareTo(row) == 0) {
                row = new Row(row.key(), rule.combine.apply(row.value(), take().value()));
            }
            writer.add(row);
        }
        if (!cursors.isEmpty()) {
            return null;
        }
        List<Table> tables = new ArrayList<>(untouched);
        tables.add(writer.finish(lastIndex, rule.kept));
        return List.copyOf(tables);
    }

    private Row take() {
        Cursor least = cursors.remove();
        advance(least.age, least.rest);
        return least.row;
    }
}
