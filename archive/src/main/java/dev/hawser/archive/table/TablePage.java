package dev.hawser.archive.table;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of a table. A leaf holds rows. Any other page has a row for each page below it: that page's last key, and as
 * the value its {@link PageRef}, followed by its {@link Filter} if it is a leaf. It is three arrays, since most pages are decoded for one row.
 */
final class TablePage implements PageReader.Decoded {
    static final PageReader.Kind<TablePage> KIND = new PageReader.Kind<>(TablePage.class, TablePage::decode);

    // The offsets that are kept for each row.
    private static final int KEY_END = 0;
    private static final int VALUE = 1;
    private static final int VALUE_END = 2;
    private static final int MARKS = 3;
    /** The objects' heads, and the page's place in a cache. */
    private static final int OVERHEAD_BYTES = 200;

    private final byte[] page;
    /** Each in full, one after another. */
    private final byte[] keys;
    private final int[] marks;

    private TablePage(byte[] page, byte[] keys, int[] marks) {
        this.page = page;
        this.keys = keys;
        this.marks = marks;
    }

    /** Each key leaves out the bytes that it shares with the one before. Nobody may change the array afterwards. */
    static TablePage decode(byte[] page) {
        byte[] keys = new byte[512];
        int[] marks = new int[16 * MARKS];
        int mark = 0;
        int before = 0;
        int end = 0;
        for (WireReader in = new WireReader(page); in.hasMore(); mark += MARKS) {
            int shared = in.smallNumber();
            int rest = in.smallNumber();
            WireReader.require(shared <= end - before, "a key shares more than the one before has");
            in.skip(rest);
            keys = end + shared + rest > keys.length ? Arrays.copyOf(keys, 2 * (end + shared + rest)) : keys;
            marks = mark == marks.length ? Arrays.copyOf(marks, 2 * mark) : marks;
            System.arraycopy(keys, before, keys, end, shared);
            System.arraycopy(page, in.position() - rest, keys, end + shared, rest);
            before = end;
            end += shared + rest;
            int length = in.smallNumber();
            marks[mark + KEY_END] = end;
            marks[mark + VALUE] = in.position();
            in.skip(length);
            marks[mark + VALUE_END] = in.position();
        }
        return new TablePage(page, Arrays.copyOf(keys, end), Arrays.copyOf(marks, mark));
    }

    @Override
    public int heapBytes() {
        return OVERHEAD_BYTES + page.length + keys.length + Integer.BYTES * marks.length;
    }

    int size() {
        return marks.length / MARKS;
    }

    private int keyStart(int place) {
        return place == 0 ? 0 : marks[(place - 1) * MARKS + KEY_END];
    }

    /** Each is copied out when it is asked for. */
    List<Row> rows() {
        return new AbstractList<>() {
            @Override
            public Row get(int place) {
                int mark = place * MARKS;
                return new Row(Arrays.copyOfRange(keys, keyStart(place), marks[mark + KEY_END]),
                        Arrays.copyOfRange(page, marks[mark + VALUE], marks[mark + VALUE_END]));
            }

            @Override
            public int size() {
                return TablePage.this.size();
            }
        };
    }

    /** The page that a row names, or null if that is a leaf whose filter lacks the key with this hash. */
    @Nullable
    PageRef below(int place, long hash) {
        int end = marks[place * MARKS + VALUE_END];
        WireReader in = new WireReader(ByteBuffer.wrap(page, 0, end).position(marks[place * MARKS + VALUE]));
        PageRef below = PageRef.read(in);
        return !in.hasMore() || Filter.mayHold(page, in.position(), end, hash) ? below : null;
    }

    /** From one key on, through the first row that is at or after another. */
    List<Row> between(byte[] from, byte[] to) {
        return rows().subList(ceiling(from), Math.min(size(), ceiling(to) + 1));
    }

    /** The place of the first row at or after a key, which is the count if there is none. */
    int ceiling(byte[] key) {
        int low = 0;
        for (int high = size(); low < high;) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(keys, keyStart(middle), marks[middle * MARKS + KEY_END], key, 0,
                    key.length) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
