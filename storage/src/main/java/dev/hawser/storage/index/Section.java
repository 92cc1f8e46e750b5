package dev.hawser.storage.index;

import dev.hawser.storage.disk.Checksums;
import java.util.List;

/**
 * The kinds of index row. A row is a fixed number of words and starts with its key. The first word is evenly
 * spread, and the low half of the second is the replica's incarnation.
 */
enum Section {
    /** (incarnation, index) to a {@link Location}. */
    SLOTS(10, 2),
    /** (stream, incarnation, version) to an index. A stream's last row is its head. */
    VERSIONS(4, 3),
    /** (event id, incarnation) to an index. */
    EVENTS(3, 2),
    /** (tenant, incarnation, name), once for each stream. See {@link NameRows}. */
    NAMES(8, 8);

    static final List<Section> ALL = List.of(values());

    final int words;
    final int keyWords;

    Section(int words, int keyWords) {
        this.words = words;
        this.keyWords = keyWords;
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

    /** Each 64 entries of a shard share a first word, so that a scan reads neighbouring rows. */
    static long firstSlotWord(int incarnation, long index) {
        return Checksums.mix((index >>> 6) + ((long) incarnation << 40));
    }

    static long secondSlotWord(int incarnation, long index) {
        return secondWord((index & 63) << 32, incarnation);
    }

    /** Keeps 96 bits of a key. Keys depend on a secret, so nobody can aim for a collision. */
    static long secondWord(long keyLow, int incarnation) {
        return (keyLow & 0xffffffff00000000L) | incarnation;
    }
}
