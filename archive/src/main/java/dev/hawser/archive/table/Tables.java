package dev.hawser.archive.table;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.archive.Table;
import dev.hawser.wire.WireReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Looks rows up. A null is proved by the pages on the way down; a page that cannot be read is an exception. */
public final class Tables {
    private Tables() {}

    /** The value of a key. For one that is absent, a filter nearly always spares the leaf. */
    public static byte @Nullable [] get(PageReader pages, Table table, byte[] key) {
        Row row = descend(pages, table, key, true);
        return row != null && Arrays.equals(row.key(), key) ? row.value() : null;
    }

    /** The first row at or after a key. */
    public static @Nullable Row ceiling(PageReader pages, Table table, byte[] key) {
        return descend(pages, table, key, false);
    }

    private static @Nullable Row descend(PageReader pages, Table table, byte[] key, boolean exact) {
        PageRef at = table.root();
        for (int height = table.height();; height--) {
            // Each new id that is not in order needs the way to a filter, and nearly none a leaf.
            TablePage page = pages.decoded(at, TablePage.class, TablePage::decode,
                    exact && (height > 0 || table.height() == 0));
            int place = page.ceiling(key);
            Row row = place == page.rows().size() ? null : page.rows().get(place);
            if (row == null || height == 0) {
                return row;
            }
            WireReader value = new WireReader(row.value());
            at = PageRef.read(value);
            if (exact && height == 1 && !Filter.mayHold(row.value(), value.position(), Filter.hash(key))) {
                return null;
            }
        }
    }
}
