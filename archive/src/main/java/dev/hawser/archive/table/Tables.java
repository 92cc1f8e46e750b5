package dev.hawser.archive.table;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks rows up. Absence is proved by the pages on the way down; a page that cannot be read is an exception. Lookups that are made
 * together go down together, so any number of them wait for the store once for each level.
 */
public final class Tables {
    /** One key of one table. */
    public record Probe(Table table, byte[] key) {}

    /** The rows from one key on, through the first that is at or after another. */
    public record Range(Table table, byte[] from, byte[] to) {}

    private record Visit(int range, PageRef page, int height) {}

    private Tables() {}

    /** The first row at or after a key. */
    public static @Nullable Row ceiling(PageReader pages, Table table, byte[] key) {
        List<Row> rows = restOfLeaf(pages, table, key);
        return rows.isEmpty() ? null : rows.getFirst();
    }

    /** That row, and those after it on the same page. */
    public static List<Row> restOfLeaf(PageReader pages, Table table, byte[] key) {
        PageRef at = table.root();
        for (int height = table.height();; height--) {
            TablePage page = pages.decoded(at, TablePage.KIND);
            int place = page.ceiling(key);
            if (place == page.size() || height == 0) {
                return page.rows().subList(place, page.size());
            }
            at = page.rows().get(place).page();
        }
    }

    /** All rows from a key on, without the cache. */
    public static Iterator<Row> scan(PageReader pages, Table table, byte[] from) {
        return new TableScan(pages, table, from);
    }

    /** The same without the leaves that lie in some objects. */
    public static Iterator<Row> scan(PageReader pages, Table table, byte[] from, List<ObjectId> without) {
        return new TableScan(pages, table, from, 0, without);
    }

    /** Tells whether a key belongs in one of those leaves, without reading them. */
    public static Predicate<byte[]> keysIn(PageReader pages, Table table, List<ObjectId> objects) {
        // Under the last key of each run of leaves that are all in them, or all not.
        NavigableMap<byte[], Boolean> runs = new TreeMap<>(Arrays::compareUnsigned);
        if (table.height() > 0) {
            new TableScan(pages, table, new byte[0], 1, List.of()).forEachRemaining(leaf -> {
                boolean isIn = objects.contains(leaf.page().object());
                if (!runs.isEmpty() && runs.lastEntry().getValue() == isIn) {
                    runs.pollLastEntry();
                }
                runs.put(leaf.key(), isIn);
            });
        }
        return key -> Optional.ofNullable(runs.ceilingEntry(key)).map(Map.Entry::getValue).orElse(false);
    }

    /** The rows of each range, in order. */
    public static List<List<Row>> rows(PageReader pages, List<Range> ranges) {
        List<List<Row>> found = new ArrayList<>();
        List<Visit> visits = new ArrayList<>();
        for (Range range : ranges) {
            visits.add(new Visit(found.size(), range.table.root(), range.table.height()));
            found.add(new ArrayList<>());
        }
        while (!visits.isEmpty()) {
            Iterator<TablePage> read = pages.decoded(visits.stream().map(Visit::page).toList(), TablePage.KIND)
                    .iterator();
            List<Visit> below = new ArrayList<>();
            for (Visit visit : visits) {
                Range range = ranges.get(visit.range);
                List<Row> rows = read.next().between(range.from, range.to);
                if (visit.height == 0) {
                    found.get(visit.range).addAll(rows);
                } else {
                    rows.forEach(row -> below.add(new Visit(visit.range, row.page(), visit.height - 1)));
                }
            }
            visits = below;
        }
        return found;
    }

    /** Gets to hand the pages above a range's leaves. They have the filters, which show nearly every absent key to be so. */
    public static void fetchFilters(PageReader pages, Range range) {
        fetchFilters(pages, range, List.of(range.table.root()), range.table.height());
    }

    private static void fetchFilters(PageReader pages, Range range, List<PageRef> siblings, int height) {
        List<PageRef> missing = siblings.stream().filter(page -> pages.atHand(page, TablePage.KIND, true) == null)
                .toList();
        Iterator<byte[]> read = pages.bytes(missing).iterator();
        for (PageRef page : missing) {
            byte[] bytes = read.next();
            pages.shelf().put().accept(page, bytes);
            var _ = pages.remember(page, bytes, TablePage.KIND);
        }
        if (height > 1) {
            siblings.forEach(page -> fetchFilters(pages, range, pages.decoded(page, TablePage.KIND)
                    .between(range.from, range.to).stream().map(Row::page).toList(), height - 1));
        }
    }

