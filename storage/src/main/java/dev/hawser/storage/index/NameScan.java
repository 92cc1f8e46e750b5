package dev.hawser.storage.index;

import dev.hawser.protocol.ids.Id128;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Walks one tenant's {@link NameRows} in several tables at once. It costs a seek for each row that it gives. */
final class NameScan {
    /** A memtable or a file. */
    interface Source {
        /** The least row at or above a key that has the key's first two words, or null. */
        long @Nullable [] ceiling(long[] key);
    }

    private record Cursor(Source source, long[] row) {}

    private final List<Source> sources;
    private final int incarnation;
    private final int limit;
    private final List<String> names = new ArrayList<>();

    private NameScan(List<Source> sources, int incarnation, int limit) {
        this.sources = sources;
        this.incarnation = incarnation;
        this.limit = limit;
    }

    static List<String> names(List<Source> sources, int incarnation, Id128 tenantId, byte[] from, int limit) {
        NameScan scan = new NameScan(sources, incarnation, limit);
        scan.walk(tenantId, new byte[0], from);
        return scan.names;
    }

    /** Adds the names that begin with {@code before} and are at least {@code from}, which also begins so. */
    private void walk(Id128 node, byte[] before, byte[] from) {
        long[] first = NameRows.row(node, incarnation, from, before.length);
        PriorityQueue<Cursor> cursors = new PriorityQueue<>(Comparator.comparing(Cursor::row, NameRows.ORDER));
        sources.forEach(source -> seek(cursors, source, first));
        while (names.size() < limit && !cursors.isEmpty()) {
            long[] row = cursors.element().row;
            byte[] part = NameRows.part(row);
            byte[] name = ByteBuffer.allocate(before.length + part.length).put(before).put(part).array();
            if (NameRows.isContinued(row)) {
                walk(NameRows.child(node, part), name, Arrays.equals(row, first) ? from : name);
            } else {
                names.add(new String(name, StandardCharsets.UTF_8));
            }
            // Names that begin alike have put the same row in several tables.
            while (!cursors.isEmpty() && Arrays.equals(cursors.element().row, row)) {
                seek(cursors, cursors.remove().source, NameRows.successor(row));
            }
        }
    }

    private static void seek(PriorityQueue<Cursor> cursors, Source source, long[] key) {
        long[] row = source.ceiling(key);
        if (row != null) {
            cursors.add(new Cursor(source, row));
        }
    }
}
