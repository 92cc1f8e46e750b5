package dev.hawser.archive.table;

import dev.hawser.archive.pages.PageWriter;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.Table;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds a table from its leaves up. The same rows always give the same bytes, so its sizes are part of the format. */
final class TableWriter {
    /** So many pages of filters lie together, and a reader that lacks one fetches them all. */
    static final int FILTER_PAGES_TOGETHER = 32;
    /** The most for a leaf or a page of filters, and for any page above those. */
    static final int LOW_BYTES = 4 << 10;
    private static final int HIGH_BYTES = 16 << 10;
    /** The most that a row's three lengths take. */
    private static final int LENGTHS_BYTES = 6;
    /** An early table's page ends with the row that takes it past these. */
    private static final int EARLY_LEAF_BYTES = 8 << 10;
    private static final int EARLY_BRANCH_BYTES = 32 << 10;
    /** A kept table of more rows has its leaves in objects of their own. */
    private static final int ALWAYS_KEPT_ROWS = 2048;

    private static final class Level {
        final WireWriter page = new WireWriter();
        byte[] lastKey = {};
    }

    private final TableKind kind;
    private final PageWriter branches;
    private final PageWriter leaves;
    private final List<Level> levels = new ArrayList<>();
    /** Pages of filters that are yet to be written, each under its last key. */
    private final List<Row> filterPages = new ArrayList<>();
    /** Of the present leaf's keys. A row takes more than two bytes. */
    private final long[] hashes = new long[EARLY_LEAF_BYTES / 2];
    private int hashed;
    private long rows;

    TableWriter(TableKind kind, PageWriter pages, long mostRows) {
        this.kind = kind;
        branches = pages;
        leaves = kind.kept() && !kind.early() && mostRows > ALWAYS_KEPT_ROWS ? pages.beside() : pages;
    }

    /** Goes on from a {@link #pause}. */
    void resume(long rowsWritten, List<byte[]> openPages) {
        rows = rowsWritten;
        for (int at = 0; at < openPages.size(); at++) {
            for (Row row : TablePage.decode(openPages.get(at)).rows()) {
                add(2 + at, row.key(), row.value());
            }
        }
    }

    long rows() {
        return rows;
    }

    void add(Row row) {
        add(0, row.key(), row.value());
        if (kind.filtered().test(row.key())) {
            hashes[hashed++] = Filter.hash(row.key());
        }
        rows++;
    }

    private void add(int height, byte[] key, byte[] value) {
        while (height >= levels.size()) {
            levels.add(new Level());
        }
        Level level = levels.get(height);
        if (level.page.size() > 0 && isFull(height, level.page.size(), key.length + value.length)) {
            endPage(height);
        }
        int shared = level.page.size() == 0 ? 0 : Arrays.mismatch(level.lastKey, key);
        level.page.number(shared).number(key.length - shared).raw(key, shared, key.length - shared).bytes(value);
        level.lastKey = key;
    }

    private boolean isFull(int height, int size, int nextRowBytes) {
        return kind.early()
                ? size >= (height == 0 ? EARLY_LEAF_BYTES : EARLY_BRANCH_BYTES)
                : size + nextRowBytes + LENGTHS_BYTES > (height < 2 ? LOW_BYTES : HIGH_BYTES);
    }

    private void endPage(int height) {
        Level level = levels.get(height);
        if (height == 1) {
            filterPages.add(new Row(level.lastKey, level.page.toBytes()));
            level.page.reset();
            if (kind.early() || filterPages.size() == FILTER_PAGES_TOGETHER) {
                writeFilterPages();
            }
            return;
        }
        WireWriter value = (height == 0 ? leaves : branches).add(level.page.array(), level.page.size())
                .write(new WireWriter());
        if (height == 0) {
            value.raw(Filter.of(hashes, hashed));
            hashed = 0;
        }
        level.page.reset();
        add(height + 1, level.lastKey, value.toBytes());
    }

    private void writeFilterPages() {
        for (Row page : filterPages) {
            add(2, page.key(), branches.add(page.value(), page.value().length).write(new WireWriter()).toBytes());
        }
        filterPages.clear();
    }

    /** Writes all that it holds, and returns the unfinished pages. At least one more row must follow. */
    List<PageRef> pause() {
        endPage(0);
        endPage(1);
        writeFilterPages();
        List<PageRef> open = levels.stream().skip(2).map(level -> branches.add(level.page.array(), level.page.size()))
                .toList();
        branches.flush();
        return open;
    }

    Table finish(long lastIndex) {
        for (int height = 0; height < levels.size() - 1 || !filterPages.isEmpty(); height++) {
            endPage(height);
            if (height == 1) {
                writeFilterPages();
            }
        }
        WireWriter top = levels.getLast().page;
        PageRef root = branches.add(top.array(), top.size());
        List<PageRef> objects = branches.flush();
        return new Table(root, levels.size() - 1, rows, lastIndex, kind.kept() ? objects : List.of(), leaves.flush());
    }
}
