package dev.hawser.archive.table;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The rows of several tables in one order, with those of the same key combined. */
final class Merge {
    private static final class Cursor implements Comparable<Cursor> {
        final int place;
        final Iterator<Row> rest;
        Row row;

        Cursor(int place, Iterator<Row> rows) {
            this.place = place;
            rest = rows;
            row = rows.next();
        }

        @Override
        public int compareTo(Cursor other) {
            int order = row.compareTo(other.row);
            return order != 0 ? order : Integer.compare(place, other.place);
        }
    }

    private final BinaryOperator<Row> combine;
    private final PriorityQueue<Cursor> others = new PriorityQueue<>();
    /** Kept out of the queue, since one table often gives many rows in a row. */
    private @Nullable Cursor least;

    /** @param sources each sorted, and the oldest first */
    Merge(List<Iterator<Row>> sources, BinaryOperator<Row> combine) {
        this.combine = combine;
        sources.stream().filter(Iterator::hasNext).forEach(rows -> others.add(new Cursor(others.size(), rows)));
        least = others.poll();
    }

    /** Null at the end. */
    byte @Nullable [] nextKey() {
        return least == null ? null : least.row.key();
    }

    Row next() {
        Row row = take();
        while (Arrays.equals(nextKey(), row.key())) {
            row = combine.apply(row, take());
        }
        return row;
    }

    private Row take() {
        Cursor cursor = Objects.requireNonNull(least);
        Row row = cursor.row;
        if (cursor.rest.hasNext()) {
            cursor.row = cursor.rest.next();
            if (others.isEmpty() || cursor.compareTo(others.element()) < 0) {
                return row;
            }
            others.add(cursor);
        }
        least = others.poll();
        return row;
    }
}
