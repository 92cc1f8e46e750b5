package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.table.Tables;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the ids of expired events and of deleted tenants out of heads. A head knows its stream only by a hash, so this first goes through the
 * names that each removal covers. An erased stream's head needs no help: it drops its id when it is merged.
 */
final class IdSweep {
    private static final int STEP_NAMES = 4096;

    /** One removal, and the high half of the key of each stream that it covers. A head that only shares one loses nothing but speed. */
    private static final class Covered {
        final Removal removal;
        final byte[] from;
        final LongStream.Builder found = LongStream.builder();
        long[] streams = {};

        Covered(Removal removal) {
            this.removal = removal;
            from = Keys.name(removal.tenantId(), removal.name().getBytes(StandardCharsets.UTF_8));
        }

        /** Returns false for a row that is none of its names. */
        boolean add(Row row) {
            boolean isName = row.key().length >= from.length
                    && Arrays.equals(from, 0, from.length, row.key(), 0, from.length);
            if (isName) {
                found.add(UnsequencedAppend.streamKey(removal.tenantId(), Keys.streamOf(row.key())).high());
            }
            return isName;
        }
    }

    private final PageReader pages;
    private final List<Table> tables;
    private final List<ObjectId> lost;
    private final List<Row> added;
    private final List<Covered> removals;
    private int removal;
    private int table;
    private @Nullable Iterator<Row> names;

    /** Of the removals after an index, in these tables of heads but for their lost leaves, and in the rows that are added to them. */
    IdSweep(PageReader pages, List<Table> tables, List<ObjectId> lost, List<Row> added, Rulings rulings, long after) {
        this.pages = pages;
        this.tables = tables;
        this.lost = lost;
        this.added = added;
        removals = rulings.all().stream().filter(standing -> standing.index() > after)
                .flatMap(standing -> standing.ruling() instanceof Removal each
                        ? Stream.of(new Covered(each))
                        : Stream.empty())
                .toList();
    }

    /** Returns whether it is ready to {@link #clean}. */
    boolean step() {
        if (removal == removals.size()) {
            return true;
        }
        Covered covered = removals.get(removal);
        if (table < tables.size()) {
            readNames(covered);
        } else {
            added.forEach(covered::add);
            covered.streams = covered.found.build().sorted().toArray();
            removal++;
            table = 0;
        }
        return false;
    }

    private void readNames(Covered covered) {
        Iterator<Row> rest = names == null ? Tables.scan(pages, tables.get(table), covered.from, lost) : names;
        names = rest;
        for (int count = 0; count < STEP_NAMES; count++) {
            if (!rest.hasNext() || !covered.add(rest.next())) {
                names = null;
                table++;
                return;
            }
        }
    }

    Row clean(Row row) {
        if (removals.isEmpty() || !Keys.isHead(row.key())) {
            return row;
        }
        StreamHead head = StreamHead.decode(row.value());
        long stream = Keys.highHalfOf(row.key());
        return removals.stream().anyMatch(
                each -> head.leastIdIndex() <= each.removal.through() && Arrays.binarySearch(each.streams, stream) >= 0)
                        ? new Row(row.key(), head.withoutId().encode())
                        : row;
    }
}
