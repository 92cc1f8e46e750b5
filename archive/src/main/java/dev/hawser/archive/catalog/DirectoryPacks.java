package dev.hawser.archive.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/**
 * Keeps the directory's deltas in a catalog. Each is stored at once by itself, and again in a pack once its range of
 * indexes is complete, so that a restore, or a node that has just started, reads few objects. Nodes with the same
 * deltas make the same objects. Not thread-safe.
 */
public final class DirectoryPacks {
    static final int PACK_INDEXES = 256;
    private static final int PACK_BYTES = 4 << 20;

    private final Catalog catalog;
    private boolean hasGenesis;
    /** Every delta that ends by this index has been read back. */
    private long through;

    public DirectoryPacks(Catalog catalog) {
        this.catalog = catalog;
    }

    public Catalog catalog() {
        return catalog;
    }

    /**
     * Returns the index through which the store now holds the directory.
     *
     * @param ends the last index of each delta
     * @param deltas the encoding of the delta that ends at an index
     */
    public long publish(byte[] genesis, NavigableSet<Long> ends, LongFunction<byte[]> deltas, RandomGenerator random) {
        NavigableSet<Long> present = ends.isEmpty() ? ends : ends.headSet(ends.last(), true);
        boolean done = false;
        while (!done) {
            done = publishSome(genesis, present, deltas, random);
        }
        return through;
    }

    /** The same for one pack or one delta. Returns whether the store now holds all. */
    public boolean publishSome(byte[] genesis, NavigableSet<Long> ends, LongFunction<byte[]> deltas,
            RandomGenerator random) {
        long start = through / PACK_INDEXES * PACK_INDEXES;
        Long next = ends.higher(through);
        if (next == null) {
            // Last, since it tells a restore that the era is there.
            if (!hasGenesis) {
                catalog.putGenesis(genesis, random);
                hasGenesis = true;
            }
        } else if (start + PACK_INDEXES <= ends.last()) {
            put(ends, start, start + PACK_INDEXES, PACK_BYTES, deltas, random);
        } else {
            put(ends, through, next, 0, deltas, random);
        }
        return next == null;
    }

    /** Stores the deltas that end in a range, in objects that are closed once they have {@code bytesEach}. */
    private void put(NavigableSet<Long> ends, long after, long last, int bytesEach, LongFunction<byte[]> deltas,
            RandomGenerator random) {
        Long before = ends.floor(after);
        long first = before == null ? 1 : before + 1;
        List<Long> range = List.copyOf(ends.subSet(after, false, last, true));
        List<byte[]> pack = new ArrayList<>();
        long bytes = 0;
        for (long end : range) {
            pack.add(deltas.apply(end));
            bytes += pack.getLast().length;
            if (bytes >= bytesEach || end == range.getLast()) {
                catalog.putDirectory(first, end, pack, random);
                pack = new ArrayList<>();
                bytes = 0;
                first = end + 1;
            }
        }
        through = last;
    }
}
