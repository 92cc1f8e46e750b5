package dev.hawser.archive.table;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * A page of a table. A leaf holds rows. Any other page has a row for each page below it: that page's last key, and as
 * the value its {@link PageRef}, followed by its {@link Filter} if it is a leaf.
 */
record TablePage(List<Row> rows) implements PageReader.Decoded {
    static final PageReader.Kind<TablePage> KIND = new PageReader.Kind<>(TablePage.class, TablePage::decode);

    /** A row, the heads of its two arrays, and its place in the list. */
    private static final int ROW_BYTES = 72;
    private static final byte[] NOTHING = {};

    /** Each key leaves out the bytes that it shares with the one before. */
    static TablePage decode(byte[] page) {
        List<Row> rows = new ArrayList<>();
        byte[] before = NOTHING;
        for (WireReader in = new WireReader(page); in.hasMore();) {
            int shared = in.smallNumber();
            byte[] rest = in.bytes();
            byte[] key = Arrays.copyOf(before, shared + rest.length);
            System.arraycopy(rest, 0, key, shared, rest.length);
            rows.add(new Row(key, in.bytes()));
            before = key;
        }
        return new TablePage(rows);
    }

    @Override
    public int heapBytes() {
        return rows.stream().mapToInt(row -> ROW_BYTES + row.key().length + row.value().length).sum();
    }

    /** From one key on, through the first row that is at or after another. */
    List<Row> between(byte[] from, byte[] to) {
        return rows.subList(ceiling(from), Math.min(rows.size(), ceiling(to) + 1));
    }

    /** The place of the first row at or after a key, which is the count if there is none. */
    int ceiling(byte[] key) {
        int at = Collections.binarySearch(rows, new Row(key, NOTHING));
        return at < 0 ? -at - 1 : at;
    }
}
