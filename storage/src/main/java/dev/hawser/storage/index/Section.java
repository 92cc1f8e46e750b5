package dev.hawser.storage.index;

import dev.hawser.storage.disk.Checksums;
import java.util.List;

/**
 * The kinds of index row. A row is a fixed number of words and starts with its key, whose first word is evenly spread.
 * {@link Keys} makes the keys, and the <em>place</em> by which a row names an entry.
 */
enum Section {
    /** Earlier releases wrote the first four. The low half of their second word is the replica's incarnation. */
    OLD_SLOTS(10, 2, 20), OLD_VERSIONS(4, 3, 20), OLD_EVENTS(3, 2, 20), OLD_NAMES(8, 8, 20),
    /** An entry's key, and its {@link Location}. */
    POSITIONS(1 + Location.WORDS, 1, 64),
    /** An event id's short key, and a place. Other ids may have the same key. */
    IDS(2, 1, 20),
    /** A stream's whole key, its last version, and a place. */
    HEADS(4, 2, 20),
    /** The short key of a stream's version, and a place. */
    VERSIONS(2, 1, 20),
    /** See {@link Stretches}. */
    STRETCHES(3, 1, 20),
    /** See {@link TenantRows}. */
    TENANTS(7, 3, 40),
    /** One of {@link NameRows}, and the place of the stream's first entry. */
    NAMES(9, 8, 64);

    static final List<Section> ALL = List.of(values());

    final int words;
    final int keyWords;
    /** The rows for each bucket of a file. */
    final int bucketRows;

    Section(int words, int keyWords, int bucketRows) {
        this.words = words;
        this.keyWords = keyWords;
        this.bucketRows = bucketRows;
    }

    int compare(long[] left, int leftAt, long[] right, int rightAt) {
        for (int word = 0; word < keyWords; word++) {
            int order = Long.compare(left[leftAt + word], right[rightAt + word]);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    void copy(long[] from, int at, long[] into, int to) {
        int count = words;
        if (count == 2) {
            into[to] = from[at];
            into[to + 1] = from[at + 1];
        } else {
            System.arraycopy(from, at, into, to, count);
        }
    }

    /** What a filter takes its bits from. Neighbouring keys differ only in their lowest bits. */
    long filterHash(long first) {
        return this == VERSIONS ? Checksums.mix(first) : first;
    }

    /** Whether a file has one row in place of several. */
    boolean absorbs() {
        return this == HEADS || this == TENANTS || this == NAMES;
    }

    /** Makes {@code held} stand for the next row in order too, if it can. Both have the same first word. */
    boolean absorb(long[] held, long[] rows, int at) {
        if (this == TENANTS) {
            return TenantRows.absorb(held, 0, rows, at);
        } else if (compare(held, 0, rows, at) != 0) {
            return false;
        }
        long place = rows[at + words - 1];
        // A stream may have several sections in one entry.
        if (place == held[words - 1] ? rows[at + 2] > held[2] : Keys.isLater(place, held[words - 1])) {
            System.arraycopy(rows, at, held, 0, held.length);
        }
        return true;
    }
}
