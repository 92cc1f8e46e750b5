package dev.hawser.directory;

import dev.hawser.directory.accounts.WordRows;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;

/** The position of each of the directory's entries, from index 0. One thread adds; any thread reads. */
final class Positions {
    private final WordRows rows = new WordRows(5);

    void add(LogPosition next) {
        Hash hash = next.hash();
        rows.add(next.term(), hash.a(), hash.b(), hash.c(), hash.d());
    }

    LogPosition get(int index) {
        return new LogPosition(rows.get(index, 0), index,
                new Hash(rows.get(index, 1), rows.get(index, 2), rows.get(index, 3), rows.get(index, 4)));
    }
}