    /** The values of a key in those of the tables that have it, in their order. */
    public static List<byte[]> get(PageReader pages, List<Table> tables, byte[] key) {
        List<Probe> probes = new ArrayList<>(tables.size());
        tables.forEach(table -> probes.add(new Probe(table, key)));
        return get(pages, probes);
    }

    /** The values that there are, in the order of the probes. For a key that is absent, a filter nearly always spares the leaf. */
    public static List<byte[]> get(PageReader pages, List<Probe> probes) {
        List<byte[]> values = new ArrayList<>();
        forEachFound(pages, probes, (value, _) -> values.add(value));
        return values;
    }

    /** The same, each with the number of its probe. */
    public static void forEachFound(PageReader pages, List<Probe> probes, ObjIntConsumer<byte[]> found) {
        List<Descent> descents = new ArrayList<>(probes.size());
        for (Probe probe : probes) {
            boolean sameKey = !descents.isEmpty() && Arrays.equals(descents.getLast().key, probe.key);
            descents.add(new Descent(probe, sameKey ? descents.getLast().hash : Filter.hash(probe.key)));
        }
        List<Descent> waiting = new ArrayList<>(descents);
        waiting.removeIf(descent -> descent.endsWithoutTheStore(pages));
        while (!waiting.isEmpty()) {
            fetchNext(pages, waiting);
            waiting.removeIf(descent -> descent.endsWithoutTheStore(pages));
        }
        for (int probe = 0; probe < descents.size(); probe++) {
            byte[] value = descents.get(probe).value;
            if (value != null) {
                found.accept(value, probe);
            }
        }
    }

    private static void fetchNext(PageReader pages, List<Descent> waiting) {
        List<PageRef> wanted = waiting.stream().flatMap(Descent::wanted).distinct().toList();
        Iterator<byte[]> read = pages.bytes(wanted).iterator();
        Map<PageRef, byte[]> fetched = new HashMap<>();
        wanted.forEach(page -> fetched.put(page, read.next()));
        waiting.stream().filter(Descent::shelves).flatMap(Descent::wanted).distinct()
                .forEach(page -> pages.shelf().put().accept(page, Objects.requireNonNull(fetched.get(page))));
        waiting.forEach(descent -> descent
                .enter(pages.remember(descent.at, Objects.requireNonNull(fetched.get(descent.at)), TablePage.KIND)));
    }

    private static final class Descent {
        private final Table table;
        private final byte[] key;
        private final long hash;
        private PageRef at;
        /** Of the page that it is at, or -1 once it has ended. */
        private int height;
        /** The page that it has come from, and the row there. */
        private @Nullable TablePage above;
        private int place;
        private byte @Nullable [] value;

        Descent(Probe probe, long hash) {
            table = probe.table;
            key = probe.key;
            this.hash = hash;
            at = table.root();
            height = table.height();
        }

        /** Each new id that is not in order needs the way to a filter, and nearly none a leaf. A head is sought again and again. */
        boolean shelves() {
            return height > 0 || table.height() == 0 || !table.leaves().isEmpty();
        }

        /** Random ids will soon want the pages of filters that lie beside this one. */
        Stream<PageRef> wanted() {
            if (above == null || height != 1 || !table.kept().isEmpty() || at.length() > TableWriter.LOW_BYTES) {
                return Stream.of(at);
            }
            return above.rows().stream().skip(place - place % TableWriter.FILTER_PAGES_TOGETHER)
                    .limit(TableWriter.FILTER_PAGES_TOGETHER).map(Row::page);
        }

        boolean endsWithoutTheStore(PageReader pages) {
            while (height >= 0) {
                TablePage page = pages.atHand(at, TablePage.KIND, height <= 1 && above != null);
                if (page == null) {
                    return false;
                }
                enter(page);
            }
            return true;
        }

        void enter(TablePage page) {
            above = page;
            place = page.ceiling(key);
            if (height == 0 && place < page.size()) {
                Row row = page.rows().get(place);
                value = Arrays.equals(row.key(), key) ? row.value() : null;
            }
            PageRef below = height == 0 || place == page.size() ? null : page.below(place, hash);
            at = below == null ? at : below;
            height = below == null ? -1 : height - 1;
        }
    }
}
