package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.table.Tables;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Sought;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** A base's index. An entry's rows are all in the one table whose range has it. */
record IndexTables(List<Table> tables, PageReader pages) {
    /** A search that has passed over so many long spans in vain ends there, and is asked again. */
    private static final int MOST_LONG_SPANS = 4;

    Table of(long index) {
        return tables.get(placeOf(index));
    }

    List<Table> between(long first, long last) {
        return tables.subList(placeOf(first), placeOf(last) + 1);
    }

    private int placeOf(long index) {
        int at = 0;
        while (tables.get(at).lastIndex() < index) {
            at++;
        }
        return at;
    }

    /** The page that the first row from a key on names, in an entry's table. */
    PageRef pageAt(byte[] key, long index) {
        return Objects.requireNonNull(Tables.ceiling(pages, of(index), key)).page();
    }

    /** Of its bodies, by number. */
    Stream<PageRow> pagesOfVolume(long end) {
        byte[] last = Keys.page(new PageRow.Id(end, Integer.MAX_VALUE));
        return rows(end, end, Keys.page(new PageRow.Id(end, 0)), last)
                .filter(row -> Arrays.compareUnsigned(row.key(), last) < 0).map(row -> PageRow.decode(row.value()));
    }

    /** The pages of the chain, or the stretches in log order, that end from one entry through another. */
    Stream<Row> pagesBetween(long first, long last) {
        return Stream.<LongFunction<byte[]>>of(Keys::stretch, Keys::chain)
                .flatMap(key -> rows(first, last, key.apply(first), key.apply(last))
                        .filter(row -> row.key()[0] == key.apply(first)[0] && Keys.lastIndexOf(row.key()) <= last));
    }

    /** As {@link ArchivedLog#skipTo}, for a tenant whose last entry is {@code last}. */
    long skipTo(Id128 tenant, Sought sought, long from, long last) {
        int searched = 0;
        for (TenantRow wide : spans(tenant, Keys.LONG_SPAN_BITS, from, last).filter(row -> row.mayHave(sought, from))
                .limit(MOST_LONG_SPANS + 1).toList()) {
            long start = Math.max(from, wide.firstIndex());
            Optional<TenantRow> found = ++searched > MOST_LONG_SPANS
                    ? Optional.of(wide)
                    : spans(tenant, Keys.SHORT_SPAN_BITS, start, wide.lastIndex())
                            .filter(row -> row.mayHave(sought, from)).findFirst();
            if (found.isPresent()) {
                return Math.max(from, found.get().firstIndex());
            }
        }
        return Long.MAX_VALUE;
    }

    private Stream<TenantRow> spans(Id128 tenant, int bits, long first, long last) {
        byte[] from = Keys.span(tenant, bits, first);
        byte[] to = Keys.span(tenant, bits, last);
        return rows(first, last, from, to).filter(row -> Arrays.compareUnsigned(row.key(), to) <= 0)
                .map(row -> TenantRow.decode(row.value()));
    }

    /** A {@link Tables.Range} of each table from one entry's to another's. */
    Stream<Row> rows(long first, long last, byte[] from, byte[] to) {
        return Tables
                .rows(pages, between(first, last).stream().map(table -> new Tables.Range(table, from, to)).toList())
                .stream().flatMap(List::stream);
    }
}
