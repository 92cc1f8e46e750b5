package dev.hawser.storage.index;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Sought;
import dev.hawser.protocol.log.Usage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a tenant has in a <em>span</em> of 1,024 of a replica's entries. Each memtable or file has at most one row for a tenant and
 * a span, and one for all tenants together. A row is two words of key, and the words named here.
 */
public final class TenantRows {
    public static final int SPAN_ENTRIES = 1 << 10;
    static final int WORDS = Section.TENANTS.words;
    static final int LAST_INDEX = 2;
    static final int FIRST_INDEX = 3;
    static final int LEAST_TIME = 4;
    static final int GREATEST_TIME = 5;
    static final int USAGE = 6;
    private static final int BYTES_BITS = 40;

    /** A tenant's part of some entries, but for those in the spans with these numbers, which only the log can give. */
    public record Sum(Usage usage, Set<Long> spansLeft) {}

    /** Bounds a step of a search by time. */
    private static final int MOST_ROWS_PASSED = 256;

    private final long[] key;

    /** A null tenant stands for all. */
    TenantRows(Keys keys, int incarnation, @Nullable Id128 tenant, long from) {
        key = tenant == null
                ? new long[]{ofAll(keys, incarnation), incarnation, from}
                : new long[]{keys.first(incarnation, tenant.high(), tenant.low()),
                        Keys.second(tenant.low(), incarnation), from};
    }

    static long ofAll(Keys keys, int incarnation) {
        return ~keys.first(incarnation, 0, 0);
    }

    static long usage(int events, long bytes) {
        return (long) events << BYTES_BITS | bytes;
    }

    /** Adds a row to another that has the same first word, if they are of one tenant and span. */
    static boolean absorb(long[] into, int to, long[] rows, int at) {
        if (into[to + 1] != rows[at + 1] || span(into[to + LAST_INDEX]) != span(rows[at + LAST_INDEX])) {
            return false;
        }
        into[to + LAST_INDEX] = Math.max(into[to + LAST_INDEX], rows[at + LAST_INDEX]);
        into[to + FIRST_INDEX] = Math.min(into[to + FIRST_INDEX], rows[at + FIRST_INDEX]);
        into[to + LEAST_TIME] = Math.min(into[to + LEAST_TIME], rows[at + LEAST_TIME]);
        into[to + GREATEST_TIME] = Math.max(into[to + GREATEST_TIME], rows[at + GREATEST_TIME]);
        into[to + USAGE] += rows[at + USAGE];
        return true;
    }

    private static long span(long index) {
        return index / SPAN_ENTRIES;
    }

    /** See {@link dev.hawser.storage.StoreReads#skipTo}. */
    long skipTo(IndexView view, Sought sought) {
        long from = key[LAST_INDEX];
        Backlog.Range unread = view.backlog.ranges().get((int) key[1]);
        long least = unread != null && unread.last() >= from ? unread.first() : Long.MAX_VALUE;
        // Oldest first, since a row that holds the index itself ends the search.
        for (Supplier<Stream<long[]>> source : sources(view).reversed()) {
            if (least <= from) {
                break;
            }
            Iterator<long[]> rows = source.get().iterator();
            for (int passed = 0; rows.hasNext(); passed++) {
                long[] row = rows.next();
                if (passed == MOST_ROWS_PASSED || row[FIRST_INDEX] >= least
                        || sought.mayLieIn(row[LEAST_TIME], row[GREATEST_TIME])) {
                    least = Math.min(least, row[FIRST_INDEX]);
                    break;
                }
            }
        }
        return Math.max(least, from);
    }

    Sum sum(IndexView view, long through) {
        long from = key[LAST_INDEX];
        Set<Long> left = new TreeSet<>();
        Backlog.Range unread = view.backlog.ranges().get((int) key[1]);
        if (unread != null) {
            LongStream.rangeClosed(span(Math.max(from, unread.first())), span(Math.min(through, unread.last())))
                    .forEach(left::add);
        }
        Usage usage = Usage.NONE;
        List<long[]> atEdges = new ArrayList<>();
        for (Supplier<Stream<long[]>> source : sources(view)) {
            for (Iterator<long[]> rows = source.get().takeWhile(row -> row[FIRST_INDEX] <= through).iterator(); rows
                    .hasNext();) {
                long[] row = rows.next();
                long span = span(row[LAST_INDEX]);
                if (row[FIRST_INDEX] < from || row[LAST_INDEX] > through) {
                    left.add(span);
                } else if (span == span(from) || span == span(through)) {
                    atEdges.add(row);
                } else if (!left.contains(span)) {
                    usage = usage.plus(usageOf(row));
                }
            }
        }
        return new Sum(atEdges.stream().filter(row -> !left.contains(span(row[LAST_INDEX]))).map(TenantRows::usageOf)
                .reduce(usage, Usage::plus), left);
    }

    private static Usage usageOf(long[] row) {
        return new Usage(row[USAGE] >>> BYTES_BITS, row[USAGE] & ((1L << BYTES_BITS) - 1));
    }

    /** Newest first. Each gives, in order, its rows that end at or after the key's index. */
    private List<Supplier<Stream<long[]>>> sources(IndexView view) {
        List<Supplier<Stream<long[]>>> sources = new ArrayList<>();
        view.memtables.forEach(memtable -> sources.add(() -> memtable.tenants.from(key).stream()));
        SectionSet files = view.files(Section.TENANTS);
        for (int file = -1; (file = files.next(file + 1, key[0], true)) >= 0;) {
            TableSection section = files.section(file);
            sources.add(() -> section.from(key));
        }
        return sources;
    }
}
