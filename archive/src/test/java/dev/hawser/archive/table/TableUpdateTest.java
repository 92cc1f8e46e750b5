package dev.hawser.archive.table;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.pages.ObjectBuffers;
import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.PageWriter;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.pages.Shelf;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.protocol.archive.LongMerge;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.Table;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableUpdateTest {
    private static final TableKind KIND = new TableKind(8, false, false, _ -> true, (older, _) -> older);
    private static final int MOST_ROWS = 5000;

    private final ShardObjects objects = new ShardObjects(new MemoryStore(), Hash.ZERO, 0);
    private final PageReader pages = new PageReader(0, objects, new PageCache(64 << 20));
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Row> all = new ArrayList<>();
    private List<Table> tables = List.of();
    private List<LongMerge> merges = List.of();

    /** Returns the bytes that it has written. */
    private long add(int count) {
        List<Row> rows = Stream.generate(() -> new Row(new WireWriter().i64(random.nextLong()).toBytes(), new byte[40]))
                .limit(count).sorted().toList();
        all.addAll(rows);
        PageWriter out = new PageWriter(objects, new ObjectId(all.size(), 1), true, new ObjectBuffers());
        TableUpdate update = new TableUpdate(KIND, new TableUpdate.Pace(MOST_ROWS, true), tables, merges, 0, rows,
                all.size(), out);
        for (boolean done = false; !done;) {
            done = update.step();
        }
        tables = update.tables();
        merges = update.longMerges();
        return out.written().stream().mapToLong(PageRef::length).sum();
    }

    @Test
    void longMergesBoundBothTheTablesAndEachBasesWorkAndHideNoRow() {
        int mostAtOnce = 0;
        for (int base = 0; base < 1100; base++) {
            assertTrue(add(700) < 2 * MOST_ROWS * 70);
            // Merges of three tiers, of two and of one may be under way.
            assertTrue(tables.size() <= 6 * KIND.width(), () -> "rows: " + tables.stream().map(Table::rows).toList());
            assertEquals(all.size(), tables.stream().mapToLong(Table::rows).sum());
            int place = random.nextInt(all.size());
            Table own = tables.stream().filter(table -> table.lastIndex() > place).findFirst().orElseThrow();
            assertEquals(1, Tables.get(pages, List.of(own), all.get(place).key()).size());
            mostAtOnce = Math.max(mostAtOnce, merges.size());
            if (tables.getFirst().rows() >= 512 * 700) {
                break;
            }
        }
        Table oldest = tables.getFirst();
        assertTrue(mostAtOnce >= 2 && oldest.rows() >= 512 * 700, mostAtOnce + " at once, " + oldest.rows() + " rows");
        TableScan scan = new TableScan(pages, oldest, new byte[0]);
        all.stream().limit(oldest.lastIndex()).sorted()
                .forEach(row -> assertTrue(scan.hasNext() && scan.next().compareTo(row) == 0));
    }

    @Test
    void tablesThatKeepShrinkingAreMerged() {
        for (double rows = 5000; rows > 40; rows *= 0.87) {
            add((int) rows);
        }
        assertTrue(tables.size() <= 2 * KIND.width(), () -> "rows: " + tables.stream().map(Table::rows).toList());
    }

    @Test
    void withItsFiltersFetchedADeepTableNeedsTheStoreForFewAbsentKeys() {
        add(200_000);
        Table table = tables.getFirst();
        assertTrue(table.height() > 1, "height " + table.height());
        Map<PageRef, byte[]> shelved = new HashMap<>();
        Shelf shelf = new Shelf(shelved::get, shelved::put);
        Tables.fetchFilters(new PageReader(0, objects, new PageCache(64 << 20), shelf),
                new Tables.Range(table, new byte[0], new WireWriter().i64(-1).toBytes()));

        AtomicInteger fetches = new AtomicInteger();
        PageReader cold = new PageReader(0, (object, offset, length) -> {
            fetches.incrementAndGet();
            return objects.read(object, offset, length);
        }, new PageCache(64 << 20), shelf);
        random.longs(500).forEach(key -> assertEquals(List.of(),
                Tables.get(cold, List.of(table), new WireWriter().i64(key).toBytes())));
        assertTrue(fetches.get() < 10, fetches + " fetches");
    }
}
