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
    private static final int LEAF_BYTES = 8 << 10;
    private static final int BRANCH_BYTES = 32 << 10;

    private static final class Level {
        final WireWriter page = new WireWriter();
        byte[] lastKey = {};
        int rows;
    }

    private final PageWriter pages;
    private final List<Level> levels = new ArrayList<>();
    /** Of the present leaf's keys. A row takes more than two bytes. */
    private final long[] hashes = new long[LEAF_BYTES / 2];
    private long rows;

    TableWriter(PageWriter pages) {
        this.pages = pages;
        levels.add(new Level());
    }

    void add(Row row) {
        add(0, row.key(), row.value());
        hashes[levels.getFirst().rows - 1] = Filter.hash(row.key());
        rows++;
    }

    private void add(int height, byte[] key, byte[] value) {
        if (height == levels.size()) {
            levels.add(new Level());
        }
        Level level = levels.get(height);
        if (level.page.size() >= (height == 0 ? LEAF_BYTES : BRANCH_BYTES)) {
            endPage(height);
        }
        int shared = level.rows == 0 ? 0 : Arrays.mismatch(level.lastKey, key);
        level.page.number(shared).number(key.length - shared).raw(key, shared, key.length - shared).bytes(value);
        level.lastKey = key;
        level.rows++;
    }

    private void endPage(int height) {
        Level level = levels.get(height);
        WireWriter value = pages.add(level.page).write(new WireWriter());
        if (height == 0) {
            value.raw(Filter.of(hashes, level.rows));
        }
        level.page.reset();
        level.rows = 0;
        add(height + 1, level.lastKey, value.toBytes());
    }

    /** @param kept whether replicas will keep its objects */
    Table finish(long lastIndex, boolean kept) {
        for (int height = 0; height < levels.size() - 1; height++) {
            endPage(height);
        }
        PageRef root = pages.add(levels.getLast().page);
        List<PageRef> objects = pages.flush();
        return new Table(root, levels.size() - 1, rows, lastIndex, kept ? objects : List.of());
    }
}
