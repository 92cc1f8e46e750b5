package dev.hawser.archive.table;

import dev.hawser.protocol.archive.Table;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/**
 * How one kind of table is written and merged. It is part of the format.
 *
 * @param width tables are merged once together they are this many times the oldest of them
 * @param kept whether replicas keep its objects
 * @param early whether it is written as before level 4, with larger pages and no merge past a limit
 * @param filtered the keys that {@link Tables#get} may be asked for
 * @param combine makes one row of an older and a newer with the same key
 */
public record TableKind(int width, boolean kept, boolean early, Predicate<byte[]> filtered,
        BinaryOperator<Row> combine) {
    /** Fewer rows than this are always kept in one table. */
    private static final int FEW_ROWS = 256;
    /** A table is another's peer if it is no more than this many times smaller. */
    private static final int PEER_RATIO = 4;

    public TableKind asEarly() {
        return new TableKind(width, kept, true, _ -> true, combine);
    }

    /** The place of the oldest table that is due to be merged with all after it and some new rows, or else the count. */
    int firstMerged(List<Table> tables, long newRows, long mostRows) {
        int first = tables.size();
        long sum = newRows;
        for (int at = tables.size() - 1; at >= 0; at--) {
            long rows = tables.get(at).rows();
            sum += rows;
            // Tables that keep shrinking would never reach the sum.
            boolean hasPeers = !early
                    && tables.stream().skip(at).filter(later -> later.rows() * PEER_RATIO > rows).count() >= width;
            if (sum <= FEW_ROWS || ((sum >= width * rows || hasPeers) && sum <= mostRows)) {
                first = at;
            }
        }
        return first;
    }
}
